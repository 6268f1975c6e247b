package io.sluice.sql.stage;

import static io.sluice.plan.Expressions.collectColumns;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Distribution;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.InputColumn;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanNode.AggregateStep;
import io.sluice.plan.Ranking;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.optimizer.CardinalityEstimator;
import io.sluice.sql.optimizer.Plans;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Plans one aggregation in one step, or as a partial and a final step around an exchange. */
final class AggregatePlanner {
  /** With fewer groups, partitioning raw rows by the keys would leave partitions idle or skewed. */
  private static final double MIN_GROUP_COUNT_TO_PARTITION = 4096;

  private static final double MIN_SERIAL_GROUP_COUNT_TO_PARTITION = 256;

  /** The exchanged columns grow with the square of the DISTINCT argument lists. */
  private static final int MAX_EXPANDED_LIST_COUNT = 4;

  private static final Set<String> ROUNDING_FUNCTIONS =
      Set.of("round", "trunc", "floor", "ceil", "ceiling");

  private final StagePlanner planner;
  private final Aggregate aggregate;
  private final @Nullable TopGroups topGroups;
  private final KeyColumns keyColumns;
  private final Set<ColumnReference> inputColumns = new HashSet<>();
  private final List<ColumnReference> keys = new ArrayList<>();
  private final List<AggregateCall> calls = new ArrayList<>();

  /** The logical column of each key and then of each call. */
  private final List<ColumnReference> outputs = new ArrayList<>();

  AggregatePlanner(
      StagePlanner planner,
      Aggregate aggregate,
      Set<ColumnReference> required,
      @Nullable TopGroups topGroups) {
    this.planner = planner;
    this.topGroups = topGroups;
    this.aggregate = aggregate;
    this.keyColumns = new KeyColumns(planner.getAllocator());
    List<Assignment<AggregateCall>> results =
        new ArrayList<>(StagePlanner.selectRequired(aggregate.calls(), required));
    for (ColumnReference key : new LinkedHashSet<>(aggregate.keys())) {
      inputColumns.add(key);
      keys.add(hasOneScale(key) ? key : keyColumns.addKey(key));
      if (!keys.getLast().equals(key) && required.contains(key)) {
        // The normalized key prints differently, so one of the group's values represents it.
        outputs.add(keys.getLast());
        // Of -0 and 0, max selects 0.
        String selector = key.type().isFloatingPoint() ? "max" : "min";
        results.add(new Assignment<>(key, AggregateCall.createPlain(selector, key.type(), key)));
      } else {
        outputs.add(key);
      }
    }
    for (Assignment<AggregateCall> result : results) {
      inputColumns.addAll(getReadColumns(List.of(result.value())));
      calls.add(normalizeDistinct(result.value()));
      outputs.add(result.column());
    }
  }

  /**
   * Returns whether {@code key} is a rounded {@code numeric}, whose equal values have equal bits.
   */
  private boolean hasOneScale(ColumnReference key) {
    return key.type().equals(DataType.NUMERIC)
        && aggregate.input() instanceof LogicalPlan.Project project
        && Plans.getDefinitions(project).get(key) instanceof Expression.Call call
        && ROUNDING_FUNCTIONS.contains(call.name())
        && call.arguments().stream().skip(1).allMatch(Expressions::isRowIndependent);
  }

