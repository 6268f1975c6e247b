package io.sluice.sql.stage;

import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.sql.logical.ColumnAllocator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Copies each row once for each list of DISTINCT arguments. A copy has NULL in the columns of the
 * other lists, so that one exchange partitions every list by its own values. Each call reads only
 * its copy, and the calls without DISTINCT read the first.
 */
final class DistinctExpansion {
  private record Source(int copyIndex, Expression value) {}

  private final ColumnAllocator allocator;
  private final List<List<Expression>> argumentLists;
  private final Map<Source, ColumnReference> columns = new LinkedHashMap<>();
  private final Set<ColumnReference> partitionKeys = new LinkedHashSet<>();

  DistinctExpansion(List<List<Expression>> argumentLists, ColumnAllocator allocator) {
    this.argumentLists = argumentLists;
    this.allocator = allocator;
  }

  /** Returns {@code call} in terms of the columns of its copy. */
  AggregateCall rewriteCall(AggregateCall call) {
    int copyIndex = call.distinct() ? argumentLists.indexOf(call.arguments()) : 0;
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      arguments.add(
          argument instanceof ColumnReference ? getColumn(copyIndex, argument) : argument);
      if (call.distinct() && arguments.getLast() instanceof ColumnReference column) {
        partitionKeys.add(column);
      }
    }
    ColumnReference filter =
        getColumn(copyIndex, Objects.requireNonNullElse(call.filter(), Expressions.TRUE));
    return new AggregateCall(
        call.name(),
        arguments,
        call.distinct(),
        filter,
        call.orderKeys().stream()
            .map(key -> key.withColumn(getColumn(copyIndex, key.column())))
            .toList(),
        call.type());
  }

  /** Returns the partitioned copies, once all calls are rewritten. */
  Fragment partitionCopies(Fragment input, StageList stages) {
    List<List<Expression>> projections = new ArrayList<>();
    for (int index = 0; index < argumentLists.size(); index++) {
      int copyIndex = index;
      projections.add(
          columns.keySet().stream()
              .map(source ->
                  source.copyIndex() == copyIndex
                      ? input.resolveExpression(source.value())
                      : Expressions.createNull(source.value().type()))
              .toList());
    }
    Fragment copies =
        new Fragment(
            new PlanNode.Expand(input.node(), projections),
            List.copyOf(columns.values()),
            Partitioning.ARBITRARY);
    return stages.colocateRows(copies, List.copyOf(partitionKeys));
  }

  private ColumnReference getColumn(int copyIndex, Expression value) {
    return columns.computeIfAbsent(
        new Source(copyIndex, value), _ -> allocator.allocateColumn(value.type()));
  }
}
