package io.sluice.storage.scan;

import static java.util.Objects.requireNonNull;

import io.sluice.runtime.scheduler.Waker;
import io.sluice.storage.segment.SegmentKey;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One instance's position in a {@link TableScan}: the run that it owns, and its current morsel. */
public final class MorselCursor {
  final Waker waker;

  /** The runs that follow the current one, all of the same tenant. */
  final Deque<RowRun> nextRuns = new ArrayDeque<>(1);

  @Nullable RowRun run;
  @Nullable SegmentKey lastKey;
  int startRow;
  int endRow;
  boolean isWaiting;

  MorselCursor(Waker waker) {
    this.waker = waker;
  }

  /** Returns the run of the current morsel. */
  public RowRun getRun() {
    return requireNonNull(run, "cursor has no morsel");
  }

  public int getStartRow() {
    return startRow;
  }

  public int getEndRow() {
    return endRow;
  }
}
