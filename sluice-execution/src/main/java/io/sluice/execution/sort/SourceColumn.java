package io.sluice.execution.sort;

import io.sluice.plan.Expression;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;

/** An output column of a node in the same stage. */
record SourceColumn(PlanNode node, int columnIndex) {
  /**
   * Returns the lowest column that output column {@code index} of {@code node} copies, such that
   * dropping a row there removes only output rows with that row's value.
   */
  static SourceColumn findSource(PlanNode node, int index) {
    return switch (node) {
      case PlanNode.Filter filter -> findSource(filter.input(), filter.outputIndexes().get(index));
      case PlanNode.Project project
          when project.expressions().get(index) instanceof Expression.ColumnReference column ->
          findSource(project.input(), column.index());
      case PlanNode.Join join
          when !join.type().tracksRightMatches()
              && join.type() != JoinType.SINGLE
              && join.outputIndexes().get(index) < join.left().getOutputTypes().size() ->
          findSource(join.left(), join.outputIndexes().get(index));
      default -> new SourceColumn(node, index);
    };
  }
}
