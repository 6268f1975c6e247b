package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.PagePool;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The set of a FINAL step, whose rows are lists from a {@link ValueLog}.
 *
 * <p>Lists are only stored, chained by group. After the input, each group is deduplicated in a
 * table that fits in the cache, so no value causes a cache miss. A group that grows too large for
 * that goes to a {@link HashedDistinctSet}.
 */
public final class ListDistinctSet implements DistinctSet {
  private static final int MAX_GROUP_VALUE_COUNT = 1 << 17;

  /** The value count of a group whose further lists go to the fallback. */
  private static final int OVERSIZED = Integer.MAX_VALUE;

  /** Comparing all pairs of this many values costs less than clearing and probing a table. */
  private static final int MAX_COMPARED_VALUE_COUNT = 8;

  private static final int PREFETCHED_GROUP_COUNT = 128;

  private static final int TABLE_BYTES_PER_VALUE = 32;

  /** A table that fits in the L1 cache is kept this sparse, which avoids mispredicted probes. */
  private static final int SPARSE_SLOTS_PER_VALUE = 16;

  private static final int MAX_SPARSE_SLOT_COUNT = 1 << 12;

  private final HashedDistinctSet fallback;
  private final Sink sink;
  private final CountSink countSink;
  private final StateArena arena;
  private final int maxGroupValueCount;

  /** Each list is a header, {@code previous list << 32 | length}, and its values; 0 is no list. */
  private final PagedLongs lists;

  /** For each group, {@code last list << 32 | value count}. */
  private final GroupWords heads;

  /** Null for values of 64 bits. Otherwise the stored values are addresses in here. */
  private final @Nullable WideValues wideValues;

  private final Int64Vector pairValues = new Int64Vector();
  private final FlatVector fallbackValues;
  private final ColumnVector[] pairColumns;
  private final GroupAssignment pairGroups = new GroupAssignment();
  private final GroupAssignment uniqueGroups = new GroupAssignment();
  private final BytesVector decodedLists;
  private int listsLength = 1;
  private int groupCount;

  /** Whether the pairs wait for the fallback to accept them. */
  private boolean transferPending;

  /** The progress in the current batch. */
  private int inputRow;

  private int inputOffset;

  /** The progress of reading: the group, its next list, and the rest of the current list. */
  private int cursorGroup = -1;

  private int cursorList;
  private int cursorIndex;
  private int cursorEnd;
  private boolean iterationStarted;

  /** The values of {@link #tableGroup}, apart from 0, which marks a free slot. */
  private long[] table = {};

  private int tableGroup = -1;
  private boolean hasZero;
  private int[] startSlots = {};

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching loads.
  private long prefetchedBits;

  /** States that are counts go to {@code countSink} at once, and yield no pairs. */
  public ListDistinctSet(
      Layout layout, HashedDistinctSet fallback, Sink sink, CountSink countSink, StateArena arena) {
    this.fallbackValues = layout == Layout.INT64 ? pairValues : arena.createVector(layout);
    this.decodedLists = arena.createBytesVector();
    this.pairColumns = new ColumnVector[] {fallbackValues};
    this.wideValues = layout == Layout.INT64 ? null : new WideValues(layout, arena);
    this.fallback = fallback;
    this.sink = sink;
    this.countSink = countSink;
    this.arena = arena;
    this.maxGroupValueCount =
        (int) Math.min(MAX_GROUP_VALUE_COUNT, arena.getMaxArrayBytes() / TABLE_BYTES_PER_VALUE);
    this.lists = new PagedLongs(arena, 0);
    this.heads = new GroupWords(arena, 0);
  }

  @Override
  public boolean addRows(ColumnVector[] columns, GroupAssignment groups) {
    if (!transferPending) {
      consumeLists((BytesVector) columns[0].flattenInto(decodedLists), groups);
    }
    transferPending =
        fallbackValues.getRowCount() > 0 && !fallback.addRows(pairColumns, pairGroups);
    if (transferPending || inputRow < groups.getRowCount()) {
      return false;
    }
    inputRow = 0;
    return true;
  }

  @Override
  public boolean finishInput() {
    if (!transferPending) {
      if (!readStoredPairs(
          Math.clamp(Batch.TARGET_BYTE_COUNT / getMaxValueBytes(), 1, Batch.MAX_ROW_COUNT), true)) {
        return true;
      }
      if (!isOversized(pairGroups.getRunGroup(0))) {
        removeDuplicates();
        return false;
      }
      decodePairValues();
    }
    transferPending = !fallback.addRows(pairColumns, pairGroups);
    return false;
  }

