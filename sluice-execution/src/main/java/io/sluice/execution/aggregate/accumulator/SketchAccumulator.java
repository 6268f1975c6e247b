package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.LittleEndian;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.operator.FastPath;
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
 *
 * <p>The first half of a long list is a direct-mapped table, in which 0 is a free slot. A row is
 * counted there, and appended only if another bucket has its slot.
 */
public final class SketchAccumulator extends Accumulator {
  private static final int MIN_LIST_LENGTH = 4;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** A shorter list grows without an attempt to combine its entries. */
  private static final int MIN_COMBINED_LENGTH = 64;

  private static final int MIN_MAPPED_LENGTH = 2048;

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
    if (groups.hasRuns()) {
      for (int run = 0; run < groups.getRunCount(); run++) {
        addRun(groups.getRunGroup(run), values, groups.getRunStart(run), groups.getRunEnd(run));
      }
      return;
    }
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

  private void addRun(int group, long[] values, int startRow, int endRow) {
    for (int row = startRow; row < endRow; ) {
      long[] list = ensureCapacity(group);
      addEntry(list, PercentileSketch.findBucket(values[row++]) + 1);
      row = hasTable(list) ? countMappedRows(list, values, row, endRow) : row;
    }
  }

  /** Counts rows until one's bucket is not in its slot, and returns that row. */
  private static int countMappedRows(long[] list, long[] values, int startRow, int endRow) {
    for (int row = startRow; row < endRow; row++) {
      long bucket = PercentileSketch.findBucket(values[row]);
      int slot = findSlot(list, bucket);
      if ((list[slot] & ~PercentileSketch.COUNT_MASK) != bucket) {
        return row;
      }
      list[slot]++;
    }
    return endRow;
  }

  /** Reading a list compacts it, so its table can be absent. Any slot in use may take any entry. */
  private static boolean hasTable(long[] list) {
    return list.length >= MIN_MAPPED_LENGTH && list[0] >= list.length >> 1;
  }

  private static int findSlot(long[] list, long entry) {
    return 1 + ((int) (entry >> PercentileSketch.COUNT_BITS) & ((list.length >> 1) - 1));
  }

  private void appendEntry(int group, long entry) {
    addEntry(ensureCapacity(group), entry);
  }

  /** Returns the group's list with at least one free element. */
  private long[] ensureCapacity(int group) {
    long[] list = lists.getElement(group);
    return list == null || list[0] == list.length - 1 ? freeCapacity(group, list) : list;
  }

  private static void addEntry(long[] list, long entry) {
    if (hasTable(list)) {
      int slot = findSlot(list, entry);
      long known = list[slot];
      if (!isOtherBucket(known, entry)) {
        list[slot] = entry + (known & PercentileSketch.COUNT_MASK);
        return;
      }
    }
    list[(int) ++list[0]] = entry;
  }

  /** One test, without a branch, for a slot that is neither free nor that of the entry's bucket. */
  private static boolean isOtherBucket(long known, long entry) {
    return Math.min(
            known & PercentileSketch.COUNT_MASK, (known ^ entry) >>> PercentileSketch.COUNT_BITS)
        != 0;
  }

  /** Moves the entries of a combined list, which fill less than half of it, into its table. */
  private void mapEntries(long[] list) {
    FastPath.MAPPED_SKETCH.recordUse();
    int entryCount = (int) list[0];
    slots = arena.ensureBuffer(slots, entryCount);
    System.arraycopy(list, 1, slots, 0, entryCount);
    Arrays.fill(list, 1, list.length / 2 + 1, 0);
    list[0] = list.length / 2;
    for (int index = 0; index < entryCount; index++) {
      addEntry(list, slots[index]);
    }
  }

  /** Returns the group's list with at least a quarter of its capacity free. */
  private long[] freeCapacity(int group, long @Nullable [] list) {
    if (list != null && list.length >= MIN_COMBINED_LENGTH) {
      combineEntries(list);
      if (list[0] < list.length / 2 && list.length >= MIN_MAPPED_LENGTH) {
        mapEntries(list);
        if (list[0] < list.length - list.length / 4) {
          return list;
        }
      } else if (list[0] < list.length / 2) {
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
      if (entry == 0) {
        continue;
      }
      int slot = (int) (((entry >> PercentileSketch.COUNT_BITS) * HASH_MULTIPLIER) >>> shift);
      long known = table[slot];
      while (isOtherBucket(known, entry)) {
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
