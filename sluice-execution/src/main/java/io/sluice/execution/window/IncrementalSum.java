package io.sluice.execution.window;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.plan.WindowCall;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** {@code count}, and {@code sum} and {@code avg} of exact numbers, which have exact inverses. */
final class IncrementalSum implements IncrementalState {
  /** The sum of 10^14 such values has at most 38 digits. */
  private static final int MAX_PRECISION = 24;

  private final boolean onlyCounts;
  private final boolean averages;
  private final DataType resultType;
  private final int inputScale;
  private final MutableInt128 sum = new MutableInt128();
  private final MutableInt128 number = new MutableInt128();
  private long count;

  /** Whether {@link #number} is the result for the current values. */
  private boolean hasResult;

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
            || (type.kind() == TypeKind.DECIMAL && type.precision() <= MAX_PRECISION));
  }

  @Override
  public void clear() {
    sum.set(0);
    count = 0;
  }

  @Override
  public void addValue(FlatVector values, int index) {
    count++;
    hasResult = false;
    if (!onlyCounts) {
      number.loadRow(values, index);
      sum.add(number.getHigh(), number.getLow());
    }
  }

  @Override
  public void removeValue(FlatVector values, int index) {
    count--;
    hasResult = false;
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
    } else {
      if (!hasResult) {
        computeResult();
        hasResult = true;
      }
      number.storeRow(results, results.extendRows(1));
    }
  }

  private void computeResult() {
    number.set(sum.getHigh(), sum.getLow());
    if (resultType.isInteger()) {
      if (!sum.fitsInLong()) {
        throw new QueryException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
      }
    } else if (!number.scaleUp(resultType.scale() - inputScale)) {
      BigDecimal divisor = BigDecimal.valueOf(averages ? count : 1);
      number.setBigDecimal(
          sum.toBigDecimal(inputScale).divide(divisor, resultType.scale(), RoundingMode.HALF_UP),
          resultType);
    } else if (averages) {
      number.divideRounded(count);
    }
  }
}