  @Override
  public int readNextPairs(int[] groupIds, ColumnVector[] values, int maxCount) {
    if (!iterationStarted) {
      iterationStarted = true;
      cursorGroup = -1;
      cursorList = 0;
      cursorIndex = cursorEnd;
    }
    if (!readStoredPairs(maxCount, false)) {
      return fallback.readNextPairs(groupIds, values, maxCount);
    }
    decodePairValues();
    values[0] = fallbackValues;
    System.arraycopy(pairGroups.getGroupIds(), 0, groupIds, 0, pairValues.getRowCount());
    return pairValues.getRowCount();
  }

  @Override
  public int getEntryCount() {
    return Math.max(fallback.getEntryCount(), listsLength / Long.BYTES);
  }

  @Override
  public long getMaxValueBytes() {
    return Math.max(
        Math.max(Long.BYTES, fallback.getMaxValueBytes()),
        wideValues == null ? 0 : wideValues.getMaxValueBytes());
  }

  /** Stores lists until those of oversized groups fill a batch of pairs. */
  private void consumeLists(BytesVector input, GroupAssignment groups) {
    int[] ids = groups.getGroupIds();
    byte[] data = input.getData();
    int rowCount = groups.getRowCount();
    for (int row = inputRow; row < rowCount; row++) {
      groupCount = Math.max(groupCount, ids[row] + 1);
    }
    heads.ensureLength(groupCount);
    fallbackValues.clear();
    pairGroups.clearRuns();
    for (; inputRow < rowCount; inputRow++) {
      int start = input.getOffset(inputRow);
      int length = input.getLength(inputRow);
      if (DistinctLists.isCount(input, inputRow)) {
        countSink.addCount(ids[inputRow], DistinctLists.readCount(input, inputRow));
        continue;
      }
      if (length == 0 || tryStoreList(ids[inputRow], data, start, start + length)) {
        continue;
      }
      while (inputOffset < length && fallbackValues.getRowCount() < Batch.MAX_ROW_COUNT) {
        inputOffset = DistinctLists.readValue(data, start + inputOffset, fallbackValues) - start;
      }
      pairGroups.appendRun(ids[inputRow], fallbackValues.getRowCount());
      if (inputOffset < length) {
        return;
      }
      inputOffset = 0;
    }
  }

  private boolean tryStoreList(int group, byte[] data, int offset, int end) {
    int count =
        wideValues == null
            ? (end - offset) / Long.BYTES
            : wideValues.countValues(data, offset, end);
    long head = heads.getLong(group);
    if ((int) head > maxGroupValueCount - count) {
      heads.setLong(group, head | OVERSIZED);
      return false;
    }
    int list = listsLength;
    listsLength += 1 + count;
    lists.ensureLength(listsLength);
    lists.setLong(list, head >>> 32 << 32 | count);
    if (wideValues != null) {
      wideValues.storeValues(data, offset, end, lists, list + 1);
    } else {
      for (int index = 0; index < count; index++) {
        lists.setLong(list + 1 + index, LittleEndian.readLong(data, offset + Long.BYTES * index));
      }
    }
    heads.setLong(group, (long) list << 32 | ((int) head + count));
    return true;
  }

  private void decodePairValues() {
    if (wideValues != null) {
      wideValues.readValues(pairValues.getValues(), pairValues.getRowCount(), fallbackValues);
    }
  }

  private boolean isOversized(int group) {
    return (int) heads.getLong(group) == OVERSIZED;
  }

  /**
   * Reads the next stored pairs, and returns whether there was any.
   *
   * @param isolatesOversized whether an oversized group gets batches of its own
   */
  private boolean readStoredPairs(int maxCount, boolean isolatesOversized) {
    long previousBytes = pairValues.getRetainedBytes();
    long[] target = pairValues.resetRows(Math.min(maxCount, listsLength));
    arena.reserveBytes(pairValues.getRetainedBytes() - previousBytes);
    pairGroups.clearRuns();
    int count = 0;
    while (count < maxCount && advanceToNextValue()) {
      int firstGroup = count == 0 ? cursorGroup : pairGroups.getRunGroup(0);
      if (isolatesOversized && isOversized(cursorGroup) != isOversized(firstGroup)) {
        break;
      }
      int length = Math.min(cursorEnd - cursorIndex, maxCount - count);
      if (length == 1) {
        target[count] = lists.getLong(cursorIndex);
      } else {
        lists.copyRange(cursorIndex, length, target, count);
      }
      cursorIndex += length;
      count += length;
      pairGroups.appendRun(cursorGroup, count);
    }
    pairValues.resetRows(count);
    return count > 0;
  }

  private boolean advanceToNextValue() {
    while (cursorIndex == cursorEnd) {
      if (cursorList != 0) {
        long header = lists.getLong(cursorList);
        cursorIndex = cursorList + 1;
        cursorEnd = cursorIndex + (int) header;
        cursorList = (int) (header >>> 32);
      } else if (cursorGroup + 1 < groupCount) {
        if (++cursorGroup % PREFETCHED_GROUP_COUNT == 0 && listsLength > PagePool.LONGS_PER_PAGE) {
          prefetchLists(cursorGroup);
        }
        cursorList = (int) (heads.getLong(cursorGroup) >>> 32);
      } else {
        return false;
      }
    }
    return true;
  }

