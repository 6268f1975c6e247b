package io.sluice.execution.rows;

import io.sluice.runtime.memory.PagePool;
import java.util.Arrays;

/**
 * A growable array of {@code long} in pages of a {@link PageArena}. The only page of a short array
 * is just as long as needed. New entries have arbitrary values.
 */
public final class LongPages {
  public static final int PAGE_LENGTH = PagePool.LONGS_PER_PAGE;
  public static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(PAGE_LENGTH);
  public static final int PAGE_MASK = PAGE_LENGTH - 1;

  private static final long[] NO_VALUES = {};

  private final PageArena arena;
  private long[][] pages = {NO_VALUES};
  private int capacity;

  public LongPages(PageArena arena) {
    this.arena = arena;
  }

  /** Returns the pages: entry {@code i} is {@code pages[i >>> PAGE_SHIFT][i & PAGE_MASK]}. */
  public long[][] getPages() {
    return pages;
  }

  public int getCapacity() {
    return capacity;
  }

  public long getValue(int index) {
    return pages[index >>> PAGE_SHIFT][index & PAGE_MASK];
  }

  public void setValue(int index, long value) {
    pages[index >>> PAGE_SHIFT][index & PAGE_MASK] = value;
  }

  public void ensureCapacity(int length) {
    if (length > capacity && capacity < PAGE_LENGTH) {
      int grownCapacity = Math.min(Math.max(length, 4 * capacity), PAGE_LENGTH);
      long[] page = arena.allocateLongs(grownCapacity);
      System.arraycopy(pages[0], 0, page, 0, capacity);
      pages[0] = page;
      capacity = grownCapacity;
    }
    for (; length > capacity; capacity += PAGE_LENGTH) {
      int pageIndex = capacity >>> PAGE_SHIFT;
      if (pageIndex == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pageIndex);
      }
      pages[pageIndex] = arena.allocateLongs(PAGE_LENGTH);
    }
  }

  /** Sets the entries in {@code [start, end)} to {@code value}. */
  public void fillRange(int start, int end, long value) {
    for (int index = start; index < end; ) {
      int offset = index & PAGE_MASK;
      int length = Math.min(end - index, PAGE_LENGTH - offset);
      Arrays.fill(pages[index >>> PAGE_SHIFT], offset, offset + length, value);
      index += length;
    }
  }

  /** Copies {@code source[0, count)} to the entries from {@code start}. */
  public void writeRange(int start, long[] source, int count) {
    for (int done = 0; done < count; ) {
      int offset = (start + done) & PAGE_MASK;
      int length = Math.min(count - done, PAGE_LENGTH - offset);
      System.arraycopy(source, done, pages[(start + done) >>> PAGE_SHIFT], offset, length);
      done += length;
    }
  }

  /** Copies {@code count} entries from {@code start} to the beginning of {@code target}. */
  public void readRange(int start, long[] target, int count) {
    for (int done = 0; done < count; ) {
      int offset = (start + done) & PAGE_MASK;
      int length = Math.min(count - done, PAGE_LENGTH - offset);
      System.arraycopy(pages[(start + done) >>> PAGE_SHIFT], offset, target, done, length);
      done += length;
    }
  }

  /** Copies the entries at {@code indexes[0, count)} to {@code target}. */
  public void gatherValues(int[] indexes, int count, long[] target) {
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
}
