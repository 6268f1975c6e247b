package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.function.json.JsonFunctions;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.SortKey;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.Window;
import java.util.ArrayList;
import java.util.List;

/**
 * Converts the {@code json} keys of each ORDER BY to {@code jsonb}, so that numbers sort by value.
 * It precedes the choice of tie-breakers, for which the order of the text suffices.
 */
final class JsonOrdering {
  private final ColumnAllocator allocator;
  private final List<Assignment<Expression>> conversions = new ArrayList<>();

  private JsonOrdering(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  static LogicalPlan convertSortKeys(LogicalPlan plan, ColumnAllocator allocator) {
    return new JsonOrdering(allocator)
        .convertNode(PlanRewriter.mapInputs(plan, input -> convertSortKeys(input, allocator)));
  }

  private LogicalPlan convertNode(LogicalPlan plan) {
    LogicalPlan converted =
        switch (plan) {
          case Sort sort -> new Sort(sort.input(), convertKeys(sort.keys()), sort.tieBreakers());
          case Window window ->
              new Window(
                  window.input(),
                  window.partitionKeys(),
                  convertKeys(window.orderKeys()),
                  window.tieBreakers(),
                  window.calls());
          case Aggregate aggregate ->
              new Aggregate(
                  aggregate.input(),
                  aggregate.keys(),
                  aggregate.calls().stream().map(this::convertCall).toList());
          default -> plan;
        };
    return PlanRewriter.mapInputs(converted, input -> Plans.addProject(input, conversions));
  }

  private Assignment<AggregateCall> convertCall(Assignment<AggregateCall> call) {
    return new Assignment<>(
        call.column(), call.value().withOrderKeys(convertKeys(call.value().orderKeys())));
  }

  private List<SortKey> convertKeys(List<SortKey> keys) {
    return keys.stream().map(key -> key.withColumn(convertColumn(key.column()))).toList();
  }

  private ColumnReference convertColumn(ColumnReference column) {
    if (column.type().getScalarType().kind() != TypeKind.JSON) {
      return column;
    }
    ColumnReference key = allocator.allocateColumn(column.type().withScalarType(DataType.JSONB));
    conversions.add(
        new Assignment<>(key, Expressions.createCall(JsonFunctions.SORT_KEY, key.type(), column)));
    return key;
  }
}