  Fragment planAggregate() {
    StageList stages = planner.getStages();
    Set<ColumnReference> used = StagePlanner.addRequired(getReadColumns(calls), keys);
    Fragment input = keyColumns.computeKeys(planner.planInput(aggregate.input(), inputColumns));
    if (stages.colocates(input, keys)) {
      return addResultStep(input, AggregateStep.SINGLE, resolveCalls(input));
    }
    Set<List<Expression>> distinctArguments =
        calls.stream()
            .filter(AggregateCall::distinct)
            .map(AggregateCall::arguments)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    boolean decomposable = calls.stream().allMatch(AggregateCatalog::isDecomposable);
    if (decomposable && isSerial() && hasShardedDistinctValues(input.partitioning())) {
      return addTwoSteps(input, AggregateStep.DISJOINT_PARTIAL);
    }
    if (calls.stream()
        .allMatch(call ->
            AggregateCatalog.hasPartialState(call)
                || (collectsWords(call) && !hasIdentifierKey()))) {
      return addTwoSteps(input, AggregateStep.PARTIAL);
    }
    input = removeDuplicates(input.retainColumns(used));
    List<ColumnReference> distinctColumns =
        distinctArguments.stream()
            .flatMap(List::stream)
            .filter(ColumnReference.class::isInstance)
            .map(ColumnReference.class::cast)
            .distinct()
            .toList();
    if (decomposable
        && distinctArguments.size() == 1
        && !distinctColumns.isEmpty()
        && hasFewGroups()) {
      return addTwoSteps(
          stages.colocateRows(input, distinctColumns), AggregateStep.DISJOINT_PARTIAL);
    }
    if (decomposable && keys.isEmpty() && isWorthExpanding(distinctArguments)) {
      DistinctExpansion expansion =
          new DistinctExpansion(List.copyOf(distinctArguments), planner.getAllocator());
      calls.replaceAll(expansion::rewriteCall);
      return addTwoSteps(expansion.partitionCopies(input, stages), AggregateStep.DISJOINT_PARTIAL);
    }
    input = colocateGroups(input);
    return addResultStep(input, AggregateStep.SINGLE, resolveCalls(input));
  }

  /**
   * The state of such a call is a list, so its keys are hashed and exchanged once for many rows.
   */
  private static boolean collectsWords(AggregateCall call) {
    return AggregateCatalog.isOrderedSet(call.name())
        && call.orderKeys().size() == 1
        && call.orderKeys().getFirst().column().type().getLayout() == Layout.INT64;
  }

  private Fragment colocateGroups(Fragment input) {
    return planner
        .getStages()
        .colocateRows(input, planner.getCopartitioning().selectPartitionKeys(aggregate, keys));
  }

  /** Few distinct values are counted faster by one instance than their copies are exchanged. */
  private boolean isWorthExpanding(Set<List<Expression>> argumentLists) {
    return argumentLists.size() > 1
        && argumentLists.size() <= MAX_EXPANDED_LIST_COUNT
        && argumentLists.stream()
            .noneMatch(list -> list.stream().allMatch(Expressions::isRowIndependent))
        && argumentLists.stream()
            .anyMatch(list ->
                planner.getEstimator().estimateGroupCount(aggregate.input(), list)
                    >= MIN_GROUP_COUNT_TO_PARTITION);
  }

  /** Rows with one integer key of many values are exchanged faster than short lists. */
  private boolean hasIdentifierKey() {
    return keys.size() == 1
        && keys.getFirst().type().getLayout() == Layout.INT64
        && !hasFewGroups();
  }

  private boolean hasFewGroups() {
    return estimateGroupCount() < MIN_GROUP_COUNT_TO_PARTITION;
  }

  private double estimateGroupCount() {
    return planner.getEstimator().estimateGroupCount(aggregate.input(), aggregate.keys());
  }

  /**
   * With few groups, only the values of DISTINCT lists can divide the work evenly. That repeats
   * each key in every partition and adds a step, so without free threads it takes fewer groups.
   */
  private boolean isWorthPartitioningValues() {
    Topology topology = planner.getTopology();
    boolean scansFewRows = topology.scanWorkerCount() < topology.workerCount();
    return calls.stream().anyMatch(AggregateCatalog::removesDuplicates)
        && estimateGroupCount()
            < (isSerial() ? MIN_SERIAL_GROUP_COUNT_TO_PARTITION : MIN_GROUP_COUNT_TO_PARTITION)
        && !scansFewRows;
  }

  /** If every call is DISTINCT, duplicate rows need not cross the exchange. */
  private Fragment removeDuplicates(Fragment input) {
    if (!calls.stream().allMatch(AggregateCall::distinct)
        || !input.columns().stream().allMatch(column -> column.type().hasBitwiseEquality())
        || input.columns().isEmpty()
        || planner.getStages().colocates(input, input.columns())) {
      return input;
    }
    return new Fragment(
        new PlanNode.Aggregate(
            input.node(),
            AggregateStep.PARTIAL,
            input.getIndexes(input.columns()),
            List.of(),
            Expressions.getTypes(input.columns())),
        input.columns(),
        Partitioning.createSharded(input.partitioning().shardKeys()));
  }

