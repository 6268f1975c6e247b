package io.sluice.execution.result;

import com.google.flatbuffers.FlatBufferBuilder;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FixedSizeBinary;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Interval;
import org.apache.arrow.flatbuf.IntervalUnit;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Time;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;

/** The metadata of Arrow's IPC format. */
final class ArrowMessages {
  /** The continuation marker, and the length of the metadata. */
  static final int PREFIX_BYTES = 2 * Integer.BYTES;

  static final int CONTINUATION_MARKER = -1;
  private static final int ALIGNMENT = 8;
  private static final int UUID_BYTES = 16;
  private static final int DECIMAL_BITS = 128;

  /** A member of the union {@code Type}. */
  private record TypeTable(byte tag, int offset) {}

  private ArrowMessages() {}

  static long alignLength(long byteCount) {
    return (byteCount + ALIGNMENT - 1) & -ALIGNMENT;
  }

  /** Returns a message whose last {@code bodyBytes} bytes the caller fills in. */
  static byte[] finishMessage(
      FlatBufferBuilder builder,
      byte headerType,
      int header,
      Map<String, String> metadata,
      int bodyBytes) {
    int entries = createMetadata(builder, metadata);
    builder.finish(
        Message.createMessage(builder, MetadataVersion.V5, headerType, header, bodyBytes, entries));
    ByteBuffer content = builder.dataBuffer();
    int metadataBytes = (int) alignLength(content.remaining());
    return ByteBuffer.allocate(PREFIX_BYTES + metadataBytes + bodyBytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(CONTINUATION_MARKER)
        .putInt(metadataBytes)
        .put(content)
        .array();
  }

  /** Adds a schema of {@code columns}, which have export types. */
  static int createSchema(FlatBufferBuilder builder, List<Column> columns) {
    int[] fields =
        columns.stream()
            .mapToInt(column -> createField(builder, column.name(), column.type()))
            .toArray();
    return Schema.createSchema(
        builder, Endianness.Little, Schema.createFieldsVector(builder, fields), 0, 0);
  }

  private static int createField(FlatBufferBuilder builder, String name, DataType type) {
    int[] children =
        type.element() instanceof DataType element
            ? new int[] {createField(builder, "item", element)}
            : new int[0];
    int childVector = Field.createChildrenVector(builder, children);
    int metadata =
        createMetadata(
            builder,
            type.kind() == TypeKind.UUID
                ? Map.of("ARROW:extension:name", "arrow.uuid", "ARROW:extension:metadata", "")
                : Map.of());
    TypeTable table = createType(builder, type);
    return Field.createField(
        builder,
        builder.createString(name),
        true,
        table.tag(),
        table.offset(),
        0,
        childVector,
        metadata);
  }

  private static TypeTable createType(FlatBufferBuilder builder, DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> createPlainType(builder, Type.Bool);
      case SMALLINT -> new TypeTable(Type.Int, Int.createInt(builder, Short.SIZE, true));
      case INTEGER -> new TypeTable(Type.Int, Int.createInt(builder, Integer.SIZE, true));
      case BIGINT -> new TypeTable(Type.Int, Int.createInt(builder, Long.SIZE, true));
      case REAL ->
          new TypeTable(
              Type.FloatingPoint, FloatingPoint.createFloatingPoint(builder, Precision.SINGLE));
      case DOUBLE ->
          new TypeTable(
              Type.FloatingPoint, FloatingPoint.createFloatingPoint(builder, Precision.DOUBLE));
      case DECIMAL ->
          new TypeTable(
              Type.Decimal,
              Decimal.createDecimal(builder, type.precision(), type.scale(), DECIMAL_BITS));
      case DATE -> new TypeTable(Type.Date, Date.createDate(builder, DateUnit.DAY));
      case TIME ->
          new TypeTable(Type.Time, Time.createTime(builder, TimeUnit.MICROSECOND, Long.SIZE));
      case TIMESTAMP ->
          new TypeTable(
              Type.Timestamp, Timestamp.createTimestamp(builder, TimeUnit.MICROSECOND, 0));
      case TIMESTAMPTZ ->
          new TypeTable(
              Type.Timestamp,
              Timestamp.createTimestamp(
                  builder, TimeUnit.MICROSECOND, builder.createString("UTC")));
      case INTERVAL ->
          new TypeTable(
              Type.Interval, Interval.createInterval(builder, IntervalUnit.MONTH_DAY_NANO));
      case UUID ->
          new TypeTable(
              Type.FixedSizeBinary, FixedSizeBinary.createFixedSizeBinary(builder, UUID_BYTES));
      case BYTEA -> createPlainType(builder, Type.Binary);
      case ARRAY -> createPlainType(builder, Type.List);
      default -> createPlainType(builder, Type.Utf8);
    };
  }

  private static TypeTable createPlainType(FlatBufferBuilder builder, byte tag) {
    builder.startTable(0);
    return new TypeTable(tag, builder.endTable());
  }

  private static int createMetadata(FlatBufferBuilder builder, Map<String, String> metadata) {
    if (metadata.isEmpty()) {
      return 0;
    }
    return builder.createVectorOfTables(
        new TreeMap<>(metadata)
            .entrySet().stream()
                .mapToInt(entry ->
                    KeyValue.createKeyValue(
                        builder,
                        builder.createString(entry.getKey()),
                        builder.createString(entry.getValue())))
                .toArray());
  }
}
