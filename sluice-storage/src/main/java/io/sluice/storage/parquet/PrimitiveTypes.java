package io.sluice.storage.parquet;

import io.sluice.columnar.DataType;
import io.sluice.storage.parquet.PrimitiveType.Conversion;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;

/** Maps Parquet's physical, logical and legacy converted types to SQL types. */
final class PrimitiveTypes {
  private static final DataType UNSIGNED_BIGINT = DataType.createDecimal(20, 0);

  private PrimitiveTypes() {}

  static PrimitiveType resolveType(SchemaElement element) {
    LogicalType logical = getLogicalType(element);
    ConvertedType converted = element.getConverted_type();
    if (logical.isSetDECIMAL()) {
      return resolveDecimal(element, logical.getDECIMAL());
    }
    return switch (element.getType()) {
      case BOOLEAN -> createType(element, DataType.BOOLEAN, Conversion.NONE);
      case FLOAT -> createType(element, DataType.REAL, Conversion.NONE);
      case DOUBLE -> createType(element, DataType.DOUBLE, Conversion.NONE);
      case INT96 -> createType(element, DataType.TIMESTAMP, Conversion.INT96_TO_MICROS);
      case INT32, INT64 -> resolveInteger(element, logical);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
        int length = getByteLength(element);
        if (logical.isSetUUID() && length == 16) {
          yield createType(element, DataType.UUID, Conversion.BIG_ENDIAN_UUID);
        } else if (logical.isSetFLOAT16() && length == 2) {
          yield createType(element, DataType.REAL, Conversion.FLOAT16);
        } else if (converted == ConvertedType.INTERVAL && length == 12) {
          yield createType(element, DataType.INTERVAL, Conversion.INTERVAL);
        } else if (logical.isSetJSON() || converted == ConvertedType.JSON) {
          yield createType(element, DataType.JSON, Conversion.NONE);
        }
        boolean isText =
            logical.isSetSTRING()
                || logical.isSetENUM()
                || converted == ConvertedType.UTF8
                || converted == ConvertedType.ENUM;
        yield createType(element, isText ? DataType.TEXT : DataType.BYTEA, Conversion.NONE);
      }
    };
  }

  /** Returns whether a variant has a scalar for the values of the leaf {@code element}. */
  static boolean isVariantType(SchemaElement element) {
    LogicalType logical = getLogicalType(element);
    return switch (element.getType()) {
      case FIXED_LEN_BYTE_ARRAY -> logical.isSetDECIMAL() || logical.isSetUUID();
      default ->
          !logical.isSetJSON()
              && element.getConverted_type() != ConvertedType.JSON
              && !(logical.isSetINTEGER() && !logical.getINTEGER().isIsSigned());
    };
  }

  private static PrimitiveType resolveInteger(SchemaElement element, LogicalType logical) {
    boolean isWide = element.getType() == Type.INT64;
    if (logical.isSetDATE() || element.getConverted_type() == ConvertedType.DATE) {
      return createType(element, DataType.DATE, Conversion.NONE);
    } else if (logical.isSetTIME()) {
      return createType(element, DataType.TIME, getConversion(logical.getTIME().getUnit()));
    } else if (logical.isSetTIMESTAMP()) {
      TimestampType timestamp = logical.getTIMESTAMP();
      DataType type = timestamp.isIsAdjustedToUTC() ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP;
      return createType(element, type, getConversion(timestamp.getUnit()));
    } else if (logical.isSetUNKNOWN()) {
      return createType(element, DataType.INTEGER, Conversion.ALWAYS_NULL);
    }
    int bitWidth = logical.isSetINTEGER() ? logical.getINTEGER().getBitWidth() : Integer.SIZE;
    boolean isSigned = !logical.isSetINTEGER() || logical.getINTEGER().isIsSigned();
    if (isWide) {
      return isSigned
          ? createType(element, DataType.BIGINT, Conversion.NONE)
          : createType(element, UNSIGNED_BIGINT, Conversion.UNSIGNED_INT64);
    } else if (!isSigned && bitWidth == Integer.SIZE) {
      return createType(element, DataType.BIGINT, Conversion.UNSIGNED_INT32);
    }
    boolean isSmall = bitWidth + (isSigned ? 0 : 1) <= Short.SIZE;
    return createType(element, isSmall ? DataType.SMALLINT : DataType.INTEGER, Conversion.NONE);
  }

  private static PrimitiveType resolveDecimal(SchemaElement element, DecimalType decimal) {
    if (decimal.getPrecision() > DataType.MAX_DECIMAL_PRECISION) {
      int scale = Math.min(decimal.getScale(), DataType.MAX_DECIMAL_PRECISION);
      return createType(
          element,
          DataType.createDecimal(DataType.MAX_DECIMAL_PRECISION, scale),
          scale == decimal.getScale() ? Conversion.WIDE_DECIMAL : Conversion.UNSUPPORTED_SCALE);
    }
    boolean isNumber = element.getType() == Type.INT32 || element.getType() == Type.INT64;
    int precision = decimal.getPrecision();
    return createType(
        element,
        DataType.createDecimal(
            isNumber ? Math.min(precision, DataType.MAX_INT64_DECIMAL_PRECISION) : precision,
            decimal.getScale()),
        isNumber ? Conversion.NONE : Conversion.BIG_ENDIAN_DECIMAL);
  }

  /** Returns the logical type, derived from a converted type with parameters if need be. */
  private static LogicalType getLogicalType(SchemaElement element) {
    if (element.isSetLogicalType() && element.getLogicalType().isSet()) {
      return element.getLogicalType();
    }
    TimeUnit millis = TimeUnit.MILLIS(new MilliSeconds());
    TimeUnit micros = TimeUnit.MICROS(new MicroSeconds());
    return switch (element.getConverted_type()) {
      case DECIMAL ->
          LogicalType.DECIMAL(new DecimalType(element.getScale(), element.getPrecision()));
      case TIME_MILLIS -> LogicalType.TIME(new TimeType(false, millis));
      case TIME_MICROS -> LogicalType.TIME(new TimeType(false, micros));
      case TIMESTAMP_MILLIS -> LogicalType.TIMESTAMP(new TimestampType(true, millis));
      case TIMESTAMP_MICROS -> LogicalType.TIMESTAMP(new TimestampType(true, micros));
      case INT_8, INT_16 -> createIntegerType(Short.SIZE, true);
      case UINT_8 -> createIntegerType(Byte.SIZE, false);
      case UINT_16 -> createIntegerType(Short.SIZE, false);
      case UINT_32 -> createIntegerType(Integer.SIZE, false);
      case UINT_64 -> createIntegerType(Long.SIZE, false);
      case null, default -> new LogicalType();
    };
  }

  private static LogicalType createIntegerType(int bitWidth, boolean isSigned) {
    return LogicalType.INTEGER(new IntType((byte) bitWidth, isSigned));
  }

  private static Conversion getConversion(TimeUnit unit) {
    if (unit.isSetMILLIS()) {
      return Conversion.MILLIS_TO_MICROS;
    }
    return unit.isSetNANOS() ? Conversion.NANOS_TO_MICROS : Conversion.NONE;
  }

  private static PrimitiveType createType(
      SchemaElement element, DataType dataType, Conversion conversion) {
    return new PrimitiveType(element.getType(), getByteLength(element), dataType, conversion);
  }

  private static int getByteLength(SchemaElement element) {
    return switch (element.getType()) {
      case BOOLEAN, BYTE_ARRAY -> 0;
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      case INT96 -> Long.BYTES + Integer.BYTES;
      case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
    };
  }
}
