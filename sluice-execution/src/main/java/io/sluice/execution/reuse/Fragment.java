package io.sluice.execution.reuse;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.aggregate.AggregationPlan;
import io.sluice.execution.aggregate.MergingAggregation;
import io.sluice.execution.operator.BatchListSource;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.SubtreeSource;
import io.sluice.execution.scan.ScanInputs;
import io.sluice.execution.scan.ScanOperatorFactory;
import io.sluice.expression.CompiledExpression;
import io.sluice.expression.ExpressionCompiler;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanNode.AggregateStep;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.PartIds;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A compiled aggregation whose states can be reused. Thread-safe. */
public final class Fragment implements MergingAggregation.Factory {

  /** Creates the operator for the node at which facts or their states enter a subtree. */
  private interface FactSource {
    Operator createOperator(PlanNode node, OperatorContext context);
  }

  private final FragmentDefinition definition;
  private final AggregationPlan aggregation;
  private final PlanNode.Aggregate node;
  private final PlanNode input;

  /** The input without the {@link #groupFilter}. */
  private final PlanNode stateInput;

  private final @Nullable CompiledExpression groupFilter;
  private final @Nullable OuterAggregation outer;
  private final PlanNode.Scan factScan;
  private final @Nullable JoinSplit split;
  private final @Nullable Fragment lowerFragment;
  private final List<PlanNode.Scan> joinedScans = new ArrayList<>();
  private final IdentityHashMap<PlanNode, OperatorFactory> factories = new IdentityHashMap<>();
  private final Map<Integer, int[]> keyParametersByTimePosition = new ConcurrentHashMap<>();
  private final Map<Integer, TimeConditions> conditionsByTimePosition = new ConcurrentHashMap<>();

  private Fragment(
      FragmentDefinition definition,
      PlanNode.Aggregate node,
      @Nullable GroupFilter filter,
      @Nullable OuterAggregation outer,
      PlanNode.Scan factScan,
      Function<PlanNode, OperatorFactory> compiler) {
    this.definition = definition;
    this.aggregation = AggregationPlan.compileAggregate(node);
    this.node = node;
    this.outer = filter == null ? outer : null;
    this.input = node.input();
    this.factScan = factScan;
    this.stateInput = filter == null ? input : filter.unfiltered().input();
    this.groupFilter = filter == null ? null : ExpressionCompiler.compile(filter.predicate());
    for (PlanNode part : OperatorTree.listNodes(input)) {
      factories.put(
          part,
          part instanceof PlanNode.Aggregate nested
              ? AggregationPlan.compileAggregate(nested)
              : compiler.apply(part));
      if (part instanceof PlanNode.Scan scan && scan.scanId() != factScan.scanId()) {
        joinedScans.add(scan);
      }
    }
    factories.computeIfAbsent(stateInput, compiler);
    this.split = JoinSplit.splitAggregate(node, factScan);
    this.lowerFragment =
        split == null
            ? null
            : new Fragment(
                FragmentDefinition.internDefinition(split.lower()),
                split.lower(),
                null,
                null,
                factScan,
                compiler);
    if (split != null) {
      OperatorTree.listNodes(split.joinedStates())
          .forEach(part -> factories.computeIfAbsent(part, compiler));
    }
  }

  /** Compiles {@code node} as a fragment if it is one, and otherwise as a plain aggregation. */
  public static MergingAggregation.Factory compileAggregate(
      PlanNode.Aggregate node,
      @Nullable OuterAggregation outer,
      Function<PlanNode, OperatorFactory> compiler) {
    if (node.step() == AggregateStep.FINAL || node.step() == AggregateStep.DISJOINT_MERGE) {
      return AggregationPlan.compileAggregate(node);
    }
    if (!node.calls().stream().allMatch(AggregateCatalog::isDecomposable)) {
      return compileWithoutReuse(node, ReuseOutcome.UNMERGEABLE_CALL);
    }
    PlanNode.Scan factScan = FragmentShapes.findFactScan(node);
    if (factScan == null) {
      return compileWithoutReuse(node, ReuseOutcome.UNSUPPORTED_INPUT);
    }
    GroupFilter filter = GroupFilter.extractFilter(node);
    FragmentDefinition definition =
        FragmentDefinition.internDefinition(filter == null ? node : filter.unfiltered());
    return definition.isCacheable()
        ? new Fragment(definition, node, filter, outer, factScan, compiler)
        : compileWithoutReuse(node, ReuseOutcome.VOLATILE_OR_LARGE_PLAN);
  }

