package io.sluice.cluster.coordinator;

import io.sluice.execution.operator.TimeReason;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A query's elapsed time, divided by reason and by worker. Not thread-safe. */
final class CriticalPath {
  private final long[] nanosByReason = TimeReason.createTimes();
  private final Map<String, Long> nanosByWorkerId = new HashMap<>(2);

  /** Adds {@code times} by reason, multiplied by {@code factor}, to the given worker or to none. */
  void addTimes(@Nullable String workerId, long[] times, double factor) {
    TimeReason.addTimes(nanosByReason, times, factor);
    addWorkerNanos(workerId, Math.round((double) TimeReason.sumTimes(times) * factor));
  }

  void addNanos(@Nullable String workerId, TimeReason reason, long nanos) {
    reason.addNanos(nanosByReason, nanos);
    addWorkerNanos(workerId, nanos);
  }

  long[] getTimes() {
    return nanosByReason;
  }

  /** Returns the worker with the most time on the path, or null if none has any. */
  @Nullable String findSlowestWorkerId() {
    return nanosByWorkerId.isEmpty()
        ? null
        : Collections.max(nanosByWorkerId.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  long getWorkerNanos(@Nullable String workerId) {
    return nanosByWorkerId.getOrDefault(workerId, 0L);
  }

  private void addWorkerNanos(@Nullable String workerId, long nanos) {
    if (workerId != null && nanos > 0) {
      nanosByWorkerId.merge(workerId, nanos, Long::sum);
    }
  }
}
