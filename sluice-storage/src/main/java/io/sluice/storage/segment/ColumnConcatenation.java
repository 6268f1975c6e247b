package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of several vectors or encoded columns, one after another. Their dictionaries are
 * concatenated too, so that later steps hash and copy entries instead of rows.
 */
final class ColumnConcatenation {
  private static final int MAX_PREALLOCATED_BYTES = 64 << 20;

  private final MemoryBudget budget;
  private final ScopedBudget growthBudget;
  private final FlatVector entries;
  private final long initialEntryBytes;
  private final int[] entryIndexes;
  private int rowCount;
  private boolean hasDictionaryEntries;

  /** The dictionary of the last vector, and the index of its first entry. */
  private @Nullable Dictionary dictionary;

  private int dictionaryStart;

  /** Creates an empty column with room for {@code stringBytes} in its entries. */
  ColumnConcatenation(DataType type, int maxRowCount, long stringBytes, MemoryBudget budget) {
    this.budget = budget;
    this.growthBudget = new ScopedBudget(budget);
    this.entries =
        budget.allocateVector(
            type.getLayout(), maxRowCount, (int) Math.min(stringBytes, MAX_PREALLOCATED_BYTES));
    this.initialEntryBytes = entries.getRetainedBytes();
    this.entryIndexes = budget.allocateInts(maxRowCount);
    if (entries instanceof BytesVector strings) {
      strings.setGrowthListener((_, addedBytes) -> reserveEntries(addedBytes));
    }
  }

  /** Concatenates the column at {@code position} of all {@code slices}. */
  static ColumnConcatenation concatenateSlices(
      DataType type, List<Slice> slices, int position, MemoryBudget budget) {
    long stringBytes = 0;
    for (Slice slice : slices) {
      EncodedColumn column = slice.columns().get(position);
      stringBytes +=
          column instanceof DictionaryColumn encoded
              ? ColumnStager.measureStrings(encoded.getEntries())
              : (long) slice.getRowCount() * column.getMeanValueBytes();
    }
    ColumnConcatenation rows =
        new ColumnConcatenation(
            type, slices.stream().mapToInt(Slice::getRowCount).sum(), stringBytes, budget);
    slices.forEach(slice -> rows.appendColumn(slice.columns().get(position), slice.getRowCount()));
    return rows;
  }

  void appendVector(ColumnVector vector) {
    int count = vector.getRowCount();
    if (vector instanceof DictionaryVector encoded) {
      if (dictionary != encoded.getDictionary()) {
        dictionary = encoded.getDictionary();
        dictionaryStart = appendDictionary(dictionary.getValues());
      }
      int[] codes = encoded.getCodes();
      for (int row = 0; row < count; row++) {
        entryIndexes[rowCount + row] = dictionaryStart + codes[row];
      }
    } else {
      RowPlacement.fillAscending(entryIndexes, rowCount, entries.getRowCount(), count);
      entries.appendRange(vector, 0, count);
    }
    rowCount += count;
    reserveEntries(0);
  }

  int getRowCount() {
    return rowCount;
  }

  FlatVector getEntries() {
    return entries;
  }

  int getEntryIndex(int row) {
    return entryIndexes[row];
  }

  /** Returns the first row after {@code start} that has another value, or else the row count. */
  int findRunEnd(int start) {
    int entry = entryIndexes[start];
    for (int row = start + 1; row < rowCount; row++) {
      if (entryIndexes[row] != entry) {
        if (!ValueInterner.areEqual(entries, entryIndexes[row], entries, entry)) {
          return row;
        }
        entry = entryIndexes[row];
      }
    }
    return rowCount;
  }

  /**
   * Returns the result of {@code function} for the entry of each row. It runs once for each entry.
   */
  int[] mapEntries(IntUnaryOperator function, MemoryBudget scratch) {
    int[] resultsByEntry = scratch.allocateInts(entries.getRowCount());
    for (int entry = 0; entry < entries.getRowCount(); entry++) {
      resultsByEntry[entry] = function.applyAsInt(entry);
    }
    int[] results = scratch.allocateInts(rowCount);
    System.arraycopy(entryIndexes, 0, results, 0, rowCount);
    CodeArray.translateCodes(results, rowCount, resultsByEntry);
    return results;
  }

  /**
   * Stages the rows that {@code order} lists.
   *
   * @param isIndexed whether to stage entries; required unless the values have 64 bits
   */
  StagedColumn stageRows(int[] order, boolean isIndexed) {
    return stageRows(order, order.length, isIndexed);
  }

  /** The same for the first {@code count} of {@code order}, or for all rows if that is null. */
  StagedColumn stageRows(int @Nullable [] order, int count, boolean isIndexed) {
    int[] ordered = order == null ? entryIndexes : listEntries(order, count);
    if (isIndexed) {
      return new StagedColumn(entries, ordered, hasDictionaryEntries);
    }
    boolean isStaged = order == null && !hasDictionaryEntries;
    return new StagedColumn(isStaged ? entries : gatherNumbers(ordered, count), null, false);
  }

  private int[] listEntries(int[] order, int count) {
    if (!hasDictionaryEntries) {
      // Each row is its own entry.
      return order;
    }
    int[] ordered = budget.allocateInts(count);
    for (int row = 0; row < count; row++) {
      ordered[row] = entryIndexes[order[row]];
    }
    return ordered;
  }

  private Int64Vector gatherNumbers(int[] ordered, int count) {
    budget.reserve(count);
    Int64Vector values = (Int64Vector) budget.allocateVector(Layout.INT64, count, 0);
    long[] words = ((Int64Vector) entries).getValues();
    long[] target = values.resetRows(count);
    for (int row = 0; row < count; row++) {
      target[row] = words[ordered[row]];
    }
    // The dictionary of an optional column has a NULL entry whether or not any row uses it.
    for (int row = 0; entries.mayHaveNulls() && row < count; row++) {
      if (entries.isNull(ordered[row])) {
        values.setNull(row);
      }
    }
    return values;
  }

  /** A shared dictionary may be far larger than the column, so its values are copied by row. */
  void appendColumn(EncodedColumn column, int count) {
    if (column instanceof DictionaryColumn encoded && encoded.getDomain() == null) {
      encoded
          .getCodes()
          .copyCodes(count, appendDictionary(encoded.getEntries()), entryIndexes, rowCount);
    } else {
      RowPlacement.fillAscending(entryIndexes, rowCount, entries.getRowCount(), count);
      column.appendValues(count, entries);
    }
    rowCount += count;
    reserveEntries(0);
  }

  /** Returns the index of the first of {@code values} among the entries. */
  private int appendDictionary(FlatVector values) {
    hasDictionaryEntries = true;
    entries.appendRange(values, 0, values.getRowCount());
    return entries.getRowCount() - values.getRowCount();
  }

  private void reserveEntries(long addedBytes) {
    growthBudget.reserveGrownVector(entries.getRetainedBytes() + addedBytes, initialEntryBytes);
  }
}