  private static MergingAggregation.Factory compileWithoutReuse(
      PlanNode.Aggregate node, ReuseOutcome reason) {
    AggregationPlan plan = AggregationPlan.compileAggregate(node);
    return context -> {
      reason.recordOutcome(context);
      return plan.createOperator(context);
    };
  }

  @Override
  public MergingAggregation createOperator(OperatorContext context) {
    QueryContext query = context.getQuery();
    StateCache cache = query.findService(StateCache.class);
    if (cache == null || estimateRowCount(query, factScan) < cache.getMinSpanRowCount()) {
      (cache == null ? ReuseOutcome.OFF : ReuseOutcome.TOO_FEW_ROWS).recordOutcome(context);
      return aggregation.createOperator(context);
    }
    query.getService(JoinTableLookup.class).excludeScan(factScan);
    return new ReusingAggregateOperator(this, cache, context);
  }

  ReuseBenefit getBenefit(StateCache cache) {
    return cache.getBenefit(definition);
  }

  /** Includes the group filter, which is no part of the definition. */
  long estimatePlanBytes() {
    return (groupFilter == null ? definition : FragmentDefinition.internDefinition(node))
        .estimateRetainedBytes();
  }

  PlanNode.Aggregate getNode() {
    return node;
  }

  /** Returns the only consumer of the results, if it can subtract groups from its state. */
  @Nullable OuterAggregation findOuterAggregation() {
    return outer;
  }

  AggregationPlan getAggregation() {
    return aggregation;
  }

  /** Returns the condition that the rows of states have yet to pass. */
  @Nullable CompiledExpression getGroupFilter() {
    return groupFilter;
  }

  /** Returns the scan from which the plan's own operators read the facts. */
  TableScan getFactScan(QueryContext query) {
    return getScanFactory(factScan).getTableScan(query, false);
  }

  PlanNode.Scan getFactNode() {
    return factScan;
  }

  List<Split> getFactSplits(QueryContext query) {
    return getSplits(query, factScan);
  }

  /** Returns the fragment below all joins whose inputs can be aggregated first. */
  Fragment getLowestFragment() {
    return lowerFragment == null ? this : lowerFragment.getLowestFragment();
  }

  /** Returns the rows of other tables that the computation of each state reads. */
  long estimateJoinedRowCount(QueryContext query) {
    long rowCount = 0;
    for (PlanNode.Scan scan : joinedScans) {
      rowCount += estimateRowCount(query, scan);
    }
    return rowCount;
  }

  /**
   * Records an execution whose lowest fragment has {@code key}, and returns whether a recent one
   * had that key too, or one has stored states.
   */
  boolean isRecurring(QueryContext query, FragmentKey key, StateCache cache) {
    return cache.countRequest(~key.hashCode()) > 1
        || (estimateRowCount(query, factScan) >= cache.getMinStoredRowCount()
            && new StoredStates(cache, key, query).hasStates());
  }

  /**
   * Turns {@code states} of the {@linkplain #getLowestFragment lowest fragment} into this one's.
   */
  Operator joinStates(OperatorContext context, Operator states) {
    if (lowerFragment == null) {
      return states;
    }
    Operator lowerStates = lowerFragment.joinStates(context, states);
    return createSubtree(
        requireNonNull(split).joinedStates(), new IsolatedContext(context), (_, _) -> lowerStates);
  }

  FragmentKey createKey(QueryContext query, int timePosition) {
    List<List<Split.Version>> versions = new ArrayList<>(joinedScans.size());
    for (PlanNode.Scan scan : joinedScans) {
      versions.add(listVersions(query, scan));
    }
    return createKey(query.getParameters(), query.getFormatSettings(), timePosition, versions);
  }

  FragmentKey createKey(
      List<Value> allParameters,
      FormatSettings settings,
      int timePosition,
      List<List<Split.Version>> joinedVersions) {
    List<Value> parameters = new ArrayList<>();
    for (int index :
        keyParametersByTimePosition.computeIfAbsent(timePosition, this::listKeyParameters)) {
      parameters.add(allParameters.get(index));
    }
    return new FragmentKey(definition, timePosition, parameters, settings, joinedVersions);
  }

