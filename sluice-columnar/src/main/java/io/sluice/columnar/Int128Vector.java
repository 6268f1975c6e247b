package io.sluice.columnar;

import java.util.Arrays;

/** A vector of 128-bit values, as parallel arrays of high and low words. */
public final class Int128Vector extends FlatVector {
  private static final long[] EMPTY = {};
  private static final int VALUE_BYTES = 2 * Long.BYTES;

  private long[] highWords = EMPTY;
  private long[] lowWords = EMPTY;

  public long[] getHighWords() {
    return highWords;
  }

  public long[] getLowWords() {
    return lowWords;
  }

  /** Replaces the content with {@code rowCount} non-NULL rows, whose words the caller writes. */
  public void resetRows(int rowCount) {
    clear();
    extendRows(rowCount);
  }

  /** Completes the numbers from {@code startRow} on, of which only the low words were written. */
  public void extendSigns(int startRow) {
    long[] high = highWords;
    long[] low = lowWords;
    for (int row = startRow, endRow = rowCount; row < endRow; row++) {
      high[row] = low[row] >> 63;
    }
  }

  /** Returns whether each row, NULL or not, is the sign extension of its low word. */
  public boolean fitsInLowWords() {
    long[] high = highWords;
    long[] low = lowWords;
    long excess = 0;
    for (int row = 0, endRow = rowCount; row < endRow; row++) {
      excess |= high[row] ^ (low[row] >> 63);
    }
    return excess == 0;
  }

  public void appendWords(long high, long low) {
    int row = extendRows(1);
    highWords[row] = high;
    lowWords[row] = low;
  }

  @Override
  public Layout getLayout() {
    return Layout.INT128;
  }

  @Override
  public Value getValue(int row) {
    return isNull(row) ? Values.NULL : new Value.Int128(highWords[row], lowWords[row]);
  }

  @Override
  public long getUsedBytes() {
    return (long) VALUE_BYTES * rowCount;
  }

  @Override
  FlatVector shareValues() {
    Int128Vector shared = new Int128Vector();
    shared.highWords = highWords;
    shared.lowWords = lowWords;
    return shared;
  }

  @Override
  public int getCapacity() {
    return lowWords.length;
  }

  @Override
  long getValueArrayBytes() {
    return (long) VALUE_BYTES * lowWords.length;
  }

  @Override
  void resizeValues(int capacity) {
    highWords = Arrays.copyOf(highWords, capacity);
    lowWords = Arrays.copyOf(lowWords, capacity);
  }

  @Override
  void writeEmptyValue(int row) {
    highWords[row] = 0;
    lowWords[row] = 0;
  }

  @Override
  void appendNonNullValue(Value value) {
    Value.Int128 words = (Value.Int128) value;
    appendWords(words.high(), words.low());
  }

  @Override
  void copyValues(FlatVector source, int startRow, int count, int targetRow) {
    Int128Vector vector = (Int128Vector) source;
    System.arraycopy(vector.highWords, startRow, highWords, targetRow, count);
    System.arraycopy(vector.lowWords, startRow, lowWords, targetRow, count);
  }

  @Override
  void gatherValues(FlatVector source, int[] rows, int offset, int count, int targetRow) {
    Int128Vector vector = (Int128Vector) source;
    Int64Vector.gatherWords(vector.highWords, rows, offset, count, highWords, targetRow);
    Int64Vector.gatherWords(vector.lowWords, rows, offset, count, lowWords, targetRow);
  }
}
