package io.sluice.cluster.coordinator;

import io.sluice.cluster.admission.AdmissionQueue;
import io.sluice.runtime.io.Clock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts this coordinator's queries in each admission queue, and predicts the wait of a new one
 * from the rate at which they are admitted. Thread-safe.
 */
final class Backlogs {
  private static final int MIN_SAMPLE_COUNT = 4;
  private static final int MAX_SAMPLE_COUNT = 128;

  /** An interval counts as at most this many mean intervals, so one pause predicts no long wait. */
  private static final int OUTLIER_FACTOR = 16;

  /**
   * A prediction is at most this many times the age of the backlog that it is based on. A queue's
   * rate rises as those of smaller queries and tenants drain.
   */
  private static final int EXTRAPOLATION_FACTOR = 2;

  /** What a query waits for. */
  enum Resource {
    TENANT_SLOT,
    /** Its turn in the {@link AdmissionQueue}. */
    CAPACITY,
    /** Its minimum of memory on the workers. */
    MEMORY,
    /**
     * The same, after a refusal. Only such a wait makes further queries reserve their memory, or
     * their own round trips would keep them doing so for ever.
     */
    REFUSED_MEMORY
  }

  /**
   * Identifies an admission queue.
   *
   * @param sizeClass is equal for the queries of a resource that wait about equally long
   */
  record Key(String tenant, Resource resource, int sizeClass) {}

  private record Backlog(
      int length, long startNanos, long lastAdmissionNanos, long intervalNanos, int sampleCount) {
    @Nullable Backlog changeLength(int difference) {
      return length + difference == 0
          ? null
          : new Backlog(
              length + difference, startNanos, lastAdmissionNanos, intervalNanos, sampleCount);
    }

    Backlog addAdmission(long nowNanos) {
      long sampleNanos = nowNanos - lastAdmissionNanos;
      if (sampleCount == MAX_SAMPLE_COUNT) {
        sampleNanos = Math.min(sampleNanos, OUTLIER_FACTOR * intervalNanos);
      }
      int count = Math.min(sampleCount + 1, MAX_SAMPLE_COUNT);
      long meanNanos = intervalNanos + (sampleNanos - intervalNanos) / count;
      return new Backlog(length, startNanos, nowNanos, meanNanos, count);
    }
  }

  private final Clock clock;
  private final Map<Key, Backlog> backlogs = new ConcurrentHashMap<>();

  Backlogs(Clock clock) {
    this.clock = clock;
  }

  boolean hasBacklog(Key key) {
    return backlogs.containsKey(key);
  }

  /** Returns the expected wait of a query that joins the queue now, or 0 if it is unknown. */
  long predictWaitNanos(Key key) {
    Backlog backlog = backlogs.get(key);
    if (backlog == null || backlog.sampleCount < MIN_SAMPLE_COUNT) {
      return 0;
    }
    return Math.min(
        backlog.length * backlog.intervalNanos,
        EXTRAPOLATION_FACTOR * (clock.getNanos() - backlog.startNanos));
  }

  void addQuery(Key key) {
    long nowNanos = clock.getNanos();
    backlogs.merge(
        key, new Backlog(1, nowNanos, nowNanos, 0, 0), (backlog, _) -> backlog.changeLength(1));
  }

  void removeQuery(Key key, boolean isAdmitted) {
    backlogs.computeIfPresent(
        key,
        (_, backlog) ->
            (isAdmitted ? backlog.addAdmission(clock.getNanos()) : backlog).changeLength(-1));
  }
}
