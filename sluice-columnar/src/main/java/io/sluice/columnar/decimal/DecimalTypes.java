package io.sluice.columnar.decimal;

import io.sluice.columnar.DataType;

/**
 * The result types of decimal arithmetic. Results are exact while they fit in 38 digits. Beyond
 * that, at least {@link #QUOTIENT_SCALE} fractional digits stay, and overflow is a run-time error.
 */
public final class DecimalTypes {
  /** The fractional digits of quotients and averages. */
  public static final int QUOTIENT_SCALE = 16;

  /** The type of a result whose exact scale is unknown at planning time. */
  public static final DataType UNCONSTRAINED =
      DataType.createDecimal(DataType.MAX_DECIMAL_PRECISION, QUOTIENT_SCALE);

  /**
   * The type of a number that was converted from text or a double, which shows no trailing zeros.
   */
  public static final DataType UNPADDED = UNCONSTRAINED.withPadding(0);

  private DecimalTypes() {}

  /** Returns the narrowest decimal type that holds an integer or decimal {@code type}. */
  public static DataType convertToDecimal(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> DataType.createDecimal(5, 0);
      case INTEGER -> DataType.createDecimal(10, 0);
      case BIGINT -> DataType.createDecimal(19, 0);
      case DECIMAL -> type;
      default -> UNPADDED;
    };
  }

  public static int getIntegerDigits(DataType type) {
    return type.precision() - type.scale();
  }

  public static DataType getCommonType(DataType left, DataType right) {
    DataType type =
        createType(
            Math.max(getIntegerDigits(left), getIntegerDigits(right)),
            Math.max(left.scale(), right.scale()));
    return type.withPadding(Math.max(left.padding(), right.padding()));
  }

  public static DataType getSumType(DataType left, DataType right) {
    DataType common = getCommonType(left, right);
    return createType(getIntegerDigits(common) + 1, common.scale()).withPadding(common.padding());
  }

  public static DataType getProductType(DataType left, DataType right) {
    DataType type =
        createReducedType(
            getIntegerDigits(left) + getIntegerDigits(right), left.scale() + right.scale());
    return type.withPadding(Math.min(left.padding() + right.padding(), type.scale()));
  }

  public static DataType getQuotientType(DataType dividend, DataType divisor) {
    return createReducedType(
        getIntegerDigits(dividend) + divisor.scale(), Math.max(QUOTIENT_SCALE, dividend.scale()));
  }

  /** Creates a type with the given scale and as many of {@code integerDigits} as fit. */
  public static DataType createType(int integerDigits, int scale) {
    return DataType.createDecimal(
        Math.clamp(integerDigits + (long) scale, 1, DataType.MAX_DECIMAL_PRECISION), scale);
  }

  private static DataType createReducedType(int integerDigits, int scale) {
    int maxScale = Math.max(QUOTIENT_SCALE, DataType.MAX_DECIMAL_PRECISION - integerDigits);
    return createType(integerDigits, Math.min(scale, maxScale));
  }
}
