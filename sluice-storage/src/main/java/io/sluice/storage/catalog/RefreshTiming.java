package io.sluice.storage.catalog;

import java.time.Duration;

/**
 * The start and the duration of one refresh of a table or a list of tables.
 *
 * @param startPausedNanos the total pause time of the process at {@code startNanos}
 * @param activeNanos the duration, excluding pauses of the process
 */
record RefreshTiming(long startNanos, long startPausedNanos, long activeNanos) {
  /**
   * A result ages during its own refresh and the next one, which takes twice as long if it finds a
   * removed file.
   */
  private static final int REFRESH_TIME_FACTOR = 3;

  /** Returns the timing of this refresh, which has ended at {@code endNanos}. */
  RefreshTiming withEnd(long endNanos, long endPausedNanos) {
    return new RefreshTiming(
        startNanos,
        startPausedNanos,
        Math.max(0, endNanos - startNanos - (endPausedNanos - startPausedNanos)));
  }

  /**
   * Returns the age up to which the result serves: {@code baseMaxAge} plus a multiple of the
   * refresh time. After a later refresh has failed, or pauses of more than {@code baseMaxAge}, that
   * is {@code baseMaxAge} alone.
   */
  Duration computeMaxAge(Duration baseMaxAge, boolean hasFailure, long totalPausedNanos) {
    return hasFailure || totalPausedNanos - startPausedNanos > baseMaxAge.toNanos()
        ? baseMaxAge
        : baseMaxAge.plusNanos(REFRESH_TIME_FACTOR * activeNanos);
  }
}
