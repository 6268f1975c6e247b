package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.storage.store.MemoryBudget;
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
  public static final int FORMAT_VERSION = 12;

  private static final int HEADER_BYTES = 64;
  private static final byte PACKED_KIND = 0;
  private static final byte OWN_DICTIONARY_KIND = 1;
  private static final byte SHARED_DICTIONARY_KIND = 2;
  private static final byte PLAIN_KIND = 3;

  private SegmentCodec() {}

  public static ByteBuffer encodeRows(SourceRows rows, MemoryBudget budget) {
    ByteBuffer output = allocateBuffer(rows.getRetainedBytes(), budget);
    rows.encode(output);
    return output.flip();
  }

  public static SourceRows decodeRows(ByteBuffer input) {
    return SourceRows.decode(input.order(ByteOrder.LITTLE_ENDIAN));
  }

  /** Returns a buffer with room for a header and for something of {@code retainedBytes}. */
  public static ByteBuffer allocateBuffer(long retainedBytes, MemoryBudget budget) {
    return ByteBuffer.wrap(budget.allocateBytes(Math.toIntExact(HEADER_BYTES + retainedBytes)))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  /**
   * Writes the kind, and the bytes for each row that end the output, or 0 if rows cannot be read
   * apart.
   */
  public static void encodeColumn(EncodedColumn column, ByteBuffer output) {
    switch (column) {
      case PackedColumn packed ->
          packed.encode(output.put(PACKED_KIND).put((byte) packed.getCodeWidth()));
      case DictionaryColumn encoded when encoded.getDomain() == null -> {
        encoded.getCodes().encode(output.put(OWN_DICTIONARY_KIND).put((byte) 0));
        encodeVector(encoded.getEntries(), output);
      }
      case DictionaryColumn encoded -> {
        output.put(SHARED_DICTIONARY_KIND).put((byte) encoded.getCodes().getWidth());
        output.putInt(encoded.getFirstCode()).putInt(encoded.getMeanValueBytes());
        encoded.getCodes().encode(output);
      }
      case PlainColumn plain ->
          encodeVector(
              plain.getValues(),
              output.put(PLAIN_KIND).put((byte) 0).put((byte) (plain.isSorted() ? 1 : 0)));
    }
  }

  /** Returns a bound on the bytes of an encoded column that precede its rows. */
  public static int countHeadBytes(int rowCount) {
    return HEADER_BYTES + Integer.BYTES * CodeArray.countBounds(rowCount);
  }

  /**
   * Returns the bytes that {@code rows} need, besides the head, of the column from {@code offset}
   * to the limit.
   */
  public static Interval locateRows(ByteBuffer input, int offset, int rowCount, Interval rows) {
    int width = input.get(offset + 1);
    int start = input.limit() - width * rowCount;
    return width == 0
        ? new Interval(offset, input.limit())
        : new Interval(start + width * rows.start(), start + width * rows.end());
  }

  /**
   * Decodes at least {@code rows} of a column. {@code domain} is required if the column had one.
   */
  public static EncodedColumn decodeColumn(
      ByteBuffer input,
      DataType type,
      int rowCount,
      Interval rows,
      @Nullable DictionaryDomain domain) {
    byte kind = input.get();
    input.position(input.position() + 1);
    return switch (kind) {
      case PACKED_KIND -> PackedColumn.decode(input, type, rowCount, rows);
      case OWN_DICTIONARY_KIND ->
          new DictionaryColumn(
              CodeArray.decode(input, rowCount, rows),
              new Dictionary(decodeVector(input, type), type.hasBitwiseEquality()));
      case SHARED_DICTIONARY_KIND -> {
        int firstCode = input.getInt();
        int meanValueBytes = input.getInt();
        yield new DictionaryColumn(
            CodeArray.decode(input, rowCount, rows),
            firstCode,
            requireNonNull(domain),
            meanValueBytes);
      }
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

  /**
   * Returns whether {@link #decodeColumn} gives all rows of {@code column}, whichever are
   * requested.
   */
  public static boolean isDecodedWhole(EncodedColumn column) {
    return column instanceof PlainColumn;
  }
}
