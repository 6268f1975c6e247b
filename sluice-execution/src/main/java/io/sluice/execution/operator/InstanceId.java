package io.sluice.execution.operator;

/**
 * The position of a stage instance in its query.
 *
 * @param partitionIndex the position among the stage's {@code partitionCount} instances
 * @param localIndex the position among the stage's {@code localCount} instances on this node
 * @param isOnOnlyProducerNode whether no other node sends the consumers rows with the same keys
 */
public record InstanceId(
    int stageId,
    int partitionIndex,
    int partitionCount,
    int localIndex,
    int localCount,
    boolean isOnOnlyProducerNode) {

  /** Creates the id of the only instance of a stage. */
  public static InstanceId createSingle(int stageId) {
    return new InstanceId(stageId, 0, 1, 0, 1, false);
  }
}
