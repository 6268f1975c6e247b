package io.sluice.columnar;

import java.util.Arrays;

/**
 * A vector of codes into a {@link Dictionary}. All codes lie in {@code [getMinCode(),
 * getMaxCode()]}, which lets a consumer size per-code state by the rows that it sees rather than by
 * the dictionary.
 */
public final class DictionaryVector extends ColumnVector {
  private static final int[] NO_CODES = {};
  private static final Dictionary EMPTY = new Dictionary(new Int64Vector(), true);

  private Dictionary dictionary = EMPTY;
  private int[] codes = NO_CODES;
  private int minCode;
  private int maxCode;

  /**
   * Replaces the content with {@code rowCount} rows and returns the code array to fill. The code
   * bounds cover the whole dictionary until {@link #setCodeBounds} narrows them.
   */
  public int[] resetRows(Dictionary dictionary, int rowCount) {
    if (rowCount > codes.length) {
      codes = new int[growCapacity(codes.length, rowCount)];
    }
    this.dictionary = dictionary;
    this.rowCount = rowCount;
    setCodeBounds(0, dictionary.getEntryCount() - 1);
    return codes;
  }

  /**
   * Replaces the content with the rows of {@code source} at {@code rows[offset, offset + count)}.
   */
  public void selectRows(DictionaryVector source, int[] rows, int offset, int count) {
    int[] target = resetRows(source.dictionary, count);
    RowKernels.gatherInts(source.codes, rows, offset, count, target);
    setCodeBounds(source.minCode, source.maxCode);
  }

  /** Replaces the content with the codes of {@code source}, as codes of {@code newDictionary}. */
  public void copyCodes(DictionaryVector source, Dictionary newDictionary) {
    System.arraycopy(
        source.codes, 0, resetRows(newDictionary, source.rowCount), 0, source.rowCount);
    setCodeBounds(source.minCode, source.maxCode);
  }

  /** Appends the listed rows of {@code source}, whose dictionary shares this one's codes. */
  public void appendRows(DictionaryVector source, int[] rows, int offset, int count) {
    prepareAppend(source, count);
    int[] target = codes;
    int[] sourceCodes = source.codes;
    int firstRow = rowCount;
    for (int index = 0; index < count; index++) {
      target[firstRow + index] = sourceCodes[rows[offset + index]];
    }
    rowCount += count;
  }

  /** Like {@link #appendRows}, for {@code count} consecutive rows from {@code startRow}. */
  public void appendRange(DictionaryVector source, int startRow, int count) {
    prepareAppend(source, count);
    System.arraycopy(source.codes, startRow, codes, rowCount, count);
    rowCount += count;
  }

  private void prepareAppend(DictionaryVector source, int count) {
    if (rowCount + count > codes.length) {
      codes = Arrays.copyOf(codes, growCapacity(codes.length, rowCount + count));
    }
    dictionary = dictionary.getLatestVersion();
    setCodeBounds(Math.min(minCode, source.minCode), Math.max(maxCode, source.maxCode));
  }

  /** Declares inclusive bounds of the codes. They need not be tight. */
  public void setCodeBounds(int minCode, int maxCode) {
    this.minCode = minCode;
    this.maxCode = maxCode;
  }

  public Dictionary getDictionary() {
    return dictionary;
  }

  public int[] getCodes() {
    return codes;
  }

  public int getMinCode() {
    return minCode;
  }

  public int getMaxCode() {
    return maxCode;
  }

  @Override
  public Layout getLayout() {
    return dictionary.getValues().getLayout();
  }

  @Override
  public boolean mayHaveNulls() {
    return dictionary.getValues().mayHaveNulls();
  }

  @Override
  public boolean isNull(int row) {
    return dictionary.getValues().isNull(codes[row]);
  }

  @Override
  public Value getValue(int row) {
    return dictionary.getValues().getValue(codes[row]);
  }

  @Override
  public long getRetainedBytes() {
    return (long) Integer.BYTES * codes.length;
  }
}
