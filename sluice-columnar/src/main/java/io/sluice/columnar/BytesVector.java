package io.sluice.columnar;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.AllocationMeter;
import io.sluice.runtime.memory.HeapRegions;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A vector of byte strings. Row {@code r} is {@code data[offsets[r], offsets[r + 1])}, and {@code
 * offsets[0]} is 0. The range of a NULL row is valid, and its content is unspecified.
 */
public final class BytesVector extends FlatVector {
  private static final int SHORT_STRING_BYTES = 5 * Long.BYTES;

  private static final int MAX_DATA_BYTES = 1 << 30;

  /** A larger array grows by a quarter, so that a slightly longer value does not double it. */
  private static final int MAX_DOUBLED_BYTES = 1 << 19;

  private static final byte[] NO_DATA = {};
  private static final int[] NO_OFFSETS = {0};

  /** Learns of each growth of the data array before it is allocated, and may throw to stop it. */
  @FunctionalInterface
  public interface GrowthListener {
    void prepareGrowth(int requiredBytes, int addedBytes);
  }

  /** The bytes of a vector's rows in their producer's encoding, valid for as long as those rows. */
  public interface DeferredData {
    /** A write may overwrite this many bytes after its rows. */
    int PADDING_BYTES = Long.BYTES;

    /** Writes all rows at their offsets. */
    void writeRows(byte[] target);

    /** Fills {@code target[start, end)} with the bytes of {@code row}. */
    void writeRow(int row, byte[] target, int start, int end);
  }

  /** Writing one deferred row costs as much as this many among all rows. */
  private static final int MIN_ROWS_PER_SINGLE_WRITE = 3;

  private @Nullable DeferredData deferredData;
  private @Nullable StoredRows storedRows;
  private int singleWriteCount;
  private @Nullable GrowthListener growthListener;
  private byte[] data = NO_DATA;
  private int[] offsets = NO_OFFSETS;

  public BytesVector() {}

  /** Creates a vector of {@code offsets.length - 1} rows that owns both arrays. */
  public BytesVector(byte[] data, int[] offsets) {
    this.data = data;
    this.offsets = offsets;
    this.rowCount = offsets.length - 1;
  }

  /** Sets the listener. After it has thrown, the vector's content is undefined. */
  public void setGrowthListener(GrowthListener listener) {
    growthListener = listener;
  }

  /**
   * Lets {@code source} write the bytes of the current rows, whose offsets are set, when they are
   * first read. No row may be appended to them.
   */
  public void deferData(DeferredData source) {
    deferredData = source;
    singleWriteCount = 0;
  }

  @Override
  public void clear() {
    super.clear();
    deferredData = null;
    storedRows = null;
  }

  /** Declares the origin of the current rows, to which none may be appended. */
  public void setStoredRows(StoredRows rows) {
    storedRows = rows;
  }

  /** Returns the source of the bytes, unless they have been written. */
  public @Nullable DeferredData findDeferredData() {
    return deferredData;
  }

  public @Nullable StoredRows findStoredRows() {
    return storedRows;
  }

  public byte[] getData() {
    if (deferredData != null) {
      writeDeferredData(deferredData);
    }
    return data;
  }

  public int[] getOffsets() {
    return offsets;
  }

  public int getOffset(int row) {
    return offsets[row];
  }

  public int getLength(int row) {
    return offsets[row + 1] - offsets[row];
  }

  /** Returns the total length of all rows, which is the offset of the next appended row. */
  public int getDataLength() {
    return offsets[rowCount];
  }

  /** Decodes one row as UTF-8. */
  public String getText(int row) {
    return new String(getData(), offsets[row], getLength(row), StandardCharsets.UTF_8);
  }

