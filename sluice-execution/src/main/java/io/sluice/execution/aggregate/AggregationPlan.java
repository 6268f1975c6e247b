package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.execution.aggregate.call.AggregateSpec;
import io.sluice.execution.aggregate.dense.DensePlan;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.function.aggregate.AggregateFunction;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanNode.AggregateStep;
import io.sluice.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A compiled {@link PlanNode.Aggregate}. Immutable. */
public final class AggregationPlan implements MergingAggregation.Factory {
  /**
   * The columns and the FILTER that some DISTINCT calls share. Those calls are compiled to read a
   * batch of only these columns.
   */
  record DistinctInput(
      int[] columnIndexes,
      List<DataType> types,
      Layout[] layouts,
      @Nullable ColumnReference filter,
      int[] callIndexes) {}

  private record DistinctKey(List<ColumnReference> columns, @Nullable ColumnReference filter) {}

  /** About the size of the exact sums of a variance. */
  private static final int TYPICAL_STATE_BYTES = 64;

  private static final int MIN_OUTPUT_ROW_COUNT = 64;

  final int[] keyIndexes;
  final List<DataType> keyTypes;
  final Layout[] keyLayouts;
  final AggregateSpec[] specs;
  final DistinctInput[] distinctInputs;

  /** Whether each call reads one of {@link #distinctInputs}. */
  final boolean[] distinctCalls;

  /** Whether the input is keys and states rather than rows. */
  final boolean readsStates;

  /** Whether the output is keys and states rather than keys and results. */
  final boolean writesStates;

  final List<DataType> resultTypes;

  /** The first column of each call in the rows between a PARTIAL and a FINAL step. */
  final int[] partialStateIndexes;

  final int partialColumnCount;

  /**
   * The keys followed by the state columns of all calls, as they are spilled. The state of a
   * holistic call is its result; see {@link HolisticSpill}.
   */
  final List<DataType> stateRowTypes;

  /** The first column of each call in {@link #stateRowTypes}, followed by their count. */
  final int[] spilledStateIndexes;

  /** Whether each call needs all rows of a group at once, to compute its result. */
  final boolean[] holisticCalls;

  /** Whether the state of some call grows with each row. */
  final boolean collectsRows;

  /** Whether a batch of states with unique keys can become results in one step, without a table. */
  final boolean convertsUniqueStates;

  /** The groups of one batch, which are fewer if the states of many calls would make it large. */
  final int maxOutputRowCount;

  /** Whether there are DISTINCT inputs, and only the number of their values matters. */
  final boolean countsDistinctValues;

  /** Whether the last state column of each call is its result. */
  final boolean[] endsStateWithResult;

  private final List<AggregateCall> calls;
  private final boolean isPartial;
  private final @Nullable DensePlan densePlan;

  private AggregationPlan(
      List<Integer> keyIndexes,
      List<DataType> keyTypes,
      List<AggregateCall> calls,
      boolean readsStates,
      boolean writesStates,
      boolean isPartial) {
    this.isPartial = isPartial;
    this.keyIndexes = keyIndexes.stream().mapToInt(Integer::intValue).toArray();
    this.keyTypes = keyTypes;
    this.keyLayouts = getLayouts(keyTypes);
    this.calls = calls;
    this.convertsUniqueStates =
        !keyTypes.isEmpty() && calls.stream().allMatch(AggregationPlan::hasCheapResult);
    this.countsDistinctValues =
        calls.stream()
            .filter(AggregateCatalog::removesDuplicates)
            .map(AggregateCall::name)
            .distinct()
            .toList()
            .equals(List.of("count"));
    this.collectsRows = !calls.stream().allMatch(AggregateCatalog::isDecomposable);
    this.readsStates = readsStates;
    this.writesStates = writesStates;

    this.resultTypes = calls.stream().map(AggregateCall::type).toList();
    this.specs = new AggregateSpec[calls.size()];
    this.distinctCalls = new boolean[calls.size()];
    Map<DistinctKey, List<Integer>> distinctCallIndexes = new LinkedHashMap<>();
    List<DataType> stateTypes = new ArrayList<>(keyTypes);
    this.partialStateIndexes = new int[calls.size()];
    this.spilledStateIndexes = new int[calls.size() + 1];
    this.holisticCalls = new boolean[calls.size()];
    this.endsStateWithResult = new boolean[calls.size()];
    int partialStateIndex = keyTypes.size();
    for (int index = 0; index < specs.length; index++) {
      AggregateCall call = calls.get(index);
      partialStateIndexes[index] = partialStateIndex;
      partialStateIndex += AggregateCatalog.getStateTypes(call).size();
      distinctCalls[index] = AggregateCatalog.removesDuplicates(call);
      endsStateWithResult[index] =
          !distinctCalls[index] && (returnsOneInput(call) || call.name().equals("count"));
      if (distinctCalls[index]) {
        DistinctKey key = new DistinctKey(listColumns(call), call.filter());
        distinctCallIndexes.computeIfAbsent(key, _ -> new ArrayList<>()).add(index);
        call = renumberColumns(call, key.columns());
      }
      specs[index] = AggregateSpec.compile(call);
      holisticCalls[index] = !writesStates && !AggregateCatalog.isDecomposable(call);
      spilledStateIndexes[index] = stateTypes.size();
      stateTypes.addAll(holisticCalls[index] ? List.of(call.type()) : specs[index].stateTypes);
    }
    spilledStateIndexes[specs.length] = stateTypes.size();
    this.partialColumnCount = partialStateIndex;
    this.densePlan = readsStates ? null : DensePlan.tryCompile(this.keyIndexes, calls, specs);
    this.stateRowTypes = List.copyOf(stateTypes);
    this.maxOutputRowCount = computeMaxOutputRowCount(stateTypes);
    this.distinctInputs =
        distinctCallIndexes.entrySet().stream()
            .map(entry -> createDistinctInput(entry.getKey(), entry.getValue()))
            .toArray(DistinctInput[]::new);
  }

