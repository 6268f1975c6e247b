package io.sluice.storage.parquet;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.JsonTree;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.parquet.variant.Variant;

/**
 * Converts the parts of one variant at a time to the nodes of a {@link JsonTree}. A scalar has the
 * same node whether it is shredded or not.
 */
final class VariantDecoder {
  static final int MAX_DEPTH = 400;
  private static final int NODE_BYTES = 128;

  /** A Latin-1 character is in its node, in a growing document and in the copies of that. */
  private static final int BYTES_PER_CHARACTER = 8;

  private static final int CONTROL_ESCAPE_LENGTH = 6;

  private final ScopedBudget budget;
  private byte[] metadata = new byte[0];
  private long nodeBytes;

  /** The characters of the document, with their escapes. */
  private long characterCount;

  /** One character beyond Latin-1 makes all of the document UTF-16. */
  private boolean isUtf16;

  VariantDecoder(MemoryBudget budget) {
    this.budget = new ScopedBudget(budget);
  }

  /** Starts a variant whose field names are in {@code dictionary}. */
  void startVariant(Value dictionary) {
    metadata = requireBytes(dictionary, "metadata");
    nodeBytes = 0;
    characterCount = 0;
    isUtf16 = false;
  }

  /** Decodes the content of a {@code value} field. */
  Object decodeValue(Value encoded) {
    byte[] value = requireBytes(encoded, "value");
    reserveTree((long) value.length + metadata.length);
    try {
      return convertVariant(new Variant(value, metadata), 0);
    } catch (IllegalArgumentException
        | IllegalStateException
        | IndexOutOfBoundsException
        | UnsupportedOperationException
        | NegativeArraySizeException _) {
      throw new MalformedParquetException("a VARIANT has an invalid encoding");
    }
  }

  /** Converts a non-NULL value. Types that JSON lacks become strings, as in a struct. */
  Object convertScalar(DataType type, Value value) {
    if (type.kind() == TypeKind.BOOLEAN) {
      return value.toLong() != 0;
    }
    if (value instanceof Value.Bytes) {
      reserveTree(value.toBytes().length);
    }
    String text = reserveText(TextFormatter.formatStoredValue(type, value));
    return type.isNumeric() && (!type.isFloatingPoint() || Double.isFinite(value.toDouble()))
        ? new BigDecimal(text)
        : text;
  }

  /** Reserves a node with {@code text}. Fields may share bytes, so their size bounds no tree. */
  String reserveText(String text) {
    nodeBytes += NODE_BYTES;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      characterCount +=
          character < ' ' ? CONTROL_ESCAPE_LENGTH : character == '"' || character == '\\' ? 2 : 1;
      isUtf16 |= character > 0xFF;
    }
    reserveTree(0);
    return text;
  }

  /** Reserves the nodes so far, and the decoding of {@code pendingBytes} of encoded scalars. */
  private void reserveTree(long pendingBytes) {
    long treeBytes =
        nodeBytes + BYTES_PER_CHARACTER * ((isUtf16 ? 2 : 1) * characterCount + pendingBytes);
    budget.reserveAtLeast(2 * Long.highestOneBit(treeBytes));
  }

  private Object convertVariant(Variant variant, int depth) {
    if (depth > MAX_DEPTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a VARIANT exceeds max_depth=" + MAX_DEPTH);
    }
    reserveText("");
    return switch (variant.getType()) {
      case OBJECT -> {
        Map<String, Object> members = JsonTree.createObject();
        for (int index = 0; index < variant.numObjectElements(); index++) {
          Variant.ObjectField field = variant.getFieldAtIndex(index);
          members.put(reserveText(field.key), convertVariant(field.value, depth + 1));
        }
        yield members;
      }
      case ARRAY -> {
        List<Object> elements = new ArrayList<>();
        for (int index = 0; index < variant.numArrayElements(); index++) {
          elements.add(convertVariant(variant.getElementAtIndex(index), depth + 1));
        }
        yield elements;
      }
      case NULL -> JsonTree.NULL;
      case BOOLEAN -> variant.getBoolean();
      case STRING -> reserveText(variant.getString());
      case BYTE, SHORT, INT, LONG -> BigDecimal.valueOf(variant.getLong());
      case DECIMAL4, DECIMAL8, DECIMAL16 -> variant.getDecimal();
      case FLOAT -> convertScalar(DataType.REAL, Value.fromDouble(variant.getFloat()));
      case DOUBLE -> convertScalar(DataType.DOUBLE, Value.fromDouble(variant.getDouble()));
      case DATE -> convertTime(DataType.DATE, variant, 1);
      case TIME -> convertTime(DataType.TIME, variant, 1);
      case TIMESTAMP_TZ -> convertTime(DataType.TIMESTAMPTZ, variant, 1);
      case TIMESTAMP_NTZ -> convertTime(DataType.TIMESTAMP, variant, 1);
      case TIMESTAMP_NANOS_TZ -> convertTime(DataType.TIMESTAMPTZ, variant, 1000);
      case TIMESTAMP_NANOS_NTZ -> convertTime(DataType.TIMESTAMP, variant, 1000);
      case BINARY ->
          convertScalar(
              DataType.BYTEA,
              new Value.Bytes(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(variant.getBinary()))));
      case UUID ->
          convertScalar(
              DataType.UUID,
              new Value.Int128(
                  variant.getUUID().getMostSignificantBits(),
                  variant.getUUID().getLeastSignificantBits()));
    };
  }

  private Object convertTime(DataType type, Variant variant, int divisor) {
    return convertScalar(type, Value.fromLong(Math.floorDiv(variant.getLong(), divisor)));
  }

  private static byte[] requireBytes(Value value, String fieldName) {
    if (!(value instanceof Value.Bytes)) {
      throw new MalformedParquetException("a VARIANT has no binary field " + fieldName);
    }
    return value.toBytes();
  }
}
