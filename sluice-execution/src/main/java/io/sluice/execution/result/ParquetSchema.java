package io.sluice.execution.result;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.LogicalTypes;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;

/**
 * The Parquet schema of export types. Each field is optional, and an array is a three-level list.
 */
final class ParquetSchema {
  /** The length of a UUID or a wide decimal. */
  static final int FIXED_BYTES = 16;

  private ParquetSchema() {}

  /** Returns the elements of one column, from its root to its leaf. */
  static List<SchemaElement> describeColumn(String name, DataType type) {
    SchemaElement field = new SchemaElement(name).setRepetition_type(FieldRepetitionType.OPTIONAL);
    if (!(type.element() instanceof DataType element)) {
      return List.of(annotateLeaf(setPhysicalType(field, type), type));
    }
    List<SchemaElement> elements = new ArrayList<>();
    elements.add(
        field
            .setNum_children(1)
            .setConverted_type(ConvertedType.LIST)
            .setLogicalType(LogicalTypes.LIST));
    elements.add(
        new SchemaElement("list")
            .setRepetition_type(FieldRepetitionType.REPEATED)
            .setNum_children(1));
    elements.addAll(describeColumn("element", element));
    return elements;
  }

  private static SchemaElement setPhysicalType(SchemaElement field, DataType type) {
    if (type.getLayout() == Layout.INT128) {
      return field.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(FIXED_BYTES);
    }
    return field.setType(
        switch (type.kind()) {
          case BOOLEAN -> Type.BOOLEAN;
          case SMALLINT, INTEGER, DATE -> Type.INT32;
          case REAL -> Type.FLOAT;
          case DOUBLE -> Type.DOUBLE;
          default -> type.getLayout() == Layout.INT64 ? Type.INT64 : Type.BYTE_ARRAY;
        });
  }

  private static SchemaElement annotateLeaf(SchemaElement field, DataType type) {
    TimeUnit micros = TimeUnit.MICROS(new MicroSeconds());
    return switch (type.kind()) {
      case SMALLINT ->
          field.setConverted_type(ConvertedType.INT_16).setLogicalType(LogicalTypes.INT_16);
      case DECIMAL ->
          field
              .setConverted_type(ConvertedType.DECIMAL)
              .setScale(type.scale())
              .setPrecision(type.precision())
              .setLogicalType(LogicalTypes.DECIMAL(type.scale(), type.precision()));
      case DATE -> field.setConverted_type(ConvertedType.DATE).setLogicalType(LogicalTypes.DATE);
      case TIME ->
          field
              .setConverted_type(ConvertedType.TIME_MICROS)
              .setLogicalType(LogicalType.TIME(new TimeType(false, micros)));
      case TIMESTAMP, TIMESTAMPTZ ->
          field
              .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(type.kind() == TypeKind.TIMESTAMPTZ, micros)));
      case UUID -> field.setLogicalType(LogicalType.UUID(new UUIDType()));
      case TEXT -> field.setConverted_type(ConvertedType.UTF8).setLogicalType(LogicalTypes.UTF8);
      case JSON, JSONB ->
          field.setConverted_type(ConvertedType.JSON).setLogicalType(LogicalTypes.JSON);
      default -> field;
    };
  }
}
