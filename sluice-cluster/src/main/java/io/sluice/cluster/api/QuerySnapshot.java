package io.sluice.cluster.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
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
    List<StageSnapshot> stages) {
  /** The most characters of a statement or an error that monitoring retains and reports. */
  private static final int MAX_TEXT_LENGTH = 8 << 10;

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
        stages);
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
        stages);
  }

  public static String truncateText(String text) {
    if (text.length() <= MAX_TEXT_LENGTH) {
      return text;
    }
    return text.substring(
        0, MAX_TEXT_LENGTH - (Character.isLowSurrogate(text.charAt(MAX_TEXT_LENGTH)) ? 1 : 0));
  }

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
