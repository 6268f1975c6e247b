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
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link PercentileSketch} for each group. A group is a list of entries after their count.
 * Rows are appended, which touches one cache line of each group, and equal buckets are combined
 * when the list is full.
 */
public final class SketchAccumulator extends Accumulator {
  private static final int MIN_LIST_LENGTH = 4;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** A shorter list grows without an attempt to combine its entries. */
  private static final int MIN_COMBINED_LENGTH = 64;

  private final PagedObjects<long[]> lists;

  /** An open-addressing table of entries, in which 0 is a free slot. */
  private long[] slots = {};

  public SketchAccumulator(StateArena arena) {
    super(arena);
    this.lists = new PagedObjects<>(arena);
  }

  @Override
  public void ensureGroupCount(int groupCount) {}

  @Override
  public void clearGroups(int groupCount) {
    for (int group = 0; group < groupCount; group++) {
      if (lists.getElement(group) instanceof long[] list) {
        arena.reserveBytes(-measureList(list.length));
        lists.setElement(group, null);
      }
    }
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    long[] values = decodeWords(inputs[0]);
    int[] ids = groups.getGroupIds();
    for (int row = 0, rowCount = groups.getRowCount(); row < rowCount; row++) {
      appendEntry(ids[row], PercentileSketch.findBucket(values[row]) + 1);
    }
  }

  @Override
  public void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    BytesVector encoded = (BytesVector) flattenVector(states[0]);
    byte[] data = encoded.getData();
    int[] ids = groups.getGroupIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      for (int offset = encoded.getOffset(row), end = encoded.getOffset(row + 1);
          offset < end;
          offset += Long.BYTES) {
        appendEntry(ids[row], LittleEndian.readLong(data, offset));
      }
    }
  }

  @Override
  public int limitGroupCount(int startGroup, int count) {
    long remainingBytes = Batch.TARGET_BYTE_COUNT;
    int groupCount = 0;
    while (groupCount < count && remainingBytes > 0) {
      remainingBytes -=
          lists.getElement(startGroup + groupCount++) instanceof long[] list
              ? Long.BYTES * list[0]
              : 0;
    }
    return groupCount;
  }

  @Override
  public void appendStates(int startGroup, int count, FlatVector[] targets) {
    appendLists(startGroup, count, false, (BytesVector) targets[0]);
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    appendLists(startGroup, count, true, (BytesVector) target);
  }

  private void appendLists(int startGroup, int count, boolean isResult, BytesVector target) {
    for (int group = startGroup; group < startGroup + count; group++) {
      if (!(lists.getElement(group) instanceof long[] list)) {
        target.appendNull();
        continue;
      }
      combineEntries(list);
      int entryCount = (int) list[0];
      if (isResult) {
        Arrays.sort(list, 1, entryCount + 1);
      }
      byte[] data = target.reserveData((long) Long.BYTES * entryCount);
      for (int index = 0, offset = target.getDataLength(); index < entryCount; index++) {
        LittleEndian.writeLong(data, offset + Long.BYTES * index, list[index + 1]);
      }
      target.appendReserved(Long.BYTES * entryCount);
    }
  }

  private void appendEntry(int group, long entry) {
    long[] list = lists.getElement(group);
    if (list == null || list[0] == list.length - 1) {
      list = freeCapacity(group, list);
    }
    list[(int) ++list[0]] = entry;
  }

  /** Returns the group's list with about half of its capacity free, or more. */
  private long[] freeCapacity(int group, long @Nullable [] list) {
    if (list != null && list.length >= MIN_COMBINED_LENGTH) {
      combineEntries(list);
      if (list[0] < list.length / 2) {
        return list;
      }
    }
    int length = list == null ? MIN_LIST_LENGTH : 2 * list.length;
    arena.reserveBytes(measureList(length) - (list == null ? 0 : measureList(list.length)));
    long[] grown = list == null ? new long[length] : Arrays.copyOf(list, length);
    lists.setElement(group, grown);
    return grown;
  }

  /** Leaves one entry for each bucket. */
  private void combineEntries(long[] list) {
    int entryCount = (int) list[0];
    int slotCount = 4 * Integer.highestOneBit(entryCount);
    int shift = Long.numberOfLeadingZeros(slotCount - 1);
    slots = arena.ensureBuffer(slots, slotCount);
    long[] table = slots;
    Arrays.fill(table, 0, slotCount, 0);
    int keptCount = 0;
    for (int index = 1; index <= entryCount; index++) {
      long entry = list[index];
      int slot = (int) (((entry >> PercentileSketch.COUNT_BITS) * HASH_MULTIPLIER) >>> shift);
      long known = table[slot];
      // One test, which rarely holds, for a slot that is neither free nor the bucket's own.
      while (Math.min(
              known & PercentileSketch.COUNT_MASK, (known ^ entry) >>> PercentileSketch.COUNT_BITS)
          != 0) {
        slot = (slot + 1) & (slotCount - 1);
        known = table[slot];
      }
      table[slot] = entry + (known & PercentileSketch.COUNT_MASK);
      list[keptCount + 1] = slot;
      keptCount += (int) (((known & PercentileSketch.COUNT_MASK) - 1) >>> 63);
    }
    for (int index = 1; index <= keptCount; index++) {
      list[index] = table[(int) list[index]];
    }
    list[0] = keptCount;
  }

  private static long measureList(int length) {
    return ARRAY_HEADER_BYTES + HeapRegions.measureArray((long) Long.BYTES * length);
  }
}
