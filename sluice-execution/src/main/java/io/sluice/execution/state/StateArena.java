package io.sluice.execution.state;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowSelector;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.PagePool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Allocates and reserves the state of one operator. One thread uses it at a time.
 *
 * <p>An allocation succeeds even when the pool has no room for spillable state: it then draws on
 * the pool's reserve and marks the arena {@linkplain #isExhausted exhausted}. Structures therefore
 * never stop in the middle of a batch, and the operator spills between batches.
 */
public final class StateArena {
  private static final int POOL_BYTES_PER_ARRAY_BYTE = 64;

  /** Null after {@link #detachStructures}. */
  private @Nullable MemoryAccount memory;

  private final PagePool pagePool;

  /** The arrays of longs, ints and bytes that return to the pool. */
  private final List<Object> pooledArrays = new ArrayList<>();

  private long reservedBytes;
  private boolean exhausted;

  public StateArena(MemoryAccount memory, PagePool pagePool) {
    this.memory = memory;
    this.pagePool = pagePool;
  }

  /** Reserves {@code bytes} for state that the caller allocates, or releases a negative amount. */
  public void reserveBytes(long bytes) {
    if (bytes < 0) {
      getMemory().release(-bytes);
    } else if (!getMemory().tryReserve(bytes)) {
      getMemory().reserve(bytes);
      exhausted = true;
    }
    reservedBytes += bytes;
  }

  /** Reserves {@code bytes} for optional state, unless that would exhaust the arena. */
  public boolean tryReserveBytes(long bytes) {
    boolean reserved = getMemory().tryReserve(bytes);
    reservedBytes += reserved ? bytes : 0;
    return reserved;
  }

  /** Creates a vector for at most a batch of rows, which reserves its strings before it grows. */
  public FlatVector createVector(DataType type) {
    return createVector(type.getLayout());
  }

  /** See {@link #createVector(DataType)}. */
  public FlatVector createVector(Layout layout) {
    return layout == Layout.BYTES ? createBytesVector() : layout.createVector();
  }

  /** See {@link #createVector(DataType)}. */
  public BytesVector createBytesVector() {
    BytesVector strings = new BytesVector();
    strings.setGrowthListener(
        (_, addedBytes) -> reserveGrowth(strings.getRetainedBytes(), addedBytes));
    return strings;
  }

  /** Creates {@code columnCount} selectors that reserve their strings before they copy them. */
  public RowSelector[] createSelectors(int columnCount) {
    RowSelector[] selectors = new RowSelector[columnCount];
    Arrays.setAll(selectors, _ -> new RowSelector(this::createVector));
    return selectors;
  }

  /** Returns a pooled page with arbitrary contents. */
  public long[] acquireLongPage() {
    reserveBytes(PagePool.PAGE_BYTES);
    long[] page = pagePool.acquireLongs();
    pooledArrays.add(page);
    return page;
  }

  /** Returns a pooled page with arbitrary contents. */
  public int[] acquireIntPage() {
    reserveBytes(PagePool.PAGE_BYTES);
    int[] page = pagePool.acquireInts();
    pooledArrays.add(page);
    return page;
  }

  /** Returns a pooled page with arbitrary contents. */
  public byte[] acquireBytePage() {
    reserveBytes(PagePool.PAGE_BYTES);
    byte[] page = pagePool.acquireBytes();
    pooledArrays.add(page);
    return page;
  }

  /** Returns {@code buffer} if it has {@code length} elements, or else an empty replacement. */
  public int[] ensureBuffer(int[] buffer, int length) {
    return buffer.length >= length
        ? buffer
        : new int[reserveBuffer(buffer.length, length, Integer.BYTES)];
  }

  /** Returns {@code buffer} if it has {@code length} elements, or else an empty replacement. */
  public long[] ensureBuffer(long[] buffer, int length) {
    return buffer.length >= length
        ? buffer
        : new long[reserveBuffer(buffer.length, length, Long.BYTES)];
  }

