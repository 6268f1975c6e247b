package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.VectorRows;

/**
 * The format of the PARTIAL state of a DISTINCT call: a byte string of non-NULL values, possibly
 * with duplicates. A value is its little-endian words, the high one first, or a length and its
 * bytes.
 *
 * <p>A state may instead be a count: the number of a group's distinct values that occur in no other
 * state. It starts with {@link #COUNT_TAG} and has a length that no list of words has, so its bytes
 * alone tell it from a list of any layout.
 */
public final class DistinctLists {
  private static final int MAX_COMPARED_WORD_COUNT = 24;

  /** A negative length, with which no list of strings starts. */
  private static final int COUNT_TAG = -1;

  private static final int COUNT_STATE_BYTES = Integer.BYTES + Long.BYTES;

  private DistinctLists() {}

  /** Returns the encoded length of the value at {@code offset}. */
  public static int getValueLength(Layout layout, byte[] data, int offset) {
    return switch (layout) {
      case INT64 -> Long.BYTES;
      case INT128 -> 2 * Long.BYTES;
      case BYTES -> Integer.BYTES + LittleEndian.readInt(data, offset);
    };
  }

  /** Returns whether the state in {@code row} is a count rather than a list. */
  public static boolean isCount(BytesVector states, int row) {
    return states.getLength(row) == COUNT_STATE_BYTES
        && LittleEndian.readInt(states.getData(), states.getOffset(row)) == COUNT_TAG;
  }

  public static long readCount(BytesVector states, int row) {
    return LittleEndian.readLong(states.getData(), states.getOffset(row) + Integer.BYTES);
  }

  static void appendCount(long count, BytesVector target) {
    byte[] data = target.reserveData(COUNT_STATE_BYTES);
    LittleEndian.writeInt(data, target.getDataLength(), COUNT_TAG);
    LittleEndian.writeLong(data, target.getDataLength() + Integer.BYTES, count);
    target.appendReserved(COUNT_STATE_BYTES);
  }

  /** Replaces {@code counts} with those of lists of single words, unless one of them is long. */
  public static boolean tryCountWords(BytesVector lists, BytesVector counts) {
    byte[] data = lists.getData();
    int[] offsets = lists.getOffsets();
    counts.clear();
    for (int row = 0; row < lists.getRowCount(); row++) {
      if (isCount(lists, row)) {
        counts.appendRow(lists, row);
        continue;
      }
      int start = offsets[row];
      int end = offsets[row + 1];
      if (end - start > MAX_COMPARED_WORD_COUNT * Long.BYTES) {
        return false;
      }
      long count = 0;
      for (int offset = start; offset < end; offset += Long.BYTES) {
        long value = LittleEndian.readLong(data, offset);
        long isNew = 1;
        for (int previous = start; previous < offset; previous += Long.BYTES) {
          long difference = value ^ LittleEndian.readLong(data, previous);
          isNew &= (difference | -difference) >>> 63;
        }
        count += isNew;
      }
      appendCount(count, counts);
    }
    return true;
  }

  /**
   * Replaces {@code lists} with one list for each run of equal {@code groupIds} among the rows of
   * {@code values}, and moves the id of each run to the start of {@code groupIds}.
   */
  public static void encodeRuns(
      ColumnVector values, int[] groupIds, int rowCount, BytesVector lists) {
    lists.clear();
    for (int startRow = 0, endRow = 1; startRow < rowCount; endRow++) {
      if (endRow == rowCount || groupIds[endRow] != groupIds[startRow]) {
        groupIds[lists.getRowCount()] = groupIds[startRow];
        lists.appendReserved(writeValues(values, startRow, endRow, lists, 0));
        startRow = endRow;
      }
    }
  }

  /** Returns a bound on the encoded length of the values of {@code column}. */
  static int getMaxValueLength(ColumnVector column) {
    return VectorRows.getMaxValueBytes(column)
        + (column.getLayout() == Layout.BYTES ? Integer.BYTES : 0);
  }

  /**
   * Writes rows {@code [startRow, endRow)} of {@code column} behind the first {@code listLength}
   * bytes of the next list of {@code target}, and returns the list's new length.
   */
  static int writeValues(
      ColumnVector column, int startRow, int endRow, BytesVector target, int listLength) {
    int[] indexes = VectorRows.getIndexes(column);
    int offset = target.getDataLength() + listLength;
    switch (VectorRows.getValues(column)) {
      case Int64Vector longs -> {
        byte[] data = target.reserveData(listLength + (long) Long.BYTES * (endRow - startRow));
        long[] values = longs.getValues();
        for (int row = startRow; row < endRow; row++, offset += Long.BYTES) {
          LittleEndian.writeLong(data, offset, values[indexes[row]]);
        }
      }
      case Int128Vector words -> {
        byte[] data = target.reserveData(listLength + 2L * Long.BYTES * (endRow - startRow));
        for (int row = startRow; row < endRow; row++, offset += 2 * Long.BYTES) {
          LittleEndian.writeLong(data, offset, words.getHighWords()[indexes[row]]);
          LittleEndian.writeLong(data, offset + Long.BYTES, words.getLowWords()[indexes[row]]);
        }
      }
      case BytesVector strings -> {
        for (int row = startRow; row < endRow; row++) {
          int length = strings.getLength(indexes[row]);
          byte[] data =
              target.reserveData((long) offset - target.getDataLength() + Integer.BYTES + length);
          LittleEndian.writeInt(data, offset, length);
          System.arraycopy(
              strings.getData(),
              strings.getOffset(indexes[row]),
              data,
              offset + Integer.BYTES,
              length);
          offset += Integer.BYTES + length;
        }
      }
    }
    return offset - target.getDataLength();
  }

  /** Appends the value at {@code offset} to {@code target}, and returns the offset of the next. */
  static int readValue(byte[] data, int offset, FlatVector target) {
    int length = getValueLength(target.getLayout(), data, offset);
    switch (target) {
      case Int64Vector longs -> longs.appendLong(LittleEndian.readLong(data, offset));
      case Int128Vector words -> {
        int row = words.extendRows(1);
        words.getHighWords()[row] = LittleEndian.readLong(data, offset);
        words.getLowWords()[row] = LittleEndian.readLong(data, offset + Long.BYTES);
      }
      case BytesVector strings ->
          strings.appendBytes(data, offset + Integer.BYTES, length - Integer.BYTES);
    }
    return offset + length;
  }
}
