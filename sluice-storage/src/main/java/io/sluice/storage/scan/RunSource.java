package io.sluice.storage.scan;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.segment.Interval;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the rows of one {@link TableScan}. It returns the runs that are in memory, and delivers
 * the others to its {@link RunSink}. Unless a method says otherwise, the caller holds {@link
 * RunSink#getLock}, and the method does not block.
 */
public interface RunSource {
  /** Runs that one thread pins without the scan's lock. */
  interface PinTask {
    /** Is called without the lock. */
    void pinRuns();

    /** Adds the pinned runs to {@code runs}, and queues reads of the rows that were not cached. */
    void finishTask(Deque<RowRun> runs);
  }

  /** Returns the scan column by which segments are ordered, or -1. */
  int getTimePosition();

  /** Adds the next runs that are in memory to the empty {@code runs}, if any is ready. */
  void findNextRuns(Deque<RowRun> runs);

  /** Does the work of {@link #findNextRuns} in two steps, or returns null if that gains nothing. */
  @Nullable PinTask startPinTask();

  /** Moves runs that are in memory to {@code takenRuns}, up to a bound. */
  void takeResidentRuns(List<RowRun> takenRuns);

  /**
   * Like {@link #takeResidentRuns}, and includes segments of {@code minRowCount} rows that are not
   * in memory. Returns false if the call has to be repeated after the pending reads.
   *
   * @param readsFewRows whether the caller expects to skip most rows
   */
  boolean tryTakeLocatedRuns(List<RowRun> takenRuns, int minRowCount, boolean readsFewRows);

  /** Queues the read of {@code rows} of a taken run that {@link RowRun#isLocated}. */
  void queueRows(RowRun.Location location, Interval rows);

  /** Creates a source that has only the rows of later calls of {@link #queueRows}. */
  RunSource createEmptySource(RunSink sink, ReadHints hints, long estimatedRowCount);

  /** Returns whether a read may still deliver a run or report a failure. */
  boolean hasPendingReads();

  @Nullable QueryException findFailure();

  /** Starts the queued reads for which the sink has room. Is called without the lock. */
  void startReads();

  /** Adds the segments that were requested since the last call to {@code counters}. */
  void reportRequests(ScanCounters counters);

  /**
   * Ends the reads of a scan whose morsels had {@code rowCount} rows. Is called without the lock.
   */
  void close(long rowCount);
}
