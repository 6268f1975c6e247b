package io.sluice.runtime.memory;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Recycles primitive arrays of {@link #PAGE_BYTES}, so that bulk state causes no allocation and the
 * collector has nothing to copy. Thread-safe.
 *
 * <p>Arrays may also be larger by a power of two, up to {@link #MAX_ARRAY_BYTES}. The caller
 * reserves the size of each array that it holds. The contents of an acquired page are arbitrary.
 * Free arrays are weakly referenced. They are garbage that is reused until the collector needs its
 * space, so they need no reservation, and a full cache does not displace them.
 */
public final class PagePool {
  public static final int PAGE_BYTES = 64 << 10;
  public static final int LONGS_PER_PAGE = PAGE_BYTES / Long.BYTES;
  public static final int INTS_PER_PAGE = PAGE_BYTES / Integer.BYTES;
  public static final int MAX_ARRAY_BYTES = 16 << 20;

  private final FreeLists<long[]> longArrays = new FreeLists<>(LONGS_PER_PAGE, long[]::new);
  private final FreeLists<int[]> intArrays = new FreeLists<>(INTS_PER_PAGE, int[]::new);
  private final FreeLists<byte[]> byteArrays = new FreeLists<>(PAGE_BYTES, byte[]::new);

  PagePool() {}

  public long[] acquireLongs() {
    return acquireLongs(LONGS_PER_PAGE);
  }

  /** Returns an array of {@code length}, which is a page's length times a power of two. */
  public long[] acquireLongs(int length) {
    return longArrays.acquireArray(length);
  }

  public int[] acquireInts() {
    return acquireInts(INTS_PER_PAGE);
  }

  /** Returns an array of {@code length}, which is a page's length times a power of two. */
  public int[] acquireInts(int length) {
    return intArrays.acquireArray(length);
  }

  public byte[] acquireBytes() {
    return acquireBytes(PAGE_BYTES);
  }

  /** Returns an array of {@code length}, which is a page's length times a power of two. */
  public byte[] acquireBytes(int length) {
    return byteArrays.acquireArray(length);
  }

  /** Takes back an array that nothing refers to any longer. One of another size is ignored. */
  public void releasePage(long[] page) {
    longArrays.releaseArray(page, page.length);
  }

  /** Takes back an array that nothing refers to any longer. One of another size is ignored. */
  public void releasePage(int[] page) {
    intArrays.releaseArray(page, page.length);
  }

  /** Takes back an array that nothing refers to any longer. One of another size is ignored. */
  public void releasePage(byte[] page) {
    byteArrays.releaseArray(page, page.length);
  }

  /** The free arrays of one element type. */
  private static final class FreeLists<T> {
    private static final int SIZE_CLASS_COUNT =
        Integer.numberOfTrailingZeros(MAX_ARRAY_BYTES / PAGE_BYTES) + 1;

    private final int pageLength;
    private final IntFunction<T> allocator;

    /** Element {@code i} holds the arrays of {@code pageLength << i}, and is its own lock. */
    private final List<ArrayDeque<WeakReference<T>>> stacks =
        Stream.generate(() -> new ArrayDeque<WeakReference<T>>()).limit(SIZE_CLASS_COUNT).toList();

    FreeLists(int pageLength, IntFunction<T> allocator) {
      this.pageLength = pageLength;
      this.allocator = allocator;
    }

    T acquireArray(int length) {
      ArrayDeque<WeakReference<T>> stack = stacks.get(getSizeClass(length));
      synchronized (stack) {
        while (!stack.isEmpty()) {
          T array = stack.removeLast().get();
          if (array != null) {
            return array;
          }
        }
      }
      return allocator.apply(length);
    }

    void releaseArray(T array, int length) {
      if (Integer.bitCount(length) == 1 && getSizeClass(length) < SIZE_CLASS_COUNT) {
        WeakReference<T> reference = new WeakReference<>(array);
        ArrayDeque<WeakReference<T>> stack = stacks.get(getSizeClass(length));
        synchronized (stack) {
          stack.addLast(reference);
        }
      }
    }

    /** Returns 32 if {@code length} is less than a page's. */
    private int getSizeClass(int length) {
      return Integer.numberOfTrailingZeros(length / pageLength);
    }
  }
}
