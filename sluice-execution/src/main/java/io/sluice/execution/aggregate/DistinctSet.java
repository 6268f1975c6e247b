package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.execution.hash.CodeCache;
import io.sluice.execution.hash.KeyTable;
import io.sluice.execution.hash.RowKernels;
import io.sluice.execution.state.StateArena;

/**
 * The values that each group has seen in the arguments of some DISTINCT calls.
 *
 * <p>Values get ids from a {@link KeyTable}, and a {@link PairSet} relates them to groups. Before
 * either, each dictionary code is stamped with the last group in which it occurred, which removes
 * most duplicates with one array access.
 */
final class DistinctSet {
  private final AggregationPlan.DistinctInput definition;
  private final boolean grouped;
  private final StateArena arena;
  private final KeyTable values;
  private final PairSet pairs;
  private final CodeCache stamps;

  /** The three selections of a batch: by FILTER, by stamp and by pair. */
  private final RowFilter filteredRows;

  private final RowFilter candidateRows;
  private final RowFilter newRows;

  private final ColumnVector[] inputColumns;
  private ColumnVector[] columns;
  private GroupAssignment groups = new GroupAssignment();
  private int rowCount;

  /** Whether the current batch's candidates wait for the value table. */
  private boolean insertionPending;

  private int[] rows = {};
  private int[] valueIds = {};

  /** Without grouping keys, the value that {@link #readNextPairs} returns next. */
  private int cursorValue;

  DistinctSet(AggregationPlan.DistinctInput definition, boolean grouped, StateArena arena) {
    int columnCount = definition.layouts().length;
    this.definition = definition;
    this.grouped = grouped;
    this.arena = arena;
    this.values = new KeyTable(definition.layouts(), arena);
    this.pairs = new PairSet(arena);
    this.stamps = new CodeCache(columnCount, arena);
    this.filteredRows = new RowFilter(columnCount, arena);
    this.candidateRows = new RowFilter(columnCount, arena);
    this.newRows = new RowFilter(columnCount, arena);
    this.inputColumns = new ColumnVector[columnCount];
    this.columns = inputColumns;
  }

  /**
   * Adds the rows of {@code batch}. Returns false after bounded work if the caller must repeat the
   * call with the same rows.
   */
  boolean addRows(Batch batch, GroupAssignment batchGroups) {
    if (!insertionPending) {
      selectCandidates(batch, batchGroups);
    }
    if (rowCount == 0) {
      return true;
    }
    int oldValueCount = values.getKeyCount();
    valueIds = arena.ensureBuffer(valueIds, rowCount);
    insertionPending = !values.insertKeys(columns, rowCount, valueIds);
    if (insertionPending) {
      return false;
    }
    if (grouped) {
      rows = arena.ensureBuffer(rows, rowCount);
      int newCount =
          pairs.addPairs(groups.getGroupIds(), valueIds, rowCount, values.getKeyCount(), rows);
      newRows.setRows(rows, newCount, rowCount);
      applySelection(newRows);
    } else {
      rowCount = values.getKeyCount() - oldValueCount;
      readValueRange(oldValueCount, rowCount, columns);
    }
    return true;
  }

  /** After {@link #addRows}, returns the values that were new to their groups; possibly none. */
  Batch getNewValues() {
    return new Batch(rowCount, columns);
  }

  /** Returns the groups of the rows of {@link #getNewValues}. */
  GroupAssignment getNewValueGroups() {
    if (!grouped) {
      groups = new GroupAssignment();
      groups.setSingleGroup(0, rowCount);
    }
    return groups;
  }

  /** Returns the size of the largest hash table. */
  int getEntryCount() {
    return Math.max(values.getKeyCount(), pairs.getHashedPairCount());
  }

  long getMaxValueBytes() {
    return values.getMaxKeyBytes();
  }

  /**
   * Continues the one iteration over the set, after which nothing may be added. Writes the groups
   * and values of up to {@code maxCount} pairs, and returns their number, which is 0 at the end.
   */
  int readNextPairs(int[] groupIds, ColumnVector[] target, int maxCount) {
    valueIds = arena.ensureBuffer(valueIds, maxCount);
    if (grouped) {
      int count = pairs.readNextPairs(groupIds, valueIds, maxCount);
      values.readKeys(valueIds, count, target);
      return count;
    }
    int count = Math.min(maxCount, values.getKeyCount() - cursorValue);
    readValueRange(cursorValue, count, target);
    cursorValue += count;
    return count;
  }

  private void readValueRange(int firstId, int count, ColumnVector[] target) {
    for (int index = 0; index < count; index++) {
      valueIds[index] = firstId + index;
    }
    values.readKeys(valueIds, count, target);
  }

  private void selectCandidates(Batch batch, GroupAssignment batchGroups) {
    for (int column = 0; column < inputColumns.length; column++) {
      inputColumns[column] = batch.getColumn(definition.columnIndexes()[column]);
    }
    columns = inputColumns;
    groups = batchGroups;
    filteredRows.selectAllRows(batch.getRowCount());
    if (definition.filter() != null) {
      filteredRows.retainTrueRows(batch.getColumn(definition.filter().index()));
    }
    applySelection(filteredRows);
    if (grouped
        && rowCount > 0
        && (stamps.coverBatch(columns, rowCount) || stamps.resetForBatch())) {
      rows = arena.ensureBuffer(rows, rowCount);
      candidateRows.setRows(rows, stampRows(), rowCount);
      applySelection(candidateRows);
    }
  }

  /** Stamps each row's code, lists the rows that changed a stamp, and returns their number. */
  private int stampRows() {
    int[] slots = stamps.computeSlots(columns, rowCount);
    int bias = stamps.getSlotBias();
    int[] entries = stamps.getEntries();
    int[] groupIds = groups.getGroupIds();
    valueIds = arena.ensureBuffer(valueIds, rowCount);
    int[] changes = valueIds;
    for (int row = 0, end = rowCount; row < end; row++) {
      int slot = slots[row] - bias;
      int stamp = groupIds[row] + 1;
      changes[row] = -(entries[slot] ^ stamp);
      entries[slot] = stamp;
    }
    return RowKernels.listNegativeRows(changes, rowCount, rows);
  }

  private void applySelection(RowFilter selection) {
    rowCount = selection.getRowCount();
    if (rowCount > 0) {
      columns = selection.selectColumns(columns);
      groups = selection.selectGroups(groups);
    }
  }
}
