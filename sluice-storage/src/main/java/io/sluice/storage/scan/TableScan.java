package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.scheduler.Waker;
import io.sluice.storage.segment.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a table, which a query's instances on a worker share. Thread-safe.
 *
 * <p>A {@link RunSource} supplies the rows, and {@link MorselQueue} divides them among the
 * instances. Wakers and the executor are called outside the lock.
 *
 * <p>The scan ends when its last cursor closes. An instance that closes early, as under a LIMIT,
 * has made the remaining rows irrelevant.
 */
public final class TableScan {
  private final ScanConditions conditions;
  private final ReadHints hints;
  private final boolean isDescending;
  private final long estimatedRowCount;
  private final RunSource source;

  @GuardedBy("this")
  private final MorselQueue morsels;

  @GuardedBy("this")
  private final List<RowRun> takenRuns = new ArrayList<>(0);

  /** The rows of a range scan until it has a cursor, without which nothing would end their read. */
  @GuardedBy("this")
  private List<RowRun> unopenedRanges = List.of();

  @GuardedBy("this")
  private boolean isClosed;

  /** The result of {@link #advanceCursor}. */
  public enum Status {
    HAS_MORSEL,

    /** The cursor's waker is called when a retry may succeed. */
    BLOCKED,

    FINISHED
  }

  public TableScan(TableReader reader, ScanRequest request) {
    this.conditions = request.conditions();
    this.hints = new ReadHints(conditions.getColumns().size());
    this.isDescending = request.isDescending();
    this.estimatedRowCount = request.estimateRowCount();
    this.source = reader.openSource(request, hints, new RunReceiver());
    this.morsels = new MorselQueue(source, conditions, isDescending);
  }

  private TableScan(TableScan parent, List<RowRun> ranges) {
    conditions = parent.conditions;
    hints = new ReadHints(conditions.getColumns().size());
    isDescending = false;
    estimatedRowCount = ranges.stream().mapToLong(RowRun::getRowCount).sum();
    unopenedRanges = ranges;
    source = parent.source.createEmptySource(new RunReceiver(), hints, estimatedRowCount);
    morsels = new MorselQueue(source, conditions, false);
  }

  public boolean isDescending() {
    return isDescending;
  }

  public long getEstimatedRowCount() {
    return estimatedRowCount;
  }

  /** Returns the scan column by which segments are ordered, or -1. */
  public synchronized int getTimePosition() {
    return source.getTimePosition();
  }

  public ReadHints getHints() {
    return hints;
  }

  public ScanConditions getConditions() {
    return conditions;
  }

  /** Opens the cursor of one instance, which must close it. */
  public synchronized MorselCursor openCursor(Waker waker) {
    for (RowRun range : unopenedRanges) {
      returnRows(range, range.startRow, range.endRow);
    }
    unopenedRanges = List.of();
    return morsels.openCursor(waker);
  }

  /** Moves {@code cursor} to its next morsel. The columns of the previous one become invalid. */
  public Status advanceCursor(MorselCursor cursor) {
    Status status;
    for (RunSource.PinTask task = null; ; task.pinRuns()) {
      synchronized (this) {
        if (task != null) {
          task.finishTask(cursor.nextRuns);
        }
        task =
            !isClosed && morsels.getCursorCount() > 1 && morsels.needsRuns(cursor)
                ? source.startPinTask()
                : null;
        if (task == null) {
          status = assignMorsel(cursor);
          break;
        }
      }
    }

    source.startReads();
    return status;
  }

  /**
   * Removes the runs that are in memory, up to a bound, from a scan that has an open cursor and no
   * morsel yet. They stay valid until {@link #releaseTakenRuns} or the scan's end.
   */
  public synchronized List<RowRun> takeCachedRuns() {
    if (!isClosed) {
      source.takeResidentRuns(takenRuns);
    }
    return List.copyOf(takenRuns);
  }

