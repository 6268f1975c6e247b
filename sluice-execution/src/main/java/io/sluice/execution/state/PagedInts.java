package io.sluice.execution.state;

import io.sluice.columnar.RowKernels;
import io.sluice.runtime.memory.PagePool;
import java.util.Arrays;

/** A growable array of ints, organized like {@link PagedLongs}. */
public final class PagedInts {
  public static final int PAGE_LENGTH = PagePool.INTS_PER_PAGE;
  public static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(PAGE_LENGTH);
  public static final int PAGE_MASK = PAGE_LENGTH - 1;

  private static final int[] EMPTY = {};

  private final StateArena arena;
  private final int initialValue;
  private boolean initializesPages = true;
  private int[][] pages = {EMPTY};
  private int capacity;

  /** Creates an empty array whose future elements have {@code initialValue}. */
  public PagedInts(StateArena arena, int initialValue) {
    this.arena = arena;
    this.initialValue = initialValue;
  }

  /** Creates an empty array whose future elements are arbitrary until they are written. */
  public static PagedInts createUninitialized(StateArena arena) {
    PagedInts array = new PagedInts(arena, 0);
    array.initializesPages = false;
    return array;
  }

  /** Returns the pages, which are valid until the array grows. */
  public int[][] getPages() {
    return pages;
  }

  public int getInt(int index) {
    return pages[index >>> PAGE_SHIFT][index & PAGE_MASK];
  }

  public void setInt(int index, int value) {
    pages[index >>> PAGE_SHIFT][index & PAGE_MASK] = value;
  }

  /** Copies {@code count} elements, from {@code startIndex}, to {@code target}. */
  public void copyRange(int startIndex, int count, int[] target, int targetOffset) {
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
  public void writeRange(int startIndex, int count, int[] source) {
    writeRange(startIndex, count, source, 0);
  }

  /** Copies {@code count} elements, from {@code sourceOffset}, to those from {@code startIndex}. */
  public void writeRange(int startIndex, int count, int[] source, int sourceOffset) {
    for (int copiedCount = 0; copiedCount < count; ) {
      int index = startIndex + copiedCount;
      int offset = index & PAGE_MASK;
      int length = Math.min(count - copiedCount, PAGE_LENGTH - offset);
      System.arraycopy(
          source, sourceOffset + copiedCount, pages[index >>> PAGE_SHIFT], offset, length);
      copiedCount += length;
    }
  }

  /** Copies the elements at {@code indexes[0, count)} to {@code target}. */
  public void gatherElements(int[] indexes, int count, int[] target) {
    int[][] source = pages;
    if (capacity <= PAGE_LENGTH) {
      RowKernels.gatherInts(source[0], indexes, count, target);
      return;
    }
    for (int position = 0; position < count; position++) {
      int index = indexes[position];
      target[position] = source[index >>> PAGE_SHIFT][index & PAGE_MASK];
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
      pages[pageIndex] = arena.acquireIntPage();
      if (initializesPages) {
        Arrays.fill(pages[pageIndex], initialValue);
      }
      capacity += PAGE_LENGTH;
    }
  }

  private void growFirstPage(int length) {
    int[] page;
    if (length > PAGE_LENGTH / 4) {
      page = arena.acquireIntPage();
      arena.reserveBytes((long) -capacity * Integer.BYTES);
    } else {
      arena.reserveBytes((2L * length - capacity) * Integer.BYTES);
      page = new int[2 * length];
    }
    System.arraycopy(pages[0], 0, page, 0, capacity);
    if (initializesPages) {
      Arrays.fill(page, capacity, page.length, initialValue);
    }
    pages[0] = page;
    capacity = page.length;
  }
}