  /**
   * Returns those of the lowest fragment, whose states determine those of all fragments above it.
   */
  TimeConditions getTimeConditions(int timePosition) {
    return lowerFragment != null
        ? lowerFragment.getTimeConditions(timePosition)
        : conditionsByTimePosition.computeIfAbsent(
            timePosition, _ -> new TimeConditions(stateInput, factScan, timePosition));
  }

  /** Creates a scan of the facts of all times. */
  TableScan createScanWithoutWindow(QueryContext query, int timePosition) {
    List<ScanPredicate> predicates = new ArrayList<>(factScan.predicates());
    predicates.removeAll(listWindowPredicates(timePosition));
    var scan =
        new PlanNode.Scan(
            factScan.scanId(),
            factScan.tableName(),
            factScan.columns(),
            factScan.outputColumnCount(),
            predicates,
            null,
            List.of());
    return new ScanOperatorFactory(scan).createTableScan(query, false);
  }

  /** Creates a source of the aggregation's input for the fact rows that {@code facts} returns. */
  Operator createSource(OperatorContext context, TableScan facts) {
    return createSubtree(input, new IsolatedContext(context), readFacts(facts));
  }

  /** Like {@link #createSource}, for the computation of a state. */
  Operator createStateSource(OperatorContext context, TableScan facts) {
    return createSubtree(stateInput, new IsolatedContext(context), readFacts(facts));
  }

  private FactSource readFacts(TableScan facts) {
    return (node, context) -> getScanFactory((PlanNode.Scan) node).createReader(context, facts);
  }

  private Operator createSubtree(PlanNode node, OperatorContext context, FactSource facts) {
    if (node instanceof PlanNode.ValuesList
        || (node instanceof PlanNode.Scan scan && scan.scanId() == factScan.scanId())) {
      return facts.createOperator(node, context);
    }
    if (node instanceof PlanNode.Scan scan) {
      if (getSplits(context.getQuery(), scan).isEmpty()) {
        return new BatchListSource(List.of());
      }
      ScanOperatorFactory factory = getScanFactory(scan);
      return factory.createReader(context, factory.createTableScan(context.getQuery(), false));
    }
    @Nullable Operator[] sources = new Operator[node.getInputs().size()];
    for (int index = 0; index < sources.length; index++) {
      sources[index] = createSubtree(node.getInputs().get(index), context, facts);
    }
    return new SubtreeSource(requireNonNull(factories.get(node)).createOperator(context), sources);
  }

  private int[] listKeyParameters(int timePosition) {
    return definition.listParametersOutside(
        List.of(
            listWindowPredicates(timePosition), getTimeConditions(timePosition).listOperands()));
  }

  private List<ScanPredicate> listWindowPredicates(int timePosition) {
    return FragmentShapes.listRangePredicates(factScan).stream()
        .filter(predicate -> predicate.columnIndex() == timePosition)
        .toList();
  }

  private ScanOperatorFactory getScanFactory(PlanNode.Scan scan) {
    return (ScanOperatorFactory) requireNonNull(factories.get(scan));
  }

  static List<Split.Version> listVersions(QueryContext query, PlanNode.Scan scan) {
    return getSplits(query, scan).stream().map(Split::getVersion).toList();
  }

  /** Returns the parts of other tables from which the states of {@code query} derive. */
  PartIds collectJoinedParts(QueryContext query) {
    return collectParts(joinedScans.stream().flatMap(scan -> getSplits(query, scan).stream()));
  }

  static PartIds collectParts(Stream<Split> splits) {
    // The splits of a scan have the same manifests, which are too large to compare.
    Map<Long, Manifest> manifests = new LinkedHashMap<>();
    splits.forEach(split -> split.manifests().forEach(each -> manifests.put(each.id(), each)));
    return manifests.isEmpty()
        ? PartIds.NONE
        : new PartIds(manifests.values().stream().flatMap(manifest -> manifest.parts().stream()));
  }

  static long estimateRowCount(QueryContext query, PlanNode.Scan scan) {
    long rowCount = 0;
    for (Split split : getSplits(query, scan)) {
      rowCount += split.estimatedRowCount();
    }
    return rowCount;
  }

  static List<Split> getSplits(QueryContext query, PlanNode.Scan scan) {
    return query.getService(ScanInputs.class).getSplits(scan.scanId());
  }
}
