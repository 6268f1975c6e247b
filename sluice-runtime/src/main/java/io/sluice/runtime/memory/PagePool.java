package io.sluice.runtime.memory;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recycles primitive arrays of {@link #PAGE_BYTES}, so that bulk state causes no allocation and the
 * collector has nothing to copy. Thread-safe.
 *
 * <p>Arrays may also be larger by a power of two, up to {@link #MAX_ARRAY_BYTES}. The caller
 * reserves the size of each array that it holds. The contents of an acquired page are arbitrary.
 * Free pages count as an evictable cache.
 */
public final class PagePool {
  public static final int PAGE_BYTES = 64 << 10;
  public static final int LONGS_PER_PAGE = PAGE_BYTES / Long.BYTES;
  public static final int INTS_PER_PAGE = PAGE_BYTES / Integer.BYTES;

  public static final int MAX_ARRAY_BYTES = 16 << 20;

  /** One part in this many of the limit is evicted only after all other caches. */
  private static final int CIRCULATING_DIVISOR = 3;

  private final CacheMemory memory;
  private final long maxFreeBytes;

  /** Element {@code i} holds the free arrays of {@code PAGE_BYTES << i} bytes. */
  private final List<ArrayDeque<long[]>> longArrays = createSizeClasses();

  private final List<ArrayDeque<int[]>> intArrays = createSizeClasses();
  private final List<ArrayDeque<byte[]>> byteArrays = createSizeClasses();

  PagePool(CacheMemory memory, long maxFreeBytes) {
    this.memory = memory;
    this.maxFreeBytes = maxFreeBytes;
  }

  public long[] acquireLongs() {
    return acquireLongs(LONGS_PER_PAGE);
  }

  /** Returns an array of {@code length}, which is a page's length times a power of two. */
  public long[] acquireLongs(int length) {
    long[] array =
        pollArray(longArrays.get(getSizeClass(length, LONGS_PER_PAGE)), (long) length * Long.BYTES);
    return array != null ? array : new long[length];
  }

  public int[] acquireInts() {
    return acquireInts(INTS_PER_PAGE);
  }

  /** Returns an array of {@code length}, which is a page's length times a power of two. */
  public int[] acquireInts(int length) {
    int[] array =
        pollArray(
            intArrays.get(getSizeClass(length, INTS_PER_PAGE)), (long) length * Integer.BYTES);
    return array != null ? array : new int[length];
  }

  public byte[] acquireBytes() {
    return acquireBytes(PAGE_BYTES);
  }

  /** Returns an array of {@code length}, which is a page's length times a power of two. */
  public byte[] acquireBytes(int length) {
    byte[] array = pollArray(byteArrays.get(getSizeClass(length, PAGE_BYTES)), length);
    return array != null ? array : new byte[length];
  }

  /** Takes back an array that nothing refers to any longer. One of another size is ignored. */
  public void releasePage(long[] page) {
    long bytes = (long) page.length * Long.BYTES;
    if (isPooledSize(bytes)) {
      offerArray(longArrays.get(getSizeClass(page.length, LONGS_PER_PAGE)), page, bytes);
    }
  }

  /** Takes back an array that nothing refers to any longer. One of another size is ignored. */
  public void releasePage(int[] page) {
    long bytes = (long) page.length * Integer.BYTES;
    if (isPooledSize(bytes)) {
      offerArray(intArrays.get(getSizeClass(page.length, INTS_PER_PAGE)), page, bytes);
    }
  }

  /** Takes back an array that nothing refers to any longer. One of another size is ignored. */
  public void releasePage(byte[] page) {
    if (isPooledSize(page.length)) {
      offerArray(byteArrays.get(getSizeClass(page.length, PAGE_BYTES)), page, page.length);
    }
  }

  /**
   * Evicts only beyond the pages that circulate among short queries. Caches keep a pool full, so
   * those would otherwise be allocated anew.
   */
  long evictSurplusPages(long bytes) {
    return evictPages(
        Math.min(bytes, memory.getReservedBytes() - maxFreeBytes / CIRCULATING_DIVISOR));
  }

  long evictPages(long bytes) {
    long evictedBytes = 0;
    // The largest arrays are reused least often.
    for (int sizeClass = longArrays.size() - 1; sizeClass >= 0; sizeClass--) {
      long arrayBytes = (long) PAGE_BYTES << sizeClass;
      evictedBytes += evictArrays(byteArrays.get(sizeClass), arrayBytes, bytes - evictedBytes);
      evictedBytes += evictArrays(longArrays.get(sizeClass), arrayBytes, bytes - evictedBytes);
      evictedBytes += evictArrays(intArrays.get(sizeClass), arrayBytes, bytes - evictedBytes);
    }
    return evictedBytes;
  }

  private long evictArrays(ArrayDeque<?> arrays, long arrayBytes, long bytes) {
    long evictedBytes = 0;
    while (evictedBytes < bytes && pollArray(arrays, arrayBytes) != null) {
      evictedBytes += arrayBytes;
    }
    return evictedBytes;
  }

  private <T> @Nullable T pollArray(ArrayDeque<T> arrays, long bytes) {
    T array;
    synchronized (this) {
      array = arrays.pollLast();
    }
    if (array != null) {
      memory.release(bytes);
    }
    return array;
  }

  /** Pages may fill only half of the limit, so that one heavy query leaves room for arrays. */
  private <T> void offerArray(ArrayDeque<T> arrays, T array, long bytes) {
    long limitBytes = bytes == PAGE_BYTES ? maxFreeBytes / 2 : maxFreeBytes;
    if (memory.getReservedBytes() + bytes <= limitBytes && memory.tryReserve(bytes)) {
      synchronized (this) {
        arrays.addLast(array);
      }
    }
  }

  private static boolean isPooledSize(long bytes) {
    return bytes >= PAGE_BYTES && bytes <= MAX_ARRAY_BYTES && Long.bitCount(bytes) == 1;
  }

  private static int getSizeClass(int length, int pageLength) {
    return Integer.numberOfTrailingZeros(length / pageLength);
  }

  private static <T> List<ArrayDeque<T>> createSizeClasses() {
    int classCount = getSizeClass(MAX_ARRAY_BYTES, PAGE_BYTES) + 1;
    return Stream.generate(() -> new ArrayDeque<T>()).limit(classCount).toList();
  }
}
