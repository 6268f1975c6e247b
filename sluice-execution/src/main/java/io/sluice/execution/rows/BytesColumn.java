package io.sluice.execution.rows;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.runtime.memory.PagePool;
import java.util.Arrays;

/**
 * A stored column of byte strings. Each row has an address: 32 bits of page number, 16 of offset
 * and 16 of length. A long string has a page of its own, whose length is that of the string.
 */
public final class BytesColumn extends StoredColumn {
  private static final int MAX_SHARED_LENGTH = PagePool.PAGE_BYTES / 8;
  private static final int MIN_PAGE_BYTES = 512;
  private static final int FIELD_MASK = 0xFFFF;
  private static final int WHOLE_PAGE_LENGTH = FIELD_MASK;
  private static final long EMPTY_ADDRESS = 0;
  private static final byte[] NO_BYTES = {};

  private final LongPages addresses;
  private byte[][] pages = {NO_BYTES, NO_BYTES};
  private int pageCount = 1;
  private int openPageIndex;
  private int openPageOffset;
  private int maxLength;

  BytesColumn(PageArena arena) {
    super(arena);
    this.addresses = new LongPages(arena);
  }

  public LongPages getAddresses() {
    return addresses;
  }

  public int getMaxLength() {
    return maxLength;
  }

  public byte[] getData(long address) {
    return pages[(int) (address >>> Integer.SIZE)];
  }

  public static int getOffset(long address) {
    return (int) address >>> Short.SIZE;
  }

  public int getLength(long address) {
    int length = (int) address & FIELD_MASK;
    return length == WHOLE_PAGE_LENGTH ? getData(address).length : length;
  }

  @Override
  void appendValues(ColumnVector source, int count) {
    addresses.ensureCapacity(rowCount + count);
    int[] codes = source instanceof DictionaryVector encoded ? encoded.getCodes() : null;
    BytesVector strings =
        (BytesVector)
            (source instanceof DictionaryVector encoded
                ? encoded.getDictionary().getValues()
                : source);
    for (int row = 0; row < count; row++) {
      int sourceRow = codes == null ? row : codes[row];
      addresses.setValue(
          rowCount + row,
          storeBytes(
              strings.getData(), strings.getOffset(sourceRow), strings.getLength(sourceRow)));
    }
  }

  @Override
  void clearValue(int row) {
    addresses.setValue(row, EMPTY_ADDRESS);
  }

  @Override
  void gatherValues(int[] rows, int count, FlatVector target) {
    BytesVector strings = (BytesVector) target;
    strings.clear();
    strings.ensureCapacity(count);
    // This pass also overlaps the cache misses on the addresses.
    long byteCount = 0;
    for (int index = 0; index < count; index++) {
      byteCount += getLength(addresses.getValue(rows[index]));
    }
    byte[] data = strings.reserveData(byteCount);
    for (int index = 0; index < count; index++) {
      long address = addresses.getValue(rows[index]);
      int length = getLength(address);
      System.arraycopy(getData(address), getOffset(address), data, strings.getDataLength(), length);
      strings.appendReserved(length);
    }
  }

  private long storeBytes(byte[] data, int offset, int length) {
    if (length == 0) {
      return EMPTY_ADDRESS;
    }
    maxLength = Math.max(maxLength, length);
    if (length > MAX_SHARED_LENGTH) {
      int pageIndex = addPage(length);
      System.arraycopy(data, offset, pages[pageIndex], 0, length);
      return ((long) pageIndex << Integer.SIZE) | WHOLE_PAGE_LENGTH;
    }
    int openPageBytes = pages[openPageIndex].length;
    if (length > openPageBytes - openPageOffset) {
      openPageIndex =
          addPage(
              Math.clamp(
                  4L * Math.max(openPageBytes, length), MIN_PAGE_BYTES, PagePool.PAGE_BYTES));
      openPageOffset = 0;
    }
    System.arraycopy(data, offset, pages[openPageIndex], openPageOffset, length);
    long address =
        ((long) openPageIndex << Integer.SIZE) | ((long) openPageOffset << Short.SIZE) | length;
    openPageOffset += length;
    return address;
  }

  private int addPage(int byteCount) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    pages[pageCount] = arena.allocateBytes(byteCount);
    return pageCount++;
  }
}
