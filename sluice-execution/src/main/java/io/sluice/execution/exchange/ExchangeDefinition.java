package io.sluice.execution.exchange;

import io.sluice.columnar.DataType;
import io.sluice.execution.sort.SortOrder;
import io.sluice.plan.Distribution;
import io.sluice.plan.PlanNode;
import io.sluice.plan.Stage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the plan determines about the exchange that carries one stage's output.
 *
 * @param keyIndexes the columns to hash; empty unless the distribution is by hash
 * @param order the order of the runs of a merge, or null
 * @param eager whether rows leave without buffering, because the consumer may need only a few
 */
record ExchangeDefinition(
    int stageId,
    List<DataType> types,
    boolean producerParallel,
    boolean consumerParallel,
    boolean broadcast,
    int[] keyIndexes,
    @Nullable SortOrder order,
    boolean eager) {

  static ExchangeDefinition create(Stage producer, Stage consumer) {
    List<DataType> types = producer.root().getOutputTypes();
    Distribution output = producer.output();
    return new ExchangeDefinition(
        producer.id(),
        types,
        producer.parallel(),
        consumer.parallel(),
        output instanceof Distribution.Broadcast,
        output instanceof Distribution.Hash hash
            ? hash.keyIndexes().stream().mapToInt(Integer::intValue).toArray()
            : new int[0],
        output instanceof Distribution.Merge merge ? new SortOrder(types, merge.keys()) : null,
        output instanceof Distribution.Gather && producer.root() instanceof PlanNode.Limit);
  }
}
