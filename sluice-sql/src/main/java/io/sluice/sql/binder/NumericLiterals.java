package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import java.math.BigDecimal;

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
}