  private Fragment addTwoSteps(Fragment input, AggregateStep firstStep) {
    List<AggregateCall> resolved = resolveCalls(input);
    Fragment states = addStateStep(input, firstStep, resolved);
    boolean hasLists = firstStep == AggregateStep.PARTIAL;
    boolean isLocal = hasShardedDistinctValues(input.partitioning());
    if (hasLists
        && calls.stream().noneMatch(AggregatePlanner::collectsWords)
        && (isLocal || isWorthPartitioningValues())) {
      Fragment disjointLists =
          hasFewGroups()
              ? partitionValues(states, isLocal)
              : planner.getStages().partitionRowsLocally(states, keys);
      states = addStateStep(disjointLists, AggregateStep.DISJOINT_MERGE, resolved);
      hasLists = false;
    }
    List<AggregateCall> finalCalls =
        hasLists ? resolved : resolved.stream().map(AggregateCall::withoutDistinct).toList();
    return addResultStep(
        colocateStates(input, states, finalCalls), AggregateStep.FINAL, finalCalls);
  }

  /**
   * Brings the {@code states} of each group of {@code input} together. Shards often have a state
   * for most groups of another key than their own, or none in common, and a stream between each
   * pair of them costs more than few groups do.
   */
  private Fragment colocateStates(Fragment input, Fragment states, List<AggregateCall> finalCalls) {
    StageList stages = planner.getStages();
    if (!(isSerial() || planner.getTopology().shardUse() == Topology.ShardUse.ALL)
        || states.partitioning().hasShardKeyAmong(keys)
        || finalCalls.stream().anyMatch(AggregatePlanner::hasListState)) {
      return colocateGroups(states);
    }
    if (hasFewGroups() || isHistogramOfCounts()) {
      return stages.gatherRows(states);
    }
    int outputIndex = topGroups == null ? -1 : outputs.indexOf(topGroups.key().column());
    if (topGroups != null
        && outputIndex >= 0
        && topGroups.findRanking(keys.size(), finalCalls, outputIndex) instanceof Ranking ranking) {
      return stages.colocateCandidates(states, keys, ranking);
    }
    // The instances of a worker share its rows in no order, and so would repeat too many keys.
    return isSerial()
            && keys.stream().anyMatch(key -> mayDetermineShard(input, key))
            && planner.getCopartitioning().selectPartitionKeys(aggregate, keys).equals(keys)
        ? stages.colocateRepeatedStates(states, keys)
        : colocateGroups(states);
  }

  /** The counts of the groups of n rows have fewer than sqrt(2n) distinct values. */
  private boolean isHistogramOfCounts() {
    return keys.size() == 1
        && Copartitioning.findAggregate(aggregate.input()) instanceof Aggregate counted
        && counted.calls().stream()
            .anyMatch(call ->
                call.column().equals(keys.getFirst()) && call.value().name().equals("count"));
  }

  /**
   * Returns whether {@code key} is an identifier with at least as many values as a shard key, as a
   * session is for its user. Most of its groups are then likely to lie in one shard.
   */
  private boolean mayDetermineShard(Fragment input, ColumnReference key) {
    CardinalityEstimator estimator = planner.getEstimator();
    double valueCount = estimator.estimateGroupCount(aggregate.input(), List.of(key));
    return isIdentifier(input.node(), input.getIndex(key))
        && valueCount >= MIN_GROUP_COUNT_TO_PARTITION
        && input.partitioning().shardKeys().stream()
            .anyMatch(shardKey ->
                valueCount >= estimator.estimateGroupCount(aggregate.input(), List.of(shardKey)));
  }

