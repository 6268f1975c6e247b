package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.scheduler.Waker;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.ManifestView;
import io.sluice.storage.cache.load.StoredSegment;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.store.ReadProgress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a table, which a query's instances on a worker share. Thread-safe.
 *
 * <p>{@link CachedRunFinder} finds the rows that are in memory, {@link ColdReads} gets the others,
 * and {@link MorselQueue} divides both among the instances. Wakers and the executor are called
 * outside the lock.
 *
 * <p>The scan ends when its last cursor closes. An instance that closes early, as under a LIMIT,
 * has made the remaining rows irrelevant.
 */
public final class TableScan {

  /** A scan of more rows is selective only if it lists tenants. */
  private static final long MAX_SELECTIVE_ROW_COUNT = 1 << 20;

  // Bounds on the work of taking runs, and on the fraction of the cache that they pin.
  private static final int MAX_TAKEN_RUN_COUNT = 1024;
  private static final int TAKEN_SHARE_DIVISOR = 8;
  private static final int SKIPPED_SHARE_DIVISOR = 2;

  private static final int MIN_COLD_TASK_LIMIT = 4;

  private final SegmentCache cache;
  private final List<Split> splits;
  private final ScanConditions conditions;
  private final ReadHints hints;
  private final IoExecutor ioExecutor;
  private final @Nullable TaskGroup taskGroup;
  private final QueryMemory memory;
  private final ReadProgress queryProgress;
  private final long priorNanos;

  private final boolean isDescending;

  private final long estimatedRowCount;

  @GuardedBy("this")
  private final CachedRunFinder finder;

  @GuardedBy("this")
  private final MorselQueue morsels;

  /** Null until the scan misses the cache. */
  @GuardedBy("this")
  private @Nullable ColdReads coldReads;

  @GuardedBy("this")
  private final List<RowRun> takenRuns = new ArrayList<>(0);

  /** Set while runs are taken. No read may start before a locator, which ready runs would pause. */
  @GuardedBy("this")
  private @Nullable List<GroupMiss> deferredMisses;

  @GuardedBy("this")
  private @Nullable StoredRunLocator locator;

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

  /**
   * Creates the scan of one or more {@code splits}, which one snapshot selected.
   *
   * @param isDescending whether to visit later times first
   * @param queryProgress shares the progress of the reads of this scan
   * @param priorNanos the time that earlier attempts of the query have taken
   */
  public TableScan(
      SegmentCache cache,
      List<Split> splits,
      ScanConditions conditions,
      boolean isDescending,
      QueryMemory memory,
      IoExecutor ioExecutor,
      @Nullable TaskGroup taskGroup,
      ReadProgress queryProgress,
      long priorNanos) {
    this.cache = cache;
    this.splits = splits;
    this.conditions = conditions;
    this.hints = new ReadHints(conditions.getColumns().size());
    this.ioExecutor = ioExecutor;
    this.taskGroup = taskGroup;
    this.memory = memory;
    this.queryProgress = queryProgress;
    this.priorNanos = priorNanos;

    this.isDescending = isDescending;
    long rowCount = 0;
    for (Split split : splits) {
      rowCount += split.estimatedRowCount();
    }
    this.estimatedRowCount = rowCount;
    boolean isSelective = rowCount <= MAX_SELECTIVE_ROW_COUNT || splits.getFirst().tenant() != null;
    long nanos = cache.getClock().getNanos();
    Map<Long, RunPinner> pinners = HashMap.newHashMap(1);
    for (Split split : splits) {
      CachedTable table = cache.getTable(split.getTable());
      pinners.computeIfAbsent(
          split.getTable().getId(),
          _ ->
              new RunPinner(
                  table,
                  table.resolveColumns(conditions.getColumns(), nanos),
                  isSelective,
                  nanos,
                  memory));
    }
    this.finder = new CachedRunFinder(splits, pinners, isDescending, new MissHandler());
    this.morsels = new MorselQueue(finder, conditions, isDescending);
  }

  private TableScan(TableScan parent, CachedRunFinder emptyFinder, List<RowRun> ranges) {
    cache = parent.cache;
    splits = List.of();
    conditions = parent.conditions;
    hints = new ReadHints(conditions.getColumns().size());
    ioExecutor = parent.ioExecutor;
    taskGroup = parent.taskGroup;
    memory = parent.memory;
    queryProgress = parent.queryProgress;
    priorNanos = parent.priorNanos;

    isDescending = false;

    estimatedRowCount = ranges.stream().mapToLong(RowRun::getRowCount).sum();
    unopenedRanges = ranges;
    finder = emptyFinder;
    morsels = new MorselQueue(finder, conditions, false);
  }

  public boolean isDescending() {
    return isDescending;
  }

