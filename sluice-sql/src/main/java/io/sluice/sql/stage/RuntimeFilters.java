package io.sluice.sql.stage;

import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import io.sluice.plan.RuntimeFilter;
import io.sluice.sql.optimizer.Plans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the scan that produces a join's probe key, within the join's stage. */
final class RuntimeFilters {
  private RuntimeFilters() {}

  /**
   * Returns {@code node} with filter {@code filterId} on the scan column that becomes its output
   * {@code index}, or null if dropping rows at a scan would change the other rows of {@code node}.
   */
  static @Nullable PlanNode attachFilter(PlanNode node, int index, int filterId) {
    return switch (node) {
      case PlanNode.Scan scan ->
          scan.withFilters(
              scan.filter(),
              Plans.concatenateLists(
                  scan.runtimeFilters(), List.of(new RuntimeFilter(filterId, index))));
      case PlanNode.Filter(var input, var predicate, var outputIndexes)
          when attachFilter(input, outputIndexes.get(index), filterId)
              instanceof PlanNode filtered ->
          new PlanNode.Filter(filtered, predicate, outputIndexes);
      case PlanNode.Project(var input, var expressions)
          when expressions.get(index) instanceof ColumnReference column
              && attachFilter(input, column.index(), filterId) instanceof PlanNode filtered ->
          new PlanNode.Project(filtered, expressions);
      case PlanNode.Aggregate(var input, var step, var keyIndexes, var calls, var types)
          when index < keyIndexes.size()
              && attachFilter(input, keyIndexes.get(index), filterId)
                  instanceof PlanNode filtered ->
          new PlanNode.Aggregate(filtered, step, keyIndexes, calls, types);
      case PlanNode.Join join -> attachBelowJoin(join, join.outputIndexes().get(index), filterId);
      default -> null;
    };
  }

  /**
   * Like {@link #attachFilter}, unless the scan fills a join table or an aggregation, which the
   * filter would keep from being reused.
   */
  static @Nullable PlanNode attachToProbeScan(PlanNode node, int index, int filterId) {
    PlanNode filtered = attachFilter(node, index, filterId);
    PlanNode source = filtered;
    while (source instanceof PlanNode.Filter
        || source instanceof PlanNode.Project
        || source instanceof PlanNode.Join) {
      source = source.getInputs().getFirst();
    }
    return source instanceof PlanNode.Scan scan
            && scan.runtimeFilters().stream().anyMatch(filter -> filter.filterId() == filterId)
        ? filtered
        : null;
  }

  private static @Nullable PlanNode attachBelowJoin(PlanNode.Join join, int index, int filterId) {
    JoinType type = join.type();
    int leftColumnCount = join.left().getOutputTypes().size();
    PlanNode left = join.left();
    PlanNode right = join.right();
    if (index < leftColumnCount) {
      left = type.keepsUnmatchedRightRows() ? null : attachFilter(left, index, filterId);
    } else {
      right =
          type.keepsUnmatchedLeftRows()
              ? null
              : attachFilter(right, index - leftColumnCount, filterId);
    }
    if (left == null || right == null) {
      return null;
    }
    return new PlanNode.Join(
        type,
        left,
        right,
        join.keys(),
        join.condition(),
        join.outputIndexes(),
        join.scope(),
        join.runtimeFilters());
  }
}
