package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.scheduler.Waker;
import io.sluice.storage.cache.CachedTable;
import io.sluice.storage.cache.Cover;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.store.ReadCancellation;
import io.sluice.storage.store.ReadProgress;
import io.sluice.storage.store.StallMonitor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The morsel queue that the instances of one scan share on a worker. Thread-safe.
 *
 * <p>An instance owns one tenant's runs at a time and takes their morsels in order, so that it sees
 * few dictionaries. Only when nothing else is left does it take a run, or half of one, from another
 * instance. Missing data is read by cold tasks on the I/O executor. They start only while few runs
 * are ready, so a consumer that stops also stops the reads. Wakers and the executor are called
 * outside the lock.
 *
 * <p>The scan ends when its last cursor closes. An instance that closes early, as under a LIMIT,
 * has made the remaining rows irrelevant.
 */
public final class TableScan {
  private static final int MORSEL_ROW_COUNT = 16 * EncodedColumn.BLOCK_ROW_COUNT;

  /** Morsels of a descending scan are small, because the rows within one still ascend. */
  private static final int DESCENDING_MORSEL_ROW_COUNT = 4 * EncodedColumn.BLOCK_ROW_COUNT;

  /** A scan of more rows is selective only if it lists tenants. */
  private static final long MAX_SELECTIVE_ROW_COUNT = 1 << 20;

  // Bounds on the work of taking runs, and on the fraction of the cache that they pin.
  private static final int MAX_TAKEN_RUN_COUNT = 1024;
  private static final int TAKEN_SHARE_DIVISOR = 8;

  private static final int MIN_COLD_TASK_LIMIT = 4;

  /** While a file operation is stalled, a scan fails after so many reports without progress. */
  private static final int MAX_STALL_REPORT_COUNT = 18;

  private final SegmentCache cache;
  private final ScanConditions conditions;
  private final IoExecutor ioExecutor;
  private final @Nullable TaskGroup taskGroup;
  private final QueryMemory memory;
  private final SharedBudget streamBudget;
  private final boolean isDescending;

  private final long estimatedRowCount;
  private final Runnable idleListener = this::releaseIdleBuffers;

  @GuardedBy("this")
  private final CachedRunFinder finder;

  @GuardedBy("this")
  private final List<MorselCursor> cursors = new ArrayList<>(1);

  @GuardedBy("this")
  private final Deque<RowRun> readyRuns = new ArrayDeque<>(0);

  @GuardedBy("this")
  private final List<RowRun> takenRuns = new ArrayList<>(0);

  @GuardedBy("this")
  private final Deque<ColdTask> queuedTasks = new ArrayDeque<>(0);

  /** Null unless the scan lists tenants and has missed the cache. */
  @GuardedBy("this")
  private @Nullable ColdTenantScan tenantScan;

  @GuardedBy("this")
  private int runningTaskCount;

  @GuardedBy("this")
  private int heldTaskCount;

  /** Null until the scan misses the cache. */
  @GuardedBy("this")
  private @Nullable StreamGate streamGate;

  @GuardedBy("this")
  private @Nullable QueryException failure;

  @GuardedBy("this")
  private boolean isClosed;

  /** Null until the first task starts. */
  @GuardedBy("this")
  private @Nullable ColdReads coldReads;

