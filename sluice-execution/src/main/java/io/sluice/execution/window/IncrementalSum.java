package io.sluice.execution.window;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.NumericRounding;
import io.sluice.plan.WindowCall;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/** {@code count}, and {@code sum} and {@code avg} of exact numbers, which have exact inverses. */
final class IncrementalSum implements IncrementalState {
  private final boolean onlyCounts;
  private final boolean averages;
  private final DataType resultType;
  private final int inputScale;
  private final MutableInt128 sum = new MutableInt128();
  private final MutableInt128 number = new MutableInt128();
  private long count;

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
    return !call.type().isFloatingPoint()
        && (type.isInteger()
            || (type.kind() == TypeKind.DECIMAL
                && type.precision() <= DecimalTypes.MAX_SUMMED_PRECISION));
  }

  boolean onlyCounts() {
    return onlyCounts;
  }

  MutableInt128 getSum() {
    return sum;
  }

  long getCount() {
    return count;
  }

  void setTotals(long newSum, long newCount) {
    sum.set(newSum);
    count = newCount;
  }

  @Override
  public void clear() {
    sum.set(0);
    count = 0;
  }

  @Override
  public void addValue(FlatVector values, int index) {
    count++;
    if (!onlyCounts) {
      number.loadRow(values, index);
      sum.add(number.getHigh(), number.getLow());
    }
  }

  @Override
  public void removeValue(FlatVector values, int index) {
    count--;
    if (!onlyCounts) {
      number.loadRow(values, index);
      number.negate();
      sum.add(number.getHigh(), number.getLow());
    }
  }

  @Override
  public void appendResult(FlatVector results) {
    if (onlyCounts) {
      ((Int64Vector) results).appendLong(count);
    } else if (count == 0) {
      results.appendNull();
    } else if (averages) {
      number.set(sum.getHigh(), sum.getLow());
      NumericRounding.appendAverage(number, inputScale, count, (BytesVector) results);
    } else if (resultType.isInteger() && !sum.fitsInLong()) {
      throw new QueryException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
    } else {
      sum.storeRow(results, results.extendRows(1));
    }
  }
}
