package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.ClientMemory;
import io.sluice.cluster.membership.Ejections;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.PrunedQuery;
import io.sluice.cluster.placement.ShadowPlacer;
import io.sluice.cluster.protocol.Assignment;
import io.sluice.cluster.protocol.AttemptControlMessage;
import io.sluice.cluster.protocol.AttemptUsage;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.scheduler.PriorityLevels;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/**
 * Repeats light queries on the ejected workers that would have run them, and discards the results.
 * No client waits for such a worker, and yet its speed is measured, its code compiled and its cache
 * kept current. Thread-safe.
 */
final class ShadowAttempts {
  private static final int MAX_QUEUED_BYTES = 2 << 20;

  private final ClientMemory.Account messageMemory =
      new ClientMemory("shadow attempts", MAX_QUEUED_BYTES).createAccount("");
  private final Map<Long, Member> workersByAttemptId = new ConcurrentHashMap<>();
  private final LongAdder startCount = new LongAdder();

  long getStartCount() {
    return startCount.sum();
  }

  /**
   * Starts {@code query} on each ejected worker that owns some of its rows and has a free thread.
   */
  void startAttempts(
      PrunedQuery query, Ejections ejections, Function<Placement, Assignment> createAssignment) {
    for (Member worker : ejections.workers()) {
      if (worker.getShadowSlots().availablePermits() > 0
          && ShadowPlacer.placeShadow(query, ejections.ring(), worker)
              instanceof Placement placement) {
        startAttempt(worker, createAssignment.apply(placement));
      }
    }
  }

  /** Cancels a shadow that is not light after all. Its query's end or cancellation does not. */
  void handleProgress(AttemptUsage usage) {
    if (usage.cpuNanos() > PriorityLevels.MAX_LIGHT_CPU_NANOS) {
      cancelAttempt(usage.attemptId());
    }
  }

  /** Cancels the attempt if it is a shadow. */
  void cancelAttempt(long attemptId) {
    if (workersByAttemptId.get(attemptId) instanceof Member worker) {
      worker.sendMessage(AttemptControlMessage.createCancel(attemptId));
    }
  }

  void handleEnd(long attemptId) {
    if (workersByAttemptId.remove(attemptId) instanceof Member worker) {
      worker.getShadowSlots().release();
    }
  }

  void removeAttemptsOfEndedSessions() {
    workersByAttemptId.values().removeIf(worker -> worker.getState() == Member.State.LEFT);
  }

  private void startAttempt(Member worker, Assignment assignment) {
    if (!worker.getShadowSlots().tryAcquire()) {
      return;
    }
    long attemptId = assignment.attempt().attemptId();
    workersByAttemptId.put(attemptId, worker);
    try {
      worker.sendAssignment(assignment, messageMemory);
      startCount.increment();
    } catch (QueryException _) {
      // The start message is too large for a query that nobody needs.
      handleEnd(attemptId);
    }
    if (worker.getState() == Member.State.LEFT) {
      handleEnd(attemptId);
    }
  }
}
