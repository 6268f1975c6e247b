package io.sluice.execution.exchange;

import io.sluice.columnar.DataType;
import io.sluice.execution.sort.SortOrder;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Distribution;
import io.sluice.plan.PlanNode;
import io.sluice.plan.Stage;
import java.util.List;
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
    boolean eager) {

  static ExchangeDefinition create(Stage producer, Stage consumer) {
    List<DataType> types = producer.root().getOutputTypes();
    Distribution output = producer.output();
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
        output instanceof Distribution.Gather && producer.root() instanceof PlanNode.Limit);
  }

  private static boolean hasPlainStatesOfShards(Stage producer) {
    return producer.output() instanceof Distribution.Hash hash
        && hash.scope() == Distribution.Hash.Scope.FROM_SHARDS
        && producer.root() instanceof PlanNode.Aggregate aggregate
        && aggregate.calls().stream().noneMatch(AggregateCall::distinct);
  }
}
