package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.LittleEndian;
import io.sluice.execution.hash.VectorRows;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.StateArena;

/**
 * Collects the 64-bit values of a DISTINCT call in a PARTIAL step. A group's state is the list of
 * its values, little-endian and possibly with duplicates, so its key crosses the exchange once per
 * list and not once per value. {@link ListDistinctSet} receives the lists.
 */
final class ValueLog {
  private static final int MAX_VALUE_COUNT = 1 << 19;
  private static final int SORTED_VALUES_PER_STEP = 1 << 15;

  private final StateArena arena;
  private final CodeStamps stamps;
  private final GroupWords groupIds;
  private final GroupWords values;
  private final GroupWords sortedValues;

  /** Each group's value count, until the counting sort turns it into its list's end. */
  private final GroupWords positions;

  private int groupCount;
  private int valueCount;
  private int sortedCount = -1;

  ValueLog(StateArena arena) {
    this.arena = arena;
    this.stamps = new CodeStamps(1, arena);
    this.groupIds = new GroupWords(arena, 0);
    this.values = new GroupWords(arena, 0);
    this.sortedValues = new GroupWords(arena, 0);
    this.positions = new GroupWords(arena, 0);
  }

  void ensureGroupCount(int count) {
    groupCount = Math.max(groupCount, count);
    positions.ensureLength(count);
  }

  boolean isFull() {
    long capacity = Math.min(MAX_VALUE_COUNT, arena.getMaxArrayBytes() / Long.BYTES);
    return valueCount > capacity - Batch.MAX_ROW_COUNT;
  }

  /** Adds a column of non-NULL values, apart from those that evidently repeat. */
  void addRows(ColumnVector[] columns, GroupAssignment groups) {
    RowFilter selection = stamps.removeRepeatedRows(columns, groups);
    if (selection.getRowCount() > 0) {
      appendValues(selection.selectColumns(columns)[0], selection.selectGroups(groups));
    }
  }

  void clearValues() {
    positions.resetPrefix(groupCount);
    valueCount = 0;
    sortedCount = -1;
  }

  /** Does a bounded part of ordering the values by group, and returns whether that is complete. */
  boolean sortValues() {
    if (sortedCount < 0) {
      sortedValues.ensureLength(valueCount);
      long position = 0;
      for (int group = 0; group < groupCount; group++) {
        long count = positions.getLong(group);
        positions.setLong(group, position);
        position += count;
      }
      sortedCount = 0;
    }
    int endIndex = Math.min(valueCount, sortedCount + SORTED_VALUES_PER_STEP);
    for (int index = sortedCount; index < endIndex; index++) {
      int group = (int) groupIds.getLong(index);
      int position = (int) positions.getLong(group);
      positions.setLong(group, position + 1);
      sortedValues.setLong(position, values.getLong(index));
    }
    sortedCount = endIndex;
    return sortedCount == valueCount;
  }

  /** Returns how many of {@code count} sorted groups, at least one, fit in a batch. */
  int limitGroupCount(int startGroup, int count) {
    long maxPosition = getListStart(startGroup) + (long) Batch.TARGET_BYTE_COUNT / Long.BYTES;
    int limitedCount = count;
    while (limitedCount > 1 && getListStart(startGroup + limitedCount) > maxPosition) {
      limitedCount /= 2;
    }
    return limitedCount;
  }

  /** Appends the lists of sorted groups. */
  void appendLists(int startGroup, int count, BytesVector target) {
    int startIndex = getListStart(startGroup);
    int length = getListStart(startGroup + count) - startIndex;
    byte[] data = target.reserveData((long) Long.BYTES * length);
    int offset = target.getDataLength();
    for (int index = 0; index < length; index++) {
      LittleEndian.writeLong(
          data, offset + Long.BYTES * index, sortedValues.getLong(startIndex + index));
    }
    for (int group = startGroup; group < startGroup + count; group++) {
      target.appendReserved(Long.BYTES * (getListStart(group + 1) - getListStart(group)));
    }
  }

  private int getListStart(int group) {
    return group == 0 ? 0 : (int) positions.getLong(group - 1);
  }

  /** Adds a column of non-NULL values. */
  void appendValues(ColumnVector column, GroupAssignment groups) {
    int rowCount = groups.getRowCount();
    long[] words = ((Int64Vector) VectorRows.getValues(column)).getValues();
    int[] indexes = VectorRows.getIndexes(column);
    int[] ids = groups.getGroupIds();
    groupIds.ensureLength(valueCount + rowCount);
    values.ensureLength(valueCount + rowCount);
    for (int row = 0; row < rowCount; row++) {
      groupIds.setLong(valueCount + row, ids[row]);
      values.setLong(valueCount + row, words[indexes[row]]);
      positions.addLong(ids[row], 1);
    }
    valueCount += rowCount;
  }
}