  public void appendBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserveData(length), getDataLength(), length);
    appendReserved(length);
  }

  public void appendText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    appendBytes(bytes, 0, bytes.length);
  }

  /**
   * Returns the data array with room for {@code byteCount} bytes at {@link #getDataLength}. The
   * caller writes a value there and then calls {@link #appendReserved}. Growth keeps bytes that
   * were written but not yet appended.
   */
  public byte[] reserveData(long byteCount) {
    return ensureDataCapacity(getDataLength() + byteCount);
  }

  /** Appends the row whose {@code length} bytes were written after {@link #reserveData}. */
  public void appendReserved(int length) {
    int row = extendRows(1);
    offsets[row + 1] = offsets[row] + length;
  }

  @Override
  public Layout getLayout() {
    return Layout.BYTES;
  }

  @Override
  public Value getValue(int row) {
    return isNull(row)
        ? Values.NULL
        : new Value.Bytes(Arrays.copyOfRange(getData(), offsets[row], offsets[row + 1]));
  }

  @Override
  public long getUsedBytes() {
    return (long) Integer.BYTES * rowCount + getDataLength();
  }

  @Override
  FlatVector shareValues() {
    return new BytesVector(getData(), offsets);
  }

  @Override
  public int getCapacity() {
    return offsets.length - 1;
  }

  @Override
  long getValueArrayBytes() {
    return (long) Integer.BYTES * offsets.length + HeapRegions.measureArray(data.length);
  }

  @Override
  void resizeValues(int capacity) {
    offsets = Arrays.copyOf(offsets, capacity + 1);
  }

  @Override
  void writeEmptyValue(int row) {
    offsets[row + 1] = offsets[row];
  }

  @Override
  void appendNonNullValue(Value value) {
    byte[] bytes = value.toBytes();
    appendBytes(bytes, 0, bytes.length);
  }

  @Override
  void copyValues(FlatVector source, int startRow, int count, int targetRow) {
    BytesVector vector = (BytesVector) source;
    int[] sourceOffsets = vector.offsets;
    int sourceStart = sourceOffsets[startRow];
    int byteCount = sourceOffsets[startRow + count] - sourceStart;
    int targetStart = offsets[targetRow];
    if (count == 1 && vector.findDeferredData(1) instanceof DeferredData deferred) {
      ensureDataCapacity((long) targetStart + byteCount + DeferredData.PADDING_BYTES);
      deferred.writeRow(startRow, data, targetStart, targetStart + byteCount);
    } else {
      ensureDataCapacity((long) targetStart + byteCount);
      System.arraycopy(vector.getData(), sourceStart, data, targetStart, byteCount);
    }
    int shift = targetStart - sourceStart;
    for (int index = 1; index <= count; index++) {
      offsets[targetRow + index] = sourceOffsets[startRow + index] + shift;
    }
  }

  @Override
  void gatherValues(FlatVector source, int[] rows, int offset, int count, int targetRow) {
    BytesVector vector = (BytesVector) source;
    int[] sourceOffsets = vector.offsets;
    int[] targetOffsets = offsets;
    long end = targetOffsets[targetRow];
    for (int index = 0; index < count; index++) {
      int row = rows[offset + index];
      end += sourceOffsets[row + 1] - sourceOffsets[row];
      targetOffsets[targetRow + index + 1] = (int) end;
    }
    if (vector.findDeferredData(count) instanceof DeferredData deferred) {
      ensureDataCapacity(end + DeferredData.PADDING_BYTES);
      for (int index = 0; index < count; index++) {
        deferred.writeRow(
            rows[offset + index],
            data,
            targetOffsets[targetRow + index],
            targetOffsets[targetRow + index + 1]);
      }
      return;
    }
    byte[] target = ensureDataCapacity(end);
    byte[] sourceData = vector.getData();
    for (int index = 0; index < count; index++) {
      int start = targetOffsets[targetRow + index];
      int length = targetOffsets[targetRow + index + 1] - start;
      int sourceStart = sourceOffsets[rows[offset + index]];
      if (length <= SHORT_STRING_BYTES
          && sourceStart <= sourceData.length - SHORT_STRING_BYTES
          && start <= target.length - SHORT_STRING_BYTES) {
        copyShortString(sourceData, sourceStart, target, start);
      } else {
        System.arraycopy(sourceData, sourceStart, target, start, length);
      }
    }
  }

  /** No branch depends on the length, so the cache misses of consecutive strings overlap. */
  private static void copyShortString(byte[] source, int sourceStart, byte[] target, int start) {
    for (int offset = 0; offset < SHORT_STRING_BYTES; offset += Long.BYTES) {
      LittleEndian.writeLong(
          target, start + offset, LittleEndian.readLong(source, sourceStart + offset));
    }
  }

  /** Throws if no vector can have {@code byteCount} bytes. */
  public static void checkDataLength(long byteCount) {
    if (byteCount > MAX_DATA_BYTES) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "variable-length values of one column need byte_count=%d, above the limit of %d"
              .formatted(byteCount, MAX_DATA_BYTES));
    }
  }

  /** Returns the data array with room for {@code byteCount} bytes in all. */
  public byte[] ensureDataCapacity(long byteCount) {
    if (byteCount > data.length) {
      checkDataLength(byteCount);
      int capacity =
          data.length < MAX_DOUBLED_BYTES
              ? growCapacity(data.length, (int) byteCount)
              : (int) Math.max(byteCount, data.length + data.length / 4);
      if (growthListener != null) {
        growthListener.prepareGrowth(
            (int) byteCount,
            (int) (HeapRegions.measureArray(capacity) - HeapRegions.measureArray(data.length)));
      }
      data = AllocationMeter.growArray(data, capacity);
    }
    return data;
  }

  /** Returns the deferred rows, unless {@code count} more of them justify writing all. */
  private @Nullable DeferredData findDeferredData(int count) {
    if (deferredData == null) {
      return null;
    }
    singleWriteCount += count;
    return singleWriteCount <= rowCount / MIN_ROWS_PER_SINGLE_WRITE ? deferredData : null;
  }

  private void writeDeferredData(DeferredData source) {
    source.writeRows(reserveData(DeferredData.PADDING_BYTES));
    deferredData = null;
  }
}
