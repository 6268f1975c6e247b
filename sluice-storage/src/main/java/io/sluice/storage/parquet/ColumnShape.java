package io.sluice.storage.parquet;

import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.Type;

/** The properties of a leaf column by which writers choose the code that computes statistics. */
record ColumnShape(Nesting nesting, BoundType boundType) {
  enum Nesting {
    TOP_LEVEL,
    STRUCT_MEMBER,
    /** In a list or a map. */
    REPEATED
  }

  enum BoundType {
    BOOLEAN,
    SIGNED_INTEGER,
    UNSIGNED_INTEGER,
    /** A decimal that is stored as INT32 or INT64. */
    INTEGER_DECIMAL,
    FIXED_LENGTH_DECIMAL,
    DATE,
    TIME,
    TIMESTAMP,
    TEXT,
    UUID,
    BINARY,
    FIXED_LENGTH_BINARY,
    /** Its bounds are never used. Those of floating point omit NaN, which SQL orders last. */
    OTHER
  }

  /** Returns the shapes by leaf index. */
  static List<ColumnShape> classifyLeaves(ParquetField.Struct schema) {
    List<ColumnShape> shapes = new ArrayList<>();
    for (ParquetField.Member column : schema.members()) {
      Nesting unrepeated =
          column.field() instanceof ParquetField.Primitive
              ? Nesting.TOP_LEVEL
              : Nesting.STRUCT_MEMBER;
      for (ParquetField.Primitive leaf : column.field().listLeaves()) {
        shapes.add(
            new ColumnShape(
                leaf.repetitionLevel() > 0 ? Nesting.REPEATED : unrepeated,
                classifyType(leaf.type())));
      }
    }
    return shapes;
  }

  private static BoundType classifyType(PrimitiveType type) {
    boolean isFixedLength = type.physicalType() == Type.FIXED_LEN_BYTE_ARRAY;
    return switch (type.conversion()) {
      case UNSIGNED_INT32, UNSIGNED_INT64 -> BoundType.UNSIGNED_INTEGER;
      case BIG_ENDIAN_DECIMAL -> isFixedLength ? BoundType.FIXED_LENGTH_DECIMAL : BoundType.OTHER;
      case BIG_ENDIAN_UUID -> BoundType.UUID;
      case NONE, MILLIS_TO_MICROS, NANOS_TO_MICROS ->
          switch (type.dataType().kind()) {
            case BOOLEAN -> BoundType.BOOLEAN;
            case SMALLINT, INTEGER, BIGINT -> BoundType.SIGNED_INTEGER;
            case DECIMAL -> BoundType.INTEGER_DECIMAL;
            case DATE -> BoundType.DATE;
            case TIME -> BoundType.TIME;
            case TIMESTAMP, TIMESTAMPTZ -> BoundType.TIMESTAMP;
            case TEXT -> isFixedLength ? BoundType.OTHER : BoundType.TEXT;
            case BYTEA -> isFixedLength ? BoundType.FIXED_LENGTH_BINARY : BoundType.BINARY;
            default -> BoundType.OTHER;
          };
      default -> BoundType.OTHER;
    };
  }
}
