package io.sluice.execution.rows;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.state.ArrayCopier;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.StateArena;

/** A column whose rows all arrived as codes of one distinct dictionary, and stay so. */
public final class CodedColumn implements StoredColumn {
  /** One step of {@link #copyRows} copies about this many bytes. */
  private static final int COPY_STEP_BYTES = 32 << 10;

  private static final int MAX_SHORT_STRING_BYTES = 1024;

  private Dictionary dictionary;
  private final PagedInts codes;
  private int rowCount;
  private int minCode = Integer.MAX_VALUE;
  private int maxCode = -1;
  private IntegerBounds valueBounds = IntegerBounds.ALL;
  private int boundedRowCount;

  CodedColumn(Dictionary dictionary, StateArena arena) {
    this.dictionary = dictionary;
    this.codes = PagedInts.createUninitialized(arena);
  }

  /**
   * Returns whether {@code vector} has distinct codes that are safe to decode a batch at a time.
   */
  public static boolean hasShortDistinctValues(ColumnVector vector) {
    return vector instanceof DictionaryVector encoded
        && encoded.getDictionary().isDistinct()
        && encoded.getDictionary().getMaxStringBytes() <= MAX_SHORT_STRING_BYTES;
  }

  public Dictionary getDictionary() {
    return dictionary;
  }

  /** Replaces the dictionary with one that has the same entries, and maybe further ones. */
  void widenDictionary(Dictionary widened) {
    dictionary = widened;
  }

  /** Appends {@code count} rows of {@code code}. */
  void appendCopies(int code, int count) {
    codes.ensureLength(rowCount + count);
    for (int end = rowCount + count; rowCount < end; rowCount++) {
      codes.setInt(rowCount, code);
    }
    minCode = Math.min(minCode, code);
    maxCode = Math.max(maxCode, code);
  }

  public int getCode(int row) {
    return codes.getInt(row);
  }

  /** Returns whether {@code rows[start, end)} all have the same value. */
  public boolean areEqual(int[] rows, int start, int end) {
    int code = codes.getInt(rows[start]);
    int index = start + 1;
    while (index < end && codes.getInt(rows[index]) == code) {
      index++;
    }
    return index == end;
  }

  /** Returns whether {@code vector} has codes of this column's dictionary. */
  public boolean sharesDictionary(ColumnVector vector) {
    return vector instanceof DictionaryVector encoded
        && dictionary.sharesCodes(encoded.getDictionary());
  }

  /**
   * Returns whether a code of {@code vector} equals one of this column exactly if its value does.
   */
  public boolean hasComparableCodes(ColumnVector vector) {
    return sharesDictionary(vector)
        || (vector instanceof DictionaryVector encoded
            && dictionary.getDomainId() != Dictionary.NO_DOMAIN
            && encoded.getDictionary().getDomainId() == dictionary.getDomainId());
  }

  /** Replaces the content of {@code target} with the codes of {@code source}, and keeps NULLs. */
  public static void convertCodes(DictionaryVector source, int count, Int64Vector target) {
    int[] sourceCodes = source.getCodes();
    long[] values = target.resetRows(count);
    for (int row = 0; row < count; row++) {
      values[row] = sourceCodes[row];
    }
    markNullCodes(source.getDictionary(), target);
  }

  /** Returns a view of the codes as integers, like those of {@link #convertCodes}. */
  public ReadableColumn viewCodes() {
    return new CodeView();
  }

  /**
   * Includes {@code [startRow, endRow)} in {@link #getBounds}, which is valid after the last row.
   * Queries that share the column may each pass the same ranges, in ascending order.
   */
  public synchronized void extendBounds(int startRow, int endRow) {
    if (endRow > boundedRowCount && dictionary.getValues() instanceof Int64Vector values) {
      IntegerBounds previous = startRow == 0 ? IntegerBounds.EMPTY : valueBounds;
      long min = previous.min();
      long max = previous.max();
      for (int row = startRow; row < endRow; row++) {
        int code = codes.getInt(row);
        if (!values.isNull(code)) {
          min = Math.min(min, values.getLong(code));
          max = Math.max(max, values.getLong(code));
        }
      }
      valueBounds = new IntegerBounds(min, max);
      boundedRowCount = endRow;
    }
  }

