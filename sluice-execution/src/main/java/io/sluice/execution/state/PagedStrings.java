package io.sluice.execution.state;

import io.sluice.columnar.BytesVector;
import io.sluice.runtime.memory.PagePool;
import java.util.Arrays;

/**
 * Append-only storage of byte strings. A string's address is a non-negative long that holds its
 * page, its offset and its length.
 */
public final class PagedStrings {
  /** A string of this length or more gets a page of its own. */
  private static final int MIN_DEDICATED_LENGTH = PagePool.PAGE_BYTES / 4;

  /** The length field of a string that is a whole page. */
  private static final int WHOLE_PAGE = 0xFFFF;

  private static final int FIRST_PAGE_BYTES = 512;

  private final StateArena arena;
  private byte[][] pages = {{}};
  private int pageCount = 1;
  private int currentPage;
  private int currentOffset;

  public PagedStrings(StateArena arena) {
    this.arena = arena;
  }

  /** Copies {@code data[offset, offset + length)} and returns its address. */
  public long appendString(byte[] data, int offset, int length) {
    if (length >= MIN_DEDICATED_LENGTH) {
      arena.reserveBytes(length);
      return (long) addPage(Arrays.copyOfRange(data, offset, offset + length)) << 32 | WHOLE_PAGE;
    }
    if (currentOffset + length >= pages[currentPage].length) {
      startPage(length);
    }
    long address = (long) currentPage << 32 | (long) currentOffset << 16 | length;
    System.arraycopy(data, offset, pages[currentPage], currentOffset, length);
    currentOffset += length;
    return address;
  }

  public boolean matchesString(long address, byte[] data, int start, int end) {
    byte[] page = pages[(int) (address >>> 32)];
    int offset = (int) address >>> 16;
    return Arrays.equals(page, offset, offset + getLength(address, page), data, start, end);
  }

  /** Appends the string at {@code address} to {@code target}. */
  public void copyString(long address, BytesVector target) {
    byte[] page = pages[(int) (address >>> 32)];
    target.appendBytes(page, (int) address >>> 16, getLength(address, page));
  }

  /** Returns the array that holds the string at {@code address}. */
  public byte[] getPage(long address) {
    return pages[(int) (address >>> 32)];
  }

  public static int getOffset(long address) {
    return (int) address >>> 16;
  }

  public int getLength(long address) {
    int length = (int) address & WHOLE_PAGE;
    return length == WHOLE_PAGE ? getPage(address).length : length;
  }

  private static int getLength(long address, byte[] page) {
    int length = (int) address & WHOLE_PAGE;
    return length == WHOLE_PAGE ? page.length : length;
  }

  private void startPage(int length) {
    int pageBytes = Math.max(FIRST_PAGE_BYTES, 4 * Math.max(length, pages[currentPage].length));
    if (pageBytes > MIN_DEDICATED_LENGTH) {
      currentPage = addPage(arena.acquireBytePage());
    } else {
      arena.reserveBytes(pageBytes);
      currentPage = addPage(new byte[pageBytes]);
    }
    currentOffset = 0;
  }

  private int addPage(byte[] page) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    pages[pageCount] = page;
    return pageCount++;
  }
}
