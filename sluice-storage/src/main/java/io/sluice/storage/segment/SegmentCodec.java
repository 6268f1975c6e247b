package io.sluice.storage.segment;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The serialized form of the parts of a segment, for the disk tier. Columns are written as they
 * were built, before they join a shared dictionary, so each one is self-contained.
 */
public final class SegmentCodec {
  /** Changes with these encodings, and with the division and order of rows in segments. */
  public static final int FORMAT_VERSION = 1;

  private static final int HEADER_BYTES = 64;
  private static final byte PACKED_KIND = 0;
  private static final byte DICTIONARY_KIND = 1;
  private static final byte PLAIN_KIND = 2;

  private SegmentCodec() {}

  public static ByteBuffer encodeRows(SourceRows rows) {
    ByteBuffer output = allocateBuffer(rows.getRetainedBytes());
    rows.encode(output);
    return output.flip();
  }

  public static SourceRows decodeRows(ByteBuffer input) {
    return SourceRows.decode(input.order(ByteOrder.LITTLE_ENDIAN));
  }

  public static ByteBuffer encodeColumn(EncodedColumn column) {
    ByteBuffer output = allocateBuffer(column.getRetainedBytes());
    switch (column) {
      case PackedColumn packed -> packed.encode(output.put(PACKED_KIND));
      case DictionaryColumn encoded -> {
        encoded.getCodes().encode(output.put(DICTIONARY_KIND));
        encodeVector(encoded.getEntries(), output);
      }
      case PlainColumn plain ->
          encodeVector(
              plain.getValues(), output.put(PLAIN_KIND).put((byte) (plain.isSorted() ? 1 : 0)));
    }
    return output.flip();
  }

  public static EncodedColumn decodeColumn(ByteBuffer input, DataType type, int rowCount) {
    input.order(ByteOrder.LITTLE_ENDIAN);
    return switch (input.get()) {
      case PACKED_KIND -> PackedColumn.decode(input, type, rowCount);
      case DICTIONARY_KIND ->
          new DictionaryColumn(
              CodeArray.decode(input, rowCount),
              new Dictionary(decodeVector(input, type), type.hasBitwiseEquality()));
      default -> {
        boolean isSorted = input.get() != 0;
        FlatVector values = decodeVector(input, type);
        yield values instanceof Int64Vector integers && !type.isFloatingPoint()
            ? new PlainColumn(integers, isSorted)
            : new PlainColumn(values);
      }
    };
  }

  private static ByteBuffer allocateBuffer(long retainedBytes) {
    return ByteBuffer.allocate(Math.toIntExact(HEADER_BYTES + retainedBytes))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  private static void encodeVector(FlatVector values, ByteBuffer output) {
    BatchCodec.encodeBatch(new Batch(values.getRowCount(), new ColumnVector[] {values}), output);
  }

  private static FlatVector decodeVector(ByteBuffer input, DataType type) {
    return (FlatVector) BatchCodec.decodeBatch(input, List.of(type)).getColumn(0);
  }
}