  /**
   * Like {@link #takeCachedRuns}, and includes the stored segments that have {@code
   * minStoredRowCount} rows. Of those, only returned rows and those of range scans are read.
   *
   * @param readsFewRows whether the caller expects to skip most rows. Their columns then do not
   *     enter the cache, and more runs are taken, because they are soon released
   * @return null until the runs are located, which wakes {@code cursor}
   */
  public @Nullable List<RowRun> takeCachedAndStoredRuns(
      MorselCursor cursor, int minStoredRowCount, boolean readsFewRows) {
    synchronized (this) {
      cursor.isWaiting =
          !isClosed && !source.tryTakeLocatedRuns(takenRuns, minStoredRowCount, readsFewRows);
      if (!cursor.isWaiting) {
        return List.copyOf(takenRuns);
      }
      checkFailure();
    }
    source.startReads();
    return null;
  }

  /** Lets the cursors read the rows {@code [startRow, endRow)} of a taken run. */
  public synchronized void returnRows(RowRun run, int startRow, int endRow) {
    if (startRow < endRow && run.location != null) {
      source.queueRows(run.location, new Interval(startRow, endRow));
    } else if (startRow < endRow) {
      morsels.addRows(run, startRow, endRow);
    }
  }

  public synchronized void releaseTakenRuns() {
    takenRuns.forEach(RowRun::release);
    takenRuns.clear();
  }

  /** Creates a scan of some rows of taken runs, which must end before this one. */
  public synchronized TableScan createRangeScan(Map<RowRun, List<Interval>> rangesByRun) {
    List<RowRun> ranges = new ArrayList<>();
    rangesByRun.forEach((run, intervals) -> {
      for (Interval rows : intervals) {
        RowRun range = new RowRun(run.getRows(), run.getSegmentRowCount(), () -> {});
        range.startRow = rows.start();
        range.endRow = rows.end();
        range.location = run.location;
        ranges.add(range);
      }
    });
    return new TableScan(this, ranges);
  }

  /** Drops the rows of the cursor's run that no morsel has covered yet. */
  public synchronized void skipRun(MorselCursor cursor) {
    cursor.getRun().endRow = cursor.getRun().startRow;
  }

  /** Adds the segments that the scan has requested since the last call to {@code counters}. */
  public synchronized void reportRequests(ScanCounters counters) {
    source.reportRequests(counters);
  }

  public void closeCursor(MorselCursor cursor) {
    long rowCount;
    synchronized (this) {
      morsels.closeCursor(cursor);
      if (morsels.getCursorCount() > 0 || isClosed) {
        return;
      }

      isClosed = true;
      rowCount = morsels.getAssignedRowCount();
      releaseTakenRuns();
    }
    source.close(rowCount);
  }

  @GuardedBy("this")
  private Status assignMorsel(MorselCursor cursor) {
    checkFailure();
    if (isClosed) {
      return Status.FINISHED;
    } else if (morsels.assignMorsel(cursor)) {
      return Status.HAS_MORSEL;
    }

    cursor.isWaiting = source.hasPendingReads();
    // The last read may have failed since the first check.
    checkFailure();
    if (cursor.isWaiting) {
      return Status.BLOCKED;
    }
    return morsels.resumeDeferredRuns(cursor) ? assignMorsel(cursor) : Status.FINISHED;
  }

  @GuardedBy("this")
  private void checkFailure() {
    if (source.findFailure() instanceof QueryException failure) {
      throw failure;
    }
  }

  private final class RunReceiver implements RunSink {
    @Override
    public Object getLock() {
      return TableScan.this;
    }

    @Override
    public void addRun(RowRun run) {
      synchronized (TableScan.this) {
        if (isClosed) {
          run.release();
        } else {
          morsels.addRun(run);
        }
      }
    }

    @Override
    public boolean isFull(int maxRunCount) {
      synchronized (TableScan.this) {
        return morsels.isFull(maxRunCount);
      }
    }

    @Override
    public int getCursorCount() {
      synchronized (TableScan.this) {
        return morsels.getCursorCount();
      }
    }

    @Override
    public void wakeCursors() {
      List<Waker> wakers;
      synchronized (TableScan.this) {
        wakers = morsels.takeWakers(!source.hasPendingReads() || source.findFailure() != null);
      }
      wakers.forEach(Waker::wake);
    }
  }
}
