package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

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
import org.jspecify.annotations.Nullable;

/**
 * The serialized form of the parts of a segment, for the disk tier. It is their form in memory, so
 * decoding only copies arrays. A column keeps the codes of its shared dictionary.
 */
public final class SegmentCodec {
  /** Changes with these encodings, {@link BatchCodec}, and the division and order of rows. */
  public static final int FORMAT_VERSION = 4;

  private static final int HEADER_BYTES = 64;
  private static final byte PACKED_KIND = 0;
  private static final byte OWN_DICTIONARY_KIND = 1;
  private static final byte SHARED_DICTIONARY_KIND = 2;
  private static final byte PLAIN_KIND = 3;

  private SegmentCodec() {}

  public static ByteBuffer encodeRows(SourceRows rows) {
    ByteBuffer output = allocateBuffer(rows.getRetainedBytes());
    rows.encode(output);
    return output.flip();
  }

  public static SourceRows decodeRows(ByteBuffer input) {
    return SourceRows.decode(input.order(ByteOrder.LITTLE_ENDIAN));
  }

  /** Returns a buffer with room for a header and for something of {@code retainedBytes}. */
  public static ByteBuffer allocateBuffer(long retainedBytes) {
    return ByteBuffer.allocate(Math.toIntExact(HEADER_BYTES + retainedBytes))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  public static void encodeColumn(EncodedColumn column, ByteBuffer output) {
    switch (column) {
      case PackedColumn packed -> packed.encode(output.put(PACKED_KIND));
      case DictionaryColumn encoded when encoded.getDomain() == null -> {
        encoded.getCodes().encode(output.put(OWN_DICTIONARY_KIND));
        encodeVector(encoded.getEntries(), output);
      }
      case DictionaryColumn encoded -> {
        encoded.getCodes().encode(output.put(SHARED_DICTIONARY_KIND));
        output.putInt(encoded.getFirstCode()).putInt(encoded.getMeanValueBytes());
      }
      case PlainColumn plain ->
          encodeVector(
              plain.getValues(), output.put(PLAIN_KIND).put((byte) (plain.isSorted() ? 1 : 0)));
    }
  }

  /** Decodes a column. {@code domain} is required if the column had one. */
  public static EncodedColumn decodeColumn(
      ByteBuffer input, DataType type, int rowCount, @Nullable DictionaryDomain domain) {
    return switch (input.get()) {
      case PACKED_KIND -> PackedColumn.decode(input, type, rowCount);
      case OWN_DICTIONARY_KIND ->
          new DictionaryColumn(
              CodeArray.decode(input, rowCount),
              new Dictionary(decodeVector(input, type), type.hasBitwiseEquality()));
      case SHARED_DICTIONARY_KIND ->
          new DictionaryColumn(
              CodeArray.decode(input, rowCount),
              input.getInt(),
              requireNonNull(domain),
              input.getInt());
      default -> {
        boolean isSorted = input.get() != 0;
        FlatVector values = decodeVector(input, type);
        yield values instanceof Int64Vector integers && !type.isFloatingPoint()
            ? new PlainColumn(integers, isSorted)
            : new PlainColumn(values);
      }
    };
  }

  public static void encodeVector(FlatVector values, ByteBuffer output) {
    BatchCodec.encodeBatch(new Batch(values.getRowCount(), new ColumnVector[] {values}), output);
  }

  public static FlatVector decodeVector(ByteBuffer input, DataType type) {
    return (FlatVector) BatchCodec.decodeBatch(input, List.of(type)).getColumn(0);
  }
}