  private void removeDuplicates() {
    long[] values = pairValues.getValues();
    int runCount = pairGroups.getRunCount();
    int count = 0;
    int start = 0;
    uniqueGroups.clearRuns();
    for (int run = 0; run < runCount; run++) {
      int group = pairGroups.getRunGroup(run);
      count = retainNewValues(values, start, pairGroups.getRunEnd(run), group, count);
      start = pairGroups.getRunEnd(run);
      uniqueGroups.appendRun(group, count);
    }
    if (count > 0) {
      pairValues.resetRows(count);
      decodePairValues();
      sink.addValues(pairColumns, uniqueGroups);
    }
  }

  /** Moves the values of a range that are new to {@code group} to {@code count} onward. */
  private int retainNewValues(long[] values, int start, int end, int group, int count) {
    int valueCount = (int) heads.getLong(group);
    if (valueCount <= MAX_COMPARED_VALUE_COUNT && valueCount == end - start && wideValues == null) {
      return retainUniqueValues(values, start, end, count);
    }
    int groupSize = Integer.highestOneBit(valueCount);
    int slotCount =
        Math.max(
            4 * groupSize, Math.min(SPARSE_SLOTS_PER_VALUE * groupSize, MAX_SPARSE_SLOT_COUNT));
    if (group != tableGroup) {
      startTable(group, slotCount);
    }
    long[] slots = table;
    int newCount = count;
    if (wideValues != null) {
      for (int index = start; index < end; index++) {
        values[newCount] = values[index];
        newCount += wideValues.addValue(values[index], slots, slotCount) ? 1 : 0;
      }
      return newCount;
    }
    int[] starts = prefetchSlots(values, start, end, slotCount);
    for (int index = start; index < end; index++) {
      long value = values[index];
      values[newCount] = value;
      if (value == 0) {
        newCount += hasZero ? 0 : 1;
        hasZero = true;
        continue;
      }
      int slot = starts[index];
      long stored = slots[slot];
      // One rarely taken branch covers both usual outcomes: a free slot, and a duplicate.
      while (((stored | -stored) & ((stored ^ value) | -(stored ^ value))) < 0) {
        slot = (slot + 1) & (slotCount - 1);
        stored = slots[slot];
      }
      newCount += (int) (~(stored | -stored) >>> 63);
      slots[slot] = value;
    }
    return newCount;
  }

  private static int retainUniqueValues(long[] values, int start, int end, int count) {
    int newCount = count;
    for (int index = start; index < end; index++) {
      long value = values[index];
      long isNew = 1;
      for (int previous = count; previous < newCount; previous++) {
        long difference = value ^ values[previous];
        isNew &= (difference | -difference) >>> 63;
      }
      values[newCount] = value;
      newCount += (int) isNew;
    }
    return newCount;
  }

  /** Loads the first lists of the next groups, in loops whose cache misses overlap. */
  private void prefetchLists(int startGroup) {
    int count = Math.min(PREFETCHED_GROUP_COUNT, groupCount - startGroup);
    startSlots = arena.ensureBuffer(startSlots, count);
    int[] pendingLists = startSlots;
    for (int index = 0; index < count; index++) {
      pendingLists[index] = (int) (heads.getLong(startGroup + index) >>> 32);
    }
    for (int depth = 0; depth < MAX_COMPARED_VALUE_COUNT && count > 1; depth++) {
      int remainingCount = 0;
      for (int index = 0; index < count; index++) {
        int previousList = (int) (lists.getLong(pendingLists[index]) >>> 32);
        pendingLists[remainingCount] = previousList;
        remainingCount += -previousList >>> 31;
      }
      count = remainingCount;
    }
  }

  private void startTable(int group, int slotCount) {
    if (table.length < slotCount) {
      long[] pooled = arena.tryAcquireLongs(slotCount);
      table = pooled != null ? pooled : arena.ensureBuffer(new long[0], slotCount);
    }
    Arrays.fill(table, 0, slotCount, 0);
    tableGroup = group;
    hasZero = false;
  }

  /**
   * Returns each value's first slot. This loop has more cache misses in flight than a probe loop.
   */
  private int[] prefetchSlots(long[] values, int start, int end, int slotCount) {
    startSlots = arena.ensureBuffer(startSlots, end);
    int[] starts = startSlots;
    long[] slots = table;
    int shift = Long.numberOfLeadingZeros(slotCount - 1L);
    long bits = 0;
    for (int index = start; index < end; index++) {
      starts[index] = (int) (VectorHasher.hashLong(values[index]) >>> shift);
      bits ^= slots[starts[index]];
    }
    prefetchedBits = bits;
    return starts;
  }
}
