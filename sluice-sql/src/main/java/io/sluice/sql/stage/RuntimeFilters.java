package io.sluice.sql.stage;

import io.sluice.plan.InputColumn;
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
    if (node instanceof PlanNode.Scan scan) {
      return scan.withFilters(
          scan.filter(),
          Plans.concatenateLists(
              scan.runtimeFilters(), List.of(new RuntimeFilter(filterId, index))));
    }
    if (!(InputColumn.findSource(node, index) instanceof InputColumn source
        && attachFilter(node.getInputs().get(source.inputIndex()), source.columnIndex(), filterId)
            instanceof PlanNode filtered)) {
      return null;
    }
    return switch (node) {
      case PlanNode.Filter(_, var predicate, var outputIndexes) ->
          new PlanNode.Filter(filtered, predicate, outputIndexes);
      case PlanNode.Project(_, var expressions) -> new PlanNode.Project(filtered, expressions);
      case PlanNode.Aggregate(_, var step, var keyIndexes, var calls, var types) ->
          new PlanNode.Aggregate(filtered, step, keyIndexes, calls, types);
      case PlanNode.Join join -> replaceJoinInput(join, source.inputIndex() == 0, filtered);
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

  private static @Nullable PlanNode replaceJoinInput(
      PlanNode.Join join, boolean isLeft, PlanNode filtered) {
    JoinType type = join.type();
    if (isLeft ? type.keepsUnmatchedRightRows() : type.keepsUnmatchedLeftRows()) {
      return null;
    }
    return new PlanNode.Join(
        type,
        isLeft ? filtered : join.left(),
        isLeft ? join.right() : filtered,
        join.keys(),
        join.condition(),
        join.outputIndexes(),
        join.scope(),
        join.runtimeFilters());
  }
}
