package io.sluice.storage.parquet;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.Layout;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.time.Dates;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.apache.parquet.format.Type;

/**
 * How a leaf column's physical values map to a SQL type.
 *
 * @param byteLength the size of a PLAIN value, or 0 if it is not fixed
 * @param minGregorianValue converted values below it are in a legacy calendar, and are refused
 */
public record PrimitiveType(
    Type physicalType,
    int byteLength,
    DataType dataType,
    Conversion conversion,
    long minGregorianValue) {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

  /** The step from a physical value to the representation of its SQL type. */
  public enum Conversion {
    NONE,
    ALWAYS_NULL,
    /** Reads a timestamp as its stored integer. The chunk's bounds remain in microseconds. */
    UNSCALED_NANOS,
    UNSIGNED_INT32,
    UNSIGNED_INT64,
    MILLIS_TO_MICROS,
    NANOS_TO_MICROS,
    INT96_TO_MICROS,
    BIG_ENDIAN_DECIMAL,
    /** From a decimal type of more than 38 digits. A value that needs them is an error. */
    WIDE_DECIMAL,
    UNSUPPORTED_SCALE,
    BIG_ENDIAN_UUID,
    FLOAT16,
    INTERVAL,
    SECONDS_TO_INTERVAL,
    MILLIS_TO_INTERVAL,
    MICROS_TO_INTERVAL,
    NANOS_TO_INTERVAL
  }

  PrimitiveType(Type physicalType, int byteLength, DataType dataType, Conversion conversion) {
    this(physicalType, byteLength, dataType, conversion, Long.MIN_VALUE);
  }

  PrimitiveType withMinGregorianValue(long value) {
    return new PrimitiveType(physicalType, byteLength, dataType, conversion, value);
  }

  PrimitiveType toInterval(Conversion intervalConversion) {
    return new PrimitiveType(physicalType, byteLength, DataType.INTERVAL, intervalConversion);
  }

  /** Returns whether the values are ordered like their physical values as signed integers. */
  boolean hasSignedOrder() {
    return (physicalType == Type.INT32 || physicalType == Type.INT64)
        && conversion != Conversion.UNSIGNED_INT32
        && conversion != Conversion.UNSIGNED_INT64;
  }

  FlatVector createPhysicalVector() {
    return switch (physicalType) {
      case BOOLEAN, INT32, INT64, FLOAT, DOUBLE -> new Int64Vector();
      case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> new BytesVector();
    };
  }

  /** Converts non-NULL physical values, in place if the layout stays the same. */
  FlatVector convertValues(FlatVector physical) {
    FlatVector converted = applyConversion(physical);
    if (dataType.kind() == TypeKind.DATE || isTimestamp()) {
      checkTimeRange((Int64Vector) converted);
    }
    if (minGregorianValue != Long.MIN_VALUE) {
      for (int row = 0; row < converted.getRowCount(); row++) {
        if (((Int64Vector) converted).getLong(row) < minGregorianValue) {
          throw QueryException.createUnsupported(
              "a date before 1582-10-15 or a timestamp before 1900 in the legacy calendar of Spark or Hive");
        }
      }
    }
    return converted;
  }

  private boolean isTimestamp() {
    return dataType.kind() == TypeKind.TIMESTAMP || dataType.kind() == TypeKind.TIMESTAMPTZ;
  }

  /**
   * Refuses finite values that would count as infinite. The least physical integer, such as NumPy's
   * NaT, is one below the encoding of -infinity.
   */
  private void checkTimeRange(Int64Vector times) {
    long negativeInfinity = Dates.createInfinity(dataType.kind(), -1);
    long[] values = times.getValues();
    for (int row = 0; row < times.getRowCount(); row++) {
      int infinitySign = Dates.getInfinitySign(dataType.kind(), values[row]);
      if (infinitySign != 0) {
        values[row] = Math.max(values[row], negativeInfinity);
        if (values[row] != Dates.createInfinity(dataType.kind(), infinitySign)) {
          throw createRangeError();
        }
      }
    }
  }

  private FlatVector applyConversion(FlatVector physical) {
    if (conversion == Conversion.NONE || conversion == Conversion.ALWAYS_NULL) {
      return physical;
    }
    int count = physical.getRowCount();
    if (physical instanceof Int64Vector numbers) {
      convertNumbers(numbers.getValues(), count);
      if (dataType.getLayout() == Layout.INT64) {
        return physical;
      }
    }
    FlatVector converted = dataType.createVector();
    converted.ensureCapacity(count + 1);
    for (int row = 0; row < count; row++) {
      if (physical instanceof BytesVector bytes) {
        appendConverted(bytes.getData(), bytes.getOffset(row), bytes.getLength(row), converted);
      } else {
        ((Int128Vector) converted).appendWords(0, ((Int64Vector) physical).getLong(row));
      }
    }
    return converted;
  }

  private void convertNumbers(long[] values, int count) {
    for (int index = 0; index < count; index++) {
      long value = values[index];
      values[index] =
          switch (conversion) {
            case UNSIGNED_INT32 -> value & 0xFFFF_FFFFL;
            case SECONDS_TO_INTERVAL -> scaleToMicros(value, 1_000_000);
            case MILLIS_TO_MICROS, MILLIS_TO_INTERVAL -> scaleToMicros(value, 1000);
            case NANOS_TO_MICROS, NANOS_TO_INTERVAL -> Math.floorDiv(value, 1000);
            case NONE, ALWAYS_NULL, UNSCALED_NANOS, UNSIGNED_INT64, MICROS_TO_INTERVAL -> value;
            case INT96_TO_MICROS,
                FLOAT16,
                INTERVAL,
                WIDE_DECIMAL,
                UNSUPPORTED_SCALE,
                BIG_ENDIAN_DECIMAL,
                BIG_ENDIAN_UUID ->
                throw createMismatch();
          };
    }
  }

  /** The infinite timestamps have the same number in every unit. */
  private long scaleToMicros(long value, long microsPerUnit) {
    if (Math.multiplyHigh(value, microsPerUnit) == (value * microsPerUnit) >> (Long.SIZE - 1)) {
      return value * microsPerUnit;
    } else if (isTimestamp()
        && Math.max(value, -Long.MAX_VALUE)
            == Dates.createInfinity(dataType.kind(), Long.signum(value))) {
      return value;
    }
    throw createRangeError();
  }

  private QueryException createRangeError() {
    return new QueryException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a stored value is out of range for type " + dataType);
  }

  private void appendConverted(byte[] data, int offset, int length, FlatVector target) {
    switch (conversion) {
      case INT96_TO_MICROS -> {
        long days = LittleEndian.readInt(data, offset + Long.BYTES) - JULIAN_DAY_OF_EPOCH;
        long micros = Math.floorDiv(LittleEndian.readLong(data, offset), 1000);
        ((Int64Vector) target).appendLong(days * Intervals.MICROS_PER_DAY + micros);
      }
      case FLOAT16 -> {
        short bits = (short) ((data[offset] & 0xFF) | (data[offset + 1] << Byte.SIZE));
        ((Int64Vector) target).appendDouble(Float.float16ToFloat(bits));
      }
      case INTERVAL -> {
        int months = LittleEndian.readInt(data, offset);
        int days = LittleEndian.readInt(data, offset + Integer.BYTES);
        long millis = Integer.toUnsignedLong(LittleEndian.readInt(data, offset + Long.BYTES));
        ((Int128Vector) target).appendWords(Intervals.packHighWord(months, days), millis * 1000);
      }
      case WIDE_DECIMAL -> {
        if (length > 0
            && new BigDecimal(new BigInteger(data, offset, length)).precision()
                > dataType.precision()) {
          throw new QueryException(
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a decimal value does not fit " + dataType);
        }
        appendBigEndian(data, offset, length, target);
      }
      case UNSUPPORTED_SCALE -> throw QueryException.createUnsupported("a decimal scale above 38");
      case BIG_ENDIAN_DECIMAL, BIG_ENDIAN_UUID -> appendBigEndian(data, offset, length, target);
      case NONE,
          ALWAYS_NULL,
          UNSCALED_NANOS,
          UNSIGNED_INT32,
          UNSIGNED_INT64,
          MILLIS_TO_MICROS,
          NANOS_TO_MICROS,
          SECONDS_TO_INTERVAL,
          MILLIS_TO_INTERVAL,
          MICROS_TO_INTERVAL,
          NANOS_TO_INTERVAL ->
          throw createMismatch();
    }
  }

  private MalformedParquetException createMismatch() {
    return new MalformedParquetException(
        "physical_type=%s cannot store type %s".formatted(physicalType, dataType));
  }

  private static void appendBigEndian(byte[] data, int offset, int length, FlatVector target) {
    long high = length > 0 && data[offset] < 0 ? -1 : 0;
    long low = high;
    for (int index = 0; index < length; index++) {
      high = (high << Byte.SIZE) | (low >>> (Long.SIZE - Byte.SIZE));
      low = (low << Byte.SIZE) | (data[offset + index] & 0xFF);
    }
    if (target instanceof Int128Vector words) {
      words.appendWords(high, low);
    } else {
      ((Int64Vector) target).appendLong(low);
    }
  }
}