  /**
   * Returns whether an output of {@code node} is a stored column with the name of an identifier.
   */
  private static boolean isIdentifier(PlanNode node, int index) {
    if (node instanceof PlanNode.Scan scan) {
      return Column.isIdentifierName(scan.columns().get(index).name());
    }
    return InputColumn.findSource(node, index) instanceof InputColumn source
        && isIdentifier(node.getInputs().get(source.inputIndex()), source.columnIndex());
  }

  private static boolean hasListState(AggregateCall call) {
    return AggregateCatalog.removesDuplicates(call) || collectsWords(call);
  }

  private boolean isSerial() {
    return planner.getTopology().shardUse() == Topology.ShardUse.SERIAL;
  }

  /** Returns whether a group spans workers, but each of its DISTINCT values is on only one. */
  private boolean hasShardedDistinctValues(Partitioning input) {
    List<AggregateCall> distinctCalls =
        calls.stream().filter(AggregateCatalog::removesDuplicates).toList();
    return !distinctCalls.isEmpty()
        && !input.hasShardKeyAmong(keys)
        && distinctCalls.stream().allMatch(call -> input.hasShardKeyAmong(call.arguments()));
  }

  private Fragment partitionValues(Fragment states, boolean isLocal) {
    Map<Integer, Layout> lists = new LinkedHashMap<>();
    int index = keys.size();
    for (AggregateCall call : calls) {
      if (AggregateCatalog.removesDuplicates(call)) {
        lists.put(index, getArgumentLayout(call));
      }
      index += AggregateCatalog.getStateTypes(call).size();
    }
    return planner
        .getStages()
        .partitionDistinctValues(
            states, new Distribution.DistinctValues(keys.size(), lists, isLocal));
  }

  private static Layout getArgumentLayout(AggregateCall call) {
    return call.arguments().getFirst().type().getLayout();
  }

  private Fragment addStateStep(Fragment input, AggregateStep step, List<AggregateCall> resolved) {
    List<ColumnReference> columns = new ArrayList<>(keys);
    for (AggregateCall call : resolved) {
      AggregateCatalog.getStateTypes(step == AggregateStep.PARTIAL ? call : call.withoutDistinct())
          .forEach(type -> columns.add(planner.getAllocator().allocateColumn(type)));
    }
    PlanNode node =
        new PlanNode.Aggregate(
            input.node(), step, input.getIndexes(keys), resolved, Expressions.getTypes(columns));
    List<ColumnReference> shardKeys =
        input.partitioning().shardKeys().stream().filter(keys::contains).toList();
    return new Fragment(node, columns, Partitioning.createSharded(shardKeys));
  }

  private Fragment addResultStep(Fragment input, AggregateStep step, List<AggregateCall> resolved) {
    PlanNode node =
        new PlanNode.Aggregate(
            input.node(), step, input.getIndexes(keys), resolved, Expressions.getTypes(outputs));
    return new Fragment(node, outputs, input.partitioning());
  }

  private AggregateCall normalizeDistinct(AggregateCall call) {
    // An extremum or a collection returns its values as written. The optimizer has removed DISTINCT
    // from the other calls whose result a normalized value could change.
    if (!AggregateCatalog.removesDuplicates(call)
        || AggregateCatalog.isOrderSensitive(call.name())) {
      return call;
    }
    List<Expression> arguments = new ArrayList<>(call.arguments());
    for (int index = 0; index < arguments.size(); index++) {
      if (arguments.get(index) instanceof ColumnReference argument) {
        arguments.set(index, keyColumns.addKey(argument));
      }
    }
    return new AggregateCall(
        call.name(), arguments, true, call.filter(), call.orderKeys(), call.type());
  }

  private List<AggregateCall> resolveCalls(Fragment input) {
    return calls.stream().map(call -> call.mapExpressions(input::resolveExpression)).toList();
  }

  private static Set<ColumnReference> getReadColumns(List<AggregateCall> calls) {
    Set<ColumnReference> columns = new HashSet<>();
    for (AggregateCall call : calls) {
      call.arguments().forEach(argument -> collectColumns(argument, columns));
      call.orderKeys().forEach(key -> columns.add(key.column()));
      if (call.filter() != null) {
        columns.add(call.filter());
      }
    }
    return columns;
  }
}
