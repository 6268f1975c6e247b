package io.sluice.columnar.wire;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.LittleEndian;
import java.util.ArrayList;
import java.util.List;

/**
 * A flat column in an exchange frame. Unlike the stored encoding of {@link
 * io.sluice.columnar.BatchCodec}, it packs bits, and any range of its rows can be read by itself,
 * so that one column serves all partitions of a node.
 *
 * <p>A byte tells whether a bit for each row marks the NULLs. Then follow {@link PackedWords} once
 * for 64-bit values and twice for 128-bit values, or the end offsets of strings and their bytes.
 */
public final class WireColumn {
  /** An array has this many bytes after its last column. */
  public static final int PADDING_BYTES = Long.BYTES;

  private final byte[] data;
  private final int rowCount;
  private final boolean hasNulls;
  private final int nullsOffset;
  private final int valuesOffset;
  private final int endOffset;

  /** A column whose encoded size is known. Its source must not change until it is written. */
  public sealed interface Writer {
    static Writer createForVector(FlatVector vector) {
      return new VectorWriter(vector);
    }

    /**
     * Creates a writer of the 64-bit values that {@code indexes[0, count)} selects in {@code
     * table}, which lie in {@code [min, max]}.
     */
    static Writer createForElements(int[] table, int[] indexes, int count, int min, int max) {
      return new ElementWriter(table, indexes, count, PackedWords.coverRange(min, max));
    }

    long getEncodedBytes();

    /** Returns the offset after the column. Bytes beyond it may have been overwritten. */
    int writeColumn(byte[] data, int offset);
  }

  private record ElementWriter(int[] table, int[] indexes, int count, PackedWords packing)
      implements Writer {
    @Override
    public long getEncodedBytes() {
      return 1L + packing.getEncodedBytes(count);
    }

    @Override
    public int writeColumn(byte[] data, int offset) {
      data[offset] = 0;
      return packing.writeElements(table, indexes, count, data, offset + 1);
    }
  }

  private static final class VectorWriter implements Writer {
    private final FlatVector vector;
    private final boolean hasNulls;
    private final List<long[]> words;
    private final List<PackedWords> packings = new ArrayList<>(2);

    VectorWriter(FlatVector vector) {
      this.vector = vector;
      this.hasNulls = vector.mayHaveNulls();
      this.words =
          switch (vector) {
            case Int64Vector longs -> List.of(longs.getValues());
            case Int128Vector wide -> List.of(wide.getHighWords(), wide.getLowWords());
            case BytesVector _ -> List.of();
          };
      words.forEach(
          values -> packings.add(PackedWords.choosePacking(values, vector.getRowCount())));
    }

    @Override
    public long getEncodedBytes() {
      long byteCount = 1L + (hasNulls ? Math.ceilDiv(vector.getRowCount(), Byte.SIZE) : 0);
      for (PackedWords packing : packings) {
        byteCount += packing.getEncodedBytes(vector.getRowCount());
      }
      return byteCount + (vector instanceof BytesVector ? vector.getUsedBytes() : 0);
    }

    @Override
    public int writeColumn(byte[] data, int offset) {
      int rowCount = vector.getRowCount();
      data[offset] = (byte) (hasNulls ? 1 : 0);
      int position = offset + 1;
      for (int start = 0; hasNulls && start < rowCount; start += Byte.SIZE) {
        data[position++] =
            packFlags(vector.getNulls(), start, Math.min(Byte.SIZE, rowCount - start));
      }
      for (int index = 0; index < words.size(); index++) {
        position = packings.get(index).writeValues(words.get(index), rowCount, data, position);
      }
      if (vector instanceof BytesVector strings) {
        int[] offsets = strings.getOffsets();
        for (int row = 0; row < rowCount; row++) {
          LittleEndian.writeInt(data, position + Integer.BYTES * row, offsets[row + 1]);
        }
        position += Integer.BYTES * rowCount;
        System.arraycopy(strings.getData(), 0, data, position, strings.getDataLength());
        position += strings.getDataLength();
      }
      return position;
    }

    private static byte packFlags(boolean[] flags, int start, int count) {
      int bits = 0;
      for (int bit = 0; bit < count; bit++) {
        bits |= (flags[start + bit] ? 1 : 0) << bit;
      }
      return (byte) bits;
    }
  }

  /** Locates the parts of the column that starts at {@code offset}. */
  public WireColumn(byte[] data, int offset, int rowCount, Layout layout) {
    this.data = data;
    this.rowCount = rowCount;
    this.hasNulls = data[offset] != 0;
    this.nullsOffset = offset + 1;
    this.valuesOffset = nullsOffset + (hasNulls ? Math.ceilDiv(rowCount, Byte.SIZE) : 0);
    this.endOffset =
        switch (layout) {
          case INT64 -> skipWords(valuesOffset);
          case INT128 -> skipWords(skipWords(valuesOffset));
          case BYTES -> valuesOffset + Integer.BYTES * rowCount + readStringOffset(rowCount);
        };
  }

  public int getEndOffset() {
    return endOffset;
  }

  /**
   * Replaces the content of {@code target}, which has the column's layout, with a range of rows.
   */
  public void readRows(int startRow, int count, FlatVector target) {
    target.clear();
    switch (target) {
      case Int64Vector longs -> readWords(valuesOffset, startRow, count, longs.resetRows(count));
      case Int128Vector wide -> {
        wide.resetRows(count);
        readWords(valuesOffset, startRow, count, wide.getHighWords());
        readWords(skipWords(valuesOffset), startRow, count, wide.getLowWords());
      }
      case BytesVector strings -> readStrings(startRow, count, strings);
    }
    if (hasNulls) {
      boolean[] nulls = target.getWritableNulls();
      for (int index = 0, row = startRow; index < count; index++, row++) {
        nulls[index] = ((data[nullsOffset + (row >> 3)] >> (row & 7)) & 1) != 0;
      }
    }
  }

  /** Writes the element of {@code table} that each of a range of 64-bit values indexes. */
  public void lookUpRows(int startRow, int count, int[] table, int[] target) {
    PackedWords.readHeader(data, valuesOffset)
        .lookUpValues(data, valuesOffset, startRow, count, table, target);
  }

  private void readStrings(int startRow, int count, BytesVector target) {
    int start = readStringOffset(startRow);
    int length = readStringOffset(startRow + count) - start;
    System.arraycopy(
        data,
        valuesOffset + Integer.BYTES * rowCount + start,
        target.reserveData(length),
        0,
        length);
    target.extendRows(count);
    int[] offsets = target.getOffsets();
    int position = valuesOffset + Integer.BYTES * startRow;
    for (int index = 0; index < count; index++) {
      offsets[index + 1] = LittleEndian.readInt(data, position + Integer.BYTES * index) - start;
    }
  }

  private int readStringOffset(int row) {
    return row == 0 ? 0 : LittleEndian.readInt(data, valuesOffset + Integer.BYTES * (row - 1));
  }

  private void readWords(int offset, int startRow, int count, long[] target) {
    PackedWords.readHeader(data, offset).readValues(data, offset, startRow, count, target);
  }

  private int skipWords(int offset) {
    return offset + PackedWords.readHeader(data, offset).getEncodedBytes(rowCount);
  }
}
