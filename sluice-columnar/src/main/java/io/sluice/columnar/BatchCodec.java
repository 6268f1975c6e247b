package io.sluice.columnar;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The encoding of a batch in exchange frames and spill files. Their framing adds the checksum.
 *
 * <p>The row count comes first. Each column has a byte that tells whether NULL flags follow, one
 * byte per row if so, and then its arrays, little-endian. Dictionary vectors are decoded.
 */
public final class BatchCodec {
  private BatchCodec() {}

  /** Returns the number of bytes that {@link #encodeBatch} writes for {@code batch}. */
  public static int getEncodedBytes(Batch batch) {
    long byteCount = Integer.BYTES;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      FlatVector column = flattenColumn(batch, index);
      byteCount += 1 + (column.mayHaveNulls() ? batch.getRowCount() : 0) + column.getUsedBytes();
    }
    return Math.toIntExact(byteCount);
  }

  /** Writes {@code batch} at the position of {@code target} and advances it. */
  public static void encodeBatch(Batch batch, ByteBuffer target) {
    ByteBuffer output = target.slice().order(ByteOrder.LITTLE_ENDIAN);
    int rowCount = batch.getRowCount();
    output.putInt(rowCount);
    for (int index = 0; index < batch.getColumnCount(); index++) {
      FlatVector column = flattenColumn(batch, index);
      output.put((byte) (column.mayHaveNulls() ? 1 : 0));
      if (column.mayHaveNulls()) {
        boolean[] nulls = column.getNulls();
        for (int row = 0; row < rowCount; row++) {
          output.put((byte) (nulls[row] ? 1 : 0));
        }
      }
      switch (column) {
        case Int64Vector longs -> writeWords(longs.getValues(), rowCount, output);
        case Int128Vector words -> {
          writeWords(words.getHighWords(), rowCount, output);
          writeWords(words.getLowWords(), rowCount, output);
        }
        case BytesVector strings -> {
          output.asIntBuffer().put(strings.getOffsets(), 1, rowCount);
          skipBytes(output, Integer.BYTES * rowCount);
          output.put(strings.getData(), 0, strings.getOffset(rowCount));
        }
      }
    }
    skipBytes(target, output.position());
  }

  /** Reads a batch of flat vectors at the position of {@code source} and advances it. */
  public static Batch decodeBatch(ByteBuffer source, List<DataType> types) {
    ByteBuffer input = source.slice().order(ByteOrder.LITTLE_ENDIAN);
    int rowCount = input.getInt();
    ColumnVector[] columns = new ColumnVector[types.size()];
    for (int index = 0; index < columns.length; index++) {
      boolean hasNulls = input.get() != 0;
      int nullsPosition = input.position();
      skipBytes(input, hasNulls ? rowCount : 0);
      FlatVector column = readValues(input, types.get(index).getLayout(), rowCount);
      if (hasNulls) {
        boolean[] nulls = column.getWritableNulls();
        for (int row = 0; row < rowCount; row++) {
          nulls[row] = input.get(nullsPosition + row) != 0;
        }
      }
      columns[index] = column;
    }
    skipBytes(source, input.position());
    return new Batch(rowCount, columns);
  }

  private static FlatVector readValues(ByteBuffer input, Layout layout, int rowCount) {
    return switch (layout) {
      case INT64 -> {
        Int64Vector longs = new Int64Vector();
        readWords(input, longs.resetRows(rowCount), rowCount);
        yield longs;
      }
      case INT128 -> {
        Int128Vector words = new Int128Vector();
        words.resetRows(rowCount);
        readWords(input, words.getHighWords(), rowCount);
        readWords(input, words.getLowWords(), rowCount);
        yield words;
      }
      case BYTES -> {
        int[] offsets = new int[rowCount + 1];
        input.asIntBuffer().get(offsets, 1, rowCount);
        skipBytes(input, Integer.BYTES * rowCount);
        byte[] data = new byte[offsets[rowCount]];
        input.get(data);
        yield new BytesVector(data, offsets);
      }
    };
  }

  private static FlatVector flattenColumn(Batch batch, int index) {
    ColumnVector column = batch.getColumn(index);
    return column instanceof FlatVector flat
        ? flat
        : column.flattenInto(column.getLayout().createVector());
  }

  private static void writeWords(long[] words, int count, ByteBuffer output) {
    output.asLongBuffer().put(words, 0, count);
    skipBytes(output, Long.BYTES * count);
  }

  private static void readWords(ByteBuffer input, long[] words, int count) {
    input.asLongBuffer().get(words, 0, count);
    skipBytes(input, Long.BYTES * count);
  }

  private static void skipBytes(ByteBuffer buffer, int byteCount) {
    buffer.position(buffer.position() + byteCount);
  }
}
