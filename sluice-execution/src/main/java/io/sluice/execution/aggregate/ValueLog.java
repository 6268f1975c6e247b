package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.LittleEndian;
import io.sluice.execution.hash.VectorRows;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;

/**
 * Collects the 64-bit values of a DISTINCT call in a PARTIAL step. A group's state is the list of
 * its values, little-endian and possibly with duplicates, so its key crosses the exchange once per
 * list and not once per value. {@link ListDistinctSet} receives the lists.
 */
final class ValueLog {
  private static final int MAX_VALUE_COUNT = 1 << 19;
  private static final int SORTED_BATCHES_PER_STEP = 8;

  private final StateArena arena;
  private final CodeStamps stamps;

  /** For each value, {@code group << 32 | index in the group's list}. */
  private final PagedLongs listIndexes;

  private final PagedLongs values;
  private final PagedLongs sortedValues;

  /** Each group's value count, until the counting sort turns it into its list's start. */
  private final GroupWords positions;

  private long[] indexBuffer = {};
  private long[] valueBuffer = {};
  private int groupCount;
  private int valueCount;
  private int sortedCount = -1;

  ValueLog(StateArena arena) {
    this.arena = arena;
    this.stamps = new CodeStamps(1, arena);
    this.listIndexes = new PagedLongs(arena, 0);
    this.values = new PagedLongs(arena, 0);
    this.sortedValues = new PagedLongs(arena, 0);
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
    for (int step = 0; step < SORTED_BATCHES_PER_STEP && sortedCount < valueCount; step++) {
      scatterValues(Math.min(valueCount - sortedCount, indexBuffer.length));
    }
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
    return group == groupCount ? valueCount : (int) positions.getLong(group);
  }

  /**
   * Moves the next values to their lists. Loads and stores at random indexes get separate loops.
   */
  private void scatterValues(int count) {
    long[] indexes = indexBuffer;
    long[] words = valueBuffer;
    listIndexes.copyRange(sortedCount, count, indexes, 0);
    values.copyRange(sortedCount, count, words, 0);
    for (int index = 0; index < count; index++) {
      indexes[index] += positions.getLong((int) (indexes[index] >>> 32));
    }
    for (int index = 0; index < count; index++) {
      sortedValues.setLong((int) indexes[index], words[index]);
    }
    sortedCount += count;
  }

  /** Adds a column of non-NULL values. */
  void appendValues(ColumnVector column, GroupAssignment groups) {
    int rowCount = groups.getRowCount();
    long[] words = ((Int64Vector) VectorRows.getValues(column)).getValues();
    int[] indexes = VectorRows.getIndexes(column);
    int[] ids = groups.getGroupIds();
    indexBuffer = arena.ensureBuffer(indexBuffer, rowCount);
    valueBuffer = arena.ensureBuffer(valueBuffer, rowCount);
    long[] rowIndexes = indexBuffer;
    long[] rowValues = valueBuffer;
    for (int row = 0; row < rowCount; row++) {
      rowValues[row] = words[indexes[row]];
    }
    for (int row = 0; row < rowCount; row++) {
      long count = positions.getLong(ids[row]);
      positions.setLong(ids[row], count + 1);
      rowIndexes[row] = (long) ids[row] << 32 | count;
    }
    listIndexes.ensureLength(valueCount + rowCount);
    listIndexes.writeRange(valueCount, rowCount, rowIndexes);
    values.ensureLength(valueCount + rowCount);
    values.writeRange(valueCount, rowCount, rowValues);
    valueCount += rowCount;
  }
}
