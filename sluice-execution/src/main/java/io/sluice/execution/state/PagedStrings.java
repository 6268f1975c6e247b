package io.sluice.execution.state;

import io.sluice.columnar.BytesVector;
import io.sluice.runtime.memory.HeapRegions;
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
      arena.reserveBytes(HeapRegions.measureArray(length));
      return (long) addPage(Arrays.copyOfRange(data, offset, offset + length)) << 32 | WHOLE_PAGE;
    }
    if (currentOffset + length >= pages[currentPage].length) {
      startPage(length);
    }
    long address = packAddress(currentOffset, length);
    System.arraycopy(data, offset, pages[currentPage], currentOffset, length);
    currentOffset += length;
    return address;
  }

  /**
   * Copies rows of {@code source} from {@code startRow} on, as many before {@code endRow} as share
   * a page. Stores the address of each row at that row plus {@code addressOffset}, and returns the
   * next row.
   */
  public int appendStrings(
      BytesVector source,
      int startRow,
      int endRow,
      PagedLongs addresses,
      int addressOffset,
      ArrayCopier copier) {
    int[] offsets = source.getOffsets();
    addresses.setLong(
        addressOffset + startRow,
        appendString(source.getData(), offsets[startRow], source.getLength(startRow)));
    int start = offsets[startRow + 1];
    int limit = start + Math.min(MIN_DEDICATED_LENGTH, pages[currentPage].length - currentOffset);
    int row = startRow + 1;
    for (; row < endRow && offsets[row + 1] < limit; row++) {
      addresses.setLong(
          addressOffset + row,
          packAddress(currentOffset + offsets[row] - start, offsets[row + 1] - offsets[row]));
    }
    copier.copyElements(
        source.getData(), start, pages[currentPage], currentOffset, offsets[row] - start);
    currentOffset += offsets[row] - start;
    return row;
  }

  /** Replaces the content of {@code target} with the strings at {@code addresses[0, count)}. */
  public void gatherStrings(long[] addresses, int count, BytesVector target) {
    int byteCount = writeOffsets(addresses, count, target);
    copyStrings(addresses, count, target.getOffsets(), target.ensureDataCapacity(byteCount));
  }

  /**
   * Like {@link #gatherStrings} for all {@code addresses}, but copies a string only when it is
   * read.
   */
  public void deferStrings(long[] addresses, BytesVector target) {
    writeOffsets(addresses, addresses.length, target);
    int[] offsets = target.getOffsets();
    target.deferData(
        new BytesVector.DeferredData() {
          @Override
          public void writeRows(byte[] data) {
            copyStrings(addresses, addresses.length, offsets, data);
          }

          @Override
          public void writeRow(int row, byte[] data, int start, int end) {
            System.arraycopy(
                getPage(addresses[row]), getOffset(addresses[row]), data, start, end - start);
          }
        });
  }

  private int writeOffsets(long[] addresses, int count, BytesVector target) {
    target.clear();
    target.extendRows(count);
    int[] offsets = target.getOffsets();
    long byteCount = 0;
    for (int index = 0; index < count; index++) {
      byteCount += getLength(addresses[index]);
      offsets[index + 1] = (int) byteCount;
    }
    BytesVector.checkDataLength(byteCount);
    return (int) byteCount;
  }

  private void copyStrings(long[] addresses, int count, int[] offsets, byte[] data) {
    // This short loop has many cache misses in flight, where each copy would wait for its own.
    for (int index = 0; index < count; index++) {
      if (offsets[index + 1] > offsets[index]) {
        data[offsets[index]] = touchString(addresses[index]);
      }
    }
    for (int start = 0, end; start < count; start = end) {
      long origin = (addresses[start] >>> 16) - offsets[start];
      end = start + 1;
      while (end < count
          && addresses[end] >>> 16 == origin + offsets[end]
          && addresses[end] >>> 32 == addresses[start] >>> 32) {
        end++;
      }
      System.arraycopy(
          getPage(addresses[start]),
          getOffset(addresses[start]),
          data,
          offsets[start],
          offsets[end] - offsets[start]);
    }
  }

  /** Loads both ends of a string that is not empty into the cache. The result is arbitrary. */
  public byte touchString(long address) {
    byte[] page = getPage(address);
    return (byte)
        (page[getOffset(address)] ^ page[getOffset(address) + getLength(address, page) - 1]);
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

  private long packAddress(int offset, int length) {
    return (long) currentPage << 32 | (long) offset << 16 | length;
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
