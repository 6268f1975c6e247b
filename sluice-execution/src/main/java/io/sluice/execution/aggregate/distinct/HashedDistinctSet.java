package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Layout;
import io.sluice.execution.aggregate.grouping.CodeStamps;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.aggregate.grouping.RowFilter;
import io.sluice.execution.hash.KeyTable;
import io.sluice.execution.state.StateArena;
import org.jspecify.annotations.Nullable;

/**
 * The set for any input. Values get ids from a {@link KeyTable}, and a {@link PairSet} relates them
 * to groups. Without grouping keys, a new id is a new pair.
 */
public final class HashedDistinctSet implements DistinctSet {
  private final boolean grouped;
  private final Sink sink;
  private final StateArena arena;
  private final KeyTable values;
  private final PairSet pairs;
  private final CodeStamps stamps;
  private final RowFilter newRows;

  /** The rows of the current batch that wait for the value table, or null between batches. */
  private ColumnVector @Nullable [] candidates;

  private GroupAssignment candidateGroups = new GroupAssignment();
  private int[] rows = {};
  private int[] valueIds = {};

  /** Without grouping keys, the value that {@link #readNextPairs} returns next. */
  private int cursorValue;

  public HashedDistinctSet(Layout[] layouts, boolean grouped, Sink sink, StateArena arena) {
    this.grouped = grouped;
    this.sink = sink;
    this.arena = arena;
    this.values = new KeyTable(layouts, arena);
    this.pairs = new PairSet(arena);
    this.stamps = new CodeStamps(layouts.length, arena);
    this.newRows = new RowFilter(layouts.length, arena);
  }

  @Override
  public boolean addRows(ColumnVector[] columns, GroupAssignment groups) {
    if (!grouped) {
      return addUngroupedRows(columns, groups.getRowCount());
    }
    if (candidates == null) {
      RowFilter selection = stamps.removeRepeatedRows(columns, groups);
      if (selection.getRowCount() == 0) {
        return true;
      }
      candidates = selection.selectColumns(columns);
      candidateGroups = selection.selectGroups(groups);
    }
    int rowCount = candidateGroups.getRowCount();
    valueIds = arena.ensureBuffer(valueIds, rowCount);
    if (!values.insertKeys(candidates, rowCount, valueIds)) {
      return false;
    }
    rows = arena.ensureBuffer(rows, rowCount);
    int[] groupIds = candidateGroups.getGroupIds();
    int newCount = pairs.addPairs(groupIds, valueIds, rowCount, values.getKeyCount(), rows);
    if (newCount > 0) {
      newRows.setRows(rows, newCount, rowCount);
      sink.addValues(newRows.selectColumns(candidates), newRows.selectGroups(candidateGroups));
    }
    candidates = null;
    return true;
  }

  @Override
  public boolean finishInput() {
    return true;
  }

  @Override
  public int readNextPairs(int[] groupIds, ColumnVector[] target, int maxCount) {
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

  @Override
  public int getEntryCount() {
    return Math.max(values.getKeyCount(), pairs.getHashedPairCount());
  }

  @Override
  public long getMaxValueBytes() {
    return values.getMaxKeyBytes();
  }

  private boolean addUngroupedRows(ColumnVector[] columns, int rowCount) {
    int firstNewId = values.getKeyCount();
    valueIds = arena.ensureBuffer(valueIds, rowCount);
    if (!values.insertKeys(columns, rowCount, valueIds)) {
      return false;
    }
    int newCount = values.getKeyCount() - firstNewId;
    if (newCount > 0) {
      ColumnVector[] newValues = new ColumnVector[columns.length];
      readValueRange(firstNewId, newCount, newValues);
      candidateGroups.setSingleGroup(0, newCount);
      sink.addValues(newValues, candidateGroups);
    }
    return true;
  }

  private void readValueRange(int firstId, int count, ColumnVector[] target) {
    for (int index = 0; index < count; index++) {
      valueIds[index] = firstId + index;
    }
    values.readKeys(valueIds, count, target);
  }
}
