package io.sluice.storage.segment;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * The decoded values of one column for the rows of a load, in the order of their segments. Values
 * are stored either by row, or as a list of entries and an index into it for each row. The second
 * form keeps Parquet's dictionary encoding, so that only entries need to be hashed, not rows.
 *
 * @param entries the values by row if there are no {@code entryIndexes}
 * @param hasDictionaryEntries whether several rows may share an entry
 * @param hasDistinctEntries whether no two entries are equal, so that none need be hashed
 */
record StagedColumn(
    FlatVector entries,
    int @Nullable [] entryIndexes,
    boolean hasDictionaryEntries,
    boolean hasDistinctEntries) {
  StagedColumn(FlatVector entries, int @Nullable [] entryIndexes, boolean hasDictionaryEntries) {
    this(entries, entryIndexes, hasDictionaryEntries, false);
  }

  /**
   * Stages the rows of {@code values} that {@code order} lists.
   *
   * @param hasDictionaries whether other segments of the column have them, whatever these values
   *     are
   */
  static StagedColumn reorderValues(
      TableLayout layout,
      int columnIndex,
      boolean hasDictionaries,
      FlatVector values,
      int[] order,
      MemoryBudget budget) {
    if (hasDictionaries || mayUseDictionary(layout, columnIndex, values)) {
      return new StagedColumn(values, order, false);
    }
    budget.reserve((Long.BYTES + 1L) * order.length);
    FlatVector ordered = new Int64Vector();
    ordered.appendRows(values, order, 0, order.length);
    return new StagedColumn(ordered, null, false);
  }

  /** Returns whether a column is staged as entries, judging by its {@code values}. */
  static boolean mayUseDictionary(TableLayout layout, int columnIndex, FlatVector values) {
    return ColumnEncoder.mayUseDictionary(
        layout, columnIndex, () -> measureRange((Int64Vector) values));
  }

  private static double measureRange(Int64Vector integers) {
    long[] words = integers.getValues();
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < integers.getRowCount(); row++) {
      if (!integers.isNull(row)) {
        min = Math.min(min, words[row]);
        max = Math.max(max, words[row]);
      }
    }
    return (double) max - (double) min;
  }
}
