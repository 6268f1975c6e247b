package io.sluice.sql.stage;

import io.sluice.plan.InputColumn;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import io.sluice.plan.RuntimeFilter;
import io.sluice.sql.optimizer.Plans;
import io.sluice.sql.optimizer.Predicates;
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
    return source instanceof PlanNode.Scan scan && hasFilter(scan, filterId) ? filtered : null;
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

  /**
   * Returns whether filter {@code filterId} below {@code node} could cause an error. A scan applies
   * it to only some of the rows that it rejects, so an aggregation above the scan returns
   * incomplete groups. The join drops those, but until then nothing may fail on their results.
   */
  static boolean canCauseError(PlanNode node, int filterId) {
    return canFail(node)
        ? node.getInputs().stream().anyMatch(input -> hasIncompleteGroups(input, filterId))
        : node.getInputs().stream().anyMatch(input -> canCauseError(input, filterId));
  }

  private static boolean canFail(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter filter -> Predicates.needsGuard(filter.predicate());
      case PlanNode.Project project ->
          project.expressions().stream().anyMatch(Predicates::needsGuard);
      case PlanNode.Join join ->
          join.type() == JoinType.SINGLE
              || (join.condition() != null && Predicates.needsGuard(join.condition()));
      default -> false;
    };
  }

  private static boolean hasIncompleteGroups(PlanNode node, int filterId) {
    return (node instanceof PlanNode.Aggregate aggregate && !aggregate.calls().isEmpty())
        ? hasFilter(node, filterId)
        : node.getInputs().stream().anyMatch(input -> hasIncompleteGroups(input, filterId));
  }

  private static boolean hasFilter(PlanNode node, int filterId) {
    return node instanceof PlanNode.Scan scan
        ? scan.runtimeFilters().stream().anyMatch(filter -> filter.filterId() == filterId)
        : node.getInputs().stream().anyMatch(input -> hasFilter(input, filterId));
  }
}
