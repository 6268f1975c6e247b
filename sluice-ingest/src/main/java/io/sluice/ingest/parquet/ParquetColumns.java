package io.sluice.ingest.parquet;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.ingest.table.TableColumn;
import java.nio.ByteBuffer;
import org.apache.iceberg.types.TypeUtil;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** The Parquet form of columns, as Iceberg's specification prescribes it. */
final class ParquetColumns {
  private static final int MAX_INT32_PRECISION = 9;
  private static final int INT128_BYTES = 2 * Long.BYTES;

  /** Writes the value of one row. */
  @FunctionalInterface
  interface RowWriter {
    void writeRow(FlatVector vector, int row);
  }

  @FunctionalInterface
  private interface ValueWriter {
    void writeValue(FlatVector vector, int row, int repetitionLevel);
  }

  private ParquetColumns() {}

  static Type describeColumn(TableColumn column) {
    Type.Repetition repetition =
        column.field().isRequired() ? Type.Repetition.REQUIRED : Type.Repetition.OPTIONAL;
    int fieldId = column.field().fieldId();
    if (column.type().kind() != TypeKind.ARRAY) {
      return describeScalar(column.type(), repetition).id(fieldId).named(column.getName());
    }
    return Types.list(repetition)
        .element(
            describeScalar(column.type().getElementType(), Type.Repetition.OPTIONAL)
                .id(column.field().type().asListType().elementId())
                .named("element"))
        .id(fieldId)
        .named(column.getName());
  }

  static RowWriter createWriter(TableColumn column, PrimitiveType leaf, ColumnWriter output) {
    int presentLevel = column.field().isRequired() ? 0 : 1;
    RowWriter present;
    if (column.type().kind() == TypeKind.ARRAY) {
      present = createArrayWriter(column.type().getElementType(), leaf, output, presentLevel);
    } else {
      ValueWriter values = createValueWriter(leaf, output, presentLevel);
      present = (vector, row) -> values.writeValue(vector, row, 0);
    }
    return (vector, row) -> {
      if (vector.isNull(row)) {
        output.writeNull(0, 0);
      } else {
        present.writeRow(vector, row);
      }
    };
  }

  private static RowWriter createArrayWriter(
      DataType elementType, PrimitiveType leaf, ColumnWriter output, int emptyLevel) {
    ValueWriter values = createValueWriter(leaf, output, emptyLevel + 2);
    FlatVector elements = elementType.createVector();
    return (vector, row) -> {
      elements.clear();
      ArrayCodec.appendElements((BytesVector) vector, row, elements);
      if (elements.getRowCount() == 0) {
        output.writeNull(0, emptyLevel);
      }
      for (int index = 0; index < elements.getRowCount(); index++) {
        int repetitionLevel = Math.min(index, 1);
        if (elements.isNull(index)) {
          output.writeNull(repetitionLevel, emptyLevel + 1);
        } else {
          values.writeValue(elements, index, repetitionLevel);
        }
      }
    };
  }

  private static ValueWriter createValueWriter(PrimitiveType leaf, ColumnWriter output, int level) {
    return switch (leaf.getPrimitiveTypeName()) {
      case BOOLEAN ->
          (vector, row, repetition) -> output.write(getLong(vector, row) != 0, repetition, level);
      case INT32 ->
          (vector, row, repetition) ->
              output.write(Math.toIntExact(getLong(vector, row)), repetition, level);
      case INT64 ->
          (vector, row, repetition) -> output.write(getLong(vector, row), repetition, level);
      case FLOAT ->
          (vector, row, repetition) ->
              output.write((float) ((Int64Vector) vector).getDouble(row), repetition, level);
      case DOUBLE ->
          (vector, row, repetition) ->
              output.write(((Int64Vector) vector).getDouble(row), repetition, level);
      case BINARY ->
          (vector, row, repetition) -> {
            BytesVector strings = (BytesVector) vector;
            output.write(
                Binary.fromReusedByteArray(
                    strings.getData(), strings.getOffset(row), strings.getLength(row)),
                repetition,
                level);
          };
      case FIXED_LEN_BYTE_ARRAY, INT96 -> {
        ByteBuffer bytes = ByteBuffer.allocate(INT128_BYTES);
        int length = leaf.getTypeLength();
        yield (vector, row, repetition) -> {
          Int128Vector words = (Int128Vector) vector;
          bytes.putLong(0, words.getHighWords()[row]).putLong(Long.BYTES, words.getLowWords()[row]);
          output.write(
              Binary.fromReusedByteArray(bytes.array(), INT128_BYTES - length, length),
              repetition,
              level);
        };
      }
    };
  }

  private static long getLong(FlatVector vector, int row) {
    return ((Int64Vector) vector).getLong(row);
  }

  private static Types.PrimitiveBuilder<PrimitiveType> describeScalar(
      DataType type, Type.Repetition repetition) {
    Types.PrimitiveBuilder<PrimitiveType> builder =
        Types.primitive(choosePhysicalType(type), repetition);
    return switch (type.kind()) {
      case DECIMAL ->
          (type.precision() > DataType.MAX_INT64_DECIMAL_PRECISION
                  ? builder.length(TypeUtil.decimalRequiredBytes(type.precision()))
                  : builder)
              .as(LogicalTypeAnnotation.decimalType(type.scale(), type.precision()));
      case DATE -> builder.as(LogicalTypeAnnotation.dateType());
      case TIME -> builder.as(LogicalTypeAnnotation.timeType(false, TimeUnit.MICROS));
      case TIMESTAMP, TIMESTAMPTZ ->
          builder.as(
              LogicalTypeAnnotation.timestampType(
                  type.kind() == TypeKind.TIMESTAMPTZ, TimeUnit.MICROS));
      case UUID -> builder.length(INT128_BYTES).as(LogicalTypeAnnotation.uuidType());
      case TEXT, JSONB -> builder.as(LogicalTypeAnnotation.stringType());
      default -> builder;
    };
  }

  private static PrimitiveTypeName choosePhysicalType(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> PrimitiveTypeName.BOOLEAN;
      case INTEGER, DATE -> PrimitiveTypeName.INT32;
      case REAL -> PrimitiveTypeName.FLOAT;
      case DOUBLE -> PrimitiveTypeName.DOUBLE;
      default ->
          switch (type.getLayout()) {
            case INT64 ->
                type.kind() == TypeKind.DECIMAL && type.precision() <= MAX_INT32_PRECISION
                    ? PrimitiveTypeName.INT32
                    : PrimitiveTypeName.INT64;
            case INT128 -> PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
            case BYTES -> PrimitiveTypeName.BINARY;
          };
    };
  }
}
