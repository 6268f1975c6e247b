package io.sluice.function.jsonpath;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Arithmetic on JSON numbers, with the result scales of PostgreSQL's {@code numeric}. */
final class ItemArithmetic {
  private static final int MAX_DIGIT_COUNT = 1_000;
  private static final int MIN_QUOTIENT_DIGITS = 16;

  /** PostgreSQL stores a number in groups of this many digits. */
  private static final int GROUP_DIGITS = 4;

  private ItemArithmetic() {}

  static BigDecimal applyOperator(char operator, BigDecimal left, BigDecimal right) {
    if ((operator == '/' || operator == '%') && right.signum() == 0) {
      throw new ItemException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
    int scale = Math.max(getScale(left), getScale(right));
    BigDecimal result =
        switch (operator) {
          case '+' -> left.add(right);
          case '-' -> left.subtract(right);
          case '*' ->
              left.multiply(right)
                  .setScale(getScale(left) + getScale(right), RoundingMode.UNNECESSARY);
          case '%' -> left.remainder(right).setScale(scale, RoundingMode.UNNECESSARY);
          default ->
              left.divide(
                  right, Math.max(scale, getQuotientScale(left, right)), RoundingMode.HALF_UP);
        };
    if (Math.max(result.precision(), Math.abs(result.scale())) > MAX_DIGIT_COUNT) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "jsonpath: a number exceeds max_digit_count=" + MAX_DIGIT_COUNT);
    }
    return result;
  }

  private static int getScale(BigDecimal number) {
    return Math.max(number.scale(), 0);
  }

  private static int getQuotientScale(BigDecimal dividend, BigDecimal divisor) {
    int weight =
        getWeight(dividend)
            - getWeight(divisor)
            - (getLeadingGroup(dividend) <= getLeadingGroup(divisor) ? 1 : 0);
    return MIN_QUOTIENT_DIGITS - GROUP_DIGITS * weight;
  }

  private static int getWeight(BigDecimal number) {
    return number.signum() == 0
        ? 0
        : Math.floorDiv(number.precision() - number.scale() - 1, GROUP_DIGITS);
  }

  private static int getLeadingGroup(BigDecimal number) {
    return number.abs().movePointLeft(GROUP_DIGITS * getWeight(number)).intValue();
  }
}
