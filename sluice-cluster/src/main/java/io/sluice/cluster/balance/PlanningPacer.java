package io.sluice.cluster.balance;

import java.util.concurrent.TimeUnit;

/**
 * Decides when the same workers may be balanced again. A worker that gets one more unit of unsorted
 * files decodes them all, and the estimates of such files keep changing. So a map stays for a
 * multiple of the time that its loads took. Not thread-safe.
 */
final class PlanningPacer {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(30);

  /** Workers then load new maps for at most about a tenth of the time. */
  private static final int PAUSE_FACTOR = 10;

  private boolean wasLoading;
  private long loadStartNanos;
  private long nextPlanningNanos;

  PlanningPacer(long nowNanos) {
    nextPlanningNanos = nowNanos;
  }

  /**
   * Observes the cluster, and returns whether a planning is due.
   *
   * @param isLoading whether queries do not follow the latest map yet
   */
  boolean checkDue(boolean isLoading, long nowNanos) {
    if (isLoading && !wasLoading) {
      loadStartNanos = nowNanos;
    } else if (wasLoading && !isLoading) {
      postponePlanning(
          nowNanos + Math.min(PAUSE_FACTOR * (nowNanos - loadStartNanos), MAX_PAUSE_NANOS));
    }
    wasLoading = isLoading;
    return !isLoading && nowNanos - nextPlanningNanos >= 0;
  }

  void recordPlanning(long nowNanos) {
    postponePlanning(nowNanos + MIN_INTERVAL_NANOS);
  }

  private void postponePlanning(long nanos) {
    if (nanos - nextPlanningNanos > 0) {
      nextPlanningNanos = nanos;
    }
  }
}
