package io.sluice.execution.aggregate;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.execution.aggregate.AggregateSpec.AccumulatorFactory;
import io.sluice.execution.aggregate.HolisticAccumulator.Finisher;
import io.sluice.execution.sort.SortOrder;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.SortKey;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Arrays;
import java.util.List;

/** {@code percentile_cont}, {@code percentile_disc} and {@code mode}. */
final class OrderedSetFunctions {
  private OrderedSetFunctions() {}

  static AccumulatorFactory createFactory(AggregateFunction function, AggregateCall call) {
    SortKey key = call.orderKeys().getFirst();
    DataType type = key.column().type();
    SortOrder order =
        new SortOrder(List.of(type), List.of(key.withColumn(new ColumnReference(0, type))));
    return (query, arena) ->
        new HolisticAccumulator(
            type.getLayout() == Layout.INT64
                ? new WordElements(type, key.descending())
                : new RowElements(order, arena),
            function == AggregateFunction.MODE
                ? OrderedSetFunctions::appendMode
                : new Percentiles(
                    function == AggregateFunction.PERCENTILE_CONT,
                    type,
                    call.arguments().getFirst().type().kind() == TypeKind.ARRAY,
                    AggregateSpec.evaluateConstant(call.arguments().getFirst(), query)),
            arena);
  }

  /** Among equally frequent values, the first in sort order is the mode. */
  private static void appendMode(
      ElementStore store, long[] elements, int count, FlatVector target) {
    int bestStart = 0;
    int bestLength = 0;
    int start = 0;
    for (int end = 1; end <= count; end++) {
      if (end == count || !store.matchesValue(elements[start], elements[end])) {
        if (end - start > bestLength) {
          bestStart = start;
          bestLength = end - start;
        }
        start = end;
      }
    }
    store.appendValue(elements[bestStart], 0, target);
  }

  /** One fraction, or an array of them. */
  private static final class Percentiles implements Finisher {
    private final boolean continuous;
    private final boolean returnsArray;
    private final List<Value> fractions;
    private final FlatVector neighbors;
    private final FlatVector results;

    Percentiles(boolean continuous, DataType type, boolean isArray, Value argument) {
      this.continuous = continuous;
      this.returnsArray = isArray && !argument.isNull();
      this.fractions =
          returnsArray ? ArrayCodec.decodeArray(DataType.DOUBLE, argument) : List.of(argument);
      this.neighbors = type.createVector();
      this.results = type.createVector();
      for (Value fraction : fractions) {
        if (!fraction.isNull() && !(fraction.toDouble() >= 0 && fraction.toDouble() <= 1)) {
          throw new QueryException(
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
              "percentile value %s is not between 0 and 1".formatted(fraction.toDouble()));
        }
      }
    }

    @Override
    public int[] listRanks(int elementCount) {
      int[] ranks = new int[2 * fractions.size()];
      for (int index = 0; index < fractions.size(); index++) {
        Value fraction = fractions.get(index);
        double position = fraction.isNull() ? 0 : computePosition(fraction, elementCount);
        ranks[2 * index] = (int) position;
        ranks[2 * index + 1] = (int) Math.ceil(position);
      }
      Arrays.sort(ranks);
      return ranks;
    }

    @Override
    public void appendResult(ElementStore store, long[] elements, int count, FlatVector target) {
      FlatVector values = returnsArray ? results : target;
      results.clear();
      for (Value fraction : fractions) {
        if (fraction.isNull()) {
          values.appendNull();
          continue;
        }
        double position = computePosition(fraction, count);
        int rank = (int) position;
        if (rank == position) {
          store.appendValue(elements[rank], 0, values);
        } else {
          neighbors.clear();
          store.appendValue(elements[rank], 0, neighbors);
          store.appendValue(elements[rank + 1], 0, neighbors);
          appendInterpolation(position - rank, values);
        }
      }
      if (returnsArray) {
        ArrayCodec.appendArray(results, 0, fractions.size(), (BytesVector) target);
      }
    }

    private double computePosition(Value fraction, int count) {
      return continuous
          ? fraction.toDouble() * (count - 1)
          : Math.max(0, Math.ceil(fraction.toDouble() * count) - 1);
    }

    private void appendInterpolation(double weight, FlatVector target) {
      if (neighbors instanceof Int64Vector doubles) {
        double lower = doubles.getDouble(0);
        ((Int64Vector) target).appendDouble(lower + weight * (doubles.getDouble(1) - lower));
        return;
      }
      long[] highWords = ((Int128Vector) neighbors).getHighWords();
      long[] micros = ((Int128Vector) neighbors).getLowWords();
      int lowerMonths = Intervals.getMonths(highWords[0]);
      int lowerDays = Intervals.getDays(highWords[0]);
      double months = weight * ((double) Intervals.getMonths(highWords[1]) - lowerMonths);
      double days =
          weight * ((double) Intervals.getDays(highWords[1]) - lowerDays)
              + months % 1 * Intervals.DAYS_PER_MONTH;
      double addedMicros =
          weight * ((double) micros[1] - micros[0]) + days % 1 * Intervals.MICROS_PER_DAY;
      ((Int128Vector) target)
          .appendWords(
              Intervals.packHighWord(lowerMonths + (int) months, lowerDays + (int) days),
              micros[0] + (long) Math.rint(addedMicros));
    }
  }
}
