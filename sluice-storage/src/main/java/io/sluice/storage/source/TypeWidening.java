package io.sluice.storage.source;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reconciles a column whose type differs between the files of a table. No value is rounded. */
public final class TypeWidening {
  /** Each integer of a smaller magnitude is the only one that rounds to its double. */
  private static final long EXACT_DOUBLE_LIMIT = 1L << Double.PRECISION;

  private static final int EXACT_DOUBLE_DIGITS = 15;

  private static final Map<DataType, Integer> DIGITS_BY_INTEGER_TYPE =
      Map.of(DataType.SMALLINT, 5, DataType.INTEGER, 10, DataType.BIGINT, 19);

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
    } else if (isDocument(left) && isDocument(right)) {
      // Both are jsonb in SQL, and the text of a VARIANT is a JSON document.
      return DataType.JSON;
    } else if (isString(left) && isString(right)) {
      return left.kind() == TypeKind.BYTEA || right.kind() == TypeKind.BYTEA
          ? DataType.BYTEA
          : DataType.TEXT;
    }
    return null;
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

  private static @Nullable DataType findCommonDecimal(DataType left, DataType right) {
    int scale = Math.max(left.scale(), right.scale());
    int precision = scale + Math.max(countIntegerDigits(left), countIntegerDigits(right));
    int maxPrecision = DataType.MAX_DECIMAL_PRECISION;
    // Polars declares 38 digits at every scale, so a type that has room for a bigint is accepted.
    return precision > maxPrecision && scale + countIntegerDigits(DataType.BIGINT) > maxPrecision
        ? null
        : DataType.createDecimal(Math.min(precision, maxPrecision), scale);
  }

  /** Returns the most digits before the point in a value of an integer or decimal {@code type}. */
  static int countIntegerDigits(DataType type) {
    return type.kind() == TypeKind.DECIMAL
        ? type.precision() - type.scale()
        : Objects.requireNonNull(DIGITS_BY_INTEGER_TYPE.get(type));
  }

  static boolean isDocument(DataType type) {
    return type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB;
  }

  static boolean isString(DataType type) {
    return type.kind() == TypeKind.TEXT
        || type.kind() == TypeKind.JSON
        || type.kind() == TypeKind.BYTEA;
  }
}
