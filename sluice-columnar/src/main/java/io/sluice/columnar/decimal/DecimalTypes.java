package io.sluice.columnar.decimal;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;

/**
 * The result types of decimal arithmetic. A result has a fixed scale only if PostgreSQL gives that
 * scale to all its values, and is otherwise {@link DataType#NUMERIC}.
 */
public final class DecimalTypes {
  /** The sum of 10^14 values of this precision has at most 38 digits. */
  public static final int MAX_SUMMED_PRECISION = 24;

  private DecimalTypes() {}

  /** Returns the narrowest decimal type that holds the values of {@code type}. */
  public static DataType convertToDecimal(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> DataType.createDecimal(5, 0);
      case INTEGER -> DataType.createDecimal(10, 0);
      case BIGINT -> DataType.createDecimal(19, 0);
      case DECIMAL -> type;
      default -> DataType.NUMERIC;
    };
  }

  public static int getIntegerDigits(DataType type) {
    return type.precision() - type.scale();
  }

  /** Returns the type that keeps the values of both types, and their scales. */
  public static DataType getCommonType(DataType left, DataType right) {
    return left.scale() == right.scale() ? getComparedType(left, right) : DataType.NUMERIC;
  }

  /** Returns a type that keeps the values of both types, but may add trailing zeros. */
  public static DataType getComparedType(DataType left, DataType right) {
    return haveFixedScales(left, right)
        ? createExactType(
            Math.max(getIntegerDigits(left), getIntegerDigits(right)),
            Math.max(left.scale(), right.scale()))
        : DataType.NUMERIC;
  }

  public static DataType getSumType(DataType left, DataType right) {
    return haveFixedScales(left, right)
        ? createExactType(
            Math.max(getIntegerDigits(left), getIntegerDigits(right)) + 1,
            Math.max(left.scale(), right.scale()))
        : DataType.NUMERIC;
  }

  public static DataType getProductType(DataType left, DataType right) {
    return haveFixedScales(left, right)
        ? createExactType(
            getIntegerDigits(left) + getIntegerDigits(right), left.scale() + right.scale())
        : DataType.NUMERIC;
  }

  /** Returns the type of a quotient that is rounded to an integer. */
  public static DataType getWholeQuotientType(DataType dividend, DataType divisor) {
    return haveFixedScales(dividend, divisor)
        ? createExactType(getIntegerDigits(dividend) + divisor.scale() + 1, 0)
        : DataType.NUMERIC;
  }

  /** Returns the type of the aggregate {@code sum} of {@code type}, which cannot overflow. */
  public static DataType getTotalType(DataType type) {
    return type.kind() == TypeKind.DECIMAL && type.precision() <= MAX_SUMMED_PRECISION
        ? DataType.createDecimal(DataType.MAX_DECIMAL_PRECISION, type.scale())
        : DataType.NUMERIC;
  }

  /** Creates a type that holds all numbers with the given digits. */
  public static DataType createExactType(long integerDigits, int scale) {
    return integerDigits + scale <= DataType.MAX_DECIMAL_PRECISION
        ? DataType.createDecimal((int) Math.max(integerDigits + scale, 1), scale)
        : DataType.NUMERIC;
  }

  private static boolean haveFixedScales(DataType left, DataType right) {
    return left.kind() == TypeKind.DECIMAL && right.kind() == TypeKind.DECIMAL;
  }
}
