package io.sluice.execution.sort;

import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.expression.ConstantContext;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.Expression;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanNode.AggregateStep;
import io.sluice.plan.RuntimeFilter;
import io.sluice.plan.SortKey;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A compiled sort or top-N. */
public final class SortFactory implements OperatorFactory {
  private final SortOrder order;
  private final RowLimit rowLimit;
  private final @Nullable SortKey firstKey;
  private final @Nullable RuntimeFilter keyFilter;
  private final int secondSourceIndex;

  /** The first key's value where the source of {@link #keyFilter} has NULL, unless that is NULL. */
  private final @Nullable Expression defaultValue;

  /** {@code groupFilterIds} returns the id under which an aggregation looks for a filter. */
  public SortFactory(PlanNode.Sort node, ToIntFunction<PlanNode.Aggregate> groupFilterIds) {
    order = new SortOrder(node.getOutputTypes(), node.keys(), node.partitionKeyCount());
    rowLimit = new RowLimit(node.offset(), node.limit());
    firstKey = node.keys().isEmpty() ? null : node.keys().getFirst();
    keyFilter =
        firstKey == null || node.limit() == null
            ? null
            : linkFilter(node, firstKey, groupFilterIds);
    secondSourceIndex = keyFilter == null ? -1 : findSecondSourceIndex(node);
    defaultValue =
        firstKey == null || keyFilter == null
            ? null
            : SourceColumn.findSource(node.input(), firstKey.column().index()).findDefaultValue();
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
              order,
              firstKey,
              limit,
              keyFilter == null ? -1 : keyFilter.index(),
              secondSourceIndex);
      if (defaultValue != null) {
        filter.setDefaultValue(ConstantContext.evaluate(defaultValue, context.getQuery()));
      }
      if (keyFilter != null) {
        context.publishScanFilter(keyFilter.filterId(), filter);
      }
    }
    return new SortOperator(order, limit, filter, context);
  }

  /** Returns the column of the second key in the source of the first, or -1. */
  private static int findSecondSourceIndex(PlanNode.Sort node) {
    List<SourceColumn> sources =
        node.keys().stream()
            .limit(2)
            .map(key -> SourceColumn.findSource(node.input(), key.column().index()))
            .toList();
    return sources.size() == 2
            && sources.getFirst().skipDefaultValue().node().equals(sources.getLast().node())
        ? sources.getLast().columnIndex()
        : -1;
  }

  /** Returns the link to the scan or aggregation that can apply the bound on {@code key}. */
  private static @Nullable RuntimeFilter linkFilter(
      PlanNode.Sort node, SortKey key, ToIntFunction<PlanNode.Aggregate> groupFilterIds) {
    SourceColumn source = SourceColumn.findSource(node.input(), key.column().index());
    boolean hasDefault = source.findDefaultValue() != null;
    source = source.skipDefaultValue();
    return switch (source.node()) {
      case PlanNode.Scan scan when !hasDefault && TopRowsFilter.canBoundScan(key) ->
          new RuntimeFilter(ScanFilter.getTopRowsId(scan.scanId()), source.columnIndex());
      case PlanNode.Aggregate aggregate
          when (aggregate.step() == AggregateStep.SINGLE || aggregate.step() == AggregateStep.FINAL)
              && aggregate.calls().stream().allMatch(AggregateCatalog::isDecomposable) ->
          new RuntimeFilter(groupFilterIds.applyAsInt(aggregate), source.columnIndex());
      default -> null;
    };
  }
}
