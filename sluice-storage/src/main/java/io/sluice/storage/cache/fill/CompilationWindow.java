package io.sluice.storage.cache.fill;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Tells when the JVM's compilers have become nearly idle. Not thread-safe. */
final class CompilationWindow {
  private static final double MAX_COMPILATION_SHARE = 0.2;
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(90);

  private record Sample(long nanos, long compilationMillis) {}

  private final List<Sample> samples = new ArrayList<>();

  /**
   * Records the JVM's total {@code compilationMillis}, and returns whether little of it falls in
   * the last window, or the timeout has passed since the first call.
   */
  boolean checkSettled(long nanos, long compilationMillis) {
    if (samples.isEmpty() || nanos - samples.getLast().nanos >= SAMPLE_INTERVAL_NANOS) {
      samples.add(new Sample(nanos, compilationMillis));
    }
    for (Sample start : samples.reversed()) {
      if (nanos - start.nanos >= WINDOW_NANOS) {
        long addedNanos =
            TimeUnit.MILLISECONDS.toNanos(compilationMillis - start.compilationMillis);
        return addedNanos < MAX_COMPILATION_SHARE * (nanos - start.nanos)
            || nanos - samples.getFirst().nanos >= TIMEOUT_NANOS;
      }
    }
    return false;
  }
}
