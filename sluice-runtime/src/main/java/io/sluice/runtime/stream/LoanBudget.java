package io.sluice.runtime.stream;

import io.sluice.runtime.memory.QueryMemory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that the ends of one node may use beyond their own buffers: receivers for credit that
 * precedes its frames, and senders for the frames of a slow receiver. Progress never depends on it.
 * Thread-safe.
 *
 * <p>A loan may grow while it is smaller than the unused budget. One end thus gets at most half,
 * and n busy ends tend to one part in n + 1 each, while idle ones take nothing.
 */
final class LoanBudget {
  /** A loan has at most this many times the buffer of its end. */
  private static final int MAX_BUFFER_COUNT = 8;

  /**
   * Frames cannot be spilled, so a loan has at most this fraction of what its query could still
   * reserve.
   */
  private static final int HEADROOM_DIVISOR = 16;

  private final AtomicLong unusedBytes;

  LoanBudget(long capacityBytes) {
    this.unusedBytes = new AtomicLong(capacityBytes);
  }

  /** The part of the budget that one end uses. That end's monitor guards it. */
  final class Loan {
    private final ChannelEnd end;
    private long byteCount;

    Loan(ChannelEnd end) {
      this.end = end;
    }

    long getBytes() {
      return byteCount;
    }

    /** Returns the size that this loan may have now, which can be less than its present size. */
    long computeLimitBytes() {
      QueryMemory memory = end.memory();
      long headroomBytes =
          Math.min(
              memory.getMaxBytes() - memory.getReservedBytes(),
              memory.getPool().getCapacityBytes() - memory.getPool().getQueryBytes());
      return Math.clamp(
          Math.min((unusedBytes.get() + byteCount) / 2, headroomBytes / HEADROOM_DIVISOR),
          0,
          (long) MAX_BUFFER_COUNT * end.bufferBytes().getAsInt());
    }

    void resizeLoan(long newByteCount) {
      if (newByteCount != byteCount) {
        unusedBytes.addAndGet(byteCount - newByteCount);
        byteCount = newByteCount;
      }
    }
  }
}
