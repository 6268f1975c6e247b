package io.sluice.execution.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides the memory for exchange buffers on one node among the buffers that are in use. An
 * exchange that never holds more than {@link #MIN_BUFFER_BYTES} takes no share. Thread-safe.
 */
final class BufferBudget {
  static final int MIN_BUFFER_BYTES = 8 << 10;

  /** Buffers are sized for at least this many, so that a burst of queries finds room. */
  private static final int MIN_BUFFER_COUNT = 128;

  /**
   * A buffer counts as one for each such number of nodes among which it is divided, and is as many
   * times as large. A frame costs a message and a packet, whatever its size.
   */
  private static final int NODES_PER_WEIGHT = 4;

  private final long budgetBytes;
  private final int maxBufferBytes;
  private final AtomicInteger bufferCount = new AtomicInteger();

  BufferBudget(long budgetBytes, int maxBufferBytes) {
    this.budgetBytes = budgetBytes;
    this.maxBufferBytes = maxBufferBytes;
  }

  /** The buffers of one output or inbox. */
  final class Share {
    private final int weight;

    @GuardedBy("this")
    private int usedCount;

    @GuardedBy("this")
    private boolean isClosed;

    /** Creates a share for an end that has streams with up to {@code nodeCount} nodes. */
    Share(int nodeCount) {
      this.weight = Math.max(1, Math.ceilDiv(nodeCount, NODES_PER_WEIGHT));
    }

    /** Returns the current size of one buffer. */
    int getBufferBytes() {
      long shareBytes = budgetBytes / Math.max(MIN_BUFFER_COUNT, bufferCount.get());
      return weight
          * (int)
              Math.min(maxBufferBytes, Math.max(MIN_BUFFER_BYTES, Long.highestOneBit(shareBytes)));
    }

    /** Records that {@code count} further buffers are in use, until {@link #close}. */
    synchronized void addBuffers(int count) {
      if (!isClosed) {
        usedCount += weight * count;
        bufferCount.addAndGet(weight * count);
      }
    }

    /** Idempotent. */
    synchronized void close() {
      bufferCount.addAndGet(-usedCount);
      usedCount = 0;
      isClosed = true;
    }
  }
}
