package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The decoded rows of one column, from which they are grouped, sorted and encoded. They are
 * appended in the order of their sources, and stored in a {@link RowOrder}.
 *
 * <p>The first vector decides their form: 64-bit words, or indexes into an {@link EntryTable} for
 * other layouts and for wide integers that have a dictionary.
 */
public final class ColumnRows {
  private final DataType type;
  private final RowOrder order;
  private final long stringBytes;
  private final MemoryBudget budget;
  private int rowCount;

  private @Nullable Int64Vector words;
  private final Int64Vector wordBuffer = new Int64Vector();

  private @Nullable EntryTable table;
  private int[] entryIndexes = {};
  private int[] indexBuffer = {};

  /** The distinct {@code values}, and the code of each row. */
  public record Groups(FlatVector values, int[] codes) {}

  /** Creates an empty column with room for {@code stringBytes}, in {@code budget}'s arrays. */
  public ColumnRows(DataType type, RowOrder order, long stringBytes, MemoryBudget budget) {
    this.type = type;
    this.order = order;
    this.stringBytes = stringBytes;
    this.budget = budget;
  }

  /** Estimates the bytes of strings that {@link #appendColumn} adds for {@code column}. */
  public static long estimateStringBytes(EncodedColumn column, int rowCount) {
    long rowBytes = (long) rowCount * column.getMeanValueBytes();
    if (column instanceof DictionaryColumn encoded) {
      return Math.min(rowBytes, ColumnStager.measureStrings(encoded.getEntries()));
    }
    return column instanceof StringColumn ? rowBytes : 0;
  }

  /** Returns the number of appended rows. */
  public int getRowCount() {
    return rowCount;
  }

  public long countStringBytes() {
    return table == null ? 0 : ColumnStager.measureStrings(table.getEntries());
  }

  /** Appends up to {@link ColumnCursor#MAX_ROW_COUNT} rows. */
  public void appendVector(ColumnVector vector) {
    appendVector(vector, order.inputCount());
  }

  public void appendColumn(EncodedColumn column, int count) {
    RowSelection selection = new RowSelection();
    ColumnBuffer buffer = new ColumnBuffer(type.getLayout());
    for (int row = 0; row < count; row += Batch.MAX_ROW_COUNT) {
      selection.resetToRange(row, Math.min(Batch.MAX_ROW_COUNT, count - row));
      appendVector(column.readRows(selection, buffer), count);
    }
  }

  public void appendConstant(Value value, int count) {
    FlatVector entry = type.createVector();
    entry.appendValue(value);
    Dictionary dictionary = new Dictionary(entry, true);
    DictionaryVector zeros = new DictionaryVector();
    for (int remaining = count; remaining > 0; remaining -= zeros.getRowCount()) {
      zeros.resetRows(dictionary, Math.min(remaining, Batch.MAX_ROW_COUNT));
      appendVector(zeros);
    }
  }

  /** Returns a copy in {@code newOrder} of a complete column that has kept its order. */
  public ColumnRows reorderRows(RowOrder newOrder, MemoryBudget newBudget) {
    if (newOrder.destinations() == null) {
      return this;
    }
    ColumnRows copy = new ColumnRows(type, newOrder, 0, newBudget);
    if (words != null) {
      copy.appendWords(words, rowCount);
    } else {
      copy.table = table;
      copy.entryIndexes = newBudget.allocateInts(newOrder.outputCount() + 1);
      newOrder.scatterInts(entryIndexes, rowCount, 0, copy.entryIndexes);
    }
    copy.rowCount = rowCount;
    return copy;
  }

  public Groups groupRows(MemoryBudget scratch) {
    ValueInterner interner = new ValueInterner(type.getLayout(), scratch);
    FlatVector values = getValues();
    int[] codes = scratch.allocateInts(order.outputCount());
    for (int start = 0, end; start < order.outputCount(); start = end) {
      int code = interner.internRow(values, getValueIndex(start));
      end = findRunEnd(start);
      for (int row = start; row < end; row++) {
        codes[row] = code;
      }
    }
    return new Groups(interner.getValues(), codes);
  }

  /** Returns the result of {@code function} for the {@link VectorHasher hash} of each row. */
  public int[] mapHashes(LongToIntFunction function, MemoryBudget scratch) {
    FlatVector values = getValues();
    int valueCount = words == null ? values.getRowCount() : order.outputCount();
    int[] resultsByValue = scratch.allocateInts(valueCount);
    for (int index = 0; index < valueCount; index++) {
      resultsByValue[index] = function.applyAsInt(VectorHasher.hashRow(values, index));
    }
    if (words != null) {
      return resultsByValue;
    }
    int[] results = scratch.allocateInts(order.outputCount());
    System.arraycopy(entryIndexes, 0, results, 0, order.outputCount());
    CodeArray.translateCodes(results, order.outputCount(), resultsByValue);
    return results;
  }

