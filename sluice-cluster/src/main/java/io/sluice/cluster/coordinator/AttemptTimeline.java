package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.placement.PlanVariant;
import io.sluice.cluster.protocol.AttemptUsage;
import io.sluice.cluster.protocol.WorkerTimes;
import io.sluice.execution.operator.TimeReason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The workers' times in one attempt, from which it derives the critical path. Not thread-safe.
 *
 * <p>A stage ends with its last instance on any worker, so that instance's times represent the
 * stage. The path begins at the final stage, and replaces each stage's waits for input with the
 * times of the stages that produced it (journal/critical-path.md).
 *
 * <p>No two machines' clocks are compared. A worker's <em>delay</em> is the time between the start
 * and the arrival of its report that the report does not cover: a round trip, and any pause before
 * the worker read the start message.
 */
final class AttemptTimeline {
  /** The retained size of one stage's or one worker's times. */
  private static final int TIMES_BYTES = 240;

  /** The times of one instance. {@code endNanos} includes its worker's delay. */
  private record Instance(int workerIndex, long delayNanos, long endNanos, long[] times) {}

  /** {@code busiest} has the most time outside of waits for other stages. */
  private record Report(
      long delayNanos, long endNanos, long cpuNanos, long rowCount, @Nullable Instance busiest) {}

  private final long attemptId;
  private final long startNanos;
  private final List<PlanVariant.StageOutline> stages;
  private final List<String> workerIds;
  private final @Nullable Instance[] lastInstances;
  private final @Nullable Report[] reports;

  AttemptTimeline(
      long attemptId,
      long startNanos,
      List<PlanVariant.StageOutline> stages,
      List<String> workerIds) {
    this.attemptId = attemptId;
    this.startNanos = startNanos;
    this.stages = stages;
    this.workerIds = workerIds;
    this.lastInstances = new Instance[stages.size()];
    this.reports = new Report[workerIds.size()];
  }

  AttemptTimeline copyTimeline() {
    AttemptTimeline copy = new AttemptTimeline(attemptId, startNanos, stages, workerIds);
    System.arraycopy(lastInstances, 0, copy.lastInstances, 0, lastInstances.length);
    System.arraycopy(reports, 0, copy.reports, 0, reports.length);
    return copy;
  }

  long getAttemptId() {
    return attemptId;
  }

  long getStartNanos() {
    return startNanos;
  }

  long estimateBytes() {
    return (long) TIMES_BYTES * (lastInstances.length + reports.length);
  }

  /**
   * Adds a worker's report.
   *
   * @param arrivalNanos when it arrived, or null if its sender was free to delay it
   */
  void addReport(AttemptUsage usage, WorkerTimes times, @Nullable Long arrivalNanos) {
    long delayNanos =
        arrivalNanos == null ? 0 : Math.max(0, arrivalNanos - startNanos - times.elapsedNanos());
    Instance busiest = null;
    for (WorkerTimes.StageTimes stage : times.stages()) {
      long[] stageTimes = stage.nanosByReason();
      Instance instance =
          new Instance(
              usage.workerIndex(),
              delayNanos,
              delayNanos + TimeReason.sumTimes(stageTimes),
              stageTimes);
      Instance last = lastInstances[stage.stageId()];
      if (last == null || instance.endNanos() > last.endNanos()) {
        lastInstances[stage.stageId()] = instance;
      }
      if (busiest == null || computeBusyNanos(stageTimes) > computeBusyNanos(busiest.times())) {
        busiest = instance;
      }
    }
    reports[usage.workerIndex()] =
        new Report(
            delayNanos,
            delayNanos + times.elapsedNanos(),
            usage.cpuNanos(),
            usage.scannedRowCount(),
            busiest);
  }

  /** Returns the first worker that has sent no report, or null if all have. */
  @Nullable String findUnreportedWorkerId() {
    for (int index = 0; index < reports.length; index++) {
      if (reports[index] == null) {
        return workerIds.get(index);
      }
    }
    return null;
  }

