package io.sluice.function.array;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.function.kernel.Implementation;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.SetFunction;
import io.sluice.function.kernel.TypeCoercion;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.util.Iterator;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** {@code generate_series} of numbers. */
public final class SeriesFunctions {
  private SeriesFunctions() {}

  public static void registerFunctions(Registry registry) {
    registry.addSetFunction(
        "generate_series(int4, int4, int4?) int4", SeriesFunctions::generateIntegers);
    registry.addSetFunction(
        "generate_series(int8, int8, int8?) int8", SeriesFunctions::generateIntegers);
    registry.addOverload(
        "generate_series(numeric, numeric, numeric?) numeric",
        (types, _) -> TypeCoercion.findCommonType("generate_series", types),
        new Implementation.SetReturning(SeriesFunctions::generateDecimals, true));
  }

  /**
   * Creates the series from {@code start} to {@code stop}, which it includes.
   *
   * @param direction the sign of the step
   */
  public static SetFunction.Generator createSeries(
      long start, long stop, int direction, LongUnaryOperator successor) {
    checkDirection(direction);
    return new SetFunction.Generator() {
      private long next = start;
      private boolean ended = Long.compare(start, stop) == direction;

      @Override
      public void appendValues(FlatVector target, int maxRowCount) {
        while (!ended && target.getRowCount() < maxRowCount) {
          long value = next;
          ((Int64Vector) target).appendLong(value);
          next = successor.applyAsLong(value);
          ended = Long.compare(next, stop) == direction || Long.compare(next, value) != direction;
        }
      }
    };
  }

  /** Creates the integers from {@code start} to {@code stop} that are {@code step} apart. */
  static SetFunction.Generator createProgression(long start, long stop, long step) {
    checkDirection(Long.signum(step));
    return new SetFunction.Generator() {
      private long next = start;
      private boolean ended = Long.compare(start, stop) == Long.signum(step);

      @Override
      public void appendValues(FlatVector target, int maxRowCount) {
        if (ended) {
          return;
        }
        long stepCount = Long.divideUnsigned(step > 0 ? stop - next : next - stop, Math.abs(step));
        int capacity = maxRowCount - target.getRowCount();
        ended = Long.compareUnsigned(stepCount, capacity) < 0;
        int count = ended ? (int) stepCount + 1 : capacity;
        int firstRow = target.extendRows(count);
        long[] values = ((Int64Vector) target).getValues();
        long first = next;
        for (int index = 0; index < count; index++) {
          values[firstRow + index] = first + index * step;
        }
        next += count * step;
      }
    };
  }

  private static SetFunction.Generator generateIntegers(Row row) {
    return createProgression(
        row.getLong(0), row.getLong(1), row.getArgumentCount() > 2 ? row.getLong(2) : 1);
  }

  private static SetFunction.Generator generateDecimals(Row row) {
    BigDecimal step = row.getArgumentCount() > 2 ? row.getDecimal(2) : BigDecimal.ONE;
    BigDecimal stop = row.getDecimal(1);
    checkDirection(step.signum());
    Iterator<BigDecimal> values =
        Stream.iterate(
                row.getDecimal(0), value -> value.compareTo(stop) != step.signum(), step::add)
            .iterator();
    DataType type = row.getCall().getResultType();
    return SetFunction.iterateValues(
        values::hasNext,
        target -> target.appendValue(Decimals.fromBigDecimal(values.next(), type)));
  }

  private static void checkDirection(int direction) {
    if (direction == 0) {
      throw new QueryException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
  }
}
