package io.sluice.execution.exchange;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.execution.sort.SortOrder;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Distribution;
import io.sluice.plan.PlanNode;
import io.sluice.plan.Stage;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the plan determines about the exchange that carries one stage's output.
 *
 * @param isLocal whether rows stay on their node
 * @param hasOneNodePerKey whether a consumer gets each key from one node, and accepts states with
 *     unique keys from some nodes beside other states from the rest
 * @param broadcastScan the scan whose columns are broadcast unchanged, or null. Its rows for the
 *     same node keep their dictionaries, which belong to storage
 * @param keyIndexes the columns to hash; empty unless the distribution is by hash
 * @param order the order of the runs of a merge, or null
 * @param eager whether rows leave without buffering, because the consumer may need only a few
 * @param codedColumns the text columns that become codes of {@link ExchangeDictionaries} if rows
 *     leave their node
 * @param hasStatesOfOneKey whether the rows are partial states with one grouping key
 */
record ExchangeDefinition(
    int stageId,
    List<DataType> types,
    int consumerStageId,
    boolean isLocal,
    boolean hasOneNodePerKey,
    boolean broadcast,
    PlanNode.@Nullable Scan broadcastScan,
    int[] keyIndexes,
    Distribution.@Nullable DistinctValues distinctValues,
    @Nullable SortOrder order,
    boolean eager,
    BitSet codedColumns,
    boolean hasStatesOfOneKey) {

  static ExchangeDefinition create(Stage producer, Stage consumer) {
    List<DataType> types = producer.root().getOutputTypes();
    Distribution output = producer.output();
    int stateKeyCount = findStateKeyCount(producer.root());
    BitSet codedColumns = new BitSet();
    if (output instanceof Distribution.Hash hash && !hash.keyIndexes().isEmpty()) {
      IntStream.range(0, stateKeyCount < 0 ? types.size() : stateKeyCount)
          .filter(index -> types.get(index).kind() == TypeKind.TEXT)
          .forEach(codedColumns::set);
    }
    return new ExchangeDefinition(
        producer.id(),
        types,
        consumer.id(),
        output.isLocal(),
        output.isLocal() || hasPlainStatesOfShards(producer),
        output instanceof Distribution.Broadcast,
        producer.findBroadcastScan(),
        output instanceof Distribution.Hash hash
            ? hash.keyIndexes().stream().mapToInt(Integer::intValue).toArray()
            : new int[0],
        output instanceof Distribution.DistinctValues values ? values : null,
        output instanceof Distribution.Merge merge ? new SortOrder(types, merge.keys()) : null,
        output instanceof Distribution.Gather && producer.root() instanceof PlanNode.Limit,
        codedColumns,
        stateKeyCount == 1);
  }

  /** Returns how many keys precede the states that {@code root} returns, or -1 for other rows. */
  private static int findStateKeyCount(PlanNode root) {
    return switch (root) {
      case PlanNode.Aggregate aggregate
          when aggregate.step() != PlanNode.AggregateStep.SINGLE
              && aggregate.step() != PlanNode.AggregateStep.FINAL ->
          aggregate.keyIndexes().size();
      // Its few states gain nothing from codes.
      case PlanNode.CandidateFilter _ -> 0;
      default -> -1;
    };
  }

  private static boolean hasPlainStatesOfShards(Stage producer) {
    return producer.output() instanceof Distribution.Hash hash
        && hash.scope() == Distribution.Hash.Scope.FROM_SHARDS
        && producer.root() instanceof PlanNode.Aggregate aggregate
        && aggregate.calls().stream().noneMatch(AggregateCall::distinct);
  }
}
