package io.sluice.runtime.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import java.util.concurrent.TimeUnit;

/** Tracks whether the light queries of a node miss its cache. Thread-safe. */
final class MissRate {
  /** Above this share of light attempts with a read, their working set exceeds the cache. */
  private static final double HIGH_MISS_SHARE = 1.0 / 16;

  private static final double SAMPLE_WEIGHT = 1.0 / 256;

  /** Without a miss for this long, the share is outdated. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Clock clock;

  @GuardedBy("this")
  private double missShare;

  @GuardedBy("this")
  private long lastMissNanos;

  MissRate(Clock clock) {
    this.clock = clock;
  }

  synchronized void recordAttempt(boolean hasMissed) {
    missShare += SAMPLE_WEIGHT * ((hasMissed ? 1 : 0) - missShare);
    if (hasMissed) {
      lastMissNanos = clock.getNanos();
    }
  }

  synchronized boolean isHigh() {
    return missShare > HIGH_MISS_SHARE && clock.getNanos() - lastMissNanos < EXPIRY_NANOS;
  }
}
