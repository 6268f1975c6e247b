package io.sluice.execution.window;

import io.sluice.columnar.DataType;
import io.sluice.execution.aggregate.call.AggregateSpec;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * An aggregate call, compiled for the columns of a {@link WindowBlock}.
 *
 * @param inputIndexes the columns that it reads
 * @param stateTypes empty if its states cannot be merged
 */
record WindowAggregate(
    AggregateSpec spec, List<DataType> blockTypes, int[] inputIndexes, List<DataType> stateTypes) {

  static WindowAggregate compile(WindowCall call, List<DataType> blockTypes) {
    Set<ColumnReference> inputs = new LinkedHashSet<>();
    call.arguments().forEach(argument -> Expressions.collectColumns(argument, inputs));
    if (call.filter() != null) {
      inputs.add(call.filter());
    }
    List<SortKey> order = List.of();
    if (AggregateCatalog.isOrderSensitive(call.name())) {
      int rowIndex =
          blockTypes.size() - WindowBlock.POSITION_COUNT + WindowBlock.Position.ROW.ordinal();
      ColumnReference row = new ColumnReference(rowIndex, DataType.BIGINT);
      inputs.add(row);
      order = List.of(SortKey.createAscending(row));
    }
    AggregateCall aggregate =
        new AggregateCall(call.name(), call.arguments(), false, call.filter(), order, call.type());
    return new WindowAggregate(
        AggregateSpec.compile(aggregate),
        blockTypes,
        inputs.stream().mapToInt(ColumnReference::index).toArray(),
        AggregateCatalog.isDecomposable(aggregate)
            ? AggregateCatalog.getStateTypes(aggregate)
            : List.of());
  }
}
