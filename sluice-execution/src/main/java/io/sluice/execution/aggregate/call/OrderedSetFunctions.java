package io.sluice.execution.aggregate.call;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.aggregate.call.AggregateSpec.AccumulatorFactory;
import io.sluice.execution.aggregate.holistic.ElementStore;
import io.sluice.execution.aggregate.holistic.Finisher;
import io.sluice.execution.aggregate.holistic.HolisticAccumulator;
import io.sluice.execution.aggregate.holistic.RowElements;
import io.sluice.execution.aggregate.holistic.WordElements;
import io.sluice.execution.sort.SortOrder;
import io.sluice.execution.state.StateArena;
import io.sluice.function.aggregate.AggregateFunction;
import io.sluice.function.aggregate.PercentileSketch;
import io.sluice.function.time.IntervalFunctions;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
                ? new Mode(type, arena)
                : new Percentiles(
                    function == AggregateFunction.PERCENTILE_CONT,
                    type,
                    call.arguments().getFirst().type().kind() == TypeKind.ARRAY,
                    AggregateSpec.evaluateConstant(call.arguments().getFirst(), query),
                    arena),
            call.type(),
            arena);
  }

  /** Among equally frequent values, the first in sort order is the mode. */
  private static final class Mode implements Finisher {
    private final DataType type;
    private final FlatVector best;

    /** The first value of the run that reached the end of the added rows. */
    private final FlatVector openRun;

    private final FlatVector nextValue;
    private long bestLength;
    private long runLength;
    private long rowCount;

    Mode(DataType type, StateArena arena) {
      this.type = type;
      this.best = arena.createVector(type);
      this.openRun = arena.createVector(type);
      this.nextValue = arena.createVector(type);
    }

    @Override
    public long @Nullable [] startGroup(long groupRowCount) {
      rowCount = groupRowCount;
      bestLength = 0;
      runLength = 0;
      return null;
    }

    @Override
    public void addElements(
        ElementStore store, long[] elements, int start, int end, long firstRank) {
      int runStart = runLength > 0 ? extendOpenRun(store, elements, start, end) : start;
      int bestStart = -1;
      while (runStart < end) {
        int runEnd = findRunEnd(store, elements, runStart, end);
        if (runEnd == end && firstRank + (end - start) < rowCount) {
          copyValue(store, elements[runStart], openRun);
          runLength = (long) runEnd - runStart;
        } else if (runEnd - runStart > bestLength) {
          bestStart = runStart;
          bestLength = (long) runEnd - runStart;
        }
        runStart = runEnd;
      }
      if (bestStart >= 0) {
        copyValue(store, elements[bestStart], best);
      }
    }

    @Override
    public void appendResult(FlatVector target) {
      closeRun();
      target.appendRow(best, 0);
    }

    /** Returns the end of the elements from {@code start} on that continue the open run. */
    private int extendOpenRun(ElementStore store, long[] elements, int start, int end) {
      copyValue(store, elements[start], nextValue);
      boolean continues = ValueOrder.compareRows(type, openRun, 0, nextValue, 0) == 0;
      int runEnd = continues ? findRunEnd(store, elements, start, end) : start;
      runLength += runEnd - start;
      if (runEnd < end) {
        closeRun();
      }
      return runEnd;
    }

    private void closeRun() {
      if (runLength > bestLength) {
        best.clear();
        best.appendRow(openRun, 0);
        bestLength = runLength;
      }
      runLength = 0;
    }

    private static int findRunEnd(ElementStore store, long[] elements, int start, int end) {
      int runEnd = start + 1;
      while (runEnd < end && store.matchesValue(elements[start], elements[runEnd])) {
        runEnd++;
      }
      return runEnd;
    }

    private static void copyValue(ElementStore store, long element, FlatVector target) {
      target.clear();
      store.appendValue(element, 0, target);
    }
  }

  /** One fraction, or an array of them. */
  private static final class Percentiles implements Finisher {
    /** A fraction's object, its two ranks and three fixed-width values, per byte of its element. */
    private static final int BYTES_PER_FRACTION_BYTE = 12;

    private final boolean continuous;
    private final boolean returnsArray;
    private final List<Value> fractions;

    /** The value at each of {@link #ranks}. */
    private final FlatVector selected;

    private final FlatVector results;
    private final long[] ranks;
    private long rowCount;

    Percentiles(
        boolean continuous, DataType type, boolean isArray, Value argument, StateArena arena) {
      arena.reserveBytes(
          isArray && !argument.isNull()
              ? (long) BYTES_PER_FRACTION_BYTE * argument.toBytes().length
              : 0);
      this.continuous = continuous;
      this.returnsArray = isArray && !argument.isNull();
      this.fractions =
          returnsArray ? ArrayCodec.decodeArray(DataType.DOUBLE, argument) : List.of(argument);
      this.selected = arena.createVector(type);
      this.ranks = new long[2 * fractions.size()];
      this.results = arena.createVector(type);
      for (Value fraction : fractions) {
        if (!fraction.isNull()) {
          PercentileSketch.checkFraction(fraction.toDouble());
        }
      }
    }

    @Override
    public long[] startGroup(long groupRowCount) {
      rowCount = groupRowCount;
      selected.clear();
      for (int index = 0; index < fractions.size(); index++) {
        Value fraction = fractions.get(index);
        double position = fraction.isNull() ? 0 : computePosition(fraction);
        ranks[2 * index] = (long) position;
        ranks[2 * index + 1] = (long) Math.ceil(position);
      }
      Arrays.sort(ranks);
      return ranks;
    }

    @Override
    public void addElements(
        ElementStore store, long[] elements, int start, int end, long firstRank) {
      for (int index = selected.getRowCount();
          index < ranks.length && ranks[index] - firstRank < end - start;
          index++) {
        store.appendValue(elements[start + (int) (ranks[index] - firstRank)], 0, selected);
      }
    }

    @Override
    public void appendResult(FlatVector target) {
      FlatVector values = returnsArray ? results : target;
      results.clear();
      for (Value fraction : fractions) {
        if (fraction.isNull()) {
          values.appendNull();
          continue;
        }
        double position = computePosition(fraction);
        long rank = (long) position;
        int lower = Arrays.binarySearch(ranks, rank);
        if ((double) rank == position) {
          values.appendRow(selected, lower);
        } else {
          appendInterpolation(
              lower, Arrays.binarySearch(ranks, rank + 1), position - (double) rank, values);
        }
      }
      if (returnsArray) {
        ArrayCodec.appendArray(results, 0, fractions.size(), (BytesVector) target);
      }
    }

    private double computePosition(Value fraction) {
      return continuous
          ? fraction.toDouble() * (double) (rowCount - 1)
          : Math.max(0, Math.ceil(fraction.toDouble() * (double) rowCount) - 1);
    }

    private void appendInterpolation(int lower, int upper, double weight, FlatVector target) {
      if (selected instanceof Int64Vector doubles) {
        double lowerValue = doubles.getDouble(lower);
        ((Int64Vector) target)
            .appendDouble(lowerValue + weight * (doubles.getDouble(upper) - lowerValue));
        return;
      }
      IntervalFunctions.appendInterpolation(
          (Int128Vector) selected, lower, upper, weight, (Int128Vector) target);
    }
  }
}
