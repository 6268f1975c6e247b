package io.sluice.columnar;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a batch in exchange frames and spill files. Their framing adds the checksum.
 *
 * <p>The row count comes first. Each column has a header byte, one bit per row if it has NULLs, and
 * then its arrays, little-endian. A column of 64-bit values in a narrow range holds their minimum
 * and differences of 0, 1, 2 or 4 bytes. Dictionary vectors are decoded.
 */
public final class BatchCodec {
  /** The rest of a header byte is the width of a 64-bit column's differences. */
  private static final int HAS_NULLS = 0x10;

  /** Fewer rows do not pay for their minimum. */
  private static final int MIN_PACKED_ROW_COUNT = 4;

  /** The differences from {@code base} fit in {@code width} bytes. */
  private record Packing(long base, int width) {
    static final Packing NONE = new Packing(0, Long.BYTES);
  }

  private BatchCodec() {}

  /** Returns the number of bytes that {@link #encodeBatch} writes for {@code batch}. */
  public static int getEncodedBytes(Batch batch) {
    long byteCount = Integer.BYTES;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      FlatVector column = flattenColumn(batch, index);
      int width = choosePacking(column, batch.getRowCount()).width();
      byteCount += 1 + (column.mayHaveNulls() ? Math.ceilDiv(batch.getRowCount(), Byte.SIZE) : 0);
      byteCount +=
          width == Long.BYTES
              ? column.getUsedBytes()
              : Long.BYTES + (long) width * batch.getRowCount();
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
      Packing packing = choosePacking(column, rowCount);
      output.put((byte) (packing.width() | (column.mayHaveNulls() ? HAS_NULLS : 0)));
      if (column.mayHaveNulls()) {
        writeBits(column.getNulls(), rowCount, output);
      }
      switch (column) {
        case Int64Vector longs -> writeIntegers(longs.getValues(), rowCount, packing, output);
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
    return decodeBatch(source, types, new ColumnVector[types.size()]);
  }

  /** The same, but overwrites those of the {@code reusable} vectors that are flat. */
  public static Batch decodeBatch(
      ByteBuffer source, List<DataType> types, @Nullable ColumnVector[] reusable) {
    ByteBuffer input = source.slice().order(ByteOrder.LITTLE_ENDIAN);
    int rowCount = input.getInt();
    ColumnVector[] columns = new ColumnVector[types.size()];
    for (int index = 0; index < columns.length; index++) {
      int header = input.get();
      boolean hasNulls = (header & HAS_NULLS) != 0;
      int nullsPosition = input.position();
      skipBytes(input, hasNulls ? Math.ceilDiv(rowCount, Byte.SIZE) : 0);
      FlatVector column =
          reusable[index] instanceof FlatVector flat ? flat : types.get(index).createVector();
      columns[index] = column;
      readValues(input, column, rowCount, header & ~HAS_NULLS);
      if (hasNulls) {
        boolean[] nulls = column.getWritableNulls();
        for (int row = 0; row < rowCount; row++) {
          nulls[row] = ((input.get(nullsPosition + (row >> 3)) >> (row & 7)) & 1) != 0;
        }
      }
    }
    skipBytes(source, input.position());
    return new Batch(rowCount, columns);
  }

  private static void readValues(ByteBuffer input, FlatVector target, int rowCount, int width) {
    target.clear();
    switch (target) {
      case Int64Vector longs -> readIntegers(input, longs.resetRows(rowCount), rowCount, width);
      case Int128Vector words -> {
        words.resetRows(rowCount);
        readWords(input, words.getHighWords(), rowCount);
        readWords(input, words.getLowWords(), rowCount);
      }
      case BytesVector strings -> {
        IntBuffer endOffsets = input.asIntBuffer();
        byte[] data = strings.reserveData(rowCount == 0 ? 0 : endOffsets.get(rowCount - 1));
        strings.extendRows(rowCount);
        endOffsets.get(strings.getOffsets(), 1, rowCount);
        skipBytes(input, Integer.BYTES * rowCount);
        input.get(data, 0, strings.getDataLength());
      }
    }
  }

  private static Packing choosePacking(FlatVector column, int rowCount) {
    if (!(column instanceof Int64Vector longs) || rowCount < MIN_PACKED_ROW_COUNT) {
      return Packing.NONE;
    }
    long[] values = longs.getValues();
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      min = Math.min(min, values[row]);
      max = Math.max(max, values[row]);
    }
    int byteCount = Long.BYTES - Long.numberOfLeadingZeros(max - min) / Byte.SIZE;
    return byteCount > Integer.BYTES
        ? Packing.NONE
        : new Packing(min, byteCount == 3 ? Integer.BYTES : byteCount);
  }

  private static void writeIntegers(long[] values, int count, Packing packing, ByteBuffer output) {
    if (packing.width() == Long.BYTES) {
      writeWords(values, count, output);
      return;
    }
    long base = packing.base();
    int start = output.putLong(base).position();
    switch (packing.width()) {
      case Byte.BYTES -> {
        for (int row = 0; row < count; row++) {
          output.put(start + row, (byte) (values[row] - base));
        }
      }
      case Character.BYTES -> {
        for (int row = 0; row < count; row++) {
          output.putChar(start + Character.BYTES * row, (char) (values[row] - base));
        }
      }
      case Integer.BYTES -> {
        for (int row = 0; row < count; row++) {
          output.putInt(start + Integer.BYTES * row, (int) (values[row] - base));
        }
      }
      default -> {}
    }
    skipBytes(output, packing.width() * count);
  }

  private static void readIntegers(ByteBuffer input, long[] values, int count, int width) {
    if (width == Long.BYTES) {
      readWords(input, values, count);
      return;
    }
    long base = input.getLong();
    int start = input.position();
    switch (width) {
      case Byte.BYTES -> {
        for (int row = 0; row < count; row++) {
          values[row] = base + Byte.toUnsignedLong(input.get(start + row));
        }
      }
      case Character.BYTES -> {
        for (int row = 0; row < count; row++) {
          values[row] = base + input.getChar(start + Character.BYTES * row);
        }
      }
      case Integer.BYTES -> {
        for (int row = 0; row < count; row++) {
          values[row] = base + Integer.toUnsignedLong(input.getInt(start + Integer.BYTES * row));
        }
      }
      default -> Arrays.fill(values, 0, count, base);
    }
    skipBytes(input, width * count);
  }

  private static void writeBits(boolean[] flags, int count, ByteBuffer output) {
    for (int start = 0; start < count; start += Byte.SIZE) {
      int bits = 0;
      for (int bit = 0; bit < Math.min(Byte.SIZE, count - start); bit++) {
        bits |= (flags[start + bit] ? 1 : 0) << bit;
      }
      output.put((byte) bits);
    }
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