  public static AggregationPlan compileAggregate(PlanNode.Aggregate node) {
    int keyCount = node.keyIndexes().size();
    boolean readsStates =
        node.step() == AggregateStep.FINAL || node.step() == AggregateStep.DISJOINT_MERGE;
    return new AggregationPlan(
        readsStates ? listPositions(keyCount) : node.keyIndexes(),
        node.types().subList(0, keyCount),
        node.calls(),
        readsStates,
        node.step() != AggregateStep.SINGLE && node.step() != AggregateStep.FINAL,
        node.step() == AggregateStep.PARTIAL);
  }

  @Override
  public MergingAggregation createOperator(OperatorContext context) {
    MergingAggregation general = createGeneralOperator(context);
    return densePlan == null
        ? general
        : new DenseAggregateOperator(densePlan, !writesStates, general, context);
  }

  /** Creates the operator that takes the input of {@code builder}, owns it, and has its output. */
  public MergingAggregation createStateOperator(StateBuilder builder, OperatorContext context) {
    return densePlan == null
        ? builder
        : new DenseAggregateOperator(densePlan, false, builder, context);
  }

  private MergingAggregation createGeneralOperator(OperatorContext context) {
    if (isPartial) {
      return new PartialAggregateOperator(this, context);
    }
    return keyIndexes.length > 0
        ? new UniqueKeyBypass(this, context)
        : new AggregateOperator(this, context, 0);
  }

  /** Returns the input column that is the result of {@code callIndex} for one row, or -1. */
  int findResultColumn(int callIndex) {
    AggregateCall call = calls.get(callIndex);
    if (distinctCalls[callIndex] || !returnsOneInput(call)) {
      return -1;
    }
    if (readsStates) {
      return partialStateIndexes[callIndex] + specs[callIndex].stateTypes.size() - 1;
    }
    return call.filter() == null && call.arguments().getFirst() instanceof ColumnReference column
        ? column.index()
        : -1;
  }

  /** Returns the only column of the DISTINCT calls, if they just count its values, or else -1. */
  public int findCountedColumn() {
    return countsDistinctValues
            && distinctInputs.length == 1
            && distinctInputs[0].types().size() == 1
            && distinctInputs[0].types().getFirst().hasBitwiseEquality()
        ? distinctInputs[0].columnIndexes()[0]
        : -1;
  }

