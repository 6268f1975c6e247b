package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The decoded values of one column for the rows of a load, in the order of their segments. Values
 * are stored either by row, or as a list of entries and an index into it for each row. The second
 * form keeps Parquet's dictionary encoding, so that only entries need to be hashed, not rows.
 */
final class StagedColumn {
  /** A gap of at least this many source rows is skipped rather than decoded and discarded. */
  private static final int MIN_SKIPPED_ROW_COUNT = 256;

  /** Dictionaries are copied whole while that gives at most this many entries per row. */
  private static final int MAX_ENTRIES_PER_ROW = 2;

  private static final int MAX_PREALLOCATED_BYTES = 512 << 20;
  private static final int[] ALL_OFFSETS = IntStream.range(0, ColumnCursor.MAX_ROW_COUNT).toArray();

  private final RowPlacement placement;
  private final ScopedBudget entryBudget;
  private final FlatVector entries;
  private final int @Nullable [] entryIndexes;
  private final int[] selectedOffsets;
  private final int[] selectedCodes;

  /** The positions of the expected rows within the current chunk. */
  private int[] offsets = ALL_OFFSETS;

  /** The dictionary that was copied last, and the index of its first entry. */
  private @Nullable Dictionary dictionary;

  private int dictionaryStart;

  /**
   * Reads the rows of {@code placement} through {@code cursor}.
   *
   * @param isIndexed whether to store entries; required unless the values have 64 bits
   */
  StagedColumn(
      DataType type,
      boolean isIndexed,
      SetCursor cursor,
      RowPlacement placement,
      MemoryBudget budget) {
    int rowCount = placement.rowCount();
    budget.reserve((isIndexed ? Integer.BYTES : Long.BYTES + 1L) * rowCount);
    this.placement = placement;
    this.entryBudget = new ScopedBudget(budget);
    this.entries = type.createVector();
    this.entryIndexes = isIndexed ? new int[rowCount] : null;
    this.selectedOffsets = new int[Math.min(rowCount, ColumnCursor.MAX_ROW_COUNT)];
    this.selectedCodes = new int[selectedOffsets.length];
    if (!isIndexed) {
      ((Int64Vector) entries).resetRows(rowCount);
    } else if (entries instanceof BytesVector strings) {
      long byteCount = Math.min(cursor.estimateFileBytes(rowCount), MAX_PREALLOCATED_BYTES);
      entryBudget.reserveAtLeast(byteCount);
      strings.reserveData(byteCount);
    }
    for (int start = 0; start < rowCount; ) {
      start += stageChunk(cursor.readRows(placement.sourceRows()[start], measureRun(start)), start);
    }
  }

  /** Returns the entries, or the values by row if there are no entry indexes. */
  FlatVector getEntries() {
    return entries;
  }

  int @Nullable [] getEntryIndexes() {
    return entryIndexes;
  }

  /** Returns whether several rows may share an entry. */
  boolean hasDictionaryEntries() {
    return dictionary != null;
  }

  /** Returns how many source rows to read from position {@code start} before the next gap. */
  private int measureRun(int start) {
    int[] sourceRows = placement.sourceRows();
    int last = Math.min(placement.rowCount(), start + ColumnCursor.MAX_ROW_COUNT) - 1;
    if (sourceRows[last] - sourceRows[start] == last - start) {
      return last - start + 1;
    }
    int index = start;
    while (index < last
        && sourceRows[index + 1] - sourceRows[index] < MIN_SKIPPED_ROW_COUNT
        && sourceRows[index + 1] - sourceRows[start] < ColumnCursor.MAX_ROW_COUNT) {
      index++;
    }
    return sourceRows[index] - sourceRows[start] + 1;
  }

