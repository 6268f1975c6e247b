package io.sluice.storage.source;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** Reconciles a column whose type differs between the files of a table. */
public final class TypeWidening {
  private TypeWidening() {}

  /** Returns the type that holds the values of both types, or null if there is none. */
  public static @Nullable DataType findCommonType(DataType left, DataType right) {
    if (left.equals(right)) {
      return left;
    }
    // TypeKind lists the narrower of two compatible kinds first.
    DataType wider = left.kind().compareTo(right.kind()) > 0 ? left : right;
    if (left.kind() == TypeKind.ARRAY && right.kind() == TypeKind.ARRAY) {
      DataType element = findCommonType(left.getElementType(), right.getElementType());
      return element == null ? null : DataType.createArray(element);
    } else if (left.isNumeric() && right.isNumeric()) {
      if (left.isFloatingPoint() || right.isFloatingPoint()) {
        return DataType.DOUBLE;
      }
      return wider.isInteger() ? wider : findCommonDecimal(left, right);
    } else if (isDateOrTimestamp(left) && isDateOrTimestamp(right)) {
      return wider;
    } else if (isString(left) && isString(right)) {
      return left.kind() == TypeKind.BYTEA || right.kind() == TypeKind.BYTEA
          ? DataType.BYTEA
          : DataType.TEXT;
    }
    return null;
  }

  /** Returns whether widening {@code source} to {@code target} changes no bits. */
  static boolean hasSameRepresentation(DataType source, DataType target) {
    if (source.kind() == TypeKind.ARRAY) {
      return hasSameRepresentation(source.getElementType(), target.getElementType());
    }
    return source.getLayout() == target.getLayout()
        && source.scale() == target.scale()
        && source.isFloatingPoint() == target.isFloatingPoint()
        && (source.kind() == TypeKind.DATE) == (target.kind() == TypeKind.DATE);
  }

  static Value widenValue(Value value, DataType source, DataType target) {
    if (value.isNull() || hasSameRepresentation(source, target)) {
      return value;
    }
    return switch (target.kind()) {
      case ARRAY ->
          ArrayCodec.encodeArray(
              target.getElementType(),
              ArrayCodec.decodeArray(source.getElementType(), value).stream()
                  .map(each -> widenValue(each, source.getElementType(), target.getElementType()))
                  .toList());
      case DOUBLE ->
          Value.fromDouble(new BigDecimal(value.toUnscaled(), source.scale()).doubleValue());
      case DECIMAL ->
          Value.fromUnscaled(
              value.toUnscaled().multiply(BigInteger.TEN.pow(target.scale() - source.scale())),
              target);
      default -> Value.fromLong(Math.multiplyExact(value.toLong(), Intervals.MICROS_PER_DAY));
    };
  }

  private static @Nullable DataType findCommonDecimal(DataType left, DataType right) {
    int scale = Math.max(left.scale(), right.scale());
    int precision = scale + Math.max(countIntegerDigits(left), countIntegerDigits(right));
    return precision > DataType.MAX_DECIMAL_PRECISION
        ? null
        : DataType.createDecimal(precision, scale);
  }

  private static int countIntegerDigits(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      default -> type.precision() - type.scale();
    };
  }

  private static boolean isDateOrTimestamp(DataType type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  private static boolean isString(DataType type) {
    return type.kind() == TypeKind.TEXT
        || type.kind() == TypeKind.JSON
        || type.kind() == TypeKind.BYTEA;
  }
}
