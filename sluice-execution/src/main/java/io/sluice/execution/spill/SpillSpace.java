package io.sluice.execution.spill;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.io.TemporaryStorage;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The bounded spill space of one node. Thread-safe. */
public final class SpillSpace {
  private final TemporaryStorage storage;
  private final IoExecutor ioExecutor;
  private final LongUnaryOperator capacityFunction;
  private volatile long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public SpillSpace(TemporaryStorage storage, IoExecutor ioExecutor, long capacityBytes) {
    this(storage, ioExecutor, _ -> capacityBytes);
  }

  /**
   * Creates a space whose capacity may grow.
   *
   * @param capacityFunction returns the capacity, given the used bytes; called again when it is
   *     reached
   */
  public SpillSpace(
      TemporaryStorage storage, IoExecutor ioExecutor, LongUnaryOperator capacityFunction) {
    this.capacityFunction = capacityFunction;
    this.storage = storage;
    this.ioExecutor = ioExecutor;
    this.capacityBytes = capacityFunction.applyAsLong(0);
  }

  /**
   * Creates the spill context of one query.
   *
   * @param group determines the priority of the query's reads and writes
   * @param limitBytes the most that the query may hold in spill files on this node
   */
  public SpillContext createContext(
      QueryMemory memory, @Nullable TaskGroup group, long limitBytes) {
    return new SpillContext(this, memory, group, limitBytes);
  }

  /** Returns the bytes in open spill files. */
  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public TemporaryStorage getStorage() {
    return storage;
  }

  IoExecutor getIoExecutor() {
    return ioExecutor;
  }

  /** Counts {@code bytes} of a file, or throws 53100. */
  public void reserveBytes(long bytes) {
    long totalBytes = usedBytes.addAndGet(bytes);
    if (totalBytes > capacityBytes) {
      capacityBytes = Math.max(capacityBytes, capacityFunction.applyAsLong(totalBytes - bytes));
    }
    if (totalBytes > capacityBytes) {
      throw new QueryException(
          SqlState.DISK_FULL,
          "spill space is full: spill_limit_bytes=%d, used_bytes=%d, requested_bytes=%d"
              .formatted(capacityBytes, usedBytes.addAndGet(-bytes), bytes));
    }
  }

  public void releaseBytes(long bytes) {
    usedBytes.addAndGet(-bytes);
  }
}
