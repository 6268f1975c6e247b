package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.memory.QueryMemory;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many streams of one scan have buffers: each refusal of memory allows one fewer.
 * Thread-safe.
 */
final class StreamGate {
  /** The memory of a query or pool that allows one stream whose needs are not known. */
  static final long BYTES_PER_STREAM = 96 << 20;

  /** A spill may wait for the query's consumer, so after this many refusals its margin is used. */
  private static final int MAX_MARGIN_REFUSAL_COUNT = 100;

  private final QueryMemory memory;

  @GuardedBy("this")
  private long maxOpenCount;

  @GuardedBy("this")
  private int openCount;

  @GuardedBy("this")
  private int marginRefusalCount;

  @GuardedBy("this")
  private CompletableFuture<Void> nextClose = new CompletableFuture<>();

  StreamGate(QueryMemory memory) {
    this.memory = memory;
    this.maxOpenCount = Math.max(1, memory.getMaxBytes() / BYTES_PER_STREAM);
  }

  /** Opens a stream and returns null, or returns the event after which to try again. */
  synchronized @Nullable CompletableFuture<Void> tryOpenStream() {
    if (openCount >= maxOpenCount) {
      return nextClose;
    }
    openCount++;
    return null;
  }

  synchronized void recordRefusal() {
    maxOpenCount = Math.max(1, openCount - 1);
  }

  void closeStream() {
    CompletableFuture<Void> close;
    synchronized (this) {
      openCount--;
      close = nextClose;
      nextClose = new CompletableFuture<>();
    }
    close.complete(null);
  }

  /**
   * Returns the error for {@code bytes} that would take the room that the query needs to spill, or
   * else null.
   */
  @Nullable QueryException checkSpillMargin(long bytes) {
    QueryException refusal = memory.checkSpillMargin(bytes);
    boolean isSpilled = !memory.hasSpillableState();
    synchronized (this) {
      marginRefusalCount = isSpilled ? 0 : marginRefusalCount + (refusal == null ? 0 : 1);
      return marginRefusalCount > MAX_MARGIN_REFUSAL_COUNT ? null : refusal;
    }
  }
}
