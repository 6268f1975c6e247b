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
 * The decoded values of one column for the rows of a load, in the order of their segments. 64-bit
 * values are stored by row. Other rows hold an index into a list of entries, to which each entry of
 * a Parquet dictionary is copied only once.
 */
final class StagedColumn {
  /** A gap of at least this many source rows is skipped rather than decoded and discarded. */
  private static final int MIN_SKIPPED_ROW_COUNT = 256;

  private static final int MAX_PREALLOCATED_BYTES = 512 << 20;
  private static final int[] ALL_OFFSETS = IntStream.range(0, ColumnCursor.MAX_ROW_COUNT).toArray();

  private final ScopedBudget entryBudget;
  private final FlatVector entries;
  private final int[] entryIndexes;
  private final int[] selectedOffsets;
  private final int[] selectedCodes;

  /** The positions of the expected rows within the current chunk. */
  private int[] offsets = ALL_OFFSETS;

  private @Nullable Dictionary dictionary;

  /** For each code of {@link #dictionary}, the index of its entry plus one, or 0. */
  private int[] entriesByCode = {};

  /** Reads the rows of {@code placement} through {@code cursor}. */
  StagedColumn(DataType type, SetCursor cursor, RowPlacement placement, MemoryBudget budget) {
    int rowCount = placement.rowCount();
    this.entryBudget = new ScopedBudget(budget);
    this.entries = type.createVector();
    this.selectedOffsets = new int[Math.min(rowCount, ColumnCursor.MAX_ROW_COUNT)];
    this.selectedCodes = new int[selectedOffsets.length];
    if (entries instanceof Int64Vector longs) {
      budget.reserve((Long.BYTES + 1L) * rowCount);
      longs.resetRows(rowCount);
      this.entryIndexes = new int[0];
    } else {
      budget.reserve((long) Integer.BYTES * rowCount);
      this.entryIndexes = new int[rowCount];
      if (entries instanceof BytesVector strings) {
        long byteCount = Math.min(cursor.estimateFileBytes(rowCount), MAX_PREALLOCATED_BYTES);
        entryBudget.reserveAtLeast(byteCount);
        strings.reserveData(byteCount);
      }
    }
    int[] sourceRows = placement.sourceRows();
    for (int index = 0; index < rowCount; ) {
      int firstRow = sourceRows[index];
      ColumnVector chunk = cursor.readRows(firstRow, measureRun(sourceRows, index, rowCount));
      int count = collectOffsets(sourceRows, index, rowCount, chunk.getRowCount());
      int[] destinations = placement.destinations();
      if (!(entries instanceof Int64Vector longs)) {
        scatterEntries(chunk, count, destinations, index);
      } else if (placement.isInOrder()
          && offsets == ALL_OFFSETS
          && chunk instanceof Int64Vector plain
          && !plain.mayHaveNulls()) {
        System.arraycopy(plain.getValues(), 0, longs.getValues(), index, count);
      } else {
        scatterIntegers(chunk, count, destinations, index, longs);
      }
      index += count;
    }
  }

  /** Returns the 64-bit values by row, or else the entries. */
  FlatVector getEntries() {
    return entries;
  }

  /** Returns the entry of each row, unless the values have 64 bits. */
  int[] getEntryIndexes() {
    return entryIndexes;
  }

  /** Returns how many source rows to read from {@code sourceRows[start]} before the next gap. */
  private static int measureRun(int[] sourceRows, int start, int end) {
    int last = Math.min(end, start + ColumnCursor.MAX_ROW_COUNT) - 1;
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

  /** Lists the positions within a chunk of the expected rows from {@code start}. */
  private int collectOffsets(int[] sourceRows, int start, int end, int chunkRowCount) {
    int firstRow = sourceRows[start];
    int last = start + chunkRowCount - 1;
    if (last < end && sourceRows[last] - firstRow == last - start) {
      offsets = ALL_OFFSETS;
      return chunkRowCount;
    }
    offsets = selectedOffsets;
    int found =
        Arrays.binarySearch(
            sourceRows, start, Math.min(end, start + chunkRowCount), firstRow + chunkRowCount);
    int count = (found >= 0 ? found : -found - 1) - start;
    for (int index = 0; index < count; index++) {
      offsets[index] = sourceRows[start + index] - firstRow;
    }
    return count;
  }

  private void scatterIntegers(
      ColumnVector chunk, int count, int[] destinations, int start, Int64Vector target) {
    int[] indexes = offsets;
    Int64Vector source;
    if (chunk instanceof DictionaryVector encoded) {
      source = (Int64Vector) encoded.getDictionary().getValues();
      indexes = selectCodes(encoded, count);
    } else {
      source = (Int64Vector) chunk;
    }
    long[] sourceValues = source.getValues();
    long[] targetValues = target.getValues();
    for (int index = 0; index < count; index++) {
      targetValues[destinations[start + index]] = sourceValues[indexes[index]];
    }
    if (source.mayHaveNulls()) {
      boolean[] sourceNulls = source.getNulls();
      boolean hasNulls = target.mayHaveNulls();
      for (int index = 0; !hasNulls && index < count; index++) {
        hasNulls = sourceNulls[indexes[index]];
      }
      if (hasNulls) {
        boolean[] targetNulls = target.getWritableNulls();
        for (int index = 0; index < count; index++) {
          targetNulls[destinations[start + index]] = sourceNulls[indexes[index]];
        }
      }
    }
  }

  private int[] selectCodes(DictionaryVector chunk, int count) {
    int[] codes = chunk.getCodes();
    if (offsets == ALL_OFFSETS) {
      return codes;
    }
    for (int index = 0; index < count; index++) {
      selectedCodes[index] = codes[offsets[index]];
    }
    return selectedCodes;
  }

  private void scatterEntries(ColumnVector chunk, int count, int[] destinations, int start) {
    if (chunk instanceof DictionaryVector encoded) {
      scatterCodes(encoded, count, destinations, start);
    } else {
      int firstEntry = entries.getRowCount();
      if (count == chunk.getRowCount()) {
        entries.appendRange(chunk, 0, count);
      } else {
        entries.appendRows(chunk, offsets, 0, count);
      }
      for (int index = 0; index < count; index++) {
        entryIndexes[destinations[start + index]] = firstEntry + index;
      }
    }
    // Half as much again covers the old array while the entries grow.
    entryBudget.reserveAtLeast(
        entries.getRetainedBytes() * 3 / 2 + (long) Integer.BYTES * entriesByCode.length);
  }

  private void scatterCodes(DictionaryVector chunk, int count, int[] destinations, int start) {
    if (dictionary != chunk.getDictionary()) {
      dictionary = chunk.getDictionary();
      entriesByCode = new int[dictionary.getEntryCount()];
    }
    int[] codes = selectCodes(chunk, count);
    int[] newCodes = selectedOffsets;
    int[] known = entriesByCode;
    int firstEntry = entries.getRowCount();
    int newCount = 0;
    for (int index = 0; index < count; index++) {
      int code = codes[index];
      if (known[code] == 0) {
        newCodes[newCount++] = code;
        known[code] = firstEntry + newCount;
      }
      entryIndexes[destinations[start + index]] = known[code] - 1;
    }
    entries.appendRows(chunk.getDictionary().getValues(), newCodes, 0, newCount);
  }
}
