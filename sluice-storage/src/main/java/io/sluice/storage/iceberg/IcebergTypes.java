package io.sluice.storage.iceberg;

import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.source.TypeConversion;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Maps Iceberg's types and constants to those under which their Parquet columns are read. */
final class IcebergTypes {
  private IcebergTypes() {}

  static DataType convertType(Type type) {
    return switch (type.typeId()) {
      case BOOLEAN -> DataType.BOOLEAN;
      case INTEGER -> DataType.INTEGER;
      case LONG -> DataType.BIGINT;
      case FLOAT -> DataType.REAL;
      case DOUBLE -> DataType.DOUBLE;
      case DATE -> DataType.DATE;
      case TIME -> DataType.TIME;
      case TIMESTAMP -> getTimestampType(((Types.TimestampType) type).shouldAdjustToUTC());
      case TIMESTAMP_NANO -> getTimestampType(((Types.TimestampNanoType) type).shouldAdjustToUTC());
      case STRING, UNKNOWN -> DataType.TEXT;
      case UUID -> DataType.UUID;
      case FIXED, BINARY, GEOMETRY, GEOGRAPHY -> DataType.BYTEA;
      case DECIMAL ->
          DataType.createDecimal(
              ((Types.DecimalType) type).precision(), ((Types.DecimalType) type).scale());
      case LIST -> DataType.createArray(convertType(type.asListType().elementType()));
      case VARIANT -> DataType.JSONB;
      // No stored field fits a later type, so only queries of that column fail.
      default -> DataType.JSON;
    };
  }

  static NestedType convertNestedType(Type type) {
    return switch (type.typeId()) {
      case LIST -> NestedType.createList(convertNestedType(type.asListType().elementType()));
      case MAP ->
          isEntryList(type)
              ? NestedType.createList(
                  convertNestedType(Types.StructType.of(type.asMapType().fields())))
              : NestedType.createMap(
                  convertType(type.asMapType().keyType()),
                  convertNestedType(type.asMapType().valueType()));
      case STRUCT ->
          NestedType.createStruct(
              type.asStructType().fields().stream()
                  .collect(
                      Collectors.toMap(
                          Types.NestedField::name,
                          field -> convertNestedType(field.type()),
                          (first, _) -> first,
                          LinkedHashMap::new)));

      default -> NestedType.createScalar(convertType(type));
    };
  }

  /** Returns whether {@code type} is a map that is read as the list of its entries. */
  static boolean isEntryList(Type type) {
    return type.isMapType() && type.asMapType().keyType().isNestedType();
  }

  /** Returns whether Iceberg's bounds of {@code type} are also bounds in SQL's order. */
  static boolean hasSqlOrder(Type type) {
    return switch (type.typeId()) {
      case INTEGER, LONG, DATE, TIMESTAMP, STRING, DECIMAL -> true;
      default -> false;
    };
  }

  /** Converts a partition or default value from iceberg-core's internal representation. */
  static Value convertValue(Type type, @Nullable Object value) {
    return switch (value) {
      case null -> Values.NULL;
      case Boolean flag -> Value.fromBoolean(flag);
      // The value was written before a date was promoted.
      case Integer epochDay
          when convertType(type).isDateOrTimestamp() && type.typeId() != Type.TypeID.DATE ->
          TypeConversion.convertDate(epochDay);
      case Integer number -> Value.fromLong(number);
      case Long number ->
          Value.fromLong(
              type.typeId() == Type.TypeID.TIMESTAMP_NANO ? Math.floorDiv(number, 1000) : number);
      case BigDecimal number -> Value.fromUnscaled(number.unscaledValue(), convertType(type));
      case Number number -> Value.fromDouble(number.doubleValue());
      case CharSequence text -> Value.fromText(text.toString());
      case UUID uuid ->
          new Value.Int128(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
      case ByteBuffer bytes -> new Value.Bytes(ByteBuffers.toByteArray(bytes));
      default -> throw QueryException.createUnsupported("Iceberg constant of type " + type);
    };
  }

  private static DataType getTimestampType(boolean isAdjustedToUtc) {
    return isAdjustedToUtc ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP;
  }
}