  public long getEstimatedRowCount() {
    return estimatedRowCount;
  }

  /** Returns the scan column by which segments are ordered, or -1. */
  public synchronized int getTimePosition() {
    return finder.findTimePosition();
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
    ReadScheduler scheduler;
    for (CachedRunFinder.PinTask task = null; ; task.pinRuns(conditions)) {
      synchronized (this) {
        if (task != null) {
          finder.finishPinTask(task, cursor.nextRuns);
        }
        task =
            !isClosed && morsels.getCursorCount() > 1 && morsels.needsRuns(cursor)
                ? finder.startPinTask()
                : null;
        if (task == null) {
          status = assignMorsel(cursor);
          scheduler = coldReads == null ? null : coldReads.getScheduler();
          break;
        }
      }
    }
    if (scheduler != null) {
      scheduler.startTasks();
    }
    return status;
  }

  /**
   * Removes the runs that are in memory, up to a bound, from a scan that has an open cursor and no
   * morsel yet. They stay valid until {@link #releaseTakenRuns} or the scan's end.
   */
  public synchronized List<RowRun> takeCachedRuns() {
    takeResidentRuns(TAKEN_SHARE_DIVISOR);
    return translateTakenRuns();
  }

  /**
   * Like {@link #takeCachedRuns}, and includes the segments of the disk tier that have {@code
   * minStoredRowCount} rows. Of those, only returned rows and those of range scans are read.
   *
   * @param readsFewRows whether the caller expects to skip most rows. Their columns then do not
   *     enter the cache, and more runs are taken, because they are soon released
   * @return null until the manifest views are open and the runs are located, which wakes {@code
   *     cursor}
   */
  public @Nullable List<RowRun> takeCachedAndStoredRuns(
      MorselCursor cursor, int minStoredRowCount, boolean readsFewRows) {
    ReadScheduler scheduler;
    synchronized (this) {
      if (locator == null) {
        List<GroupMiss> misses = new ArrayList<>(0);
        deferredMisses = misses;
        long remainingPinBytes =
            takeResidentRuns(readsFewRows ? SKIPPED_SHARE_DIVISOR : TAKEN_SHARE_DIVISOR);
        deferredMisses = null;
        if (misses.stream().anyMatch(StoredRunLocator::canLocate)) {
          locator =
              openColdReads()
                  .queueLocator(
                      misses,
                      minStoredRowCount,
                      remainingPinBytes,
                      readsFewRows
                          ? StoredSegment.Admission.DICTIONARIES
                          : StoredSegment.Admission.BY_VALUE);
        } else if (!finder.hasPendingManifestViews()) {
          queueMisses(misses);
          return translateTakenRuns();
        }
      }
      scheduler = openColdReads().getScheduler();
      cursor.isWaiting = locator == null || scheduler.hasPendingTasks();
      checkFailure();
      if (locator != null && !cursor.isWaiting) {
        takenRuns.addAll(locator.takeRuns());
        queueMisses(locator.listRemainingMisses());
        return translateTakenRuns();
      }
    }
    scheduler.startTasks();
    return null;
  }

  @GuardedBy("this")
  private void queueMisses(List<GroupMiss> misses) {
    if (deferredMisses != null) {
      deferredMisses.addAll(misses);
    } else if (!misses.isEmpty()) {
      openColdReads().queueMisses(misses, getCursorCount());
    }
  }

  @GuardedBy("this")
  private List<RowRun> translateTakenRuns() {
    RunTranslator.translateRuns(takenRuns);
    return List.copyOf(takenRuns);
  }

  /** Returns how many more bytes taken runs may pin. */
  @GuardedBy("this")
  private long takeResidentRuns(int shareDivisor) {
    Deque<RowRun> runs = new ArrayDeque<>();
    long pinnedBytes = 0;
    for (RowRun run : takenRuns) {
      pinnedBytes += run.getRetainedBytes();
    }
    while (!isClosed
        && takenRuns.size() < MAX_TAKEN_RUN_COUNT
        && pinnedBytes < cache.getCapacityBytes() / shareDivisor) {
      runs.clear();
      finder.findNextRuns(runs);
      if (runs.isEmpty()) {
        break;
      }
      for (RowRun run : runs) {
        conditions.narrowRun(run);
        takenRuns.add(run);
        pinnedBytes += run.getRetainedBytes();
      }
    }
    return cache.getCapacityBytes() / shareDivisor - pinnedBytes;
  }

  /** Lets the cursors read the rows {@code [startRow, endRow)} of a taken run. */
  public synchronized void returnRows(RowRun run, int startRow, int endRow) {
    if (startRow < endRow && run.location != null) {
      queueStoredRows(run.location, new Interval(startRow, endRow));
    } else if (startRow < endRow) {
      morsels.addRows(run, startRow, endRow);
    }
  }

