package io.sluice.storage.source;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.time.Dates;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reconciles a column whose type differs between the files of a table. No value is rounded. */
public final class TypeWidening {
  /** Each integer of a smaller magnitude is the only one that rounds to its double. */
  private static final long EXACT_DOUBLE_LIMIT = 1L << Double.PRECISION;

  private static final long EXACT_REAL_LIMIT = 1L << Float.PRECISION;
  private static final int EXACT_DOUBLE_DIGITS = 15;

  static final int UUID_BYTES = 16;

  private TypeWidening() {}

  /** Returns the wider type, or null if there is none. A double holds only some exact numbers. */
  public static @Nullable DataType findCommonType(DataType left, DataType right) {
    if (left.equals(right)) {
      return left;
    }
    // TypeKind lists the narrower of two compatible kinds first.
    DataType wider = left.kind().compareTo(right.kind()) > 0 ? left : right;
    if (left.isNumeric() && right.isNumeric()) {
      if (left.isFloatingPoint() || right.isFloatingPoint()) {
        return DataType.DOUBLE;
      }
      return wider.isInteger() ? wider : findCommonDecimal(left, right);
    } else if (left.isDateOrTimestamp() && right.isDateOrTimestamp()) {
      return wider;
    } else if (isString(left) && isString(right)) {
      return left.kind() == TypeKind.BYTEA || right.kind() == TypeKind.BYTEA
          ? DataType.BYTEA
          : DataType.TEXT;
    }
    return null;
  }

  /** Returns whether {@link #convertValue} accepts the types. */
  static boolean isConvertible(DataType source, DataType target) {
    DataType commonType = findCommonType(source, target);
    return (commonType != null && hasSameRepresentation(commonType, target))
        || (source.isFloatingPoint() && holdsBigints(target))
        || ((source.isInteger() || holdsBigints(source)) && target.isInteger());
  }

  /** Unsigned 64-bit integers are decimals without a fraction. */
  private static boolean holdsBigints(DataType type) {
    return type.equals(DataType.BIGINT)
        || (type.kind() == TypeKind.DECIMAL
            && type.scale() == 0
            && type.precision() > countIntegerDigits(DataType.BIGINT));
  }

  /** Returns whether {@link #fitsDouble} is false for some value of {@code type}. */
  public static boolean mayExceedDouble(DataType type) {
    return type.kind() == TypeKind.BIGINT
        || (type.kind() == TypeKind.DECIMAL && type.precision() > EXACT_DOUBLE_DIGITS);
  }

  /** Returns false for an integer or decimal that a double cannot tell from its neighbors. */
  static boolean fitsDouble(Value value, DataType type) {
    if (value.isNull()) {
      return true;
    } else if (type.isInteger()) {
      return value.toLong() > -EXACT_DOUBLE_LIMIT && value.toLong() < EXACT_DOUBLE_LIMIT;
    }
    return type.kind() != TypeKind.DECIMAL
        || new BigDecimal(value.toUnscaled()).stripTrailingZeros().precision()
            <= EXACT_DOUBLE_DIGITS;
  }

  /** Returns whether {@code bound} is not NULL, and each value from zero to it fits a double. */
  static boolean fitsDoubleUpTo(Value bound, DataType type) {
    return !bound.isNull()
        && (type.kind() == TypeKind.DECIMAL
            ? new BigDecimal(bound.toUnscaled()).precision() <= EXACT_DOUBLE_DIGITS
            : fitsDouble(bound, type));
  }

  /** Returns whether values of {@code source} are values of {@code target} with the same bits. */
  static boolean hasSameRepresentation(DataType source, DataType target) {
    boolean narrowsInteger =
        source.isInteger()
            && target.isInteger()
            && countIntegerDigits(source) > countIntegerDigits(target);
    return !narrowsInteger
        && source.getLayout() == target.getLayout()
        && source.scale() == target.scale()
        && source.isFloatingPoint() == target.isFloatingPoint()
        && (source.kind() == TypeKind.DATE) == (target.kind() == TypeKind.DATE);
  }

