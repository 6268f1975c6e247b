package io.sluice.storage.source;

import static io.sluice.storage.source.TypeWidening.countIntegerDigits;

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
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts values from their type in a file to their type in the table. {@link #findConversion}
 * decides both whether and how, so no pair of types is accepted without its own {@link Method}.
 */
public record TypeConversion(DataType source, DataType target, Method method) {
  static final int UUID_BYTES = 16;

  /** Some Iceberg writers omit the annotation of a UUID. */
  static final TypeConversion UNANNOTATED_UUID =
      new TypeConversion(DataType.BYTEA, DataType.UUID, Method.BYTES_TO_UUID);

  private static final Map<DataType, Integer> BITS_BY_INTEGER_TYPE =
      Map.of(
          DataType.SMALLINT,
          Short.SIZE,
          DataType.INTEGER,
          Integer.SIZE,
          DataType.BIGINT,
          Long.SIZE);

  /** An exact number is an integer or a decimal. */
  public enum Method {
    /** Each value of the source is a value of the target with the same bits. */
    IDENTITY,
    EXACT_TO_EXACT,
    EXACT_TO_DOUBLE,
    EXACT_TO_REAL,
    DOUBLE_TO_REAL,
    FLOATING_POINT_TO_EXACT,
    DATE_TO_TIMESTAMP,
    BYTES_TO_UUID
  }

  /** Returns null if values of {@code source} cannot be read as {@code target}. */
  static @Nullable TypeConversion findConversion(DataType source, DataType target) {
    Method method = source.equals(target) ? Method.IDENTITY : findMethod(source, target);
    return method == null ? null : new TypeConversion(source, target, method);
  }

  /** Converts a bound of a column's values, or returns NULL if it does not fit {@code target}. */
  static Value convertBound(Value bound, DataType source, DataType target) {
    return !bound.isNull() && findConversion(source, target) instanceof TypeConversion conversion
        ? Objects.requireNonNullElse(conversion.tryConvertValue(bound), Values.NULL)
        : Values.NULL;
  }

  /** Returns the timestamp at which {@code epochDay} starts. */
  public static Value convertDate(long epochDay) {
    int infinitySign = Dates.getInfinitySign(TypeKind.DATE, epochDay);
    return Value.fromLong(
        infinitySign == 0
            ? epochDay * Intervals.MICROS_PER_DAY
            : Dates.createInfinity(TypeKind.TIMESTAMP, infinitySign));
  }

  /**
   * Converts a non-NULL {@code value}, or fails with 22003. The error names its {@code origin} and
   * not the value, which may belong to another tenant.
   */
  Value convertValue(Value value, String origin) {
    Value converted = tryConvertValue(value);
    if (converted == null) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "a value of type %s in %s has no exact equivalent in the table's type %s"
              .formatted(source, origin, target));
    }
    return converted;
  }

  private static @Nullable Method findMethod(DataType source, DataType target) {
    boolean isExact = source.isInteger() || source.kind() == TypeKind.DECIMAL;
    return switch (target.kind()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL -> {
        if (isExact) {
          yield findExactMethod(source, target);
        }
        boolean holdsBigints =
            target.scale() == 0
                && countIntegerDigits(target) >= countIntegerDigits(DataType.BIGINT);
        yield source.isFloatingPoint() && holdsBigints ? Method.FLOATING_POINT_TO_EXACT : null;
      }
      case REAL ->
          isExact ? Method.EXACT_TO_REAL : source.isFloatingPoint() ? Method.DOUBLE_TO_REAL : null;
      case DOUBLE ->
          isExact ? Method.EXACT_TO_DOUBLE : source.isFloatingPoint() ? Method.IDENTITY : null;
      case TIMESTAMP, TIMESTAMPTZ ->
          source.kind() == TypeKind.DATE
              ? Method.DATE_TO_TIMESTAMP
              : source.isDateOrTimestamp() ? Method.IDENTITY : null;
      case TEXT, BYTEA -> TypeWidening.isString(source) ? Method.IDENTITY : null;
      case BOOLEAN, DATE, TIME, INTERVAL, UUID, JSON -> null;
      // No leaf of a table has these types.
      case JSONB, ARRAY, UNKNOWN, NUMERIC, TIMETZ, REGCLASS, REGTYPE, REGNAMESPACE -> null;
    };
  }

  private static @Nullable Method findExactMethod(DataType source, DataType target) {
    if (source.scale() > target.scale() || TypeWidening.findCommonType(source, target) == null) {
      return null;
    }
    // An integer type holds only some of the numbers that have as many digits as its maximum.
    int completeDigitCount = countIntegerDigits(target) - (target.isInteger() ? 1 : 0);
    return source.getLayout() == target.getLayout()
            && source.scale() == target.scale()
            && countIntegerDigits(source) <= completeDigitCount
        ? Method.IDENTITY
        : Method.EXACT_TO_EXACT;
  }

  /** This and the functions that it calls return null if the target lacks the value. */
  private @Nullable Value tryConvertValue(Value value) {
    return switch (method) {
      case IDENTITY -> value;
      case EXACT_TO_EXACT -> convertUnscaled(value.toUnscaled());
      case EXACT_TO_DOUBLE -> convertToDouble(value);
      case EXACT_TO_REAL ->
          convertToDouble(value) instanceof Value wide ? narrowToReal(wide) : null;
      case DOUBLE_TO_REAL -> narrowToReal(value);
      case FLOATING_POINT_TO_EXACT -> convertFloatingPoint(value.toDouble());
      case DATE_TO_TIMESTAMP -> convertDate(value.toLong());
      case BYTES_TO_UUID -> {
        ByteBuffer bytes = ByteBuffer.wrap(value.toBytes());
        yield bytes.remaining() == UUID_BYTES
            ? new Value.Int128(bytes.getLong(), bytes.getLong())
            : null;
      }
    };
  }

  private @Nullable Value convertUnscaled(BigInteger unscaled) {
    BigInteger rescaled = unscaled.multiply(BigInteger.TEN.pow(target.scale() - source.scale()));
    boolean isInRange =
        BITS_BY_INTEGER_TYPE.get(target) instanceof Integer bitCount
            ? rescaled.bitLength() < bitCount
            : new BigDecimal(rescaled).precision() <= target.precision();
    return isInRange ? Value.fromUnscaled(rescaled, target) : null;
  }

  private @Nullable Value convertToDouble(Value value) {
    if (!TypeWidening.fitsDouble(value, source)) {
      return null;
    }
    return Value.fromDouble(
        source.isInteger()
            ? (double) value.toLong()
            : new BigDecimal(value.toUnscaled(), source.scale()).doubleValue());
  }

  /** The shorter text of a real must have the same value too. */
  private static @Nullable Value narrowToReal(Value value) {
    float real = (float) value.toDouble();
    return Double.compare(real, value.toDouble()) == 0
            && Double.compare(Double.parseDouble(Float.toString(real)), real) == 0
        ? value
        : null;
  }

  /** From 2^precision on, the writer may have rounded another integer to {@code number}. */
  private @Nullable Value convertFloatingPoint(double number) {
    int precision = source.kind() == TypeKind.REAL ? Float.PRECISION : Double.PRECISION;
    return number == Math.rint(number) && Math.getExponent(number) < precision
        ? convertUnscaled(BigInteger.valueOf((long) number))
        : null;
  }
}