  /**
   * Adds the time from the attempt's start to {@code endNanos} to {@code path}.
   *
   * @param hasEnded whether the query has ended, so that a missing report is overdue
   */
  void tracePath(CriticalPath path, long endNanos, boolean hasEnded) {
    long elapsedNanos = endNanos - startNanos;
    String overdueWorkerId = hasEnded ? findUnreportedWorkerId() : null;
    Instance root = lastInstances[stages.size() - 1];
    if (root == null) {
      path.addNanos(overdueWorkerId, TimeReason.EXECUTION, elapsedNanos);
      return;
    }
    long workerNanos =
        Math.min(elapsedNanos, Objects.requireNonNull(reports[root.workerIndex()]).endNanos());
    long rootNanos = Math.min(workerNanos, root.endNanos());
    path.addNanos(null, TimeReason.CLIENT, elapsedNanos - workerNanos);
    // The worker sends the end of the result once it has closed its other instances.
    path.addNanos(workerIds.get(root.workerIndex()), TimeReason.SETUP, workerNanos - rootNanos);

    long[] assignedNanos = new long[stages.size()];
    assignedNanos[stages.size() - 1] = rootNanos;
    for (int stageId = stages.size() - 1; stageId >= 0; stageId--) {
      if (assignedNanos[stageId] > 0 && lastInstances[stageId] instanceof Instance instance) {
        // The final stage's delay already covers one round trip.
        long coveredDelayNanos = stageId == stages.size() - 1 ? 0 : root.delayNanos();
        long inputNanos = addInstance(path, instance, assignedNanos[stageId], coveredDelayNanos);
        path.addNanos(
            overdueWorkerId != null ? overdueWorkerId : workerIds.get(instance.workerIndex()),
            TimeReason.EXCHANGE_INPUT,
            inputNanos - assignToInputs(stageId, inputNanos, assignedNanos));
      }
    }
  }

  /** Returns a row for each worker, with times since {@code queryStartNanos}. */
  List<QuerySnapshot.WorkerSnapshot> describeWorkers(CriticalPath path, long queryStartNanos) {
    List<QuerySnapshot.WorkerSnapshot> workers = new ArrayList<>();
    for (int index = 0; index < reports.length; index++) {
      Report report = Objects.requireNonNullElse(reports[index], new Report(0, 0, 0, 0, null));
      long[] times = TimeReason.createTimes();
      TimeReason.NETWORK.addNanos(times, report.delayNanos());
      if (report.busiest() != null) {
        TimeReason.addTimes(times, report.busiest().times(), 1);
      }
      long offsetNanos = startNanos - queryStartNanos;
      workers.add(
          new QuerySnapshot.WorkerSnapshot(
              workerIds.get(index),
              offsetNanos / 1e6,
              reports[index] == null ? null : (offsetNanos + report.endNanos()) / 1e6,
              path.getWorkerNanos(workerIds.get(index)) / 1e6,
              report.cpuNanos() / 1e6,
              report.rowCount(),
              TimeReason.convertToMillis(times)));
    }
    return workers;
  }

  private static long computeBusyNanos(long[] times) {
    return TimeReason.sumTimes(times)
        - TimeReason.EXCHANGE_INPUT.getNanos(times)
        - TimeReason.CREDIT.getNanos(times);
  }

  /**
   * Explains {@code assignedNanos} by the times of {@code instance}, and returns the part that its
   * inputs must explain in turn.
   */
  private long addInstance(
      CriticalPath path, Instance instance, long assignedNanos, long coveredDelayNanos) {
    long[] times = instance.times().clone();
    TimeReason.NETWORK.addNanos(times, Math.max(0, instance.delayNanos() - coveredDelayNanos));
    // While its consumer was not waiting for it, a producer that had no credit delayed nothing.
    long excessNanos = TimeReason.sumTimes(times) - assignedNanos;
    TimeReason.CREDIT.addNanos(
        times, -Math.clamp(excessNanos, 0, TimeReason.CREDIT.getNanos(times)));
    double factor = Math.min(1, assignedNanos / Math.max(1.0, (double) TimeReason.sumTimes(times)));
    long inputNanos = Math.round((double) TimeReason.EXCHANGE_INPUT.removeNanos(times) * factor);
    // What exceeds the instance's life is the time for which its output was in transit.
    TimeReason.NETWORK.addNanos(times, Math.max(0, -excessNanos));
    path.addTimes(workerIds.get(instance.workerIndex()), times, factor);
    return inputNanos;
  }

  /**
   * Divides up to {@code waitNanos} among the inputs of a stage, each of which accounts for the
   * time by which it ended after the previous one. Returns the sum of their parts.
   */
  private long assignToInputs(int stageId, long waitNanos, long[] assignedNanos) {
    List<Integer> inputIds = new ArrayList<>(stages.get(stageId).inputStageIds());
    inputIds.sort(Comparator.comparingLong(this::getEndNanos));
    long lastEndNanos = inputIds.isEmpty() ? 0 : getEndNanos(inputIds.getLast());
    long totalNanos = Math.min(waitNanos, lastEndNanos);
    long previousNanos = 0;
    for (int inputId : inputIds) {
      long cumulativeNanos =
          Math.round(
              (double) totalNanos
                  * (double) getEndNanos(inputId)
                  / Math.max(1.0, (double) lastEndNanos));
      assignedNanos[inputId] += cumulativeNanos - previousNanos;
      previousNanos = cumulativeNanos;
    }
    return previousNanos;
  }

  private long getEndNanos(int stageId) {
    return lastInstances[stageId] instanceof Instance instance ? instance.endNanos() : 0;
  }
}
