package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.LittleEndian;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.PagedObjects;
import io.sluice.execution.state.StateArena;
import io.sluice.function.aggregate.PercentileSketch;
import io.sluice.runtime.memory.HeapRegions;
import java.util.Arrays;

/**
 * Builds a {@link PercentileSketch} for each group. A group is an open-addressing table of entries,
 * in which 0 is a free slot, followed by the number of used slots.
 */
public final class SketchAccumulator extends Accumulator {
  private static final int MIN_SLOT_COUNT = 4;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final PagedObjects<long[]> tables;
  private long[] sortedEntries = {};

  public SketchAccumulator(StateArena arena) {
    super(arena);
    this.tables = new PagedObjects<>(arena);
  }

  @Override
  public void ensureGroupCount(int groupCount) {}

  @Override
  public void clearGroups(int groupCount) {
    for (int group = 0; group < groupCount; group++) {
      if (tables.getElement(group) instanceof long[] table) {
        arena.reserveBytes(-measureTable(table.length - 1));
        tables.setElement(group, null);
      }
    }
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    long[] values = decodeWords(inputs[0]);
    int[] ids = groups.getGroupIds();
    for (int row = 0, rowCount = groups.getRowCount(); row < rowCount; row++) {
      addEntry(ids[row], PercentileSketch.findBucket(values[row]) + 1);
    }
  }

  @Override
  public void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    BytesVector encoded = (BytesVector) flattenVector(states[0]);
    byte[] data = encoded.getData();
    int[] ids = groups.getGroupIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      for (int offset = encoded.getOffset(row);
          offset < encoded.getOffset(row + 1);
          offset += Long.BYTES) {
        addEntry(ids[row], LittleEndian.readLong(data, offset));
      }
    }
  }

  @Override
  public int limitGroupCount(int startGroup, int count) {
    long remainingBytes = Batch.TARGET_BYTE_COUNT;
    int groupCount = 0;
    while (groupCount < count && remainingBytes > 0) {
      remainingBytes -=
          tables.getElement(startGroup + groupCount++) instanceof long[] table
              ? Long.BYTES * table[table.length - 1]
              : 0;
    }
    return groupCount;
  }

  @Override
  public void appendStates(int startGroup, int count, FlatVector[] targets) {
    appendResults(startGroup, count, targets[0]);
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    for (int group = startGroup; group < startGroup + count; group++) {
      if (tables.getElement(group) instanceof long[] table) {
        appendSketch(table, (BytesVector) target);
      } else {
        target.appendNull();
      }
    }
  }

  private void appendSketch(long[] table, BytesVector target) {
    sortedEntries = arena.ensureBuffer(sortedEntries, table.length);
    int entryCount = 0;
    for (int slot = 0; slot < table.length - 1; slot++) {
      sortedEntries[entryCount] = table[slot];
      entryCount += table[slot] == 0 ? 0 : 1;
    }
    Arrays.sort(sortedEntries, 0, entryCount);
    byte[] data = target.reserveData((long) Long.BYTES * entryCount);
    for (int index = 0; index < entryCount; index++) {
      LittleEndian.writeLong(
          data, target.getDataLength() + Long.BYTES * index, sortedEntries[index]);
    }
    target.appendReserved(Long.BYTES * entryCount);
  }

  private void addEntry(int group, long entry) {
    long[] table = tables.getElement(group);
    if (table == null) {
      table = createTable(group, MIN_SLOT_COUNT);
    }
    int slot = findSlot(table, entry);
    if (table[slot] != 0) {
      table[slot] += entry & PercentileSketch.COUNT_MASK;
      return;
    }
    table[slot] = entry;
    int slotCount = table.length - 1;
    if (++table[slotCount] > slotCount / 2) {
      growTable(group, table);
    }
  }

  /** Returns the slot that has the bucket of {@code entry}, or the free one that should. */
  private static int findSlot(long[] table, long entry) {
    int mask = table.length - 2;
    int slot =
        (int)
            ((entry >> PercentileSketch.COUNT_BITS) * HASH_MULTIPLIER
                >>> Long.numberOfLeadingZeros(mask));
    while (table[slot] != 0 && (table[slot] ^ entry) >>> PercentileSketch.COUNT_BITS != 0) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void growTable(int group, long[] table) {
    int slotCount = table.length - 1;
    long[] grown = createTable(group, 2 * slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      if (table[slot] != 0) {
        grown[findSlot(grown, table[slot])] = table[slot];
      }
    }
    grown[2 * slotCount] = table[slotCount];
    arena.reserveBytes(-measureTable(slotCount));
  }

  private long[] createTable(int group, int slotCount) {
    arena.reserveBytes(measureTable(slotCount));
    long[] table = new long[slotCount + 1];
    tables.setElement(group, table);
    return table;
  }

  private static long measureTable(int slotCount) {
    return ARRAY_HEADER_BYTES + HeapRegions.measureArray(Long.BYTES * (slotCount + 1));
  }
}
