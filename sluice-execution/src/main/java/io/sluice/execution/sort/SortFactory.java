package io.sluice.execution.sort;

import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.plan.Expression;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import io.sluice.plan.SortKey;
import org.jspecify.annotations.Nullable;

/** A compiled sort or top-N. */
public final class SortFactory implements OperatorFactory {
  private final SortOrder order;
  private final RowLimit rowLimit;
  private final @Nullable SortKey firstKey;
  private final @Nullable ScanColumn keySource;

  private record ScanColumn(int scanId, int columnIndex) {}

  public SortFactory(PlanNode.Sort node) {
    order = new SortOrder(node.getOutputTypes(), node.keys());
    rowLimit = new RowLimit(node.offset(), node.limit());
    firstKey = node.keys().isEmpty() ? null : node.keys().getFirst();
    keySource =
        firstKey != null && TopRowsFilter.canBoundScan(firstKey)
            ? findScanColumn(node.input(), firstKey.column().index())
            : null;
  }

  @Override
  public Operator createOperator(OperatorContext context) {
    long limit = rowLimit.evaluateEnd(context.getQuery());
    TopRowsFilter filter = null;
    if (limit != RowLimit.UNLIMITED && firstKey != null) {
      filter =
          new TopRowsFilter(
              order, firstKey, limit, keySource == null ? -1 : keySource.columnIndex());
      if (keySource != null) {
        context.publishScanFilter(ScanFilter.getTopRowsId(keySource.scanId()), filter);
      }
    }
    return new SortOperator(order, limit, filter, context);
  }

  /**
   * Returns the scan column that output column {@code index} of {@code node} copies, provided that
   * dropping a row in the scan removes only output rows with that row's value.
   */
  private static @Nullable ScanColumn findScanColumn(PlanNode node, int index) {
    return switch (node) {
      case PlanNode.Scan scan -> new ScanColumn(scan.scanId(), index);
      case PlanNode.Filter filter ->
          findScanColumn(filter.input(), filter.outputIndexes().get(index));
      case PlanNode.Project project
          when project.expressions().get(index) instanceof Expression.ColumnReference column ->
          findScanColumn(project.input(), column.index());
      case PlanNode.Join join
          when !join.type().tracksRightMatches()
              && join.type() != JoinType.SINGLE
              && join.outputIndexes().get(index) < join.left().getOutputTypes().size() ->
          findScanColumn(join.left(), join.outputIndexes().get(index));
      default -> null;
    };
  }
}