  /** Returns the 64-bit value of a row that is not NULL. */
  public long getWord(int row) {
    return ((Int64Vector) getValues()).getLong(getValueIndex(row));
  }

  /** Returns true only if the rows {@code [start, end)} are ascending integers without a NULL. */
  public boolean isAscending(int start, int end) {
    if (words == null || words.mayHaveNulls()) {
      return false;
    }
    long[] values = words.getValues();
    int row = start + 1;
    while (row < end && values[row - 1] <= values[row]) {
      row++;
    }
    return row >= end;
  }

  /**
   * Sorts {@code keyedRows[start, end)} stably by this column's integers at the same positions,
   * with NULLs last.
   */
  public void sortByValues(int[] keyedRows, int start, int end) {
    int count = end - start;
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      long[] keys = scratch.allocateLongs(count);
      int[] sorted = scratch.allocateInts(count);
      for (int position = 0; position < count; position++) {
        keys[position] = isNull(start + position) ? Long.MAX_VALUE : getWord(start + position);
      }
      System.arraycopy(keyedRows, start, sorted, 0, count);
      TimeSorter.sortRows(keys, sorted, 0, count, budget);
      System.arraycopy(sorted, 0, keyedRows, start, count);
    }
  }

  /** Returns the bounds of the integers in the rows {@code [start, end)}, which are sorted. */
  public Int64Range measureSortedRows(int start, int end) {
    int first = start;
    int last = end - 1;
    while (last >= first && isNull(last)) {
      last--;
    }
    // NULLs have the sort key of the largest integer, so they may precede it.
    while (first <= last && isNull(first)) {
      first++;
    }
    return first > last ? Int64Range.EMPTY : new Int64Range(getWord(first), getWord(last));
  }

  /** Creates an encoder of runs of a complete column. It may change the words of NULL rows. */
  public RunEncoder createEncoder(int maxRunLength, MemoryBudget scratch) {
    StagedColumn staged =
        table == null
            ? new StagedColumn(getValues(), null, false)
            : new StagedColumn(table.getEntries(), entryIndexes, true, table.isDistinct());
    return new RunEncoder(type, staged, maxRunLength, scratch);
  }

  private void appendVector(ColumnVector vector, int sharingRowCount) {
    if (rowCount == 0 && (type.getLayout() != Layout.INT64 || hasWideDictionary(vector))) {
      table = new EntryTable(type.getLayout(), order.inputCount(), stringBytes, budget);
      entryIndexes = budget.allocateInts(order.outputCount() + 1);
      indexBuffer = budget.allocateInts(Math.min(order.inputCount(), ColumnCursor.MAX_ROW_COUNT));
    }
    if (table == null) {
      appendWords((Int64Vector) vector.flattenInto(wordBuffer), vector.getRowCount());
    } else {
      table.addRows(vector, sharingRowCount, indexBuffer);
      order.scatterInts(indexBuffer, vector.getRowCount(), rowCount, entryIndexes);
    }
    rowCount += vector.getRowCount();
  }

  private void appendWords(Int64Vector vector, int count) {
    if (words == null) {
      budget.reserve(order.outputCount());
      words = (Int64Vector) budget.allocateVector(Layout.INT64, order.outputCount() + 1, 0);
      words.extendRows(order.outputCount() + 1);
    }
    order.scatterWords(vector.getValues(), count, rowCount, words.getValues());
    if (hasAnyNull(vector)) {
      order.scatterFlags(vector.getNulls(), count, rowCount, words.getWritableNulls());
    }
  }

  private boolean hasWideDictionary(ColumnVector vector) {
    return type.isInteger()
        && vector instanceof DictionaryVector encoded
        && RunEncoder.exceedsRange(
            (Int64Vector) encoded.getDictionary().getValues(),
            0,
            encoded.getDictionary().getEntryCount(),
            ColumnEncoder.getMinDictionaryRange(true));
  }

  private FlatVector getValues() {
    return words == null ? requireNonNull(table).getEntries() : words;
  }

  private int getValueIndex(int row) {
    return words == null ? entryIndexes[row] : row;
  }

  private boolean isNull(int row) {
    return getValues().isNull(getValueIndex(row));
  }

  /** Returns a row after {@code start} up to which all rows have its value. */
  private int findRunEnd(int start) {
    int end = start + 1;
    if (words == null) {
      while (end < order.outputCount() && entryIndexes[end] == entryIndexes[start]) {
        end++;
      }
    } else if (!words.isNull(start)) {
      long[] values = words.getValues();
      while (end < order.outputCount() && values[end] == values[start] && !words.isNull(end)) {
        end++;
      }
    }
    return end;
  }

  private static boolean hasAnyNull(FlatVector vector) {
    boolean hasNull = false;
    if (vector.mayHaveNulls()) {
      boolean[] flags = vector.getNulls();
      for (int row = 0, count = vector.getRowCount(); row < count; row++) {
        hasNull |= flags[row];
      }
    }
    return hasNull;
  }
}
