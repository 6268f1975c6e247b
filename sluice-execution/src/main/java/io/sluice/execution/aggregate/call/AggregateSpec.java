package io.sluice.execution.aggregate.call;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.execution.aggregate.accumulator.Accumulator;
import io.sluice.execution.aggregate.accumulator.BitwiseAccumulator;
import io.sluice.execution.aggregate.accumulator.BytesExtremumAccumulator;
import io.sluice.execution.aggregate.accumulator.CardinalityAccumulator;
import io.sluice.execution.aggregate.accumulator.CountAccumulator;
import io.sluice.execution.aggregate.accumulator.FloatSumAccumulator;
import io.sluice.execution.aggregate.accumulator.Int128ExtremumAccumulator;
import io.sluice.execution.aggregate.accumulator.Int64ExtremumAccumulator;
import io.sluice.execution.aggregate.accumulator.IntegerSumAccumulator;
import io.sluice.execution.aggregate.accumulator.IntegerVarianceAccumulator;
import io.sluice.execution.aggregate.accumulator.IntervalSumAccumulator;
import io.sluice.execution.aggregate.accumulator.MomentAccumulator;
import io.sluice.execution.aggregate.accumulator.NumericAccumulator;
import io.sluice.execution.aggregate.accumulator.SketchAccumulator;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import io.sluice.expression.ConstantContext;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.function.aggregate.AggregateFunction;
import io.sluice.function.aggregate.AggregateFunction.Family;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A compiled aggregate call, apart from its DISTINCT. Immutable. */
public final class AggregateSpec {
  /** Creates the accumulator of one execution. */
  interface AccumulatorFactory {
    Accumulator createAccumulator(QueryContext query, StateArena arena);
  }

  /** The expressions whose values the accumulator receives. */
  final Expression[] inputs;

  /** The expressions in which NULL excludes a row. */
  final Expression[] strictInputs;

  final @Nullable ColumnReference filter;
  public final List<DataType> stateTypes;
  private final AccumulatorFactory factory;

  private AggregateSpec(AggregateCall call) {
    AggregateFunction function = AggregateFunction.getFunction(call.name());
    List<Expression> values = new ArrayList<>(call.arguments());
    List<Expression> strictValues = new ArrayList<>(values);
    ColumnReference condition = call.filter();
    if (function == AggregateFunction.COUNT) {
      if (values.size() > 1) {
        // A row counts even if its fields are NULL.
        strictValues.clear();
      }
      values.clear();
      if (condition != null) {
        // Adding up the condition costs less than selecting its rows.
        values.add(condition);
        strictValues.add(condition);
        condition = null;
      }
    } else if (function.getFamily() == Family.SELECTION) {
      values = AggregateCatalog.listSelectionKeys(call);
      if (function == AggregateFunction.FIRST_ELEMENT) {
        strictValues.clear();
      }
    } else if (function.getFamily() == Family.ORDERED_SET) {
      values = call.orderKeys().stream().<Expression>map(SortKey::column).toList();
      strictValues = values;
    } else if (function.getFamily() == Family.COLLECTION) {
      call.orderKeys().stream().map(SortKey::column).forEach(values::add);
      strictValues = strictValues.subList(0, function == AggregateFunction.STRING_AGG ? 1 : 0);
    }
    this.inputs = values.toArray(Expression[]::new);
    this.strictInputs = strictValues.toArray(Expression[]::new);
    this.filter = condition;
    this.stateTypes = AggregateCatalog.getStateTypes(call.withoutDistinct());
    this.factory = createFactory(function, call);
  }

  public static AggregateSpec compile(AggregateCall call) {
    return new AggregateSpec(call);
  }

  /** Creates an aggregator without groups, whose state lives in {@code arena}. */
  public Aggregator createAggregator(QueryContext query, StateArena arena) {
    return new Aggregator(this, factory.createAccumulator(query, arena), query);
  }

  static Value evaluateConstant(Expression expression, QueryContext query) {
    return ConstantContext.evaluate(expression, query);
  }

  private static AccumulatorFactory createFactory(AggregateFunction function, AggregateCall call) {
    return switch (function.getFamily()) {
      case COUNT -> (_, arena) -> new CountAccumulator(arena);
      case CARDINALITY -> (_, arena) -> new CardinalityAccumulator(getInputType(call), arena);
      case SKETCH -> (_, arena) -> new SketchAccumulator(arena);
      case SUM -> createSumFactory(function, call);
      case EXTREMUM, BOOLEAN ->
          createExtremumFactory(
              function == AggregateFunction.MAX || function == AggregateFunction.BOOL_OR,
              call.type());
      case SELECTION -> SelectionAccumulator.createFactory(call);
      case BITWISE -> (_, arena) -> new BitwiseAccumulator(function, arena);
      case SPLIT_SUM ->
          (_, arena) ->
              new FloatSumAccumulator(function == AggregateFunction.MERGED_AVG, call.type(), arena);
      case UNIVARIATE, BIVARIATE -> createMomentFactory(function, getInputType(call));
      case ORDERED_SET ->
          function == AggregateFunction.WINDOW_FUNNEL
              ? Funnel.createFactory(call)
              : OrderedSetFunctions.createFactory(function, call);
      case COLLECTION -> CollectionFunctions.createFactory(function, call);
    };
  }

  private static AccumulatorFactory createMomentFactory(AggregateFunction function, DataType type) {
    if (type.isFloatingPoint()) {
      return (_, arena) -> new MomentAccumulator(function, arena);
    }
    return type.kind() == TypeKind.NUMERIC
        ? (_, arena) -> new NumericAccumulator(function, arena)
        : (_, arena) -> new IntegerVarianceAccumulator(function, type, arena);
  }

  private static AccumulatorFactory createSumFactory(
      AggregateFunction function, AggregateCall call) {
    boolean average = function == AggregateFunction.AVG;
    DataType type = getInputType(call);
    if (type.kind() == TypeKind.NUMERIC) {
      return (_, arena) -> new NumericAccumulator(function, arena);
    }
    if (type.isFloatingPoint()) {
      return (_, arena) -> new FloatSumAccumulator(average, call.type(), arena);
    }
    return type.kind() == TypeKind.INTERVAL
        ? (_, arena) -> new IntervalSumAccumulator(average, arena)
        : (_, arena) -> new IntegerSumAccumulator(average, type, call.type(), arena);
  }

  private static AccumulatorFactory createExtremumFactory(boolean maximum, DataType type) {
    return switch (type.getLayout()) {
      case INT64 -> (_, arena) -> new Int64ExtremumAccumulator(maximum, type, arena);
      case INT128 -> (_, arena) -> new Int128ExtremumAccumulator(maximum, type, arena);
      case BYTES -> (_, arena) -> new BytesExtremumAccumulator(maximum, type, arena);
    };
  }

  private static DataType getInputType(AggregateCall call) {
    return call.arguments().getFirst().type();
  }
}
