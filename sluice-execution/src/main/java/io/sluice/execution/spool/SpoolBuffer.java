package io.sluice.execution.spool;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Batch;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.spill.SpillRun;
import io.sluice.runtime.scheduler.Waker;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The meeting point of one partition's writer and readers. Thread-safe.
 *
 * <p>Invariant: the rows are released exactly once, by whichever of the writer and the readers
 * closes last. Readers may close before the writer exists.
 */
final class SpoolBuffer {
  private record Key(int spoolId, int partitionIndex) {}

  /** A partition's rows, which no longer change: {@code batches}, then those of {@code run}. */
  record Rows(List<Batch> batches, @Nullable SpillRun run) {}

  @GuardedBy("this")
  private final Set<Waker> waiters = new LinkedHashSet<>();

  @GuardedBy("this")
  private @Nullable Rows rows;

  @GuardedBy("this")
  private @Nullable Runnable releaser;

  /** Negative while readers have closed and the writer, which knows their number, has not. */
  @GuardedBy("this")
  private int openReaderCount;

  static SpoolBuffer findBuffer(OperatorContext context, int spoolId) {
    Key key = new Key(spoolId, context.getInstanceId().partitionIndex());
    return context.getQuery().getSharedState(key, SpoolBuffer.class, SpoolBuffer::new);
  }

  void publishRows(Rows finishedRows) {
    List<Waker> wakers;
    synchronized (this) {
      rows = finishedRows;
      wakers = List.copyOf(waiters);
      waiters.clear();
    }
    wakers.forEach(Waker::wake);
  }

  /** Returns the rows, or null after arranging to call {@code waker} when they are published. */
  synchronized @Nullable Rows pollRows(Waker waker) {
    if (rows == null) {
      waiters.add(waker);
    }
    return rows;
  }

  /** Takes over {@code rowReleaser}, to run once {@code readerCount} readers have closed. */
  void closeWriter(int readerCount, Runnable rowReleaser) {
    changeReaderCount(readerCount, rowReleaser);
  }

  void closeReader() {
    changeReaderCount(-1, null);
  }

  private void changeReaderCount(int change, @Nullable Runnable rowReleaser) {
    Runnable action;
    synchronized (this) {
      releaser = rowReleaser != null ? rowReleaser : releaser;
      openReaderCount += change;
      if (releaser == null || openReaderCount > 0) {
        return;
      }
      action = releaser;
      releaser = null;
      rows = null;
    }
    action.run();
  }
}
