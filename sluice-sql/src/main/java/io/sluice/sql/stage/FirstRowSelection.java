package io.sluice.sql.stage;

import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Window;
import io.sluice.sql.optimizer.Plans;
import io.sluice.sql.optimizer.RankPinning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a window of which only the first row of each partition is kept, as in {@code DISTINCT
 * ON}, with an aggregation that selects each column of that row.
 */
final class FirstRowSelection {
  /** Each selected column stores the sort keys before it, so wide rows are sorted instead. */
  private static final int MAX_SORT_KEY_COUNT = 3;

  private FirstRowSelection() {}

  /**
   * Returns a plan with the {@code required} columns of the rows that {@code predicate} may keep,
   * or null if these are not only first rows.
   */
  static @Nullable LogicalPlan tryRewrite(
      Window window,
      Set<ColumnReference> required,
      Expression predicate,
      ColumnAllocator allocator) {
    List<Assignment<WindowCall>> ranks = StagePlanner.selectRequired(window.calls(), required);

    if (window.partitionKeys().isEmpty()
        || window.orderKeys().isEmpty()
        || ranks.size() > 1
        || !RankPinning.keepsOnlyFirstRow(predicate, ranks.getFirst())) {
      return null;
    }
    List<ColumnReference> keys = window.partitionKeys().stream().distinct().toList();
    List<ColumnReference> columns =
        window.input().getOutputs().stream()
            .filter(column -> required.contains(column) && !keys.contains(column))
            .sorted(Comparator.comparingInt(ColumnReference::index))
            .toList();
    List<SortKey> order =
        Plans.appendAscending(
                Plans.concatenateLists(window.orderKeys(), window.tieBreakers()), columns)
            .stream()
            .filter(key -> !keys.contains(key.column()))
            .toList();
    // Rows that tie must be identical, or the calls could select different ones.
    if (order.size() > MAX_SORT_KEY_COUNT
        || !Stream.concat(keys.stream(), order.stream().map(SortKey::column))
            .allMatch(column -> column.type().hasBitwiseEquality())) {
      return null;
    }
    List<Assignment<AggregateCall>> calls = new ArrayList<>();
    List<Assignment<Expression>> results = new ArrayList<>();
    results.add(new Assignment<>(ranks.getFirst().column(), Expressions.createBigint(1)));
    for (ColumnReference column : columns) {
      ColumnReference result = allocator.allocateColumn(column.type());
      calls.add(new Assignment<>(result, createSelection(column, order)));
      results.add(new Assignment<>(column, result));
    }
    return new LogicalPlan.Project(new LogicalPlan.Aggregate(window.input(), keys, calls), results);
  }

  private static AggregateCall createSelection(ColumnReference column, List<SortKey> order) {
    // Later keys cannot change the column's value, and the argument is itself an ascending key.
    int index = order.stream().map(SortKey::column).toList().indexOf(column);
    int keyCount = index + (order.get(index).equals(SortKey.createAscending(column)) ? 0 : 1);
    return AggregateCall.createPlain(AggregateCatalog.FIRST_ELEMENT, column.type(), column)
        .withOrderKeys(order.subList(0, keyCount));
  }
}
