package io.sluice.storage.store;

import io.sluice.runtime.memory.AllocationMeter;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A part of a budget whose arrays are reused once it is closed, so nothing may retain them. On a
 * starting node, new arrays lie in pages that the kernel has yet to provide, which costs more than
 * decoding (journal/load-speed.md). Thread-safe if its parent is.
 */
public final class ScratchBudget implements MemoryBudget, AutoCloseable {
  private static final int MIN_POOLED_BYTES = 16 * 1024;
  private static final ArrayPool<byte[]> BYTE_ARRAYS =
      new ArrayPool<>(AllocationMeter::allocateArray);
  private static final ArrayPool<int[]> INT_ARRAYS = new ArrayPool<>(int[]::new);
  private static final ArrayPool<long[]> LONG_ARRAYS = new ArrayPool<>(long[]::new);

  private final ScopedBudget budget;
  private final Queue<Runnable> releaseActions = new ConcurrentLinkedQueue<>();

  public ScratchBudget(MemoryBudget parent) {
    this.budget = new ScopedBudget(parent);
  }

  @Override
  public void reserve(long bytes) {
    budget.reserve(bytes);
  }

  @Override
  public void release(long bytes) {
    budget.release(bytes);
  }

  @Override
  public byte[] allocateBytes(int minLength) {
    return minLength < MIN_POOLED_BYTES
        ? budget.allocateBytes(minLength)
        : borrowArray(BYTE_ARRAYS, minLength, Byte.BYTES);
  }

  @Override
  public int[] allocateInts(int minLength) {
    return minLength < MIN_POOLED_BYTES / Integer.BYTES
        ? budget.allocateInts(minLength)
        : borrowArray(INT_ARRAYS, minLength, Integer.BYTES);
  }

  @Override
  public long[] allocateLongs(int minLength) {
    return minLength < MIN_POOLED_BYTES / Long.BYTES
        ? budget.allocateLongs(minLength)
        : borrowArray(LONG_ARRAYS, minLength, Long.BYTES);
  }

  /** Releases every byte and every array. The budget remains usable. */
  @Override
  public void close() {
    releaseActions.forEach(Runnable::run);
    releaseActions.clear();
    budget.close();
  }

  private <T> T borrowArray(ArrayPool<T> pool, int minLength, long elementBytes) {
    int length = ArrayPool.roundLength(minLength);
    reserve(elementBytes * length);
    T array = pool.takeArray(length);
    releaseActions.add(() -> pool.releaseArray(array));
    return array;
  }
}
