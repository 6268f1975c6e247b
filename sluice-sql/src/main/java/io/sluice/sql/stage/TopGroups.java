package io.sluice.sql.stage;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.PlanNode;
import io.sluice.plan.SortKey;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A top-N of the groups of {@code aggregate}, whose first key is a descending result.
 *
 * @param key refers to an output of {@code aggregate}
 */
record TopGroups(
    LogicalPlan.Aggregate aggregate, SortKey key, @Nullable Expression offset, Expression limit) {

  /** Returns null unless only projections separate the sort from an aggregation. */
  static @Nullable TopGroups matchSort(LogicalPlan.Sort sort, LogicalPlan.@Nullable Limit limit) {
    if (limit == null
        || !(limit.limit() instanceof Expression rowCount)
        || sort.keys().isEmpty()
        || !sort.keys().getFirst().descending()) {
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
   * Returns whether the results of {@code call} are ordered as the totals of its integer states.
   */
  static boolean isAdditive(AggregateCall call) {
    List<DataType> stateTypes = AggregateCatalog.getStateTypes(call);
    return stateTypes.stream().allMatch(DataType.BIGINT::equals)
        && (call.name().equals("count")
            || (call.name().equals("sum") && isExactNumber(call.arguments().getFirst().type())));
  }

  private static boolean isExactNumber(DataType type) {
    return type.isInteger() || type.kind() == TypeKind.DECIMAL;
  }

  /**
   * Returns the {@code states} of the groups that may be in the result, in the same partitions.
   *
   * @param calls the calls whose states follow the keys; that at {@code callIndex} is the sort key
   */
  Fragment filterStates(
      Fragment states, int keyCount, List<AggregateCall> calls, int callIndex, StageList stages) {
    int startIndex = keyCount + countStateColumns(calls.subList(0, callIndex));
    int endIndex = keyCount + countStateColumns(calls.subList(0, callIndex + 1));
    return stages.filterCandidates(
        states,
        spoolId ->
            new PlanNode.CandidateSearch(
                states.node(),
                spoolId,
                keyCount,
                IntStream.range(startIndex, endIndex).boxed().toList(),
                key.nullsFirst(),
                offset,
                limit));
  }

  private static int countStateColumns(List<AggregateCall> calls) {
    return calls.stream().mapToInt(call -> AggregateCatalog.getStateTypes(call).size()).sum();
  }
}
