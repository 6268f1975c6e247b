package io.sluice.execution.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Batch;
import io.sluice.runtime.scheduler.Waker;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether all rows of an exchange {@linkplain Batch#hasUniqueKeys have unique keys},
 * because they come from one sink. That is usual when no thread was idle for a second reader.
 * Thread-safe.
 *
 * <p>A sink with such rows waits until every other sink has finished or has rows too. The stage's
 * only inputs are scans and broadcasts, so no other sink waits for this one.
 */
final class KeyUniqueness {
  @GuardedBy("this")
  private int unfinishedSinkCount;

  @GuardedBy("this")
  private @Nullable Waker candidate;

  private volatile boolean isDecided;
  private volatile boolean isUnique;

  /** {@code isPossible} requires a stage that only scans drive, on one node. */
  KeyUniqueness(boolean isPossible, int sinkCount) {
    this.isDecided = !isPossible;
    this.unfinishedSinkCount = sinkCount;
  }

  boolean isUnique() {
    return isUnique;
  }

  /** Returns whether a sink may send {@code batch}; if not, calls {@code waker} when it may. */
  boolean tryDecide(Batch batch, Waker waker) {
    if (isDecided) {
      return true;
    }
    Waker other;
    synchronized (this) {
      if (isDecided) {
        return true;
      }
      other = waker.equals(candidate) ? null : candidate;
      boolean isCandidate = batch.hasUniqueKeys() && other == null;
      if (isCandidate && unfinishedSinkCount > 1) {
        candidate = waker;
        return false;
      }
      isUnique = isCandidate;
      isDecided = true;
      candidate = null;
    }
    if (other != null) {
      other.wake();
    }
    return true;
  }

  /**
   * Records that a sink has closed before the end of its input, so others may lack parts of groups.
   */
  void abandonSink() {
    tryDecide(new Batch(0), () -> {});
  }

  void finishSink() {
    Waker waker;
    synchronized (this) {
      waker = --unfinishedSinkCount == 1 ? candidate : null;
    }
    if (waker != null) {
      waker.wake();
    }
  }
}