  /** Returns the index in {@link #distinctInputs} of the input that {@code callIndex} reads. */
  int getDistinctInputIndex(int callIndex) {
    return IntStream.range(0, distinctInputs.length)
        .filter(index -> Arrays.binarySearch(distinctInputs[index].callIndexes(), callIndex) >= 0)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the plan that turns this one's spilled states into its output. */
  AggregationPlan createMergePlan() {
    List<AggregateCall> plainCalls = calls.stream().map(this::createMergeCall).toList();
    return new AggregationPlan(
        listPositions(keyTypes.size()), keyTypes, plainCalls, true, writesStates, false);
  }

  /** Returns the plan that removes duplicates from the spilled pairs of a DISTINCT input. */
  AggregationPlan createDeduplicationPlan(int inputIndex) {
    List<DataType> types = getPairTypes(inputIndex);
    return new AggregationPlan(listPositions(types.size()), types, List.of(), true, false, false);
  }

  /** Returns the columns of a {@link StateBatch} with {@code distinctIndex}. */
  public List<DataType> getStateTypes(int distinctIndex) {
    return distinctIndex == StateBatch.CALL_STATES ? stateRowTypes : getPairTypes(distinctIndex);
  }

  /** Returns the types of the keys followed by those of a DISTINCT input. */
  List<DataType> getPairTypes(int inputIndex) {
    return Stream.concat(keyTypes.stream(), distinctInputs[inputIndex].types().stream()).toList();
  }

  /** The same for the rows of a {@link StateBatch}, which has lists if the input has. */
  List<DataType> getDistinctStateTypes(int inputIndex) {
    return readsStates
        ? Stream.concat(keyTypes.stream(), Stream.of(DataType.BYTEA)).toList()
        : getPairTypes(inputIndex);
  }

  /** At most one spilled row of a group has the result of a holistic call. */
  private AggregateCall createMergeCall(AggregateCall call) {
    return writesStates || AggregateCatalog.isDecomposable(call)
        ? call.withoutDistinct()
        : AggregateCall.createPlain("any_value", call.type(), new ColumnReference(0, call.type()));
  }

  private static int computeMaxOutputRowCount(List<DataType> stateTypes) {
    long rowBytes = 1;
    for (DataType type : stateTypes) {
      rowBytes += type.getLayout() == Layout.BYTES ? TYPICAL_STATE_BYTES : Long.BYTES;
    }
    return Math.clamp(
        2 * Batch.TARGET_BYTE_COUNT / rowBytes, MIN_OUTPUT_ROW_COUNT, Batch.MAX_ROW_COUNT);
  }

  private static boolean returnsOneInput(AggregateCall call) {
    AggregateFunction function = AggregateFunction.getFunction(call.name());
    return (function.getFamily() == AggregateFunction.Family.EXTREMUM
            || function == AggregateFunction.FIRST_ELEMENT)
        && call.type().hasBitwiseEquality();
  }

  private static boolean hasCheapResult(AggregateCall call) {
    return switch (AggregateFunction.getFunction(call.name()).getFamily()) {
      case COUNT, SUM, EXTREMUM, SELECTION, BOOLEAN, BITWISE ->
          !AggregateCatalog.removesDuplicates(call);
      default -> false;
    };
  }

  private static List<ColumnReference> listColumns(AggregateCall call) {
    return Stream.concat(call.arguments().stream(), call.orderKeys().stream().map(SortKey::column))
        .filter(ColumnReference.class::isInstance)
        .map(ColumnReference.class::cast)
        .distinct()
        .toList();
  }

  private static AggregateCall renumberColumns(AggregateCall call, List<ColumnReference> columns) {
    List<Expression> arguments =
        call.arguments().stream()
            .map(argument ->
                argument instanceof ColumnReference column
                    ? renumberColumn(column, columns)
                    : argument)
            .toList();
    List<SortKey> orderKeys =
        call.orderKeys().stream()
            .map(key -> key.withColumn(renumberColumn(key.column(), columns)))
            .toList();
    return new AggregateCall(call.name(), arguments, true, null, orderKeys, call.type());
  }

  private static ColumnReference renumberColumn(
      ColumnReference column, List<ColumnReference> columns) {
    return new ColumnReference(columns.indexOf(column), column.type());
  }

  private static DistinctInput createDistinctInput(DistinctKey key, List<Integer> callIndexes) {
    List<DataType> types = key.columns().stream().map(ColumnReference::type).toList();
    return new DistinctInput(
        key.columns().stream().mapToInt(ColumnReference::index).toArray(),
        types,
        getLayouts(types),
        key.filter(),
        callIndexes.stream().mapToInt(Integer::intValue).toArray());
  }

  private static Layout[] getLayouts(List<DataType> types) {
    return types.stream().map(DataType::getLayout).toArray(Layout[]::new);
  }

  private static List<Integer> listPositions(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
