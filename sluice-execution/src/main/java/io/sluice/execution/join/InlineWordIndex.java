package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.rows.ReadableColumn;
import io.sluice.plan.JoinType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An index of unique, exact words that replaces the table: the row of word {@code w} is {@code w +
 * 1}, in narrow copies of the output columns. A probe reads one bit and at most two bytes for each
 * column instead of two ints, which keeps a dimension of a million rows in the L2 cache.
 */
final class InlineWordIndex implements SlotIndex {
  /** The copies are flat arrays, which are allocated in one step. */
  private static final int MAX_WORD_COUNT = 1 << 21;

  /** A smaller table is in the cache anyway. */
  private static final int MIN_ROW_COUNT = 1 << 12;

  private final int[] columnIndexes;
  private final ReadableColumn[] sources;
  private final NarrowCodeColumn[] columns;
  private final PagedBits presentRows;

  /** Whether every word has a row, provided that no two rows have the same word. */
  private final boolean isFull;

  private InlineWordIndex(
      int[] columnIndexes,
      JoinTable table,
      Batch template,
      int wordCount,
      boolean isFull,
      BuildSchedule schedule) {
    this.columnIndexes = columnIndexes;
    this.sources = table.getColumns(columnIndexes);
    this.columns = new NarrowCodeColumn[columnIndexes.length];
    Arrays.setAll(
        columns,
        index ->
            new NarrowCodeColumn(
                (DictionaryVector) template.getColumn(index), wordCount + 1, table.getArena()));
    this.presentRows = new PagedBits(table.getArena(), table.isConcurrent());
    this.isFull = isFull;
    presentRows.scheduleAllocation(schedule, wordCount / Long.SIZE + 1);
  }

  /**
   * Returns an empty index, or null unless all that the join reads of a right row is narrow codes.
   */
  static @Nullable InlineWordIndex tryCreate(
      JoinFactory join, JoinTable table, long wordCount, BuildSchedule schedule) {
    if (join.type != JoinType.INNER
        || join.condition != null
        || wordCount > MAX_WORD_COUNT
        || table.getRowCount() < MIN_ROW_COUNT
        || table.getRowCount() > wordCount) {
      return null;
    }
    int[] columnIndexes = join.rightOutputIndexes;
    Batch template =
        new RightColumns(table.getColumns(columnIndexes)).gatherRows(VectorRows.getIdentity(), 1);
    for (int index = 0; index < columnIndexes.length; index++) {
      if (!NarrowCodeColumn.canStore(template.getColumn(index))) {
        return null;
      }
    }
    boolean isFull =
        table.getRowCount() == wordCount
            && Arrays.stream(table.getColumns(join.rightKeyIndexes))
                .noneMatch(ReadableColumn::mayHaveNulls);
    return new InlineWordIndex(columnIndexes, table, template, (int) wordCount, isFull, schedule);
  }

  /** Returns the copy of an output column, by its position among the right columns. */
  ReadableColumn getColumn(int rightIndex) {
    return columns[Arrays.binarySearch(columnIndexes, rightIndex)];
  }

  /** Any repeated word is reported as the replacement of row 0, and makes the index useless. */
  @Override
  public void insertRows(long[] words, int count, int startRow, int[] replacedRows) {
    Batch codes = new RightColumns(sources).gatherRange(startRow, startRow + count, replacedRows);
    int[] rows = SlotIndex.convertWords(words, count, replacedRows);
    for (int index = 0; index < columns.length; index++) {
      columns[index].scatterCodes((DictionaryVector) codes.getColumn(index), rows, count);
    }
    Arrays.fill(replacedRows, 0, count, presentRows.setListedBits(rows, count) ? 0 : NO_ROW);
  }

  @Override
  public void convertSlots(int[] slots, int count) {
    if (!isFull) {
      presentRows.retainSetBits(slots, count);
      return;
    }
    for (int index = 0; index < count; index++) {
      slots[index] |= (slots[index] - 1) >> 31;
    }
  }
}
