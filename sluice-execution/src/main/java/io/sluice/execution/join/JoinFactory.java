package io.sluice.execution.join;

import io.sluice.columnar.DataType;
import io.sluice.execution.operator.BatchListSource;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.reuse.JoinTableDefinition;
import io.sluice.execution.rows.ColumnEncoding;
import io.sluice.execution.scan.ScanInputs;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.JoinKey;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import io.sluice.plan.RuntimeFilter;
import io.sluice.plan.TableScope;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A compiled join. Column indexes count the left columns and then the right ones. */
public final class JoinFactory implements OperatorFactory {
  final JoinType type;
  final List<DataType> leftTypes;
  final List<DataType> rightTypes;
  final List<JoinKey> keys;
  final int[] leftKeyIndexes;
  final int[] rightKeyIndexes;
  final int[] outputIndexes;
  final @Nullable JoinExpression condition;
  final List<RangeBound> rangeBounds;
  final List<RangeBound> periodBounds;
  final List<JoinAlternative> alternatives;

  /** The runtime filters of keys. */
  final List<RuntimeFilter> runtimeFilters;

  /** By filter id, the bounds of the other runtime filters. */
  final Map<Integer, RangeBound> filterBounds = new LinkedHashMap<>();

  /** The positions among the right columns of those in the output, in ascending order. */
  final int[] rightOutputIndexes;

  final TableScope scope;
  final List<ColumnEncoding> rightEncodings;

  /** See {@link UniqueGroups}. */
  final boolean separatesGroups;

  /** Null unless the table can be cached. */
  final @Nullable JoinTableDefinition tableDefinition;

  /** Whether the plan's left input fills the table, and its right input probes it. */
  final boolean isSwapped;

  /** The alternative that probes a cached table of the left rows, if there is one. */
  final @Nullable JoinFactory swappedJoin;

  /** Under a broadcast, the scan from which all left rows derive, if there is one. */
  private final PlanNode.@Nullable Scan leftScan;

  private final PlanNode.Join node;

  /**
   * @param mayReorderRows whether no operator above depends on the order of the result
   * @param groupIndexes the keys of the consumer, if it is an aggregation that has all its rows
   */
  public JoinFactory(PlanNode.Join node, boolean mayReorderRows, List<Integer> groupIndexes) {
    this(
        node,
        node.right().getOutputTypes(),
        groupIndexes,
        false,
        mayReorderRows ? compileSwappedJoin(node, groupIndexes) : null);
  }

  private JoinFactory(
      PlanNode.Join node,
      List<DataType> rightTypes,
      List<Integer> groupIndexes,
      boolean isSwapped,
      @Nullable JoinFactory swappedJoin) {
    this.isSwapped = isSwapped;
    this.swappedJoin = swappedJoin;
    this.separatesGroups = UniqueGroups.separatesGroups(node, groupIndexes);
    this.node = node;
    this.rightTypes = rightTypes;
    leftScan = node.scope() == TableScope.BROADCAST ? findLeftScan(node) : null;
    type = node.type();
    leftTypes = node.left().getOutputTypes();

    keys = node.keys();
    leftKeyIndexes = keys.stream().mapToInt(JoinKey::leftIndex).toArray();
    rightKeyIndexes = keys.stream().mapToInt(JoinKey::rightIndex).toArray();
    outputIndexes = node.outputIndexes().stream().mapToInt(Integer::intValue).toArray();
    condition = node.condition() == null ? null : JoinExpression.compile(node.condition());
    rangeBounds =
        node.condition() == null
            ? List.of()
            : RangeBound.findBounds(node.condition(), leftTypes.size());
    periodBounds =
        node.condition() == null || keys.isEmpty()
            ? List.of()
            : PeriodMatcher.findPeriodBounds(node.condition(), leftTypes.size());
    alternatives = JoinAlternative.findAlternatives(node);
    tableDefinition = alternatives.isEmpty() ? JoinTableDefinition.findDefinition(node) : null;
    runtimeFilters =
        node.runtimeFilters().stream().filter(filter -> filter.index() < keys.size()).toList();
    for (RuntimeFilter filter : node.runtimeFilters()) {
      if (filter.index() >= keys.size() && node.condition() instanceof Expression test) {
        RangeBound.findBounds(
                Expressions.splitConjuncts(test).get(filter.index() - keys.size()),
                leftTypes.size())
            .forEach(bound -> filterBounds.put(filter.filterId(), bound));
      }
    }
    rightOutputIndexes =
        Arrays.stream(outputIndexes)
            .map(index -> index - leftTypes.size())
            .filter(index -> index >= 0 && type.outputsRightColumns())
            .distinct()
            .sorted()
            .toArray();
    scope = node.scope();
    rightEncodings = IntStream.range(0, rightTypes.size()).mapToObj(this::chooseEncoding).toList();
  }