  @GuardedBy("this")
  private int stallReportCount;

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
   */
  public TableScan(
      SegmentCache cache,
      List<Split> splits,
      ScanConditions conditions,
      boolean isDescending,
      QueryMemory memory,
      IoExecutor ioExecutor,
      @Nullable TaskGroup taskGroup) {
    this.cache = cache;
    this.conditions = conditions;
    this.ioExecutor = ioExecutor;
    this.taskGroup = taskGroup;
    this.memory = memory;
    this.streamBudget = new SharedBudget(memory);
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
                  table, table.resolveColumns(conditions.getColumns(), nanos), isSelective, nanos));
    }
    this.finder = new CachedRunFinder(splits, pinners, isDescending, new MissHandler());
  }

  private TableScan(TableScan parent, CachedRunFinder emptyFinder, RowRun run) {
    cache = parent.cache;
    conditions = parent.conditions;
    ioExecutor = parent.ioExecutor;
    taskGroup = parent.taskGroup;
    memory = parent.memory;
    streamBudget = new SharedBudget(memory);
    isDescending = false;

    estimatedRowCount = run.getRowCount();
    finder = emptyFinder;
    readyRuns.add(run);
  }

  public boolean isDescending() {
    return isDescending;
  }

  public long getEstimatedRowCount() {
    return estimatedRowCount;
  }

  public ScanConditions getConditions() {
    return conditions;
  }

  /** Opens the cursor of one instance, which must close it. */
  public synchronized MorselCursor openCursor(Waker waker) {
    MorselCursor cursor = new MorselCursor(waker);
    cursors.add(cursor);
    return cursor;
  }

  /** Moves {@code cursor} to its next morsel. The columns of the previous one become invalid. */
  public Status advanceCursor(MorselCursor cursor) {
    Status status;
    boolean hasQueuedTasks;
    for (CachedRunFinder.PinTask task = null; ; task.pinRuns(conditions)) {
      synchronized (this) {
        if (task != null) {
          finder.finishPinTask(task, cursor.nextRuns);
        }
        task = cursors.size() > 1 && needsRuns(cursor) ? finder.startPinTask() : null;
        if (task == null) {
          status = assignMorsel(cursor);
          hasQueuedTasks = !queuedTasks.isEmpty();
          break;
        }
      }
    }
    if (hasQueuedTasks) {
      startTasks();
    }
    return status;
  }

  /**
   * Removes cached runs, up to a bound, from a scan that has an open cursor and no morsel yet. They
   * stay valid until {@link #releaseTakenRuns} or the scan's end.
   */
  public synchronized List<RowRun> takeCachedRuns() {
    Deque<RowRun> runs = new ArrayDeque<>();
    long pinnedBytes = 0;
    while (!isClosed
        && takenRuns.size() < MAX_TAKEN_RUN_COUNT
        && pinnedBytes < cache.getCapacityBytes() / TAKEN_SHARE_DIVISOR) {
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
    return List.copyOf(takenRuns);
  }

  /** Lets the cursors read the rows {@code [startRow, endRow)} of a taken run. */
  public synchronized void returnRows(RowRun run, int startRow, int endRow) {
    if (startRow >= endRow) {
      return;
    }
    RowRun last = readyRuns.peekLast();
    if (last != null && last.getRows() == run.getRows() && last.endRow == startRow) {
      last.endRow = endRow;
    } else {
      readyRuns.add(run.shareRows(startRow, endRow));
    }
  }

  public synchronized void releaseTakenRuns() {
    takenRuns.forEach(RowRun::release);
    takenRuns.clear();
  }

  /** Creates a scan of some rows of a taken run, which must end before this one. */
  public synchronized TableScan createRangeScan(RowRun run, int startRow, int endRow) {
    RowRun range = new RowRun(run.getRows(), endRow, () -> {});
    range.startRow = startRow;
    return new TableScan(this, finder.createEmptyCopy(), range);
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
    List<ColdTask> discardedTasks;
    ColdTenantScan endedScan;
    ColdReads endedReads;
    StreamGate endedGate;
    synchronized (this) {
      releaseRun(cursor);
      cursor.nextRuns.forEach(RowRun::release);
      cursors.remove(cursor);
      if (!cursors.isEmpty() || isClosed) {
        return;
      }
      isClosed = true;
      readyRuns.forEach(RowRun::release);
      readyRuns.clear();
      releaseTakenRuns();
      discardedTasks = queuedTasks.isEmpty() ? List.of() : List.copyOf(queuedTasks);
      queuedTasks.clear();
      endedScan = tenantScan;
      endedReads = coldReads;
      endedGate = streamGate;
      runningTaskCount++;
    }
    memory.removeIdleListener(idleListener);
    if (endedGate != null) {
      endedGate.close();
    }
    streamBudget.refuseReservations();
    if (endedReads != null) {
      endedReads.close();
    }
    if (endedScan != null) {
      endedScan.close();
    }
    if (discardedTasks.isEmpty()) {
      endTask(null);
    } else {
      ioExecutor.execute(taskGroup, () -> discardTasks(discardedTasks));
    }
  }

  /** Makes the queued streams free their buffers, which other queries need. */
  private void releaseIdleBuffers() {
    List<ColdTask> tasks;
    synchronized (this) {
      tasks = queuedTasks.stream().filter(ColdTask::hasBuffers).toList();
      if (tasks.isEmpty()) {
        return;
      }
      queuedTasks.removeIf(ColdTask::hasBuffers);
      runningTaskCount++;
    }
    ioExecutor.execute(taskGroup, () -> runTask(new BufferRelease(tasks, openStreamGate())));
  }

  /** Frees the buffers of {@code tasks}, and queues them again. */
  private record BufferRelease(List<ColdTask> tasks, StreamGate gate) implements ColdTask {
    @Override
    public void run(Output output) {
      gate.recordYield();
      tasks.forEach(ColdTask::releaseBuffers);
      output.addTasks(tasks);
    }

    @Override
    public void discard() {
      tasks.forEach(ColdTask::discard);
    }
  }

  private void discardTasks(List<ColdTask> tasks) {
    try {
      tasks.forEach(ColdTask::discard);
    } finally {
      endTask(null);
    }
  }

  /**
   * The buffers of a closed scan stay reserved until its last task, or the closing itself, ends.
   */
  private void endTask(@Nullable QueryException taskFailure) {
    boolean isLast;
    synchronized (this) {
      stallReportCount = 0;
      isLast = --runningTaskCount == 0 && isClosed;
      failure = failure != null || isClosed ? failure : taskFailure;
    }
    if (isLast) {
      streamBudget.close();
    }
  }

  @GuardedBy("this")
  private boolean needsRuns(MorselCursor cursor) {
    return !isClosed
        && (cursor.run == null || cursor.run.getRowCount() == 0)
        && cursor.nextRuns.isEmpty()
        && readyRuns.isEmpty();
  }

  @GuardedBy("this")
  private Status assignMorsel(MorselCursor cursor) {
    if (failure != null) {
      throw failure;
    }
    RowRun run = cursor.run;
    while (run == null || run.getRowCount() == 0) {
      releaseRun(cursor);
      run = isClosed ? null : takeRun(cursor);
      if (run == null) {
        cursor.isWaiting = !isClosed && runningTaskCount + heldTaskCount + queuedTasks.size() > 0;
        return cursor.isWaiting ? Status.BLOCKED : Status.FINISHED;
      }
      cursor.run = run;
    }
    // Morsels end at multiples of their size, so that batches coincide with blocks.
    if (isDescending) {
      cursor.endRow = run.endRow;
      cursor.startRow = Math.max(run.startRow, (run.endRow - 1) & -DESCENDING_MORSEL_ROW_COUNT);
      run.endRow = cursor.startRow;
    } else {
      cursor.startRow = run.startRow;
      cursor.endRow = Math.min(run.endRow, (run.startRow | (MORSEL_ROW_COUNT - 1)) + 1);
      run.startRow = cursor.endRow;
    }
    return Status.HAS_MORSEL;
  }

  @GuardedBy("this")
  private @Nullable RowRun takeRun(MorselCursor cursor) {
    if (cursor.nextRuns.isEmpty() && readyRuns.isEmpty()) {
      finder.findNextRuns(cursor.nextRuns);
    }
    RowRun run = cursor.nextRuns.isEmpty() ? readyRuns.poll() : cursor.nextRuns.remove();
    for (int index = 0; run == null && index < cursors.size(); index++) {
      run = cursors.get(index).nextRuns.pollLast();
    }
    if (run != null) {
      conditions.narrowRun(run);
      return run;
    }
    for (MorselCursor other : cursors) {
      if (other.run != null && (run == null || other.run.getRowCount() > run.getRowCount())) {
        run = other.run;
      }
    }
    return run == null || run.getRowCount() < MORSEL_ROW_COUNT ? null : run.splitInHalf();
  }

  private static void releaseRun(MorselCursor cursor) {
    if (cursor.run != null) {
      cursor.run.release();
      cursor.run = null;
    }
  }

  private synchronized ColdTenantScan openTenantScan() {
    if (tenantScan == null) {
      tenantScan = new ColdTenantScan(cache);
      if (isClosed) {
        tenantScan.close();
      }
    }
    return tenantScan;
  }

  private synchronized void queueTask(ColdTask task) {
    queuedTasks.add(task);
  }

  private synchronized void addCover(Cover cover) {
    finder.addCover(cover);
  }

  private synchronized int getTaskLimit() {
    return Math.clamp(
        cache.getCapacityBytes() / StreamGate.BYTES_PER_STREAM,
        1,
        Math.max(MIN_COLD_TASK_LIMIT, Math.max(ioExecutor.getThreadCount(), cursors.size())));
  }

  private synchronized StreamGate openStreamGate() {
    if (streamGate == null) {
      streamGate =
          new StreamGate(
              taskGroup == null ? "" : taskGroup.getTenant(),
              memory,
              cache.getStreamQueue(),
              cache.getClock(),
              idleListener);
    }
    return streamGate;
  }

  private void startTasks() {
    for (ColdTask next = pollStartableTask(); next != null; next = pollStartableTask()) {
      ColdTask task = next;
      ioExecutor.execute(taskGroup, () -> runTask(task));
    }
  }

  private synchronized @Nullable ColdTask pollStartableTask() {
    int limit = getTaskLimit();
    if (failure != null
        || queuedTasks.isEmpty()
        || runningTaskCount >= limit
        || readyRuns.size() > limit) {
      return null;
    }
    // Held streams may wait for one that has buffers, so they must not keep it from running.
    ColdTask task =
        runningTaskCount + heldTaskCount < limit
            ? queuedTasks.getFirst()
            : queuedTasks.stream().filter(ColdTask::hasBuffers).findFirst().orElse(null);
    if (task == null) {
      return null;
    }
    if (coldReads == null) {
      coldReads = new ColdReads();
    }
    runningTaskCount++;
    queuedTasks.remove(task);
    return task;
  }

  private void runTask(ColdTask task) {
    QueryException taskFailure = null;
    try {
      ColdReads reads = findOpenReads();
      if (reads == null) {
        task.discard();
      } else {
        reads.runTask(task);
      }
    } catch (Throwable throwable) {
      taskFailure = QueryException.wrapFailure(throwable);
      task.discard();
    }
    endTask(taskFailure);
    resumeScan();
  }

  private synchronized @Nullable ColdReads findOpenReads() {
    return isClosed ? null : coldReads;
  }

  /** Wakes one cursor for each ready run, or all of them if nothing more will come. */
  private void resumeScan() {
    List<Waker> wakers = new ArrayList<>();
    synchronized (this) {
      boolean hasEnded =
          failure != null || runningTaskCount + heldTaskCount + queuedTasks.size() == 0;
      for (MorselCursor cursor : cursors) {
        if (cursor.isWaiting && (hasEnded || wakers.size() < readyRuns.size())) {
          cursor.isWaiting = false;
          wakers.add(cursor.waker);
        }
      }
    }
    wakers.forEach(Waker::wake);
    startTasks();
  }

  /** Connects the scan to its reads, so that either can end the other. */
  private final class ColdReads implements Consumer<QueryException> {
    private final ReadCancellation cancellation = new ReadCancellation();
    private final ReadProgress progress = new ReadProgress();
    private final @Nullable StallMonitor stalls = cache.getStallMonitor();

    ColdReads() {
      if (stalls != null) {
        stalls.addListener(this);
      }
    }

    void runTask(ColdTask task) {
      progress.runReads(() -> {
        if (task instanceof StreamTask) {
          cancellation.runReads(() -> task.run(new TaskOutput()));
        } else {
          cancellation.runLoads(
              ReadCancellation.LOAD_GRACE_PERIOD, () -> task.run(new TaskOutput()));
        }
        return task;
      });
    }

    /** The scan's tasks may be stalled themselves, or wait for a load or a thread that is. */
    @Override
    public void accept(QueryException stall) {
      synchronized (TableScan.this) {
        stallReportCount = progress.pollProgress() ? 0 : stallReportCount;
        if (failure != null
            || runningTaskCount + heldTaskCount == 0
            || ++stallReportCount < MAX_STALL_REPORT_COUNT) {
          return;
        }
        failure = stall;
      }
      resumeScan();
    }

    void close() {
      if (stalls != null) {
        stalls.removeListener(this);
      }
      cancellation.cancelReads();
    }
  }

  private final class MissHandler implements CachedRunFinder.MissListener {
    @Override
    public boolean mayMatchFiles(RowGroupIndex index) {
      return conditions.mayMatchFiles(index);
    }

    @Override
    public void handleMiss(GroupMiss miss, RunPinner pinner) {
      memory.addIdleListener(idleListener);
      MissResolver.Context context =
          new MissResolver.Context(
              cache,
              conditions,
              pinner,
              streamBudget,
              openStreamGate(),
              memory.getMaxBytes(),
              estimatedRowCount,
              getTaskLimit(),
              TableScan.this::openTenantScan);
      queueTask(output -> new MissResolver(context, miss.view()).resolveMiss(miss, output));
    }

    /**
     * No other task runs before the finder has all covers, so the last of these wakes the cursors.
     */
    @Override
    public void openCover(CachedTable table, Manifest manifest) {
      queueTask(new CoverTask(table, manifest, TableScan.this::addCover));
    }
  }

  private final class TaskOutput implements ColdTask.Output {
    @Override
    public void addRun(RowRun run) {
      synchronized (TableScan.this) {
        if (isClosed) {
          run.release();
        } else {
          readyRuns.add(run);
        }
      }
    }

    @Override
    public void addTasks(List<ColdTask> tasks) {
      synchronized (TableScan.this) {
        if (!isClosed) {
          tasks.reversed().forEach(queuedTasks::addFirst);
          return;
        }
      }
      tasks.forEach(ColdTask::discard);
    }

    @Override
    public void addTaskAfter(CompletableFuture<Void> condition, ColdTask task) {
      synchronized (TableScan.this) {
        heldTaskCount++;
      }
      var _ =
          condition.thenRun(() -> {
            addTasks(List.of(task));
            synchronized (TableScan.this) {
              heldTaskCount--;
            }
            resumeScan();
          });
    }
  }
}