  /**
   * Stages the expected rows of {@code chunk}, which begins at {@code start}; returns their count.
   */
  private int stageChunk(ColumnVector chunk, int start) {
    int count = collectOffsets(start, chunk.getRowCount());
    if (entryIndexes != null) {
      stageEntries(chunk, count, start, entryIndexes);
    } else if (chunk instanceof DictionaryVector encoded) {
      scatterWords(
          (Int64Vector) encoded.getDictionary().getValues(),
          selectCodes(encoded, count),
          count,
          start);
    } else if (placement.isInOrder() && offsets == ALL_OFFSETS && !chunk.mayHaveNulls()) {
      System.arraycopy(
          ((Int64Vector) chunk).getValues(), 0, ((Int64Vector) entries).getValues(), start, count);
    } else {
      scatterWords((Int64Vector) chunk, offsets, count, start);
    }
    return count;
  }

  private int collectOffsets(int start, int chunkRowCount) {
    int[] sourceRows = placement.sourceRows();
    int end = Math.min(placement.rowCount(), start + chunkRowCount);
    int firstRow = sourceRows[start];
    if (end - start == chunkRowCount && sourceRows[end - 1] - firstRow == chunkRowCount - 1) {
      offsets = ALL_OFFSETS;
      return chunkRowCount;
    }
    offsets = selectedOffsets;
    int found = Arrays.binarySearch(sourceRows, start, end, firstRow + chunkRowCount);
    int count = (found >= 0 ? found : -found - 1) - start;
    for (int index = 0; index < count; index++) {
      selectedOffsets[index] = sourceRows[start + index] - firstRow;
    }
    return count;
  }

  private int[] selectCodes(DictionaryVector chunk, int count) {
    int[] codes = chunk.getCodes();
    if (offsets == ALL_OFFSETS) {
      return codes;
    }
    for (int index = 0; index < count; index++) {
      selectedCodes[index] = codes[selectedOffsets[index]];
    }
    return selectedCodes;
  }

  private void scatterWords(Int64Vector source, int[] indexes, int count, int start) {
    int[] destinations = placement.destinations();
    long[] sourceValues = source.getValues();
    long[] targetValues = ((Int64Vector) entries).getValues();
    for (int index = 0; index < count; index++) {
      targetValues[destinations[start + index]] = sourceValues[indexes[index]];
    }
    if (source.mayHaveNulls()
        && (entries.mayHaveNulls() || hasAnyFlag(source.getNulls(), indexes, count))) {
      scatterFlags(
          source.getNulls(), indexes, count, destinations, start, entries.getWritableNulls());
    }
  }

  private static boolean hasAnyFlag(boolean[] flags, int[] indexes, int count) {
    boolean hasFlag = false;
    for (int index = 0; index < count; index++) {
      hasFlag |= flags[indexes[index]];
    }
    return hasFlag;
  }

  private static void scatterFlags(
      boolean[] flags, int[] indexes, int count, int[] destinations, int start, boolean[] target) {
    for (int index = 0; index < count; index++) {
      target[destinations[start + index]] = flags[indexes[index]];
    }
  }

  private void stageEntries(ColumnVector chunk, int count, int start, int[] target) {
    int firstEntry = entries.getRowCount();
    int[] codes = ALL_OFFSETS;
    if (chunk instanceof DictionaryVector encoded && tryCopyDictionary(encoded.getDictionary())) {
      firstEntry = dictionaryStart;
      codes = selectCodes(encoded, count);
    } else if (offsets == ALL_OFFSETS) {
      entries.appendRange(chunk, 0, count);
    } else {
      entries.appendRows(chunk, offsets, 0, count);
    }
    scatterIndexes(codes, firstEntry, count, placement.destinations(), start, target);
    // Half as much again covers the old array while the entries grow.
    entryBudget.reserveAtLeast(entries.getRetainedBytes() * 3 / 2);
  }

  private static void scatterIndexes(
      int[] codes, int firstEntry, int count, int[] destinations, int start, int[] target) {
    for (int index = 0; index < count; index++) {
      target[destinations[start + index]] = firstEntry + codes[index];
    }
  }

  private boolean tryCopyDictionary(Dictionary next) {
    if (dictionary != next
        && entries.getRowCount() + next.getEntryCount()
            <= (long) MAX_ENTRIES_PER_ROW * placement.rowCount()) {
      dictionary = next;
      dictionaryStart = entries.getRowCount();
      entries.appendRange(next.getValues(), 0, next.getEntryCount());
    }
    return dictionary == next;
  }
}
