package io.sluice.execution.sort;

import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.plan.PlanNode;
import io.sluice.plan.SortKey;
import org.jspecify.annotations.Nullable;

/** A compiled sort or top-N. */
public final class SortFactory implements OperatorFactory {
  private final SortOrder order;
  private final RowLimit rowLimit;
  private final @Nullable SortKey firstKey;
  private final @Nullable ScanColumn keySource;

  public SortFactory(PlanNode.Sort node) {
    order = new SortOrder(node.getOutputTypes(), node.keys(), node.partitionKeyCount());
    rowLimit = new RowLimit(node.offset(), node.limit());
    firstKey = node.keys().isEmpty() ? null : node.keys().getFirst();
    keySource =
        firstKey != null && TopRowsFilter.canBoundScan(firstKey)
            ? ScanColumn.findSource(node.input(), firstKey.column().index())
            : null;
  }

  /** Creates a sort without a limit, for an operator that drives it itself. */
  public static Operator createSort(SortOrder order, OperatorContext context) {
    return new SortOperator(order, RowLimit.UNLIMITED, null, context);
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
}
