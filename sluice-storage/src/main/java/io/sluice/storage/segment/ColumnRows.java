package io.sluice.storage.segment;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.function.LongToIntFunction;

/**
 * The decoded rows of one column in the order of their sources, from which they are grouped, sorted
 * and encoded. Functions run once for each entry of a source's dictionary, not for each row.
 */
public final class ColumnRows {
  private final DataType type;
  private final ColumnConcatenation rows;

  /** The distinct {@code values}, some of which may be unused, and the code of each row. */
  public record Groups(FlatVector values, int[] codes) {}

  /** Creates an empty column with room for {@code stringBytes}, in {@code budget}'s arrays. */
  public ColumnRows(DataType type, int maxRowCount, long stringBytes, MemoryBudget budget) {
    this.type = type;
    this.rows = new ColumnConcatenation(type, maxRowCount, stringBytes, budget);
  }

  /** Returns the bytes of strings that {@link #appendColumn} adds for {@code column}. */
  public static long estimateStringBytes(EncodedColumn column, int rowCount) {
    return column instanceof DictionaryColumn encoded && encoded.getDomain() == null
        ? ColumnStager.measureStrings(encoded.getEntries())
        : (long) rowCount * column.getMeanValueBytes();
  }

  public int getRowCount() {
    return rows.getRowCount();
  }

  public long countStringBytes() {
    return ColumnStager.measureStrings(rows.getEntries());
  }

  public void appendVector(ColumnVector vector) {
    rows.appendVector(vector);
  }

  public void appendColumn(EncodedColumn column, int rowCount) {
    rows.appendColumn(column, rowCount);
  }

  public void appendConstant(Value value, int rowCount) {
    FlatVector entry = type.createVector();
    entry.appendValue(value);
    Dictionary dictionary = new Dictionary(entry, true);
    DictionaryVector zeros = new DictionaryVector();
    for (int remaining = rowCount; remaining > 0; remaining -= zeros.getRowCount()) {
      zeros.resetRows(dictionary, Math.min(remaining, Batch.MAX_ROW_COUNT));
      rows.appendVector(zeros);
    }
  }

  public Groups groupRows(MemoryBudget budget) {
    ValueInterner interner = new ValueInterner(type.getLayout(), budget);
    FlatVector entries = rows.getEntries();
    int[] codes = rows.mapEntries(entry -> interner.internRow(entries, entry), budget);
    return new Groups(interner.getValues(), codes);
  }

  /** Returns the result of {@code function} for the {@link VectorHasher hash} of each row. */
  public int[] mapHashes(LongToIntFunction function, MemoryBudget budget) {
    FlatVector entries = rows.getEntries();
    return rows.mapEntries(
        entry -> function.applyAsInt(VectorHasher.hashRow(entries, entry)), budget);
  }

  /** Writes the 64-bit values of all rows, none of which is NULL, to {@code target}. */
  public void copyWords(long[] target) {
    long[] words = ((Int64Vector) rows.getEntries()).getValues();
    for (int row = 0; row < rows.getRowCount(); row++) {
      target[row] = words[rows.getEntryIndex(row)];
    }
  }

  /** Sorts the rows {@code order[start, end)} stably by their integers, with NULLs last. */
  public void sortRows(int[] order, int start, int end, MemoryBudget budget) {
    Int64Vector entries = (Int64Vector) rows.getEntries();
    long[] words = entries.getValues();
    int count = end - start;
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      long[] keys = scratch.allocateLongs(count);
      int[] sorted = scratch.allocateInts(count);
      for (int position = 0; position < count; position++) {
        int entry = rows.getEntryIndex(order[start + position]);
        keys[position] = entries.isNull(entry) ? Long.MAX_VALUE : words[entry];
      }
      System.arraycopy(order, start, sorted, 0, count);
      TimeSorter.sortRows(keys, sorted, 0, count, budget);
      System.arraycopy(sorted, 0, order, start, count);
    }
  }

  /** Returns the bounds of the integers in the rows {@code order[start, end)}, which are sorted. */
  public Int64Range measureSortedRows(int[] order, int start, int end) {
    Int64Vector entries = (Int64Vector) rows.getEntries();
    int first = start;
    int last = end - 1;
    while (last >= first && entries.isNull(rows.getEntryIndex(order[last]))) {
      last--;
    }
    // NULLs have the sort key of the largest integer, so they may precede it.
    while (first <= last && entries.isNull(rows.getEntryIndex(order[first]))) {
      first++;
    }
    return first > last
        ? Int64Range.EMPTY
        : new Int64Range(
            entries.getLong(rows.getEntryIndex(order[first])),
            entries.getLong(rows.getEntryIndex(order[last])));
  }

  /** Creates an encoder of runs of the first {@code count} rows of {@code order}. */
  public RunEncoder createEncoder(int[] order, int count, int maxRunLength, MemoryBudget budget) {
    return new RunEncoder(type, rows.stageRows(order, count, true), maxRunLength, budget);
  }
}
