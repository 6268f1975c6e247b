package io.sluice.columnar;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param precision total digits of a DECIMAL, otherwise 0
 * @param scale fractional digits of a DECIMAL, otherwise 0
 * @param element the element type of an ARRAY, otherwise null
 * @param padding the width to which the output of TEXT is padded: the length of {@code
 *     character(n)}, or -1 for {@code bpchar}, whose values are stored without trailing spaces;
 *     otherwise 0
 */
public record DataType(
    TypeKind kind, int precision, int scale, @Nullable DataType element, int padding) {
  public static final int MAX_DECIMAL_PRECISION = 38;
  public static final int MAX_INT64_DECIMAL_PRECISION = 18;

  public static final DataType BOOLEAN = createScalar(TypeKind.BOOLEAN);
  public static final DataType SMALLINT = createScalar(TypeKind.SMALLINT);
  public static final DataType INTEGER = createScalar(TypeKind.INTEGER);
  public static final DataType BIGINT = createScalar(TypeKind.BIGINT);
  public static final DataType REAL = createScalar(TypeKind.REAL);
  public static final DataType DOUBLE = createScalar(TypeKind.DOUBLE);
  public static final DataType DATE = createScalar(TypeKind.DATE);
  public static final DataType TIME = createScalar(TypeKind.TIME);
  public static final DataType TIMESTAMP = createScalar(TypeKind.TIMESTAMP);
  public static final DataType TIMESTAMPTZ = createScalar(TypeKind.TIMESTAMPTZ);
  public static final DataType INTERVAL = createScalar(TypeKind.INTERVAL);
  public static final DataType UUID = createScalar(TypeKind.UUID);
  public static final DataType TEXT = createScalar(TypeKind.TEXT);
  public static final DataType BYTEA = createScalar(TypeKind.BYTEA);
  public static final DataType JSON = createScalar(TypeKind.JSON);
  public static final DataType JSONB = createScalar(TypeKind.JSONB);
  public static final DataType UNKNOWN = createScalar(TypeKind.UNKNOWN);
  public static final DataType NUMERIC = createScalar(TypeKind.NUMERIC);

  /** The type of a {@code character} placeholder that rejects trailing spaces. No plan has it. */
  public static final DataType UNPADDED_CHARACTER = TEXT.withPadding(-2);

  public DataType(TypeKind kind, int precision, int scale, @Nullable DataType element) {
    this(kind, precision, scale, element, 0);
  }

  public static DataType createScalar(TypeKind kind) {
    return new DataType(kind, 0, 0, null);
  }

  public static DataType createDecimal(int precision, int scale) {
    if (precision < 1 || precision > MAX_DECIMAL_PRECISION || scale < 0 || scale > precision) {
      throw new IllegalArgumentException(
          "invalid decimal type: precision=%d, scale=%d".formatted(precision, scale));
    }
    return new DataType(TypeKind.DECIMAL, precision, scale, null);
  }

  public static DataType createArray(DataType element) {
    return new DataType(TypeKind.ARRAY, 0, 0, element);
  }

  public DataType withPadding(int width) {
    return new DataType(kind, precision, scale, element, width);
  }

  /** Returns whether this is {@code numeric}, with or without a precision. */
  public boolean isDecimal() {
    return kind == TypeKind.DECIMAL || kind == TypeKind.NUMERIC;
  }

  /** Returns whether this is {@code character(n)} or {@code bpchar}. */
  public boolean isBlankPadded() {
    return kind == TypeKind.TEXT && padding != 0;
  }

  public Layout getLayout() {
    return precision > MAX_INT64_DECIMAL_PRECISION ? Layout.INT128 : kind.getLayout();
  }

  /** Returns the element type of this array type. */
  public DataType getElementType() {
    return Objects.requireNonNull(element, "type is not an array");
  }

  /** Returns the type of the innermost elements of an array, and otherwise this type. */
  public DataType getScalarType() {
    return element == null ? this : element.getScalarType();
  }

  /** Returns the type that has the dimensions of this one, and {@code scalarType} within them. */
  public DataType withScalarType(DataType scalarType) {
    return element == null ? scalarType : createArray(element.withScalarType(scalarType));
  }

  public FlatVector createVector() {
    return getLayout().createVector();
  }

  public boolean isInteger() {
    return kind == TypeKind.SMALLINT || kind == TypeKind.INTEGER || kind == TypeKind.BIGINT;
  }

  public boolean isFloatingPoint() {
    return kind == TypeKind.REAL || kind == TypeKind.DOUBLE;
  }

  /** Returns whether this is {@code date}, {@code timestamp} or {@code timestamptz}. */
  public boolean isDateOrTimestamp() {
    return kind == TypeKind.DATE || kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
  }

  public boolean isNumeric() {
    return isInteger() || isFloatingPoint() || isDecimal();
  }

  /**
   * Returns whether two values are equal exactly when their representations are. This is false for
   * floating point (-0.0, NaN), intervals (1 day, 24 hours), jsonb and NUMERIC (1, 1.0), and arrays
   * of those.
   */
  public boolean hasBitwiseEquality() {
    return element != null
        ? element.hasBitwiseEquality()
        : !isFloatingPoint()
            && kind != TypeKind.INTERVAL
            && kind != TypeKind.JSONB
            && kind != TypeKind.NUMERIC;
  }

  /** Returns whether values are byte strings whose order is not that of their bytes. */
  public boolean hasStructuralOrder() {
    return kind == TypeKind.ARRAY || kind == TypeKind.JSONB || kind == TypeKind.NUMERIC;
  }

  /** Returns PostgreSQL's name of the type. */
  @Override
  public String toString() {
    return switch (kind) {
      case DECIMAL -> "numeric(" + precision + "," + scale + ")";
      case TEXT -> isBlankPadded() ? "character" : "text";
      case ARRAY -> element + "[]";
      default -> kind.getSqlName();
    };
  }
}
