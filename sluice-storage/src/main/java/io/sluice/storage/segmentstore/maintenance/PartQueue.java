package io.sluice.storage.segmentstore.maintenance;

import io.sluice.storage.segmentstore.index.IndexPlanner;
import io.sluice.storage.source.FilePart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The parts of one table that are yet to be indexed. Each is waiting, delayed after a failure, or
 * taken by a task until its commit. Not thread-safe.
 */
final class PartQueue {
  private record DelayedPart(FilePart part, long dueNanos) {}

  private final IndexLimits limits;

  /** The last is indexed first. */
  private final SequencedMap<Long, FilePart> waitingParts = new LinkedHashMap<>();

  private final Map<Long, DelayedPart> delayedParts = new HashMap<>();
  private final Map<Long, Integer> failureCounts = new HashMap<>();
  private final Set<Long> takenIds = new HashSet<>();
  private long waitingRowCount;

  /** From then on the waiting parts are not held back for further arrivals. */
  private long dueNanos;

  private long deadlineNanos;

  PartQueue(IndexLimits limits) {
    this.limits = limits;
  }

  /** Adds a part that has just arrived. */
  void addArrival(FilePart part, long nanos) {
    if (waitingParts.isEmpty()) {
      deadlineNanos = nanos + limits.arrivalDelay().toNanos();
    }
    dueNanos = nanos + Math.min(deadlineNanos - nanos, limits.arrivalPause().toNanos());
    addPart(part, true);
  }

  /** Adds a part that is due at once, as the first or the last to be indexed. */
  void addBacklog(FilePart part, boolean isFirst, long nanos) {
    dueNanos = nanos;
    deadlineNanos = nanos;
    addPart(part, isFirst);
  }

  void removePart(long partId) {
    if (waitingParts.remove(partId) instanceof FilePart part) {
      waitingRowCount -= part.rowCount();
    }
    delayedParts.remove(partId);
    failureCounts.remove(partId);
  }

  void removeWaitingParts() {
    waitingParts.clear();
    waitingRowCount = 0;
  }

  void releaseDelayedParts(long nanos) {
    for (DelayedPart delayed : List.copyOf(delayedParts.values())) {
      if (nanos - delayed.dueNanos() >= 0) {
        delayedParts.remove(delayed.part().id());
        addBacklog(delayed.part(), true, nanos);
      }
    }
  }

  /** Returns the parts of the next task, or none. Tasks are small enough to occupy all slots. */
  List<FilePart> takeParts(int totalSlotCount, long nanos) {
    if (waitingParts.isEmpty()
        || (waitingRowCount < limits.minTaskRowCount() && nanos - dueNanos < 0)) {
      return List.of();
    }
    long maxRowCount = Math.max(limits.minTaskRowCount(), waitingRowCount / totalSlotCount);
    List<FilePart> candidates = new ArrayList<>();
    long rowCount = 0;
    for (FilePart part : waitingParts.sequencedValues().reversed()) {
      rowCount += part.rowCount();
      if (!candidates.isEmpty()
          && (rowCount > maxRowCount || candidates.size() == IndexPlanner.MAX_TASK_PART_COUNT)) {
        break;
      }
      candidates.add(part);
    }
    List<FilePart> parts = IndexPlanner.groupParts(candidates).getFirst();
    for (FilePart part : parts) {
      waitingParts.remove(part.id());
      waitingRowCount -= part.rowCount();
      takenIds.add(part.id());
    }
    return List.copyOf(parts.reversed());
  }

  void finishPart(long partId) {
    takenIds.remove(partId);
    failureCounts.remove(partId);
  }

  void delayPart(FilePart part, long nanos) {
    takenIds.remove(part.id());
    int failureCount = failureCounts.merge(part.id(), 1, Integer::sum);
    delayedParts.put(
        part.id(), new DelayedPart(part, nanos + limits.computeRetryNanos(failureCount)));
  }

  boolean isTaken(long partId) {
    return takenIds.contains(partId);
  }

  List<Long> listTakenIds() {
    return List.copyOf(takenIds);
  }

  List<Long> listDelayedIds() {
    return List.copyOf(delayedParts.keySet());
  }

  boolean hasTakenParts() {
    return !takenIds.isEmpty();
  }

  long getWaitingRowCount() {
    return waitingRowCount;
  }

  /** Returns the fewest failures that any delayed part has had, or the largest integer. */
  int getMinFailureCount() {
    return delayedParts.keySet().stream()
        .mapToInt(partId -> failureCounts.getOrDefault(partId, 0))
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  private void addPart(FilePart part, boolean isFirst) {
    if (!takenIds.contains(part.id())
        && !delayedParts.containsKey(part.id())
        && !waitingParts.containsKey(part.id())) {
      var _ =
          isFirst ? waitingParts.putLast(part.id(), part) : waitingParts.putFirst(part.id(), part);
      waitingRowCount += part.rowCount();
    }
  }
}
