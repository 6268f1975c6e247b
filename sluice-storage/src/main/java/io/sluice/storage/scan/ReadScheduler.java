package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.BackgroundFailures;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.storage.store.ReadCancellation;
import io.sluice.storage.store.ReadProgress;
import io.sluice.storage.store.StallMonitor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the cold tasks of one scan on the I/O executor. They start only while few runs are ready, so
 * a consumer that stops also stops the reads. Thread-safe. The sink and the executor are called
 * outside the lock.
 */
final class ReadScheduler {
  /** While a file operation is stalled, a scan fails after so many reports without progress. */
  private static final int MAX_STALL_REPORT_COUNT = 18;

  private static final int MIN_TASK_LIMIT = 4;

  /** One wait of a task. Unlike a record, it equals no other. */
  private static final class HeldTask {
    final ColdTask task;

    HeldTask(ColdTask task) {
      this.task = task;
    }
  }

  private final RunSink sink;
  private final IoExecutor ioExecutor;
  private final @Nullable TaskGroup taskGroup;
  private final QueryMemory memory;
  private final long poolBytes;
  private final @Nullable StallMonitor stalls;
  private final ReadCancellation cancellation = new ReadCancellation();
  private final ReadProgress progress;
  private final Consumer<QueryException> stallListener = this::handleStall;

  /** Completes when the scheduler is closed and no task runs any longer. */
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  @GuardedBy("this")
  private final Deque<ColdTask> queuedTasks = new ArrayDeque<>(1);

  @GuardedBy("this")
  private final List<CompletableFuture<MemoryGrant>> grantRequests = new ArrayList<>(0);

  /** Includes the tasks that wait for a grant. */
  @GuardedBy("this")
  private int runningTaskCount;

  /** The tasks that wait for a condition. */
  @GuardedBy("this")
  private final Set<HeldTask> heldTasks = new HashSet<>(0);

  @GuardedBy("this")
  private int stallReportCount;

  @GuardedBy("this")
  private boolean isClosed;

  @GuardedBy("this")
  private boolean readsFiles;

  private volatile @Nullable QueryException failure;

  ReadScheduler(
      RunSink sink,
      ScanRequest request,
      long poolBytes,
      @Nullable StallMonitor stalls,
      ReadProgress progress) {
    this.sink = sink;
    this.ioExecutor = request.ioExecutor();
    this.taskGroup = request.taskGroup();
    this.memory = request.memory();
    this.poolBytes = poolBytes;
    this.stalls = stalls;
    this.progress = progress;
  }

  /** Returns how many tasks may run at once. */
  int getTaskLimit() {
    return Math.clamp(
        poolBytes / StreamGate.BYTES_PER_STREAM,
        1,
        Math.max(MIN_TASK_LIMIT, Math.max(ioExecutor.getThreadCount(), sink.getCursorCount())));
  }

  /** Queues {@code task} for the next {@link #startTasks}. */
  synchronized void queueTask(ColdTask task) {
    queuedTasks.add(task);
  }

  /** Returns whether any task may still deliver a run or report a failure. */
  synchronized boolean hasPendingTasks() {
    return runningTaskCount + heldTasks.size() + queuedTasks.size() > 0;
  }

  @Nullable QueryException findFailure() {
    return failure;
  }

  /** Runs {@code action} once the scheduler is closed and its running tasks have ended. */
  void addEndAction(Runnable action) {
    BackgroundFailures.addCallback(end, (_, _) -> action.run());
  }

  void startTasks() {
    while (hasQueuedTasks() && pollStartableTask(countAllowedTasks()) instanceof ColdTask task) {
      submitTask(task, null);
    }
  }

  /** Makes the queued tasks free their buffers, which other queries need. */
  void releaseBuffers() {
    List<ColdTask> tasks;
    synchronized (this) {
      tasks = queuedTasks.stream().filter(ColdTask::hasBuffers).toList();
      if (tasks.isEmpty()) {
        return;
      }
      queuedTasks.removeAll(tasks);
      runningTaskCount++;
    }
    submitTask(new BufferRelease(tasks), null);
  }