  /** Converts a bound of a column's values, or returns NULL if it does not fit {@code target}. */
  static Value convertBound(Value bound, DataType source, DataType target) {
    try {
      return bound.isNull() || hasSameRepresentation(source, target)
          ? bound
          : convertValue(bound, source, target);
    } catch (QueryException | ArithmeticException _) {
      return Values.NULL;
    }
  }

  /** Converts a non-NULL {@code value} to another representation, or fails with 22003. */
  static Value convertValue(Value value, DataType source, DataType target) {
    if (source.isFloatingPoint() && target.kind() == TypeKind.DECIMAL) {
      return convertValue(convertValue(value, source, DataType.BIGINT), DataType.BIGINT, target);
    }
    boolean isExact =
        switch (target.kind()) {
          case SMALLINT -> value.toUnscaled().bitLength() < Short.SIZE;
          case INTEGER -> value.toUnscaled().bitLength() < Integer.SIZE;
          case BIGINT ->
              source.isFloatingPoint()
                  ? isExactInteger(value.toDouble(), source)
                  : value.toUnscaled().bitLength() < Long.SIZE;
          case DOUBLE -> fitsDouble(value, source);
          case UUID -> value.toBytes().length == UUID_BYTES;
          case DECIMAL ->
              countIntegerDigits(source) <= countIntegerDigits(target)
                  || new BigDecimal(value.toUnscaled()).precision() - source.scale()
                      <= countIntegerDigits(target);
          default -> true;
        };
    if (!isExact) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "a value of type %s has no exact equivalent in its column's type %s"
              .formatted(source, target));
    }
    return switch (target.kind()) {
      case SMALLINT, INTEGER, BIGINT ->
          Value.fromLong(
              source.isFloatingPoint() ? (long) value.toDouble() : value.toUnscaled().longValue());
      case DOUBLE ->
          Value.fromDouble(
              source.isInteger()
                  ? (double) value.toLong()
                  : new BigDecimal(value.toUnscaled(), source.scale()).doubleValue());
      case DECIMAL ->
          Value.fromUnscaled(
              value.toUnscaled().multiply(BigInteger.TEN.pow(target.scale() - source.scale())),
              target);
      case UUID -> {
        ByteBuffer bytes = ByteBuffer.wrap(value.toBytes());
        yield new Value.Int128(bytes.getLong(), bytes.getLong());
      }
      default -> Value.fromLong(convertDate(value.toLong()));
    };
  }

  /** Returns the timestamp at which {@code epochDay} starts. */
  public static long convertDate(long epochDay) {
    int infinitySign = Dates.getInfinitySign(TypeKind.DATE, epochDay);
    return infinitySign == 0
        ? epochDay * Intervals.MICROS_PER_DAY
        : Dates.createInfinity(TypeKind.TIMESTAMP, infinitySign);
  }

  private static boolean isExactInteger(double number, DataType type) {
    return number == Math.rint(number)
        && Math.abs(number)
            < (type.kind() == TypeKind.REAL ? EXACT_REAL_LIMIT : EXACT_DOUBLE_LIMIT);
  }

  private static @Nullable DataType findCommonDecimal(DataType left, DataType right) {
    int scale = Math.max(left.scale(), right.scale());
    int precision = scale + Math.max(countIntegerDigits(left), countIntegerDigits(right));
    int maxPrecision = DataType.MAX_DECIMAL_PRECISION;
    // Polars declares 38 digits at every scale, so a type that has room for a bigint is accepted.
    return precision > maxPrecision && scale + countIntegerDigits(DataType.BIGINT) > maxPrecision
        ? null
        : DataType.createDecimal(Math.min(precision, maxPrecision), scale);
  }

  private static int countIntegerDigits(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      default -> type.precision() - type.scale();
    };
  }

  private static boolean isString(DataType type) {
    return type.kind() == TypeKind.TEXT
        || type.kind() == TypeKind.JSON
        || type.kind() == TypeKind.BYTEA;
  }
}
