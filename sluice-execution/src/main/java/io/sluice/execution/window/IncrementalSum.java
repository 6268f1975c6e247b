package io.sluice.execution.window;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.NumericRounding;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.execution.operator.FastPath;
import io.sluice.function.kernel.Vectors;
import io.sluice.plan.WindowCall;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;

/** {@code count}, and {@code sum} and {@code avg} of exact numbers, which have exact inverses. */
final class IncrementalSum implements IncrementalState {
  private final boolean onlyCounts;
  private final boolean averages;
  private final DataType resultType;
  private final int inputScale;
  private final MutableInt128 sum = new MutableInt128();
  private final MutableInt128 number = new MutableInt128();
  private long count;

  /** The multiples of 2^128 that {@link #sum} lacks. */
  private long wrapCount;

  IncrementalSum(WindowCall call) {
    this.onlyCounts = call.name().equals("count");
    this.averages = call.name().equals("avg");
    this.resultType = call.type();
    this.inputScale = onlyCounts ? 0 : call.arguments().getFirst().type().scale();
  }

  static boolean canCompute(WindowCall call) {
    if (!call.name().equals("sum") && !call.name().equals("avg")) {
      return call.name().equals("count") && call.arguments().size() <= 1;
    }
    DataType type = call.arguments().getFirst().type();
    return !call.type().isFloatingPoint() && (type.isInteger() || type.kind() == TypeKind.DECIMAL);
  }

  boolean onlyCounts() {
    return onlyCounts;
  }

  boolean hasNarrowSum() {
    return wrapCount == 0 && sum.fitsInLong();
  }

  MutableInt128 getSum() {
    return sum;
  }

  long getCount() {
    return count;
  }

  /** Appends the results of the totals in {@code [start, end)}, and keeps the last as its own. */
  void appendResults(long[] sums, long[] counts, int start, int end, FlatVector results) {
    if (results instanceof BytesVector || start == end) {
      for (int index = start; index < end; index++) {
        setTotals(sums[index], counts[index]);
        appendResult(results);
      }
      return;
    }
    int firstRow = results.extendRows(end - start);
    System.arraycopy(
        onlyCounts ? counts : sums, start, Vectors.getLowWords(results), firstRow, end - start);
    if (results instanceof Int128Vector wide) {
      wide.extendSigns(firstRow);
    }
    for (int index = start; index < end && !onlyCounts; index++) {
      if (counts[index] == 0) {
        results.setNull(firstRow + index - start);
      }
    }
    setTotals(sums[end - 1], counts[end - 1]);
  }

  private void setTotals(long newSum, long newCount) {
    sum.set(newSum);
    count = newCount;
  }

  @Override
  public void clear() {
    sum.set(0);
    wrapCount = 0;
    count = 0;
  }

  @Override
  public void addValue(FlatVector values, int index) {
    count++;
    if (!onlyCounts) {
      number.loadRow(values, index);
      addNumber();
    }
  }

  @Override
  public void removeValue(FlatVector values, int index) {
    count--;
    if (!onlyCounts) {
      number.loadRow(values, index);
      number.negate();
      addNumber();
    }
  }

  @Override
  public void appendResult(FlatVector results) {
    if (onlyCounts) {
      ((Int64Vector) results).appendLong(count);
    } else if (count == 0) {
      results.appendNull();
    } else if (wrapCount != 0) {
      appendWrappedResult((BytesVector) results);
    } else if (averages) {
      number.set(sum.getHigh(), sum.getLow());
      NumericRounding.appendAverage(number, inputScale, count, (BytesVector) results);
    } else if (resultType.isInteger() && !sum.fitsInLong()) {
      throw new QueryException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
    } else if (results instanceof BytesVector numbers) {
      Numerics.appendUnscaled(sum, inputScale, numbers);
    } else {
      sum.storeRow(results, results.extendRows(1));
    }
  }

  private void addNumber() {
    if (!sum.add(number.getHigh(), number.getLow())) {
      FastPath.WINDOW_WRAPPED_SUMS.recordUse();
      wrapCount += number.isNegative() ? -1 : 1;
    }
  }

  private void appendWrappedResult(BytesVector results) {
    BigInteger wrapped = BigInteger.valueOf(wrapCount).shiftLeft(2 * Long.SIZE);
    BigDecimal total = sum.toBigDecimal(inputScale).add(new BigDecimal(wrapped, inputScale));
    Numerics.appendNumber(
        averages ? NumericRounding.divideNumbers(total, BigDecimal.valueOf(count)) : total,
        results);
  }
}