  @Override
  public void appendVector(ColumnVector source, int count, ArrayCopier copier) {
    int[] sourceCodes = ((DictionaryVector) source).getCodes();
    dictionary = dictionary.getLatestVersion();
    codes.ensureLength(rowCount + count);
    codes.writeRange(rowCount, count, sourceCodes);
    rowCount += count;
    int min = minCode;
    int max = maxCode;
    for (int row = 0; row < count; row++) {
      min = Math.min(min, sourceCodes[row]);
      max = Math.max(max, sourceCodes[row]);
    }
    minCode = min;
    maxCode = max;
  }

  @Override
  public boolean mayHaveNulls() {
    return dictionary.getValues().mayHaveNulls();
  }

  @Override
  public IntegerBounds getBounds() {
    return valueBounds;
  }

  @Override
  public DictionaryVector createOutputVector() {
    return new DictionaryVector();
  }

  @Override
  public void gatherRows(int[] rows, int count, ColumnVector target) {
    DictionaryVector encoded = (DictionaryVector) target;
    codes.gatherElements(rows, count, encoded.resetRows(dictionary, count));
    encoded.setCodeBounds(minCode, maxCode);
  }

  @Override
  public void gatherConsecutiveRows(int[] rows, int count, ColumnVector target) {
    readRange(rows[0], count, (DictionaryVector) target);
  }

  private void readRange(int startRow, int count, DictionaryVector target) {
    codes.copyRange(startRow, count, target.resetRows(dictionary, count), 0);
    target.setCodeBounds(minCode, maxCode);
  }

  /** Appends some of the rows from {@code startRow} to {@code target}, and returns their count. */
  int copyRows(int startRow, StoredColumn target) {
    long entryBytes = dictionary.getValues().getUsedBytes() / dictionary.getEntryCount();
    int count =
        Math.min(
            rowCount - startRow, Math.clamp(COPY_STEP_BYTES / entryBytes, 1, Batch.MAX_ROW_COUNT));
    DictionaryVector vector = createOutputVector();
    readRange(startRow, count, vector);
    target.appendVector(vector, count);
    return count;
  }

  private static void markNullCodes(Dictionary dictionary, Int64Vector codeValues) {
    if (dictionary.getValues().mayHaveNulls()) {
      boolean[] entryNulls = dictionary.getValues().getNulls();
      boolean[] nulls = codeValues.getWritableNulls();
      long[] values = codeValues.getValues();
      for (int row = 0, count = codeValues.getRowCount(); row < count; row++) {
        nulls[row] = entryNulls[(int) values[row]];
      }
    }
  }

  private final class CodeView implements ReadableColumn {
    @Override
    public boolean mayHaveNulls() {
      return CodedColumn.this.mayHaveNulls();
    }

    @Override
    public IntegerBounds getBounds() {
      return new IntegerBounds(minCode, maxCode);
    }

    @Override
    public Int64Vector createOutputVector() {
      return new Int64Vector();
    }

    @Override
    public void gatherRows(int[] rows, int count, ColumnVector target) {
      long[] values = ((Int64Vector) target).resetRows(count);
      int[][] pages = codes.getPages();
      for (int index = 0; index < count; index++) {
        values[index] =
            pages[rows[index] >>> PagedInts.PAGE_SHIFT][rows[index] & PagedInts.PAGE_MASK];
      }
      markNullCodes(dictionary, (Int64Vector) target);
    }

    @Override
    public void gatherConsecutiveRows(int[] rows, int count, ColumnVector target) {
      int offset = rows[0] & PagedInts.PAGE_MASK;
      if (offset + count > PagedInts.PAGE_LENGTH) {
        gatherRows(rows, count, target);
        return;
      }
      long[] values = ((Int64Vector) target).resetRows(count);
      int[] page = codes.getPages()[rows[0] >>> PagedInts.PAGE_SHIFT];
      for (int index = 0; index < count; index++) {
        values[index] = page[offset + index];
      }
      markNullCodes(dictionary, (Int64Vector) target);
    }
  }
}
