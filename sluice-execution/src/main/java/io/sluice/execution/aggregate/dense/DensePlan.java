package io.sluice.execution.aggregate.dense;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.execution.aggregate.call.AggregateSpec;
import io.sluice.execution.aggregate.dense.Measure.Kind;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.function.aggregate.AggregateFunction;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls of an aggregation, expressed as {@link Measure}s. Immutable. */
public final class DensePlan {
  /**
   * The index of the measure that every row or state increases by at least one. It is {@code
   * count(*)} if the plan has that call.
   */
  static final int WEIGHT = 0;

  /** Bounds the work and the buffers of one batch. */
  private static final int MAX_CALL_COUNT = 24;

  /**
   * A call and the indexes of its measures, which are {@link Measure#NONE} where it has none.
   *
   * @param isAverage whether the result is a sum divided by the count
   */
  record Call(
      AggregateSpec spec,
      DataType resultType,
      boolean isAverage,
      int countIndex,
      int valueIndex,
      int residualIndex) {}

  final int[] keyIndexes;
  final List<Call> calls = new ArrayList<>();

  /** How each measure reads the input rows. */
  final List<Measure> measures = new ArrayList<>(List.of(Measure.ROW_COUNT));

  /** How each measure reads rows of keys and states. */
  final List<Measure> stateMeasures = new ArrayList<>(measures);

  /** The counts that reach a result. Any other only tells whether a sum is NULL. */
  final BitSet exactCounts = new BitSet();

  /** The state columns with the upper words of sums. */
  final List<Integer> carryIndexes = new ArrayList<>();

  private DensePlan(int[] keyIndexes) {
    this.keyIndexes = keyIndexes;
  }

  /** Returns null unless there are keys, and all calls are counts, sums, averages or extrema. */
  public static @Nullable DensePlan tryCompile(
      int[] keyIndexes, List<AggregateCall> calls, AggregateSpec[] specs) {
    if (keyIndexes.length == 0 || calls.size() > MAX_CALL_COUNT) {
      return null;
    }
    DensePlan plan = new DensePlan(keyIndexes);
    int stateIndex = keyIndexes.length;
    for (int index = 0; index < specs.length; index++) {
      if (!plan.tryAddCall(calls.get(index), specs[index], stateIndex)) {
        return null;
      }
      stateIndex += specs[index].stateTypes.size();
    }
    return plan;
  }

  /** Returns whether no call reads the weight, which then only marks groups without extrema. */
  boolean hasOnlyExtrema() {
    for (Call call : calls) {
      if (call.countIndex() != Measure.NONE) {
        return false;
      }
    }
    return !calls.isEmpty();
  }

  /** Returns whether the weight is the only count or sum. */
  boolean hasSoleWeight() {
    return measures.stream().skip(WEIGHT + 1).allMatch(Measure::isExtremum);
  }

  private boolean tryAddCall(AggregateCall call, AggregateSpec spec, int stateIndex) {
    List<Expression> arguments = call.arguments();
    if (AggregateCatalog.removesDuplicates(call)
        || !call.orderKeys().isEmpty()
        || arguments.size() > 1
        || !arguments.stream().allMatch(ColumnReference.class::isInstance)) {
      return false;
    }
    AggregateFunction function = AggregateFunction.getFunction(call.name());
    Kind kind =
        findKind(function, arguments.isEmpty() ? DataType.UNKNOWN : arguments.getFirst().type());
    if (kind == null) {
      return false;
    }
    int column =
        arguments.isEmpty() ? Measure.NONE : ((ColumnReference) arguments.getFirst()).index();
    int filter =
        call.filter() instanceof ColumnReference condition ? condition.index() : Measure.NONE;
    Measure value = new Measure(kind, column, filter);
    boolean isAverage = function == AggregateFunction.AVG;
    int countIndex = Measure.NONE;
    int valueIndex = Measure.NONE;
    int residualIndex = Measure.NONE;
    if (value.isExtremum()) {
      valueIndex = addMeasure(value, stateIndex);
    } else {
      countIndex = addMeasure(new Measure(Kind.COUNT, column, filter), stateIndex);
      if (kind == Kind.COUNT || isAverage) {
        exactCounts.set(countIndex);
        stateMeasures.set(countIndex, new Measure(Kind.SUM, stateIndex, Measure.NONE));
      }
      valueIndex = kind == Kind.COUNT ? valueIndex : addMeasure(value, stateIndex + 1);
    }
    if (kind == Kind.DIGIT_SUM) {
      residualIndex = addMeasure(new Measure(Kind.RESIDUAL_SUM, column, filter), stateIndex + 1);
    }
    for (int index = 2; index < spec.stateTypes.size(); index++) {
      carryIndexes.add(stateIndex + index);
    }
    calls.add(new Call(spec, call.type(), isAverage, countIndex, valueIndex, residualIndex));
    return true;
  }

  private static @Nullable Kind findKind(AggregateFunction function, DataType type) {
    boolean isMaximum = function == AggregateFunction.MAX || function == AggregateFunction.BOOL_OR;
    return switch (function.getFamily()) {
      case COUNT -> Kind.COUNT;
      case SUM -> {
        if (type.isFloatingPoint()) {
          yield Kind.DIGIT_SUM;
        }
        yield type.isInteger() || type.kind() == TypeKind.DECIMAL ? Kind.SUM : null;
      }
      case EXTREMUM, BOOLEAN -> {
        if (type.isFloatingPoint()) {
          yield isMaximum ? Kind.FLOAT_MAX : Kind.FLOAT_MIN;
        } else if (type.getLayout() == Layout.INT64 || type.kind() == TypeKind.DECIMAL) {
          yield isMaximum ? Kind.MAX : Kind.MIN;
        }
        yield null;
      }
      default -> null;
    };
  }

  private int addMeasure(Measure measure, int stateIndex) {
    if (!measures.contains(measure)) {
      measures.add(measure);
      Kind kind = measure.kind() == Kind.COUNT ? Kind.SUM : measure.kind();
      stateMeasures.add(new Measure(kind, stateIndex, Measure.NONE));
    }
    return measures.indexOf(measure);
  }
}
