package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.protocol.AttemptProfile;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.execution.operator.TimeReason;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides one query's elapsed time into phases on its coordinator. The critical path consists of
 * the phases before the <em>decisive</em> attempt, and of that attempt's path. It is the one that
 * completed the result, or else the latest. Not thread-safe.
 */
final class QueryTimeline {
  /** Hedged attempts overlap, and one of the earlier ones may still complete the result. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  /**
   * @param priorTimes the phases before the attempt's start
   */
  private record StartedAttempt(AttemptTimeline timeline, long[] priorTimes) {}

  private final long startNanos;
  private final long[] phaseTimes = TimeReason.createTimes();

  /** The last is the decisive one. */
  private final List<StartedAttempt> attempts = new ArrayList<>(1);

  /** {@link TimeReason#RETRY} while an attempt runs, which is its reason unless it is decisive. */
  private TimeReason phase = TimeReason.PLANNING;

  private long phaseStartNanos;
  private boolean hasEnded;

  /** The worker to which the time of earlier attempts is attributed. */
  private @Nullable String failedWorkerId;

  /** Replaces {@link #attempts} once they are dropped. */
  private @Nullable CriticalPath frozenPath;

  QueryTimeline(long startNanos) {
    this.startNanos = startNanos;
    this.phaseStartNanos = startNanos;
  }

  void enterPhase(TimeReason next, long nowNanos) {
    if (!hasEnded) {
      phase.addNanos(phaseTimes, nowNanos - phaseStartNanos);
      phase = next;
      phaseStartNanos = nowNanos;
    }
  }

  void startAttempt(AttemptTimeline attempt) {
    enterPhase(TimeReason.RETRY, attempt.getStartNanos());
    if (attempts.size() == MAX_ATTEMPT_COUNT) {
      attempts.removeFirst();
    }
    attempts.add(new StartedAttempt(attempt, phaseTimes.clone()));
  }

  /** Records that a worker has left while it ran an attempt. */
  void recordWorkerLoss(String workerId) {
    if (!hasEnded) {
      failedWorkerId = workerId;
    }
  }

  void addReport(EndMessage message, long nowNanos) {
    for (int index = 0; index < attempts.size(); index++) {
      AttemptTimeline attempt = attempts.get(index).timeline();
      if (attempt.getAttemptId() == message.usage().attemptId()) {
        attempt.addReport(
            message.usage(), message.times(), message.isDeferrable() ? null : nowNanos);
        if (message.outcome() instanceof EndMessage.Completed && !hasEnded) {
          attempts.add(attempts.remove(index));
        }
        return;
      }
    }
  }

  void recordEnd(long nowNanos) {
    enterPhase(phase, nowNanos);
    hasEnded = true;
    if (attempts.size() > 1) {
      if (failedWorkerId == null) {
        // The others have confirmed the cancellation of an attempt that a hedge overtook.
        failedWorkerId = attempts.getFirst().timeline().findUnreportedWorkerId();
      }
      attempts.subList(0, attempts.size() - 1).clear();
    }
  }

  long estimateBytes() {
    return attempts.isEmpty() ? 0 : attempts.getLast().timeline().estimateBytes();
  }

  /** Keeps only the critical path of an ended query. Later reports no longer refine it. */
  void dropAttempts() {
    frozenPath = tracePath(phaseStartNanos);
    attempts.clear();
  }

  /** Returns the path up to {@code nowNanos}, which is the query's end if it has ended. */
  CriticalPath tracePath(long nowNanos) {
    if (frozenPath != null) {
      return frozenPath;
    }
    CriticalPath path = new CriticalPath();
    long[] times;
    if (phase == TimeReason.RETRY && !attempts.isEmpty()) {
      times = attempts.getLast().priorTimes().clone();
      attempts.getLast().timeline().tracePath(path, nowNanos, hasEnded);
    } else {
      times = phaseTimes.clone();
      phase.addNanos(times, nowNanos - phaseStartNanos);
    }
    path.addNanos(failedWorkerId, TimeReason.RETRY, TimeReason.RETRY.removeNanos(times));
    path.addTimes(null, times, 1);
    return path;
  }

  /** Returns a copy that includes the reports of the workers that still run the latest attempt. */
  QueryTimeline includeLiveProfiles(Collection<AttemptProfile> profiles) {
    if (profiles.isEmpty() || attempts.isEmpty()) {
      return this;
    }
    AttemptTimeline attempt = attempts.getLast().timeline().copyTimeline();
    for (AttemptProfile profile : profiles) {
      if (profile.usage().attemptId() == attempt.getAttemptId()) {
        attempt.addReport(profile.usage(), profile.times(), null);
      }
    }
    QueryTimeline copy = new QueryTimeline(startNanos);
    TimeReason.addTimes(copy.phaseTimes, phaseTimes, 1);
    copy.attempts.add(new StartedAttempt(attempt, attempts.getLast().priorTimes()));
    copy.phase = phase;
    copy.phaseStartNanos = phaseStartNanos;
    copy.hasEnded = hasEnded;
    copy.failedWorkerId = failedWorkerId;
    return copy;
  }

  /** Returns the workers of the decisive attempt. */
  List<QuerySnapshot.WorkerSnapshot> describeWorkers(CriticalPath path) {
    return attempts.isEmpty()
        ? List.of()
        : attempts.getLast().timeline().describeWorkers(path, startNanos);
  }
}
