package io.sluice.runtime.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import org.jspecify.annotations.Nullable;

/**
 * What the steps of one attempt have allocated in the {@link HeapGuard}'s current epoch, garbage
 * included, and whether the guard has failed the attempt. Thread-safe.
 */
final class AllocationRecord {
  @GuardedBy("this")
  private long epoch;

  @GuardedBy("this")
  private long allocatedBytes;

  private volatile @Nullable QueryException failure;

  synchronized void addBytes(long currentEpoch, long bytes) {
    allocatedBytes = getBytes(currentEpoch) + bytes;
    epoch = Math.max(epoch, currentEpoch);
  }

  synchronized long getBytes(long currentEpoch) {
    return epoch < currentEpoch ? 0 : allocatedBytes;
  }

  void setFailure(QueryException failure) {
    this.failure = failure;
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Throws the failure at every call, because a caller may have caught it. */
  void checkFailure() {
    if (failure instanceof QueryException error) {
      throw new QueryException(error.getSqlState(), String.valueOf(error.getMessage()));
    }
  }
}