  public synchronized void releaseTakenRuns() {
    takenRuns.forEach(RowRun::release);
    takenRuns.clear();
  }

  private synchronized void queueStoredRows(StoredRunLocator.Location location, Interval rows) {
    ColdReads reads = openColdReads();
    reads.getScheduler().queueTask(new StoredReadTask(reads, location, rows));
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
    return new TableScan(this, finder.createEmptyCopy(), ranges);
  }

  /** Drops the rows of the cursor's run that no morsel has covered yet. */
  public synchronized void skipRun(MorselCursor cursor) {
    cursor.getRun().endRow = cursor.getRun().startRow;
  }

  /** Adds the segments that the scan has requested since the last call to {@code counters}. */
  public synchronized void reportRequests(ScanCounters counters) {
    finder.reportRequests(counters);
  }

  public void closeCursor(MorselCursor cursor) {
    ColdReads endedReads;
    synchronized (this) {
      morsels.closeCursor(cursor);
      if (morsels.getCursorCount() > 0 || isClosed) {
        return;
      }
      isClosed = true;
      finder.recordScan(hints, morsels.getAssignedRowCount(), estimatedRowCount);
      releaseTakenRuns();
      endedReads = coldReads;
    }
    if (endedReads != null) {
      endedReads.close();
    }
  }

  @GuardedBy("this")
  private Status assignMorsel(MorselCursor cursor) {
    checkFailure();
    if (isClosed) {
      return Status.FINISHED;
    } else if (morsels.assignMorsel(cursor)) {
      return Status.HAS_MORSEL;
    }
    cursor.isWaiting = coldReads != null && coldReads.getScheduler().hasPendingTasks();
    // The last task may have failed since the first check.
    checkFailure();
    if (cursor.isWaiting) {
      return Status.BLOCKED;
    }
    return morsels.resumeDeferredRuns(cursor) ? assignMorsel(cursor) : Status.FINISHED;
  }

  @GuardedBy("this")
  private void checkFailure() {
    if (coldReads != null
        && coldReads.getScheduler().findFailure() instanceof QueryException failure) {
      throw failure;
    }
  }

  private synchronized ColdReads openColdReads() {
    if (coldReads == null) {
      ReadScheduler scheduler =
          new ReadScheduler(
              new RunReceiver(),
              ioExecutor,
              taskGroup,
              memory,
              cache.getStallMonitor(),
              new ReadProgress(queryProgress));
      coldReads =
          new ColdReads(
              new ScanContext(
                  cache,
                  conditions,
                  hints,
                  memory,
                  isDescending,
                  estimatedRowCount,
                  getTaskLimit()),
              scheduler,
              new LoadDeadline(cache.getClock(), priorNanos));
    }
    return coldReads;
  }

  private synchronized int getCursorCount() {
    return morsels.getCursorCount();
  }

  private synchronized void addManifestView(ManifestView manifestView) {
    finder.addManifestView(manifestView);
  }

  private synchronized int getTaskLimit() {
    return Math.clamp(
        cache.getCapacityBytes() / StreamGate.BYTES_PER_STREAM,
        1,
        Math.max(
            MIN_COLD_TASK_LIMIT, Math.max(ioExecutor.getThreadCount(), morsels.getCursorCount())));
  }

  private final class MissHandler implements CachedRunFinder.MissListener {
    @Override
    public boolean mayMatchFiles(RowGroupIndex index) {
      return conditions.mayMatchFiles(index);
    }

    @Override
    public void handleMisses(List<GroupMiss> misses) {
      synchronized (TableScan.this) {
        queueMisses(misses);
      }
    }

    /**
     * No other task runs before the finder has all manifest views, so the last of these wakes the
     * cursors.
     */
    @Override
    public void openManifestView(CachedTable table, Manifest manifest) {
      openColdReads()
          .getScheduler()
          .queueTask(
              new ManifestViewTask(
                  table, manifest, splits, conditions, TableScan.this::addManifestView));
    }
  }

  private final class RunReceiver implements ReadScheduler.RunSink {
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
    public int countAllowedTasks() {
      synchronized (TableScan.this) {
        int limit = getTaskLimit();
        return morsels.isFull(limit) ? 0 : limit;
      }
    }

    @Override
    public void wakeCursors() {
      List<Waker> wakers;
      synchronized (TableScan.this) {
        ReadScheduler scheduler = openColdReads().getScheduler();
        wakers =
            morsels.takeWakers(!scheduler.hasPendingTasks() || scheduler.findFailure() != null);
      }
      wakers.forEach(Waker::wake);
    }
  }
}
