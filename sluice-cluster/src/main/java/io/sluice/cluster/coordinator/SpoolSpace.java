package io.sluice.cluster.coordinator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.execution.spill.SpillSpace;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.TemporaryStorage;
import java.util.concurrent.Executor;

/** The part of a coordinator's spill space that holds unread results. Thread-safe. */
public final class SpoolSpace {
  /** Clients decide for how long results stay, so most of the space remains for running queries. */
  private static final int SPILL_SPACE_DIVISOR = 4;

  /** Beyond this, a stalled client stops its scans however short memory is. */
  private static final long MAX_RESULT_BYTES = 128 << 20;

  private final SpillSpace spillSpace;
  private final Executor ioExecutor;

  @GuardedBy("this")
  private long usedBytes;

  public SpoolSpace(SpillSpace spillSpace, Executor ioExecutor) {
    this.spillSpace = spillSpace;
    this.ioExecutor = ioExecutor;
  }

  TemporaryStorage getStorage() {
    return spillSpace.getStorage();
  }

  Executor getIoExecutor() {
    return ioExecutor;
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  /**
   * Adds {@code addedBytes} to a result of {@code resultBytes}, or returns false. A result may take
   * as much as remains free, so small ones still fit beside large ones.
   */
  synchronized boolean tryReserveBytes(long resultBytes, long addedBytes) {
    long freeBytes = spillSpace.getCapacityBytes() / SPILL_SPACE_DIVISOR - usedBytes - addedBytes;
    if (resultBytes + addedBytes > Math.min(MAX_RESULT_BYTES, freeBytes)) {
      return false;
    }
    try {
      spillSpace.reserveBytes(addedBytes);
    } catch (QueryException _) {
      return false;
    }
    usedBytes += addedBytes;
    return true;
  }

  synchronized void releaseBytes(long bytes) {
    spillSpace.releaseBytes(bytes);
    usedBytes -= bytes;
  }
}
