package io.sluice.sql.stage;

import io.sluice.columnar.DataType;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.InputColumn;
import io.sluice.plan.PlanNode;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.Window;
import io.sluice.sql.optimizer.ColumnTest;
import io.sluice.sql.optimizer.Plans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans sorts, limits and windows. Every sort gets all its columns as keys, the optimizer's
 * tie-breakers first, so its result does not depend on partitioning or arrival. Only a window that
 * treats all peers alike sorts by just its own keys.
 */
final class OrderPlanner {
  private static final Set<String> RANK_FUNCTIONS = Set.of("row_number", "rank");
  private static final Set<String> PEER_FUNCTIONS =
      Set.of("rank", "dense_rank", "percent_rank", "cume_dist");
  private static final WindowCall ROW_NUMBER =
      new WindowCall("row_number", List.of(), null, WindowCall.Frame.DEFAULT, DataType.BIGINT);
  private static final Set<Comparison> UPPER_BOUNDS =
      Set.of(Comparison.LESS, Comparison.LESS_OR_EQUAL, Comparison.EQUAL);

  private static final double MIN_SPREAD_ROW_COUNT = 100_000;
  private static final double MAX_GATHERED_GROUP_COUNT = 8192;

  private final StagePlanner planner;
  private final StageList stages;

  OrderPlanner(StagePlanner planner) {
    this.planner = planner;
    this.stages = planner.getStages();
  }

  Fragment planLimit(Limit limit, Set<ColumnReference> required) {
    if (limit.input() instanceof Project project) {
      Limit lowered = new Limit(project.input(), limit.offset(), limit.limit());
      return planner.planNode(new Project(lowered, project.assignments()), required, true);
    }
    Fragment input =
        limit.input() instanceof Sort sort
            ? planSort(sort, required, limit)
            : planner.planNode(limit.input(), required, true);
    if (input.isParallel()) {
      input = input.retainColumns(required);
      if (limit.offset() == null) {
        input = input.withNode(new PlanNode.Limit(input.node(), null, limit.limit()));
      }
      input = stages.gatherRows(input);
    }
    return input.withNode(new PlanNode.Limit(input.node(), limit.offset(), limit.limit()));
  }

  /** Returns one partition with the sorted rows, or with those that {@code limit} needs. */
  Fragment planSort(Sort sort, Set<ColumnReference> required, @Nullable Limit limit) {
    Set<ColumnReference> columns = StagePlanner.addRequired(required, getColumns(sort.keys()));
    columns.addAll(sort.tieBreakers());
    Fragment input = planner.planSortInput(sort, columns, limit).retainColumns(columns);
    List<SortKey> keys =
        completeOrder(Plans.appendAscending(sort.keys(), sort.tieBreakers()), input);
    Fragment sorted = addSort(gatherFewGroups(input, sort.input()), keys, limit);
    if (!sorted.isParallel()) {
      return sorted;
    }
    // The rows before an OFFSET may be many, and a merge does not sort them again.
    return limit != null && limit.limit() != null && limit.offset() == null
        ? addSort(stages.gatherRows(sorted), keys, limit)
        : stages.mergeRows(sorted, keys);
  }

  /** The caller keeps only the rows that satisfy {@code predicate}, so others may be missing. */
  Fragment planWindow(Window window, Set<ColumnReference> required, Expression predicate) {
    List<Assignment<WindowCall>> calls = StagePlanner.selectRequired(window.calls(), required);
    if (calls.isEmpty()) {
      return planner.planInput(window.input(), required);
    }
    if (FirstRowSelection.tryRewrite(window, required, predicate, planner.getAllocator())
        instanceof LogicalPlan selection) {
      return planner.planInput(selection, required);
    }
    List<Expression> read = new ArrayList<>(window.partitionKeys());
    boolean ordersPeers = calls.stream().anyMatch(call -> dependsOnPeerOrder(call.value()));
    List<SortKey> rowOrder =
        Plans.concatenateLists(window.orderKeys(), ordersPeers ? window.tieBreakers() : List.of());
    read.addAll(getColumns(rowOrder));
    calls.forEach(call -> read.addAll(call.value().listOperands()));
    Set<ColumnReference> columns = StagePlanner.addRequired(required, read);
    KeyColumns keyColumns = new KeyColumns(planner.getAllocator());
    List<ColumnReference> partitionKeys = keyColumns.addKeys(window.partitionKeys());
    Fragment input =
        keyColumns.computeKeys(planner.planInput(window.input(), columns).retainColumns(columns));
    Expression rankLimit = findRankLimit(calls, predicate);
    if (rankLimit != null && !window.orderKeys().isEmpty()) {
      SortKey firstKey = input.resolveSortKeys(window.orderKeys()).getFirst();
      input =
          input.withNode(
              new PlanNode.RankFilter(
                  input.node(), input.getIndexes(partitionKeys), firstKey, rankLimit));
    }

    List<SortKey> order =
        Plans.concatenateLists(
            partitionKeys.stream().map(SortKey::createAscending).toList(), rowOrder);
    List<SortKey> keys =
        ordersPeers ? completeOrder(order, input) : Plans.appendAscending(order, List.of());
    Fragment sorted =
        partitionKeys.isEmpty() && !keys.isEmpty()
            ? stages.mergeRows(addSort(gatherFewGroups(input, window.input()), keys, null), keys)
            : sortPartitions(colocatePartitions(input, partitionKeys, window), keys, partitionKeys);
    PlanNode node =
        new PlanNode.Window(
            sorted.node(),
            sorted.getIndexes(partitionKeys),
            sorted.resolveSortKeys(window.orderKeys()),
            calls.stream()
                .map(call ->
                    window.assignsRowPositions()
                        ? ROW_NUMBER
                        : call.value().mapExpressions(sorted::resolveExpression))
                .toList());
    return new Fragment(
        node,
        Plans.concatenateLists(sorted.columns(), StagePlanner.getColumns(calls)),
        sorted.partitioning());
  }

