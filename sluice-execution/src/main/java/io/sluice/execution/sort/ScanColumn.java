package io.sluice.execution.sort;

import io.sluice.plan.Expression;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/** A column of a scan in the same stage. */
record ScanColumn(int scanId, int columnIndex) {
  /**
   * Returns the scan column that output column {@code index} of {@code node} copies, provided that
   * dropping a row in the scan removes only output rows with that row's value.
   */
  static @Nullable ScanColumn findSource(PlanNode node, int index) {
    return switch (node) {
      case PlanNode.Scan scan -> new ScanColumn(scan.scanId(), index);
      case PlanNode.Filter filter -> findSource(filter.input(), filter.outputIndexes().get(index));
      case PlanNode.Project project
          when project.expressions().get(index) instanceof Expression.ColumnReference column ->
          findSource(project.input(), column.index());
      case PlanNode.Join join
          when !join.type().tracksRightMatches()
              && join.type() != JoinType.SINGLE
              && join.outputIndexes().get(index) < join.left().getOutputTypes().size() ->
          findSource(join.left(), join.outputIndexes().get(index));
      default -> null;
    };
  }
}
