package io.sluice.sql.stage;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Ranking;
import io.sluice.plan.SortKey;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A top-N of the groups of {@code aggregate}, with its first sort key.
 *
 * @param key refers to an output of {@code aggregate}
 */
record TopGroups(
    LogicalPlan.Aggregate aggregate, SortKey key, @Nullable Expression offset, Expression limit) {

  /** Returns null unless only projections separate the sort from an aggregation. */
  static @Nullable TopGroups matchSort(LogicalPlan.Sort sort, LogicalPlan.@Nullable Limit limit) {
    if (limit == null || !(limit.limit() instanceof Expression rowCount) || sort.keys().isEmpty()) {
      return null;
    }
    SortKey key = sort.keys().getFirst();
    LogicalPlan source = sort.input();
    for (; source instanceof LogicalPlan.Project project; source = project.input()) {
      for (Assignment<Expression> assignment : project.assignments()) {
        if (assignment.column().equals(key.column())
            && assignment.value() instanceof ColumnReference column) {
          key = key.withColumn(column);
        }
      }
    }
    return source instanceof LogicalPlan.Aggregate aggregate
        ? new TopGroups(aggregate, key, limit.offset(), rowCount)
        : null;
  }

  /**
   * Returns how the states of the aggregation rank its groups, or null if they do not.
   *
   * @param calls the calls whose states follow the {@code keyCount} keys
   * @param outputIndex the position of the sort key among the keys and calls
   */
  @Nullable Ranking findRanking(int keyCount, List<AggregateCall> calls, int outputIndex) {
    Ranking.Kind extremum = key.descending() ? Ranking.Kind.GREATEST : Ranking.Kind.LEAST;
    DataType type = key.column().type();
    boolean isWord = type.getLayout() == Layout.INT64 && !type.isFloatingPoint();
    if (outputIndex < keyCount) {
      return isWord ? createRanking(extremum, outputIndex, outputIndex + 1) : null;
    }
    int callIndex = outputIndex - keyCount;
    AggregateCall call = calls.get(callIndex);
    int startIndex = keyCount + countStateColumns(calls.subList(0, callIndex));
    int endIndex = startIndex + countStateColumns(List.of(call));
    if (key.descending() && isAdditive(call)) {
      return createRanking(Ranking.Kind.TOTAL, startIndex, endIndex);
    }
    return isWord && call.name().equals(key.descending() ? "max" : "min")
        ? createRanking(extremum, startIndex, endIndex)
        : null;
  }

  private Ranking createRanking(Ranking.Kind kind, int startIndex, int endIndex) {
    return new Ranking(
        kind,
        IntStream.range(startIndex, endIndex).boxed().toList(),
        key.nullsFirst(),
        offset,
        limit);
  }

  /**
   * Returns whether the results of {@code call} are ordered as the totals of its integer states.
   */
  private static boolean isAdditive(AggregateCall call) {
    List<DataType> stateTypes = AggregateCatalog.getStateTypes(call);
    return stateTypes.stream().allMatch(DataType.BIGINT::equals)
        && (call.name().equals("count")
            || (call.name().equals("sum") && isExactNumber(call.arguments().getFirst().type())));
  }

  private static boolean isExactNumber(DataType type) {
    return type.isInteger() || type.kind() == TypeKind.DECIMAL;
  }

  private static int countStateColumns(List<AggregateCall> calls) {
    return calls.stream().mapToInt(call -> AggregateCatalog.getStateTypes(call).size()).sum();
  }
}
