package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.text.TextParser;
import io.sluice.plan.Expression;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The types of numbers written in SQL text. */
public final class NumericLiterals {
  private static final int MAX_SAFE_INTEGER_LENGTH = 9;
  private static final int MAX_EXACT_LENGTH = 200;

  private NumericLiterals() {}

  /**
   * Returns integer or bigint for a whole number that fits, otherwise the narrowest decimal, and
   * double precision for anything else.
   */
  public static DataType inferType(String text) {
    boolean whole = true;
    for (int index = 0; index < text.length(); index++) {
      whole &= text.charAt(index) >= '0' && text.charAt(index) <= '9';
    }
    if (whole && text.length() <= MAX_SAFE_INTEGER_LENGTH) {
      return DataType.INTEGER;
    }
    if (text.length() > MAX_EXACT_LENGTH) {
      return DataType.DOUBLE;
    }
    BigDecimal number;
    try {
      number = new BigDecimal(text);
    } catch (NumberFormatException _) {
      return DataType.DOUBLE;
    }
    if (whole && number.unscaledValue().bitLength() < Long.SIZE) {
      return number.unscaledValue().bitLength() < Integer.SIZE ? DataType.INTEGER : DataType.BIGINT;
    }
    int scale = Math.max(number.scale(), 0);
    long precision = Math.max((long) number.precision() - number.scale(), 0) + scale;
    return precision <= DataType.MAX_DECIMAL_PRECISION
        ? DataType.createDecimal((int) precision, scale)
        : DataType.DOUBLE;
  }

  /** Returns whether {@code text} has a narrower type after a minus sign than without one. */
  public static boolean isMinimumMagnitude(String text) {
    return text.equals("2147483648") || text.equals("9223372036854775808");
  }

  /** Binds a literal of {@link #isMinimumMagnitude} with its minus signs, or else returns null. */
  static @Nullable Expression bindMinimum(ExpressionNode node) {
    ExpressionNode operand = node;
    boolean negative = false;
    while (operand instanceof ExpressionNode.OperatorCall call
        && call.symbol().equals("-")
        && call.operands().size() == 1) {
      operand = call.operands().getFirst();
      negative = !negative;
    }
    if (!(operand instanceof ExpressionNode.Literal literal
        && literal.numeric()
        && isMinimumMagnitude(literal.text()))) {
      return null;
    }
    DataType type = inferType(literal.text());
    return negative
        ? ParameterTable.parseConstant(
            "-" + literal.text(), type.isInteger() ? DataType.INTEGER : DataType.BIGINT)
        : ParameterTable.parseConstant(literal.text(), type);
  }

  /** Throws 22003 for a number with more significant digits than any type keeps. */
  static ExpressionNode.Literal checkDigits(ExpressionNode.Literal literal) {
    if (literal.numeric() && literal.text().length() > DataType.MAX_DECIMAL_PRECISION) {
      int digitCount = TextParser.parseDecimal(literal.text()).stripTrailingZeros().precision();
      if (digitCount > DataType.MAX_DECIMAL_PRECISION) {
        throw new QueryException(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
            "a number has digit_count=%d, above the limit of %d; cast it to double precision"
                .formatted(digitCount, DataType.MAX_DECIMAL_PRECISION));
      }
    }
    return literal;
  }
}
