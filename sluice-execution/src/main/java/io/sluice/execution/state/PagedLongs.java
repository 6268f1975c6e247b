package io.sluice.execution.state;

import io.sluice.runtime.memory.PagePool;
import java.util.Arrays;

/**
 * A growable array of longs. Element {@code i} is {@code getPages()[i >>> PAGE_SHIFT][i &
 * PAGE_MASK]}. The first page starts small, so that little state costs little.
 */
public final class PagedLongs {
  public static final int PAGE_LENGTH = PagePool.LONGS_PER_PAGE;
  public static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(PAGE_LENGTH);
  public static final int PAGE_MASK = PAGE_LENGTH - 1;

  private static final long[] EMPTY = {};

  private final StateArena arena;
  private final long initialValue;
  private boolean initializesPages = true;
  private long[][] pages = {EMPTY};
  private int capacity;

  /** Creates an empty array whose future elements have {@code initialValue}. */
  public PagedLongs(StateArena arena, long initialValue) {
    this.arena = arena;
    this.initialValue = initialValue;
  }

  /** Creates an empty array whose future elements are arbitrary until they are written. */
  public static PagedLongs createUninitialized(StateArena arena) {
    PagedLongs array = new PagedLongs(arena, 0);
    array.initializesPages = false;
    return array;
  }

  /** Returns the pages, which are valid until the array grows. */
  public long[][] getPages() {
    return pages;
  }

  public long getLong(int index) {
    return pages[index >>> PAGE_SHIFT][index & PAGE_MASK];
  }

  public void setLong(int index, long value) {
    pages[index >>> PAGE_SHIFT][index & PAGE_MASK] = value;
  }

  public void addLong(int index, long increment) {
    pages[index >>> PAGE_SHIFT][index & PAGE_MASK] += increment;
  }

  /** Returns whether element {@code index} exists and differs from the initial value. */
  public boolean isModified(int index) {
    return index < capacity && getLong(index) != initialValue;
  }

  /** Copies {@code count} elements, from {@code startIndex}, to {@code target}. */
  public void copyRange(int startIndex, int count, long[] target, int targetOffset) {
    for (int copiedCount = 0; copiedCount < count; ) {
      int index = startIndex + copiedCount;
      int offset = index & PAGE_MASK;
      int length = Math.min(count - copiedCount, PAGE_LENGTH - offset);
      System.arraycopy(
          pages[index >>> PAGE_SHIFT], offset, target, targetOffset + copiedCount, length);
      copiedCount += length;
    }
  }

  /** Copies {@code source[0, count)} to the elements from {@code startIndex}. */
  public void writeRange(int startIndex, int count, long[] source) {
    writeRange(startIndex, count, source, 0);
  }

  /** Copies {@code count} elements, from {@code sourceOffset}, to those from {@code startIndex}. */
  public void writeRange(int startIndex, int count, long[] source, int sourceOffset) {
    writeRange(startIndex, count, source, sourceOffset, ArrayCopier.IMMEDIATE);
  }

  public void writeRange(int startIndex, int count, long[] source, ArrayCopier copier) {
    writeRange(startIndex, count, source, 0, copier);
  }

  private void writeRange(
      int startIndex, int count, long[] source, int sourceOffset, ArrayCopier copier) {
    // Growth would replace a small first page before a deferred copy reaches it.
    ArrayCopier safeCopier = capacity < PAGE_LENGTH ? ArrayCopier.IMMEDIATE : copier;
    for (int copiedCount = 0; copiedCount < count; ) {
      int index = startIndex + copiedCount;
      int offset = index & PAGE_MASK;
      int length = Math.min(count - copiedCount, PAGE_LENGTH - offset);
      safeCopier.copyElements(
          source, sourceOffset + copiedCount, pages[index >>> PAGE_SHIFT], offset, length);
      copiedCount += length;
    }
  }

  /** Copies the elements at {@code indexes[0, count)} to {@code target}. */
  public void gatherElements(int[] indexes, int count, long[] target) {
    long[][] source = pages;
    if (capacity <= PAGE_LENGTH) {
      long[] page = source[0];
      for (int position = 0; position < count; position++) {
        target[position] = page[indexes[position]];
      }
      return;
    }
    for (int position = 0; position < count; position++) {
      int index = indexes[position];
      target[position] = source[index >>> PAGE_SHIFT][index & PAGE_MASK];
    }
  }

  /** Sets the first {@code length} elements, as far as they exist, to the initial value. */
  public void resetPrefix(int length) {
    int endIndex = Math.min(length, capacity);
    for (int index = 0; index < endIndex; index += PAGE_LENGTH) {
      int fillLength = Math.min(PAGE_LENGTH, endIndex - index);
      Arrays.fill(pages[index >>> PAGE_SHIFT], 0, fillLength, initialValue);
    }
  }

  public void ensureLength(int length) {
    if (length > capacity) {
      growPages(length);
    }
  }

  private void growPages(int length) {
    if (capacity < PAGE_LENGTH) {
      growFirstPage(length);
    }
    while (capacity < length) {
      int pageIndex = capacity >>> PAGE_SHIFT;
      if (pageIndex == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pageIndex);
      }
      pages[pageIndex] = arena.acquireLongPage();
      if (initializesPages) {
        Arrays.fill(pages[pageIndex], initialValue);
      }
      capacity += PAGE_LENGTH;
    }
  }

  private void growFirstPage(int length) {
    long[] page;
    if (length > PAGE_LENGTH / 4) {
      page = arena.acquireLongPage();
      arena.reserveBytes((long) -capacity * Long.BYTES);
    } else {
      arena.reserveBytes((2L * length - capacity) * Long.BYTES);
      page = new long[2 * length];
    }
    System.arraycopy(pages[0], 0, page, 0, capacity);
    if (initializesPages) {
      Arrays.fill(page, capacity, page.length, initialValue);
    }
    pages[0] = page;
    capacity = page.length;
  }
}
