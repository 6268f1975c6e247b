package io.sluice.runtime.memory;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Recycles primitive arrays of {@link #PAGE_BYTES}, so that bulk state causes no allocation and the
 * collector has nothing to copy. Thread-safe.
 *
 * <p>The caller reserves {@link #PAGE_BYTES} in its account for each page that it holds. The
 * contents of an acquired page are arbitrary. Free pages count as an evictable cache.
 */
public final class PagePool {
  public static final int PAGE_BYTES = 64 << 10;
  public static final int LONGS_PER_PAGE = PAGE_BYTES / Long.BYTES;
  public static final int INTS_PER_PAGE = PAGE_BYTES / Integer.BYTES;

  private final CacheMemory memory;
  private final long maxFreeBytes;
  private final ArrayDeque<long[]> longPages = new ArrayDeque<>();
  private final ArrayDeque<int[]> intPages = new ArrayDeque<>();
  private final ArrayDeque<byte[]> bytePages = new ArrayDeque<>();

  PagePool(CacheMemory memory, long maxFreeBytes) {
    this.memory = memory;
    this.maxFreeBytes = maxFreeBytes;
  }

  public long[] acquireLongs() {
    long[] page = pollPage(longPages);
    return page != null ? page : new long[LONGS_PER_PAGE];
  }

  public int[] acquireInts() {
    int[] page = pollPage(intPages);
    return page != null ? page : new int[INTS_PER_PAGE];
  }

  public byte[] acquireBytes() {
    byte[] page = pollPage(bytePages);
    return page != null ? page : new byte[PAGE_BYTES];
  }

  /** Takes back an array that nothing refers to any longer. One of another size is ignored. */
  public void releasePage(long[] page) {
    if (page.length == LONGS_PER_PAGE) {
      offerPage(longPages, page);
    }
  }

  /** Takes back an array that nothing refers to any longer. One of another size is ignored. */
  public void releasePage(int[] page) {
    if (page.length == INTS_PER_PAGE) {
      offerPage(intPages, page);
    }
  }

  /** Takes back an array that nothing refers to any longer. One of another size is ignored. */
  public void releasePage(byte[] page) {
    if (page.length == PAGE_BYTES) {
      offerPage(bytePages, page);
    }
  }

  long evictPages(long bytes, boolean includeProtected) {
    long evictedBytes = 0;
    while (evictedBytes < bytes
        && (pollPage(longPages) != null
            || pollPage(intPages) != null
            || pollPage(bytePages) != null)) {
      evictedBytes += PAGE_BYTES;
    }
    return evictedBytes;
  }

  private <T> @Nullable T pollPage(ArrayDeque<T> pages) {
    T page;
    synchronized (this) {
      page = pages.pollLast();
    }
    if (page != null) {
      memory.release(PAGE_BYTES);
    }
    return page;
  }

  private <T> void offerPage(ArrayDeque<T> pages, T page) {
    if (memory.getReservedBytes() < maxFreeBytes && memory.tryReserve(PAGE_BYTES)) {
      synchronized (this) {
        pages.addLast(page);
      }
    }
  }
}