  /**
   * Returns the size up to which state may be one array instead of pages. Such an array is copied
   * in one step, and is too small a part of the heap to fragment it.
   */
  public long getMaxArrayBytes() {
    long bytes = Long.highestOneBit(getMemory().getPoolCapacityBytes() / POOL_BYTES_PER_ARRAY_BYTE);
    return Math.clamp(bytes, PagePool.PAGE_BYTES, PagePool.MAX_ARRAY_BYTES);
  }

  /**
   * Returns an array of at least {@code minLength} with arbitrary contents, or null if it would be
   * too large or exhaust the arena. Large arrays are pooled, and so are likely to be in the cache.
   */
  public long @Nullable [] tryAcquireLongs(long minLength) {
    long bytes = tryReserveArray(minLength * Long.BYTES);
    if (bytes < PagePool.PAGE_BYTES) {
      return bytes < 0 ? null : new long[(int) minLength];
    }
    long[] array = pagePool.acquireLongs((int) (bytes / Long.BYTES));
    pooledArrays.add(array);
    return array;
  }

  /** See {@link #tryAcquireLongs}. */
  public int @Nullable [] tryAcquireInts(long minLength) {
    long bytes = tryReserveArray(minLength * Integer.BYTES);
    if (bytes < PagePool.PAGE_BYTES) {
      return bytes < 0 ? null : new int[(int) minLength];
    }
    int[] array = pagePool.acquireInts((int) (bytes / Integer.BYTES));
    pooledArrays.add(array);
    return array;
  }

  /** Releases an array from {@link #tryAcquireLongs} before the arena ends. */
  public void releaseArray(long[] array) {
    reserveBytes((long) -array.length * Long.BYTES);
    if (array.length >= PagePool.LONGS_PER_PAGE && pooledArrays.remove(array)) {
      pagePool.releasePage(array);
    }
  }

  /** Releases an array from {@link #tryAcquireInts} before the arena ends. */
  public void releaseArray(int[] array) {
    reserveBytes((long) -array.length * Integer.BYTES);
    if (array.length >= PagePool.INTS_PER_PAGE && pooledArrays.remove(array)) {
      pagePool.releasePage(array);
    }
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns whether the pool refused an allocation or has requested a spill. */
  public boolean isExhausted() {
    return exhausted || getMemory().isSpillRequested();
  }

  /** Invalidates every structure in the arena, which remains usable for new ones. */
  public void releaseAll() {
    if (memory != null) {
      memory.release(reservedBytes);
    }
    reservedBytes = 0;
    exhausted = false;
    for (Object array : pooledArrays) {
      switch (array) {
        case long[] longs -> pagePool.releasePage(longs);
        case int[] ints -> pagePool.releasePage(ints);
        default -> pagePool.releasePage((byte[]) array);
      }
    }
    pooledArrays.clear();
  }

  /**
   * Releases the reservation, but leaves the structures valid for reading: their pages never return
   * to the pool, and they no longer reference the query. No allocation may follow.
   */
  public void detachStructures() {
    pooledArrays.clear();
    releaseAll();
    memory = null;
  }

  /** The old array of a growing vector is alive until it is copied. */
  private void reserveGrowth(long oldBytes, long addedBytes) {
    reserveBytes(addedBytes);
    if (oldBytes > Batch.TARGET_BYTE_COUNT) {
      getMemory().reserve(oldBytes);
      getMemory().release(oldBytes);
    }
  }

  private MemoryAccount getMemory() {
    return requireNonNull(memory, "the arena is detached");
  }

  /** Returns the reserved size, which is a pooled one unless it is small, or -1. */
  private long tryReserveArray(long minBytes) {
    long bytes =
        minBytes <= PagePool.PAGE_BYTES / 2 ? minBytes : 2 * Long.highestOneBit(minBytes - 1);
    return bytes <= getMaxArrayBytes() && tryReserveBytes(bytes) ? bytes : -1;
  }

  private int reserveBuffer(int oldLength, int minLength, int elementBytes) {
    int length = Math.max(minLength, Math.min(2 * minLength, Batch.MAX_ROW_COUNT));
    reserveBytes((long) (length - oldLength) * elementBytes);
    return length;
  }
}
