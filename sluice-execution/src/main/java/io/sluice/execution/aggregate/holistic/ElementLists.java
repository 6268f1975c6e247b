package io.sluice.execution.aggregate.holistic;

import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.PagedObjects;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.PagePool;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One growing list of elements for each group. */
public final class ElementLists {
  /** A list that was taken from its group. */
  public record Part(int group, long[] elements, int length) {}

  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int INITIAL_LENGTH = 4;

  /** A list of this length may not fit in the pool's reserve when it doubles. */
  private static final int LARGE_LENGTH = 1 << 17;

  private static final int MAX_LENGTH = 1 << 28;

  /** With fewer for each group, a batch is not sorted by group before it is appended. */
  private static final int MIN_ELEMENTS_PER_GROUP = 8;

  /** The headers and ends of up to this many lists stay in a core's cache. */
  private static final int MAX_CACHED_GROUP_COUNT = 1 << 13;

  private final StateArena arena;
  private final PagedObjects<long[]> lists;
  private final PagedLongs lengths;
  private int[] groupEnds = {};
  private long[] sortedElements = {};
  private int maxGroupCount;

  /** Keeps the compiler from removing the reads of {@link #prefetchLists}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /** Null unless the owner can spill. */
  private @Nullable ArrayDeque<Part> overflowParts;

  ElementLists(StateArena arena) {
    this.arena = arena;
    this.lists = new PagedObjects<>(arena);
    this.lengths = new PagedLongs(arena, 0);
  }

  /** Lets a large list that cannot grow leave its group, after which the owner must spill. */
  public void permitOverflow() {
    overflowParts = new ArrayDeque<>();
  }

  public boolean hasOverflowed() {
    return overflowParts != null && !overflowParts.isEmpty();
  }

  void ensureGroupCount(int groupCount) {
    maxGroupCount = Math.max(maxGroupCount, groupCount);
    lengths.ensureLength(groupCount);
  }

  void clearGroups(int groupCount) {
    lengths.resetPrefix(groupCount);
  }

  public int getLength(int group) {
    return (int) lengths.getLong(group);
  }

  public long[] getList(int group) {
    return Objects.requireNonNull(lists.getElement(group));
  }

  void appendElement(int group, long element) {
    int length = getLength(group);
    long[] list = lists.getElement(group);
    if (list == null || length == list.length) {
      list = growList(group, list, 1);
      length = getLength(group);
    }
    list[length] = element;
    lengths.setLong(group, length + 1);
  }

  /** Appends each of the first {@code count} of {@code elements} to the list of its group. */
  void distributeElements(int[] groupIds, long[] elements, int count) {
    int groupCount = maxGroupCount;
    if (groupCount > count / MIN_ELEMENTS_PER_GROUP) {
      if (groupCount > MAX_CACHED_GROUP_COUNT) {
        prefetchLists(groupIds, count);
      }
      for (int row = 0; row < count; row++) {
        appendElement(groupIds[row], elements[row]);
      }
      return;
    }
    groupEnds = arena.ensureBuffer(groupEnds, groupCount + 1);
    sortedElements = arena.ensureBuffer(sortedElements, count);
    int[] ends = groupEnds;
    long[] sorted = sortedElements;
    Arrays.fill(ends, 0, groupCount + 1, 0);
    for (int row = 0; row < count; row++) {
      ends[groupIds[row] + 1]++;
    }
    for (int group = 0; group < groupCount; group++) {
      ends[group + 1] += ends[group];
    }
    for (int row = 0; row < count; row++) {
      sorted[ends[groupIds[row]]++] = elements[row];
    }
    for (int group = 0, start = 0; group < groupCount; start = ends[group++]) {
      if (ends[group] > start) {
        appendElements(group, sorted, start, ends[group] - start);
      }
    }
  }

  /** Reads the end of each list. Unlike those of the appends, these cache misses overlap. */
  private void prefetchLists(int[] groupIds, int count) {
    long sum = 0;
    for (int row = 0; row < count; row++) {
      if (lists.getElement(groupIds[row]) instanceof long[] list) {
        sum += list[Math.max(0, getLength(groupIds[row]) - 1)];
      }
    }
    prefetchSink = sum;
  }

  void appendElements(int group, long[] elements, int start, int count) {
    long[] list = lists.getElement(group);
    if (list == null || count > list.length - getLength(group)) {
      list = growList(group, list, count);
    }
    int length = getLength(group);
    System.arraycopy(elements, start, list, length, count);
    lengths.setLong(group, length + count);
  }

  /** Removes and returns a list that has overflowed, or returns null. */
  public @Nullable Part pollOverflowPart() {
    return overflowParts == null ? null : overflowParts.poll();
  }

  private long[] growList(int group, long @Nullable [] list, int addedCount) {
    int length = getLength(group);
    // Pooled arrays have a power of two as their length, so they double too.
    if (length + addedCount > PagePool.LONGS_PER_PAGE / 2
        && arena.tryAcquireLongs((long) length + addedCount) instanceof long[] pooled) {
      return replaceList(group, list, pooled);
    }
    int capacity = Math.max(INITIAL_LENGTH, Math.multiplyExact(2, length + addedCount));
    long byteCount = (long) Long.BYTES * capacity;
    if (list == null || length < LARGE_LENGTH || overflowParts == null) {
      arena.reserveBytes(byteCount);
    } else if (capacity > MAX_LENGTH || !arena.tryReserveBytes(byteCount)) {
      overflowParts.add(new Part(group, list, length));
      lengths.setLong(group, 0);
      return growList(group, null, addedCount);
    }
    return replaceList(group, list, new long[capacity]);
  }

  private long[] replaceList(int group, long @Nullable [] list, long[] grown) {
    int length = getLength(group);
    // A safepoint, and so every other thread, would wait for one copy of a large list.
    for (int start = 0; list != null && start < length; ) {
      int count = Math.min(length - start, LARGE_LENGTH);
      System.arraycopy(list, start, grown, start, count);
      start += count;
    }
    if (list == null) {
      arena.reserveBytes(ARRAY_HEADER_BYTES);
    } else {
      arena.releaseArray(list);
    }
    lists.setElement(group, grown);
    return grown;
  }
}
