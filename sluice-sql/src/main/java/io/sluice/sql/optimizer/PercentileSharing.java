package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Computes the percentiles of one column in one call, which collects and partitions its rows once.
 */
final class PercentileSharing {
  private PercentileSharing() {}

  static LogicalPlan sharePercentiles(LogicalPlan plan, ColumnAllocator allocator) {
    LogicalPlan rewritten =
        PlanRewriter.mapInputs(plan, input -> sharePercentiles(input, allocator));
    if (!(rewritten instanceof LogicalPlan.Aggregate aggregate)) {
      return rewritten;
    }
    Map<AggregateCall, List<Assignment<AggregateCall>>> callsByInput = new LinkedHashMap<>();
    for (Assignment<AggregateCall> call : aggregate.calls()) {
      if (isScalarPercentile(call.value())) {
        callsByInput
            .computeIfAbsent(createArrayCall(call.value(), List.of()), _ -> new ArrayList<>())
            .add(call);
      }
    }
    callsByInput.values().removeIf(group -> group.size() == 1);
    if (callsByInput.isEmpty()) {
      return aggregate;
    }
    Set<Assignment<AggregateCall>> calls = new LinkedHashSet<>(aggregate.calls());
    List<Assignment<Expression>> elements = new ArrayList<>();
    for (List<Assignment<AggregateCall>> group : callsByInput.values()) {
      AggregateCall shared =
          createArrayCall(
              group.getFirst().value(),
              group.stream().map(call -> call.value().arguments().getFirst()).toList());
      ColumnReference array = allocator.allocateColumn(shared.type());
      calls.add(new Assignment<>(array, shared));
      for (int index = 0; index < group.size(); index++) {
        ColumnReference column = group.get(index).column();
        calls.remove(group.get(index));
        elements.add(
            new Assignment<>(
                column,
                Expressions.createCall(
                    "subscript",
                    column.type(),
                    array,
                    new Expression.Constant(new Value.Int64(index + 1), DataType.INTEGER))));
      }
    }
    return Plans.addProject(
        new LogicalPlan.Aggregate(aggregate.input(), aggregate.keys(), List.copyOf(calls)),
        elements);
  }

  private static boolean isScalarPercentile(AggregateCall call) {
    return AggregateCatalog.isOrderedSet(call.name())
        && Expressions.getTypes(call.arguments()).equals(List.of(DataType.DOUBLE))
        && call.type().getLayout() != Layout.BYTES;
  }

  private static AggregateCall createArrayCall(AggregateCall call, List<Expression> fractions) {
    return new AggregateCall(
        call.name(),
        List.of(new Expression.Call("array", fractions, DataType.createArray(DataType.DOUBLE))),
        call.distinct(),
        call.filter(),
        call.orderKeys(),
        DataType.createArray(call.type()));
  }
}