  /** Discards the queued and held tasks, and cancels the streams that run. Does not block. */
  void close() {
    List<ColdTask> tasks;
    List<CompletableFuture<MemoryGrant>> requests;
    synchronized (this) {
      isClosed = true;
      tasks =
          Stream.concat(queuedTasks.stream(), heldTasks.stream().map(held -> held.task)).toList();
      heldTasks.clear();
      requests = List.copyOf(grantRequests);
      queuedTasks.clear();
      runningTaskCount++;
    }
    requests.forEach(request -> request.cancel(false));
    cancellation.cancelReads();
    if (tasks.isEmpty()) {
      endTask(null);
    } else {
      submitTask(new BufferRelease(tasks), null);
    }
  }

  /** Returns how many tasks may run now; 0 while enough runs are ready. */
  private int countAllowedTasks() {
    int limit = getTaskLimit();
    return sink.isFull(limit) ? 0 : limit;
  }

  private synchronized boolean hasQueuedTasks() {
    return !queuedTasks.isEmpty();
  }

  private synchronized boolean isClosed() {
    return isClosed;
  }

  private synchronized @Nullable ColdTask pollStartableTask(int limit) {
    if (failure != null || queuedTasks.isEmpty() || runningTaskCount >= limit) {
      return null;
    }
    // Held streams may wait for one that has buffers, so they must not keep it from running.
    ColdTask task =
        runningTaskCount + heldTasks.size() < limit * queuedTasks.getFirst().getPipelineDepth()
            ? queuedTasks.getFirst()
            : queuedTasks.stream().filter(ColdTask::hasBuffers).findFirst().orElse(null);
    if (task != null) {
      runningTaskCount++;
      queuedTasks.remove(task);
    }
    return task;
  }

  private void submitTask(ColdTask task, @Nullable CompletableFuture<MemoryGrant> awaitedGrant) {
    TaskRun run = new TaskRun(task, awaitedGrant);
    progress.addQueuedTasks(1);
    if (task.isDiskRead()) {
      ioExecutor.executeDiskRead(taskGroup, run);
    } else {
      monitorStalls();
      ioExecutor.execute(taskGroup, run);
    }
  }

  private void queueFirst(List<ColdTask> tasks) {
    synchronized (this) {
      if (!isClosed) {
        tasks.reversed().forEach(queuedTasks::addFirst);
        return;
      }
    }
    tasks.forEach(ColdTask::discard);
  }

  private void holdTask(CompletableFuture<?> condition, ColdTask task) {
    HeldTask held = new HeldTask(task);
    if (!tryAddHeldTask(held)) {
      task.discard();
      return;
    }
    BackgroundFailures.addCallback(
        condition,
        (_, _) -> {
          synchronized (this) {
            if (!heldTasks.remove(held)) {
              return;
            }
            queuedTasks.addFirst(task);
          }
          resumeScan();
        });
  }

  private synchronized boolean tryAddHeldTask(HeldTask held) {
    return !isClosed && heldTasks.add(held);
  }

  private void awaitGrant(ColdTask task, CompletableFuture<MemoryGrant> request) {
    synchronized (this) {
      runningTaskCount++;
      grantRequests.add(request);
    }
    progress.addGrantWaits(1);
    if (isClosed()) {
      request.cancel(false);
    }
    BackgroundFailures.addCallback(
        request,
        (_, _) -> {
          synchronized (this) {
            grantRequests.removeIf(CompletableFuture::isDone);
          }
          submitTask(task, request);
          progress.addGrantWaits(-1);
        });
  }

  private void endTask(@Nullable QueryException taskFailure) {
    boolean isLast;
    synchronized (this) {
      stallReportCount = 0;
      if (failure == null && !isClosed) {
        failure = taskFailure;
      }
      isLast = --runningTaskCount == 0 && isClosed;
    }
    if (isLast) {
      end.complete(null);
    }
  }

