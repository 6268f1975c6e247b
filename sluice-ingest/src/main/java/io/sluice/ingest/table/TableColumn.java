package io.sluice.ingest.table;

import io.sluice.columnar.DataType;
import io.sluice.runtime.error.QueryException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** A column that Sluice can write: a scalar, or an array of scalars. */
public record TableColumn(Types.NestedField field, DataType type) {
  public String getName() {
    return field.name();
  }

  /** Returns the Iceberg type that stores {@code type}, or throws 0A000. */
  static Type convertType(DataType type, int elementId) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case SMALLINT, INTEGER -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case REAL -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case DATE -> Types.DateType.get();
      case TIME -> Types.TimeType.get();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case TIMESTAMPTZ -> Types.TimestampType.withZone();
      case UUID -> Types.UUIDType.get();
      case TEXT, JSON, JSONB -> Types.StringType.get();
      case BYTEA -> Types.BinaryType.get();
      case ARRAY -> {
        DataType element = type.getElementType();
        if (element.element() != null || isJson(element)) {
          throw QueryException.createUnsupported("a table column of type " + type);
        }
        yield Types.ListType.ofOptional(elementId, convertType(element, elementId));
      }
      case NUMERIC ->
          throw QueryException.createUnsupported(
              "a table column of type numeric without (precision, scale)");
      default -> throw QueryException.createUnsupported("a table column of type " + type);
    };
  }

  static boolean isJson(DataType type) {
    return type.equals(DataType.JSON) || type.equals(DataType.JSONB);
  }
}
