package io.sluice.expression;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import org.jspecify.annotations.Nullable;

/**
 * The results of one expression for the rows of a stored column without a dictionary, as codes.
 * Queries share it, and each adds the rows that it evaluates. Thread-safe.
 */
public final class RowMapping {
  private static final int OVERHEAD_BYTES = 512;

  /**
   * The results and their hash table may take this much beside {@link #codes}, and a byte a row.
   */
  private static final int MIN_RESULT_BYTES = 64 << 10;

  private final int rowCount;

  /** Null once the mapping is rejected, or an addition has failed. */
  @GuardedBy("this")
  private @Nullable ResultInterner results;

  /**
   * For each row, 0 or its code plus one. A code is written once, and so a reader needs no lock.
   */
  private volatile char @Nullable [] codes;

  private volatile Dictionary dictionary;

  public RowMapping(DataType resultType, int rowCount) {
    this.rowCount = rowCount;
    this.results = new ResultInterner(resultType);
    this.codes = new char[rowCount];
    this.dictionary = new Dictionary(resultType.createVector(), true);
  }

  /** Returns the most that a mapping of {@code rowCount} rows retains. */
  public static long estimateBytes(int rowCount) {
    return OVERHEAD_BYTES + MIN_RESULT_BYTES + (Character.BYTES + 1L) * rowCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  public boolean isRejected() {
    return codes == null;
  }

  /**
   * Sets {@code target} to the results of {@code rows[0, count)}, or returns false if one is
   * unknown.
   */
  boolean tryReadRows(int[] rows, int count, DictionaryVector target) {
    char[] known = codes;
    if (known == null) {
      return false;
    }
    int[] rowCodes = target.resetRows(dictionary, count);
    int entryCount = target.getDictionary().getEntryCount();
    int violations = 0;
    for (int index = 0; index < count; index++) {
      int code = known[rows[index]] - 1;
      rowCodes[index] = code;
      violations |= code | (entryCount - 1 - code);
    }
    return violations >= 0;
  }

  /**
   * Adds the {@code values} of {@code rows[0, count)}, or rejects the mapping if too many differ.
   */
  synchronized void addRows(int[] rows, int count, FlatVector values) {
    char[] known = codes;
    ResultInterner interner = results;
    if (known == null || interner == null) {
      return;
    }
    // An allocation may fail and leave the interner incomplete, which no later query may extend.
    results = null;
    for (int index = 0; index < count; index++) {
      int code = interner.internValue(values, index);
      if (code >= Character.MAX_VALUE
          || interner.getRetainedBytes() > MIN_RESULT_BYTES + rowCount) {
        codes = null;
        return;
      }
      known[rows[index]] = (char) (code + 1);
    }
    dictionary = interner.shareDictionary();
    results = interner;
  }
}
