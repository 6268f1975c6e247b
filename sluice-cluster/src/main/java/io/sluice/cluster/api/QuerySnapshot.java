package io.sluice.cluster.api;

import io.sluice.execution.operator.TimeReason;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code system.queries}.
 *
 * @param endTime null while the query is queued or running
 * @param tenant the tenant to which the work is charged
 * @param state {@code queued}, {@code running}, {@code finished}, {@code failed} or {@code
 *     canceled}
 * @param scannedRowCount null for a user who is bound to a tenant
 * @param estimatedRowCount the rows that the pruned scans will read, or 0 if that is not known
 * @param memoryBytes the memory that the query holds on all workers
 * @param workerIds the workers that still run the latest attempt
 * @param stages filled only if a {@link QueryFilter} names the query; producers precede their
 *     consumers
 * @param waitMillis the elapsed time along the critical path, by the label of a {@link TimeReason}
 * @param slowestWorkerId the worker with the most time on that path, which is {@code
 *     slowestWorkerMillis}
 * @param workers filled like {@code stages}
 */
public record QuerySnapshot(
    String queryId,
    String coordinatorId,
    Instant startTime,
    @Nullable Instant endTime,
    String user,
    String tenant,
    String state,
    String sql,
    int attemptCount,
    int stageCount,
    int instanceCount,
    double queuedMillis,
    double cpuMillis,
    double elapsedMillis,
    @Nullable Long scannedRowCount,
    long estimatedRowCount,
    long memoryBytes,
    @Nullable String sqlstate,
    @Nullable String errorMessage,
    List<String> workerIds,
    List<StageSnapshot> stages,
    String applicationName,
    @Nullable String traceparent,
    Map<String, Double> waitMillis,
    @Nullable String slowestWorkerId,
    @Nullable Double slowestWorkerMillis,
    List<WorkerSnapshot> workers) {
  /** The most characters of a statement or an error that monitoring retains and reports. */
  private static final int MAX_TEXT_LENGTH = 8 << 10;

  /** The other reasons would show a bound user the load and the faults of the shared workers. */
  private static final Set<String> UNREDACTED_REASONS =
      Set.of(
          TimeReason.PLANNING.getLabel(),
          TimeReason.QUEUE.getLabel(),
          TimeReason.CLIENT.getLabel());

  /** Sums the reasons that a bound user may not tell apart as {@code execution}. */
  public static Map<String, Double> redactWaits(Map<String, Double> waitMillis) {
    Map<String, Double> redacted = new LinkedHashMap<>();
    waitMillis.forEach((label, millis) ->
        redacted.merge(
            UNREDACTED_REASONS.contains(label) ? label : TimeReason.EXECUTION.getLabel(),
            millis,
            (left, right) -> Math.round((left + right) * 1e3) / 1e3));
    return redacted;
  }

  /** Omits the placement, and the counts that include other tenants' rows of shared files. */
  public QuerySnapshot redactForBoundUser() {
    return new QuerySnapshot(
        queryId,
        coordinatorId,
        startTime,
        endTime,
        user,
        tenant,
        state,
        sql,
        attemptCount,
        stageCount,
        instanceCount,
        queuedMillis,
        cpuMillis,
        elapsedMillis,
        null,
        0,
        memoryBytes,
        sqlstate,
        errorMessage,
        List.of(),
        stages,
        applicationName,
        traceparent,
        redactWaits(waitMillis),
        null,
        null,
        List.of());
  }

  /** Returns this query with {@code mapper} applied to its statement and its error. */
  public QuerySnapshot mapTexts(UnaryOperator<String> mapper) {
    return new QuerySnapshot(
        queryId,
        coordinatorId,
        startTime,
        endTime,
        user,
        tenant,
        state,
        mapper.apply(sql),
        attemptCount,
        stageCount,
        instanceCount,
        queuedMillis,
        cpuMillis,
        elapsedMillis,
        scannedRowCount,
        estimatedRowCount,
        memoryBytes,
        sqlstate,
        errorMessage == null ? null : mapper.apply(errorMessage),
        workerIds,
        stages,
        applicationName,
        traceparent,
        waitMillis,
        slowestWorkerId,
        slowestWorkerMillis,
        workers);
  }

  public static String truncateText(String text) {
    return truncateText(text, MAX_TEXT_LENGTH);
  }

  /** Returns up to {@code maxLength} characters, without dividing a surrogate pair. */
  public static String truncateText(String text, int maxLength) {
    if (text.length() <= maxLength) {
      return text;
    }
    return text.substring(
        0, maxLength - (Character.isLowSurrogate(text.charAt(maxLength)) ? 1 : 0));
  }

  /**
   * One worker's part in the attempt that decided the query's time.
   *
   * @param startMillis the attempt's start, since the query's
   * @param endMillis the arrival of the worker's report, or null if there is none
   * @param criticalMillis its time on the critical path
   * @param waitMillis the times by reason of its busiest stage, from {@code startMillis}
   */
  public record WorkerSnapshot(
      String workerId,
      double startMillis,
      @Nullable Double endMillis,
      double criticalMillis,
      double cpuMillis,
      long scannedRowCount,
      Map<String, Double> waitMillis) {}

  /**
   * One stage's totals over its instances.
   *
   * @param operators the names of the stage's operators, from its source to its sink
   * @param operatorRowCounts the output rows of each of {@code operators}; empty for a query that
   *     ended too soon for its stages to be measured
   * @param waitMillis the time that instances were blocked, by wait reason
   * @param instanceCounts the instances that have not ended, by wait reason or {@code runnable}
   */
  public record StageSnapshot(
      int stageId,
      List<Integer> inputStageIds,
      List<String> operators,
      List<Long> operatorRowCounts,
      int partitionCount,
      long outputRowCount,
      double cpuMillis,
      Map<String, Double> waitMillis,
      Map<String, Integer> instanceCounts) {}
}