  /**
   * Returns an upper bound that {@code predicate} puts on a rank, provided that no call depends on
   * later rows.
   */
  private static @Nullable Expression findRankLimit(
      List<Assignment<WindowCall>> calls, Expression predicate) {
    if (!calls.stream().allMatch(call -> RANK_FUNCTIONS.contains(call.value().name()))) {
      return null;
    }
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (ColumnTest.matchConjunct(conjunct) instanceof ColumnTest test
          && StagePlanner.getColumns(calls).contains(test.column())
          && UPPER_BOUNDS.contains(test.comparison())
          && test.operands().getFirst().type().isInteger()) {
        return test.operands().getFirst();
      }
    }
    return null;
  }

  private static boolean dependsOnPeerOrder(WindowCall call) {
    return AggregateCatalog.isAggregate(call.name())
        ? AggregateCatalog.isOrderSensitive(call.name())
            || call.frame().unit() == WindowCall.FrameUnit.ROWS
        : !PEER_FUNCTIONS.contains(call.name());
  }

  /** Many rows that a window without partitions has brought together spread out again. */
  private Fragment colocatePartitions(Fragment input, List<ColumnReference> keys, Window window) {
    return !input.isParallel()
            && !keys.isEmpty()
            && readsMergedWindow(input.node())
            && planner.getEstimator().estimateRowCount(window.input()) >= MIN_SPREAD_ROW_COUNT
        ? stages.partitionRows(input, keys)
        : stages.colocateRows(input, keys);
  }

  private static boolean readsMergedWindow(PlanNode node) {
    return switch (node) {
      case PlanNode.Project project -> readsMergedWindow(project.input());
      case PlanNode.Window window -> window.input() instanceof PlanNode.ExchangeSource;
      default -> false;
    };
  }

  /** One sort of few groups costs less than a sort in each partition and a merge. */
  private Fragment gatherFewGroups(Fragment input, LogicalPlan source) {
    LogicalPlan aggregate = Copartitioning.findAggregate(source);
    return aggregate != null
            && planner.getEstimator().estimateRowCount(aggregate) <= MAX_GATHERED_GROUP_COUNT
        ? stages.gatherRows(input)
        : input;
  }

  private static Fragment sortPartitions(
      Fragment input, List<SortKey> keys, List<ColumnReference> partitionKeys) {
    int keyCount = Set.copyOf(partitionKeys).size();
    List<SortKey> resolved = input.resolveSortKeys(keys);
    return keys.isEmpty() || hasOrder(input.node(), resolved, keyCount)
        ? input
        : input.withNode(new PlanNode.Sort(input.node(), resolved, null, null, keyCount));
  }

  /** Returns whether the sort of a lower window has already arranged the rows of {@code node}. */
  private static boolean hasOrder(PlanNode node, List<SortKey> keys, int partitionKeyCount) {
    if (node instanceof PlanNode.Sort(_, var sortKeys, _, _, int groupedKeyCount)) {
      return groupedKeyCount == partitionKeyCount
          && sortKeys.size() >= keys.size()
          && sortKeys.subList(0, keys.size()).equals(keys);
    }
    if (!(node instanceof PlanNode.Project
        || node instanceof PlanNode.Filter
        || node instanceof PlanNode.Window)) {
      return false;
    }
    List<SortKey> inputKeys = new ArrayList<>();
    for (SortKey key : keys) {
      if (!(InputColumn.findSource(node, key.column().index()) instanceof InputColumn source)) {
        return false;
      }
      inputKeys.add(key.withColumn(new ColumnReference(source.columnIndex(), key.column().type())));
    }
    return hasOrder(node.getInputs().getFirst(), inputKeys, partitionKeyCount);
  }

  private static Fragment addSort(Fragment input, List<SortKey> keys, @Nullable Limit limit) {
    if (keys.isEmpty()) {
      return input;
    }
    boolean isLimited = limit != null && limit.limit() != null;
    return input.withNode(
        new PlanNode.Sort(
            input.node(),
            input.resolveSortKeys(keys),
            limit != null && isLimited ? limit.offset() : null,
            limit != null ? limit.limit() : null));
  }

  /** Extends {@code keys} with the other columns of the input, which only rewrites have added. */
  private static List<SortKey> completeOrder(List<SortKey> keys, Fragment input) {
    return Plans.appendAscending(
        keys,
        input.columns().stream().sorted(Comparator.comparingInt(ColumnReference::index)).toList());
  }

  private static List<ColumnReference> getColumns(List<SortKey> keys) {
    return keys.stream().map(SortKey::column).toList();
  }
}
