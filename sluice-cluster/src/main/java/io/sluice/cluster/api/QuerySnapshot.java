package io.sluice.cluster.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code system.queries}.
 *
 * @param tenant the tenant to which the work is charged
 * @param state {@code queued}, {@code running}, {@code finished}, {@code failed} or {@code
 *     canceled}
 * @param estimatedRowCount the rows that the pruned scans will read, or 0 if that is not known
 * @param memoryBytes the memory that the query holds on all workers
 * @param workerIds the workers that still run the latest attempt
 * @param stages filled only by {@link QueryService#findQuery}; producers precede their consumers
 */
public record QuerySnapshot(
    String queryId,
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
    long scannedRowCount,
    long estimatedRowCount,
    long memoryBytes,
    @Nullable String errorMessage,
    List<String> workerIds,
    List<StageSnapshot> stages) {

  /**
   * One stage's totals over its instances.
   *
   * @param operators the names of the stage's operators, from its source to its sink
   * @param waitMillis the time that instances were blocked, by wait reason
   */
  public record StageSnapshot(
      int stageId,
      List<Integer> inputStageIds,
      List<String> operators,
      int partitionCount,
      long outputRowCount,
      double cpuMillis,
      Map<String, Double> waitMillis) {}
}