  private void resumeScan() {
    sink.wakeCursors();
    startTasks();
  }

  private void monitorStalls() {
    synchronized (this) {
      if (readsFiles) {
        return;
      }
      readsFiles = true;
    }
    if (stalls instanceof StallMonitor monitor) {
      monitor.addListener(stallListener);
      addEndAction(() -> monitor.removeListener(stallListener));
    }
  }

  /** The scan's tasks may be stalled themselves, or wait for a load or a thread that is. */
  private void handleStall(QueryException stall) {
    synchronized (this) {
      stallReportCount = progress.pollProgress() ? 0 : stallReportCount;
      if (failure != null
          || isClosed
          || runningTaskCount + heldTasks.size() == 0
          || ++stallReportCount < MAX_STALL_REPORT_COUNT) {
        return;
      }
      failure = stall;
    }
    resumeScan();
  }

  /** Frees the buffers of {@code tasks}, and queues them again. */
  private record BufferRelease(List<ColdTask> tasks) implements ColdTask {
    @Override
    public void run(Output output) {

      tasks.forEach(ColdTask::releaseBuffers);
      output.addTasks(tasks);
    }

    @Override
    public boolean isDiskRead() {
      return tasks.stream().allMatch(ColdTask::isDiskRead);
    }

    @Override
    public void discard() {
      tasks.forEach(ColdTask::discard);
    }
  }

  private final class TaskRun implements Runnable, ColdTask.Output {
    private final ColdTask task;

    /** Schedule the tasks that follow, which may include this one. */
    private final List<Runnable> continuations = new ArrayList<>(1);

    private @Nullable CompletableFuture<MemoryGrant> awaitedGrant;

    TaskRun(ColdTask task, @Nullable CompletableFuture<MemoryGrant> awaitedGrant) {
      this.task = task;
      this.awaitedGrant = awaitedGrant;
    }

    @Override
    public void run() {
      progress.addQueuedTasks(-1);
      QueryException taskFailure = null;
      try {
        runTask();
      } catch (Throwable throwable) {
        taskFailure = QueryException.wrapFailure(throwable);
        BackgroundFailures.runAction(task::discard);
      }
      if (awaitedGrant != null) {
        var _ = awaitedGrant.thenAccept(MemoryGrant::close);
      }
      continuations.forEach(Runnable::run);
      endTask(taskFailure);
      resumeScan();
    }

    @Override
    public void addRun(RowRun run) {
      sink.addRun(run);
    }

    @Override
    public void addTasks(List<ColdTask> tasks) {
      continuations.add(() -> queueFirst(tasks));
    }

    @Override
    public void addTaskAfter(CompletableFuture<?> condition, ColdTask next) {
      continuations.add(() -> holdTask(condition, next));
    }

    @Override
    public @Nullable MemoryGrant takeGrant(long bytes) {
      memory.recordCacheMiss();
      CompletableFuture<MemoryGrant> request =
          awaitedGrant != null ? awaitedGrant : memory.requestGrant(bytes);
      awaitedGrant = null;
      if (!request.isDone()) {
        continuations.add(() -> awaitGrant(task, request));
        return null;
      } else if (request.isCompletedExceptionally()) {
        throw QueryException.wrapFailure(request.exceptionNow());
      }
      return request.resultNow();
    }

    private void runTask() {
      if (isClosed()) {
        task.discard();
      } else if (task.isDiskRead()) {
        progress.runReads(() -> {
          task.run(this);
          return task;
        });
      } else {
        progress.runReads(() -> {
          if (task instanceof StreamTask) {
            cancellation.runReads(() -> task.run(this));
          } else {
            cancellation.runLoads(ReadCancellation.LOAD_GRACE_PERIOD, () -> task.run(this));
          }
          return task;
        });
      }
    }
  }
}
