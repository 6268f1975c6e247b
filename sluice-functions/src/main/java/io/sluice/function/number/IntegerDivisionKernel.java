package io.sluice.function.number;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.function.kernel.Bounds;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import io.sluice.function.kernel.NumericErrors;
import org.jspecify.annotations.Nullable;

/** The quotient or the remainder of integers. A positive scalar divisor needs no division. */
final class IntegerDivisionKernel implements Kernel {
  private final boolean returnsRemainder;
  private @Nullable ConstantDivisor constantDivisor;

  IntegerDivisionKernel(boolean returnsRemainder) {
    this.returnsRemainder = returnsRemainder;
  }

  @Override
  public FlatVector computeRows(Invocation call) {
    Int64Vector result = call.startInt64Result();
    if (call.isScalar(1) && call.getScalarLong(1) > 0) {
      if (constantDivisor == null) {
        constantDivisor = new ConstantDivisor(call.getScalarLong(1));
      }
      divideByConstant((Int64Vector) call.getColumn(0), constantDivisor, result);
    } else {
      divideColumns(call, result);
    }
    return result;
  }

  private void divideByConstant(
      Int64Vector dividends, ConstantDivisor divisor, Int64Vector result) {
    long[] source = dividends.getValues();
    long[] target = result.getValues();
    int count = result.getRowCount();
    long constant = divisor.getDivisor();
    if (!returnsRemainder && dividends.getLowerBound() >= 0) {
      divisor.divideRows(dividends, 0, 1, 0, result);
      return;
    }
    if (returnsRemainder) {
      for (int row = 0; row < count; row++) {
        target[row] = source[row] - divisor.divideTruncated(source[row]) * constant;
      }
      result.setBounds(dividends.getLowerBound() >= 0 ? 0 : 1 - constant, constant - 1);
      return;
    }
    for (int row = 0; row < count; row++) {
      target[row] = divisor.divideTruncated(source[row]);
    }
    if (dividends.hasBounds()) {
      result.setBounds(dividends.getLowerBound() / constant, dividends.getUpperBound() / constant);
    }
  }

  private void divideColumns(Invocation call, Int64Vector result) {
    long[] dividends = call.getLongs(0);
    long[] divisors = call.getLongs(1);
    long[] target = result.getValues();
    long minimum = Bounds.getTypeRange(call.getResultType()).lower();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      long dividend = dividends[row];
      long divisor = divisors[row];
      if (divisor != 0 && (dividend != minimum || divisor != -1 || returnsRemainder)) {
        target[row] = returnsRemainder ? dividend % divisor : dividend / divisor;
      } else if (!result.isNull(row)) {
        throw divisor == 0
            ? NumericErrors.createDivisionByZeroError()
            : NumericErrors.createOverflowError(call.getResultType());
      }
    }
  }
}
