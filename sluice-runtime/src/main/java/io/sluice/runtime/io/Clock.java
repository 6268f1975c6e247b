package io.sluice.runtime.io;

import java.time.Instant;

/** The source of time. */
public interface Clock {
  /** The operating system's clock. */
  Clock SYSTEM =
      new Clock() {
        @Override
        public long getNanos() {
          return System.nanoTime();
        }

        @Override
        public long getEpochMicros() {
          Instant now = Instant.now();
          return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
        }
      };

  /** Returns monotonic time. Only differences are meaningful. */
  long getNanos();

  /** Returns wall-clock time in microseconds since 1970. */
  long getEpochMicros();
}
