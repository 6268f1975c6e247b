package io.sluice.storage.scan;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.storage.store.MemoryBudget;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one stream, which it has from one grant at a time. It measures what a chunk needs,
 * so that a stream that has freed its buffers can wait for all of them before it continues. Used by
 * one thread at a time.
 */
final class StreamBudget implements MemoryBudget {
  private final StreamGate gate;

  /** Null until the stream first runs. */
  private @Nullable SharedGrant current;

  private long usedBytes;

  /** What the stream may use before the grant grows. */
  private long grantedBytes;

  /** The most that the last chunk has used or requested. */
  private long peakBytes;

  private boolean isRefused;

  /** A grant that stays open for the stream and for each chunk that it holds. */
  private record SharedGrant(MemoryGrant grant, AtomicInteger referenceCount) {
    void releaseReference(long bytes) {
      grant.release(bytes);
      if (referenceCount.decrementAndGet() == 0) {
        grant.close();
      }
    }
  }

  StreamBudget(StreamGate gate) {
    this.gate = gate;
  }

  @Override
  public void reserve(long bytes) {
    peakBytes = Math.max(peakBytes, usedBytes + bytes);
    if (current != null) {
      try {
        if (usedBytes + bytes > grantedBytes
            && gate.checkSpillMargin(usedBytes + bytes - Math.max(usedBytes, grantedBytes))
                instanceof QueryException refusal) {
          throw refusal;
        }
        current.grant().reserve(bytes);
      } catch (QueryException failure) {
        isRefused = failure.getSqlState() == SqlState.OUT_OF_MEMORY;
        throw failure;
      }
    }
    usedBytes += bytes;
  }

  @Override
  public void release(long bytes) {
    usedBytes -= bytes;
    if (current != null) {
      current.grant().release(bytes);
    }
  }

  /**
   * Continues in {@code grant}, which has {@code bytes}. What the stream still uses moves there.
   */
  void replaceGrant(MemoryGrant grant, long bytes) {
    close();
    current = new SharedGrant(grant, new AtomicInteger(1));
    grantedBytes = bytes;
    grant.reserve(usedBytes);
  }

  void releaseUnusedBytes() {
    grantedBytes = 0;
    if (current != null) {
      current.grant().releaseUnusedBytes();
    }
  }

  /** Reserves {@code bytes} that outlive the stream, and returns the action that releases them. */
  Runnable reserveOutput(long bytes) {
    reserve(bytes);
    usedBytes -= bytes;
    SharedGrant owner = Objects.requireNonNull(current);
    owner.referenceCount().incrementAndGet();
    return () -> owner.releaseReference(bytes);
  }

  void startChunk() {
    peakBytes = usedBytes;
    isRefused = false;
  }

  /** Returns whether a reservation has been refused since {@link #startChunk}. */
  boolean isRefused() {
    return isRefused;
  }

  long getPeakBytes() {
    return peakBytes;
  }

  void close() {
    if (current != null) {
      current.releaseReference(usedBytes);
      current = null;
    }
  }
}