  @Override
  public Operator createOperator(OperatorContext context) {
    QueryContext query = context.getQuery();
    if (leftScan != null && !query.getService(ScanInputs.class).hasSplits(leftScan.scanId())) {
      // No instance on this node has left rows, so none needs the table.
      return new BatchListSource(List.of());
    }
    int instanceCount = scope == TableScope.INSTANCE ? 1 : context.getInstanceId().localCount();
    JoinBuild build =
        instanceCount == 1
            ? new JoinBuild(this, context, 1)
            : query.getSharedState(
                this, JoinBuild.class, () -> new JoinBuild(this, context, instanceCount));
    return new JoinOperator(this, build, context);
  }

  /** Returns this join for right rows that have their number as an additional column. */
  JoinFactory addRowNumberColumn() {
    return new JoinFactory(
        node,
        Stream.concat(rightTypes.stream(), Stream.of(DataType.BIGINT)).toList(),
        List.of(),
        isSwapped,
        null);
  }

  /**
   * Returns whether sorted chains could replace those of the keys. One bound would exclude only
   * half of a chain, and {@link UnmatchedRowCursor} already shortens the chains that it visits.
   */
  boolean hasKeyedRange() {
    return !keys.isEmpty()
        && type.outputsLeftColumns()
        && rangeBounds.stream().map(RangeBound::rightIsGreater).distinct().count() == 2;
  }

  /** Returns whether the result has a row for each matching pair. */
  boolean outputsPairs() {
    return type.outputsLeftColumns() && type.outputsRightColumns();
  }

  /** Returns whether all that matters about the right rows is which keys exist. */
  boolean testsOnlyKeys() {
    return !type.outputsRightColumns() && condition == null;
  }

  /** Returns whether unmatched left rows are paired with a right row of NULLs. */
  boolean needsNullRow() {
    return type.keepsUnmatchedLeftRows() && type.outputsRightColumns();
  }

  private static @Nullable JoinFactory compileSwappedJoin(
      PlanNode.Join node, List<Integer> groupIndexes) {
    PlanNode.Join swapped = TableCaching.swapInputs(node);
    return swapped == null
        ? null
        : new JoinFactory(swapped, swapped.right().getOutputTypes(), groupIndexes, true, null);
  }

  private static PlanNode.@Nullable Scan findLeftScan(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> scan;
      case PlanNode.Filter filter -> findLeftScan(filter.input());
      case PlanNode.Project project -> findLeftScan(project.input());
      case PlanNode.Join join when !join.type().tracksRightMatches() -> findLeftScan(join.left());
      default -> null;
    };
  }

  private ColumnEncoding chooseEncoding(int rightIndex) {
    boolean isOutput = Arrays.binarySearch(rightOutputIndexes, rightIndex) >= 0;
    boolean isOnlyKey = keys.size() == 1 && rightKeyIndexes[0] == rightIndex;
    return new ColumnEncoding(isOutput ? !needsNullRow() : isOnlyKey, isOutput);
  }
}
