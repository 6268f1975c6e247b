package io.sluice.execution.hash;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keys of a code and an integer, on the assumption that the rows of each integer arrive together,
 * as those of a day do. All runs share one array by code, in which ids of earlier runs count as
 * absent.
 */
final class RunKeys implements ProvisionalKeys {
  /** With fewer codes, a {@link CodeCache} of both columns works for rows in any order. */
  private static final int MIN_ENTRY_COUNT = 1 << 11;

  /** Clearing this many entries costs less than hashing one row, and more batches are likely. */
  private static final int MAX_ENTRIES_PER_FIRST_ROW = 512;

  private static final int MIN_MEAN_RUN_LENGTH = 32;

  private final int codeIndex;
  private final StateArena arena;
  private final KeyColumn[] columns = new KeyColumn[2];

  /** By code, its latest id plus one. */
  private final int[] entries;

  private int[] newRows = {};
  private int keyCount;
  private int runFirstId;
  private long runValue;
  private long minValue = Long.MAX_VALUE;
  private long maxValue = Long.MIN_VALUE;
  private boolean violated;

  private RunKeys(int codeIndex, Dictionary dictionary, int[] entries, StateArena arena) {
    this.codeIndex = codeIndex;
    this.arena = arena;
    this.entries = entries;
    columns[codeIndex] = new CodeKeyColumn(dictionary, arena);
    columns[1 - codeIndex] = new WordKeyColumn(Layout.INT64, arena);
    Arrays.fill(entries, 0, dictionary.getEntryCount(), 0);
  }

  /** Returns null unless the first batch of two columns suggests the assumption. */
  static @Nullable RunKeys tryCreate(ColumnVector[] keys, int rowCount, StateArena arena) {
    int codeIndex = keys[0] instanceof DictionaryVector ? 0 : 1;
    return KeyColumn.findDistinctDictionary(keys[codeIndex]) instanceof Dictionary dictionary
            && !dictionary.isGrowing()
            && dictionary.getEntryCount() >= MIN_ENTRY_COUNT
            && dictionary.getEntryCount() <= MAX_ENTRIES_PER_FIRST_ROW * rowCount
            && keys[1 - codeIndex] instanceof Int64Vector integers
            && hasAscendingRuns(integers.getValues(), rowCount)
            && arena.tryAcquireInts(dictionary.getEntryCount()) instanceof int[] entries
        ? new RunKeys(codeIndex, dictionary, entries, arena)
        : null;
  }

  @Override
  public boolean insertKeys(ColumnVector[] keys, int rowCount, int[] ids) {
    if (!(keys[1 - codeIndex] instanceof Int64Vector integers)
        || integers.mayHaveNulls()
        || !columns[codeIndex].acceptsDictionary(KeyColumn.findDistinctDictionary(keys[codeIndex]))
        || !extendValueRange(integers.getValues(), rowCount)) {
      violated = true;
      arena.releaseArray(entries);
      return false;
    }
    newRows = arena.ensureBuffer(newRows, rowCount);
    long[] values = integers.getValues();
    int[] codes = ((DictionaryVector) keys[codeIndex]).getCodes();
    int firstId = keyCount;
    // This short loop has more cache misses in flight than the next one could.
    RowKernels.lookUpInts(entries, entries.length, codes, 0, 0, rowCount, ids);
    for (int start = 0; start < rowCount; ) {
      int end = RowKernels.findRunEnd(values, start, rowCount);
      runFirstId = values[start] == runValue ? runFirstId : keyCount;
      runValue = values[start];
      assignIds(codes, start, end, ids);
      start = end;
    }
    int newCount = RowKernels.listNegativeRows(newRows, rowCount, newRows);
    for (int column = 0; column < columns.length; column++) {
      columns[column].loadRows(keys[column], rowCount);
      columns[column].storeRows(newRows, newCount, firstId);
    }
    return true;
  }

  @Override
  public boolean isViolated() {
    return violated;
  }

  @Override
  public int getKeyCount() {
    return keyCount;
  }

  @Override
  public void readKeys(int[] ids, int count, ColumnVector[] target) {
    for (int column = 0; column < columns.length; column++) {
      target[column] = columns[column].readKeys(ids, count);
    }
  }

  @Override
  public long getMaxKeyBytes() {
    return 2L * Long.BYTES;
  }

  private static boolean hasAscendingRuns(long[] values, int rowCount) {
    int start = RowKernels.findRunEnd(values, 0, rowCount);
    for (int run = 0;
        run < rowCount / MIN_MEAN_RUN_LENGTH
            && start < rowCount
            && values[start] > values[start - 1];
        run++) {
      start = RowKernels.findRunEnd(values, start, rowCount);
    }
    return start == rowCount;
  }

  /** Returns whether the value of each new run lies outside the range of all earlier ones. */
  private boolean extendValueRange(long[] values, int rowCount) {
    int start =
        keyCount > 0 && values[0] == runValue ? RowKernels.findRunEnd(values, 0, rowCount) : 0;
    for (;
        start < rowCount && (values[start] < minValue || values[start] > maxValue);
        start = RowKernels.findRunEnd(values, start, rowCount)) {
      minValue = Math.min(minValue, values[start]);
      maxValue = Math.max(maxValue, values[start]);
    }
    return start == rowCount;
  }

  /**
   * Writes the ids of a part of one run, and a negative flag to {@link #newRows} for each new one.
   */
  private void assignIds(int[] codes, int startRow, int endRow, int[] ids) {
    int[] latestIds = entries;
    int[] flags = newRows;
    int minEntry = runFirstId + 1;
    int count = keyCount;
    for (int row = startRow; row < endRow; row++) {
      int entry = latestIds[codes[row]];
      int newMask = (entry - minEntry) >> 31;
      count -= newMask;
      entry += (count - entry) & newMask;
      latestIds[codes[row]] = entry;
      ids[row] = entry - 1;
      flags[row] = newMask;
    }
    keyCount = count;
  }
}
