package io.sluice.runtime.io;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.BackgroundFailures;
import io.sluice.runtime.scheduler.KernelScheduling;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.scheduler.TaskGroup;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A fixed pool of threads for blocking operations, whose CPU time is charged to their queries.
 *
 * <p>Operations start in order of their query's priority level, and in order of arrival within a
 * level. Those without a query are last. Every eighth start takes the oldest operation of any
 * level, so none starves. An operation cannot be preempted, so those of long queries never occupy
 * the last quarter of the threads.
 *
 * <p>These threads give way to all others, so on busy cores they get little CPU time. Foreground
 * threads run the operations of light queries once one of those has waited too long. While low
 * priorities <em>starve</em>, they run those of all queries at once, by the same rules.
 *
 * <p>An operation that stays blocked is <em>detached</em>: a new thread takes its place in the
 * pool, and its own ends with it. So no file, lock or peer keeps the other operations from running.
 */
public final class ThreadPoolIoExecutor implements IoExecutor, AutoCloseable {
  private static final int AGING_INTERVAL = 8;
  private static final int LONG_QUERY_LEVEL = PriorityLevels.LOWEST - 1;

  /** One step of a merge takes as long as hundreds of reads, so these must not take turns. */
  private static final int BACKGROUND_LEVEL = PriorityLevels.COUNT;

  private static final int LAST_LIGHT_LEVEL = PriorityLevels.FIRST_BACKGROUND - 1;

  /** After this wait, the foreground threads take the operations of light queries. */
  private static final long MAX_LIGHT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** An operation that has used no CPU time for one such interval is detached. */
  private static final long BLOCKED_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A blocked operation may poll for its cancellation. */
  private static final long MAX_BLOCKED_CPU_NANOS = BLOCKED_INTERVAL_NANOS / 200;

  private static final int MAX_DETACHED_COUNT = 512;

  private record Request(
      @Nullable TaskGroup group, Runnable operation, int level, long sequence, long arrivalNanos) {}

  /** An operation that a thread is running. */
  private final class Run {
    final Request request;
    final boolean isForeground;
    final Thread thread = Thread.currentThread();

    /** The thread's CPU time at the previous check, or -1. Confined to the watchdog. */
    long checkedCpuNanos = -1;

    Run(Request request, boolean isForeground) {
      this.request = request;
      this.isForeground = isForeground;
    }

    void detach() {
      detachRun(this);
    }
  }

  /** The operation that a thread of any pool is running. */
  private static final ScopedValue<Run> CURRENT_RUN = ScopedValue.newInstance();

  private final ThreadMXBean threadClocks = ManagementFactory.getThreadMXBean();
  private final int threadCount;
  private final int maxLongCount;

  /** Long queries may occupy {@code threadCount} of these. */
  private final int foregroundThreadCount;

  private final DiskReadExecutor diskReads;

  /** Wakes one foreground thread, which then waits for the oldest light request to be overdue. */
  private final Semaphore foregroundSignal = new Semaphore(0);

  @GuardedBy("this")
  private final List<ArrayDeque<Request>> levels = new ArrayList<>();

  /** Wakes the watchdog, which has no timer while the pool is idle. */
  private final Semaphore watchdogSignal = new Semaphore(0);

  /** The runs that are not detached. */
  @GuardedBy("this")
  private final Set<Run> runs = new HashSet<>();

  @GuardedBy("this")
  private int detachedCount;

  @GuardedBy("this")
  private boolean isWatching;

  @GuardedBy("this")
  private int runningLongCount;

  @GuardedBy("this")
  private int foregroundLongCount;

  @GuardedBy("this")
  private BooleanSupplier starvationProbe = () -> false;

  /** The latest result of {@code starvationProbe}. */
  @GuardedBy("this")
  private boolean isStarved;

  @GuardedBy("this")
  private int idleCount;

  @GuardedBy("this")
  private long sequence;

  @GuardedBy("this")
  private long startCount;

  /** The foreground threads that wait for {@code foregroundSignal} and have not been given it. */
  @GuardedBy("this")
  private int parkedForegroundCount;

  /** Whether a foreground thread is about to check the age of the light requests. */
  @GuardedBy("this")
  private boolean isCheckPending;

  @GuardedBy("this")
  private boolean closed;

  /** Starts {@code threadCount} I/O threads. */
  public ThreadPoolIoExecutor(int threadCount) {
    this.threadCount = threadCount;
    diskReads = new DiskReadExecutor(threadCount);
    maxLongCount = Math.max(1, threadCount * 3 / 4);
    foregroundThreadCount = threadCount + Math.ceilDiv(threadCount, 4);
    for (int level = 0; level <= BACKGROUND_LEVEL; level++) {
      levels.add(new ArrayDeque<>());
    }
    for (int index = 0; index < threadCount; index++) {
      Thread.ofPlatform().name("sluice-io-" + index).daemon().start(() -> runOperations(false));
    }
    for (int index = 0; index < foregroundThreadCount; index++) {
      Thread.ofPlatform()
          .name("sluice-light-io-" + index)
          .daemon()
          .start(() -> runForegroundOperations(false));
    }
    Thread.ofPlatform().name("sluice-io-watchdog").daemon().start(this::watchRuns);
  }

  /** Detaches the operation of the calling thread, if it has one, before a wait that is long. */
  public static void detachCurrentOperation() {
    if (CURRENT_RUN.isBound()) {
      CURRENT_RUN.get().detach();
    }
  }

  /** Sets what tells, without blocking, whether threads of a low priority lack CPU time. */
  public synchronized void setStarvationProbe(BooleanSupplier probe) {
    starvationProbe = probe;
    diskReads.setStarvationProbe(probe);
  }

  @Override
  public synchronized void execute(@Nullable TaskGroup group, Runnable operation) {
    int level = group == null ? BACKGROUND_LEVEL : group.getPriority();
    if (group != null && group.isLight()) {
      level = Math.min(level, LAST_LIGHT_LEVEL);
    }
    levels.get(level).add(new Request(group, operation, level, sequence++, System.nanoTime()));
    updateStarvation();
    if (isStarved && level != BACKGROUND_LEVEL) {
      wakeForegroundThread();
    } else {
      notify();
      if (level <= LAST_LIGHT_LEVEL
          && idleCount < levels.stream().mapToInt(ArrayDeque::size).sum()) {
        scheduleCheck();
      }
    }
    if (!isWatching) {
      isWatching = true;
      watchdogSignal.release();
    }
  }

  @Override
  public void executeDiskRead(@Nullable TaskGroup group, Runnable operation) {
    diskReads.execute(group, operation);
  }

  @Override
  public int getThreadCount() {
    return threadCount;
  }

  /** Other threads get no help, since they would wait for threads of a lower priority. */
  @Override
  public synchronized int countAvailableThreads() {
    return CURRENT_RUN.isBound() && !isStarved && levels.stream().allMatch(ArrayDeque::isEmpty)
        ? 1 + idleCount
        : 1;
  }

  @Override
  public void runSteps(int stepCount, IntConsumer step) {
    ParallelSteps steps = new ParallelSteps(stepCount, step);
    for (int count = Math.min(stepCount, countAvailableThreads()); count > 1; count--) {
      execute(CURRENT_RUN.get().request.group(), steps::runQueuedSteps);
    }
    steps.runQueuedSteps();
    steps.awaitSteps();
  }

  /** Stops each thread after its current operation. Queued operations never run. */
  @Override
  public synchronized void close() {
    closed = true;
    diskReads.close();
    notifyAll();
    foregroundSignal.release(foregroundThreadCount);
    watchdogSignal.release();
  }

  private void runOperations(boolean inheritsPriority) {
    if (!inheritsPriority) {
      KernelScheduling.lowerPriority();
    }
    try {
      boolean open = true;
      while (open) {
        open = runOperation(takeRequest(), false);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private void runForegroundOperations(boolean inheritsPriority) {
    if (!inheritsPriority) {
      KernelScheduling.requestForegroundPriority();
    }
    try {
      boolean open = true;
      while (open) {
        open = runOperation(takeForegroundRequest(), true);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Returns false if the operation has been detached, or if {@code request} is null, which means
   * that the executor is closed.
   */
  private boolean runOperation(@Nullable Request request, boolean isForeground) {
    if (request == null) {
      return false;
    }
    Run run = new Run(request, isForeground);
    synchronized (this) {
      runs.add(run);
    }
    long startCpuNanos = threadClocks.getCurrentThreadCpuTime();
    try {
      ScopedValue.where(CURRENT_RUN, run)
          .run(() -> LongQueryIo.runOperation(request.group(), request.operation()));
    } catch (Throwable failure) {
      BackgroundFailures.recordFailure(
          "An I/O operation threw instead of reporting its failure", failure);
    }
    if (request.group() != null) {
      request.group().addCpuNanos(threadClocks.getCurrentThreadCpuTime() - startCpuNanos);
    }
    synchronized (this) {
      boolean isAttached = removeRun(run);
      detachedCount -= isAttached ? 0 : 1;
      return isAttached;
    }
  }

  /** Returns whether {@code run} had a place in the pool. */
  @GuardedBy("this")
  private boolean removeRun(Run run) {
    boolean isAttached = runs.remove(run);
    if (isAttached && run.request.level() >= LONG_QUERY_LEVEL) {
      if (run.isForeground) {
        foregroundLongCount--;
      } else {
        runningLongCount--;
        notify();
      }
    }
    return isAttached;
  }

  private synchronized void detachRun(Run run) {
    if (detachedCount < MAX_DETACHED_COUNT && removeRun(run)) {
      detachedCount++;
      boolean inheritsPriority = run.thread.equals(Thread.currentThread());
      Thread.ofPlatform()
          .name(run.thread.getName())
          .daemon()
          .start(
              run.isForeground
                  ? () -> runForegroundOperations(inheritsPriority)
                  : () -> runOperations(inheritsPriority));
    }
  }

  private void watchRuns() {
    while (true) {
      watchdogSignal.acquireUninterruptibly();
      LockSupport.parkNanos(BLOCKED_INTERVAL_NANOS);
      List<Run> watchedRuns;
      boolean hasQueue;
      synchronized (this) {
        if (closed) {
          return;
        }
        updateStarvation();
        watchedRuns = List.copyOf(runs);
        hasQueue = !levels.stream().allMatch(ArrayDeque::isEmpty);
        isWatching = hasQueue || !runs.isEmpty();
        watchdogSignal.release(isWatching ? 1 : 0);
      }
      for (Run run : watchedRuns) {
        if (isBlocked(run) && hasQueue) {
          run.detach();
        }
      }
    }
  }

  /** A thread that only waits for a core is runnable in Java code, and does not count. */
  private boolean isBlocked(Run run) {
    long previousCpuNanos = run.checkedCpuNanos;
    run.checkedCpuNanos = threadClocks.getThreadCpuTime(run.thread.threadId());
    return previousCpuNanos >= 0
        && run.checkedCpuNanos - previousCpuNanos < MAX_BLOCKED_CPU_NANOS
        && threadClocks.getThreadInfo(run.thread.threadId()) instanceof ThreadInfo info
        && (info.isInNative() || info.getThreadState() != Thread.State.RUNNABLE);
  }

  private synchronized @Nullable Request takeRequest() throws InterruptedException {
    while (!closed) {
      Request request =
          pollRequest(
              isStarved ? BACKGROUND_LEVEL : 0, BACKGROUND_LEVEL, runningLongCount < maxLongCount);
      if (request != null) {
        runningLongCount += request.level() >= LONG_QUERY_LEVEL ? 1 : 0;
        return request;
      }
      idleCount++;
      wait();
      idleCount--;
    }
    return null;
  }

  /**
   * Waits until a light request is overdue, and takes the one of the highest priority. During
   * starvation it takes that of any query. No local variable may refer to a request across a wait:
   * the thread would retain it after another has run it.
   */
  private @Nullable Request takeForegroundRequest() throws InterruptedException {
    boolean isChecking = false;
    while (true) {
      long delayNanos;
      synchronized (this) {
        isCheckPending &= !isChecking;
        if (closed) {
          return null;
        } else if (isStarved
            && pollRequest(0, PriorityLevels.LOWEST, foregroundLongCount < threadCount)
                instanceof Request request) {
          foregroundLongCount += request.level() >= LONG_QUERY_LEVEL ? 1 : 0;
          return request;
        }
        long waitNanos = measureLongestLightWait();
        if (waitNanos >= MAX_LIGHT_WAIT_NANOS) {
          scheduleCheck();
          return levels.get(listFirstLightRequests().getFirst().level()).remove();
        }
        if (waitNanos < 0 || isCheckPending) {
          parkedForegroundCount++;
          delayNanos = 0;
        } else {
          isCheckPending = true;
          delayNanos = MAX_LIGHT_WAIT_NANOS - waitNanos;
        }
      }
      if (delayNanos == 0) {
        foregroundSignal.acquire();
      } else {
        TimeUnit.NANOSECONDS.sleep(delayNanos);
      }
      isChecking = true;
    }
  }

  /** Returns the age of the oldest queued light request in nanoseconds, or -1 if there is none. */
  @GuardedBy("this")
  private long measureLongestLightWait() {
    long nowNanos = System.nanoTime();
    return listFirstLightRequests().stream()
        .mapToLong(request -> nowNanos - request.arrivalNanos())
        .max()
        .orElse(-1);
  }

  @GuardedBy("this")
  private List<Request> listFirstLightRequests() {
    return levels.subList(0, LAST_LIGHT_LEVEL + 1).stream()
        .filter(requests -> !requests.isEmpty())
        .map(ArrayDeque::getFirst)
        .toList();
  }

  @GuardedBy("this")
  private void scheduleCheck() {
    if (!isCheckPending && parkedForegroundCount > 0) {
      isCheckPending = true;
      wakeForegroundThread();
    }
  }

  @GuardedBy("this")
  private void wakeForegroundThread() {
    if (parkedForegroundCount > 0) {
      parkedForegroundCount--;
      foregroundSignal.release();
    }
  }

  /** A change moves the queued requests of queries between the two sets, so it wakes both. */
  @GuardedBy("this")
  private void updateStarvation() {
    if (starvationProbe.getAsBoolean() != isStarved) {
      isStarved = !isStarved;
      notifyAll();
      foregroundSignal.release(parkedForegroundCount);
      parkedForegroundCount = 0;
    }
  }

  /** Removes the next request of the levels from {@code firstLevel} to {@code lastLevel}. */
  @GuardedBy("this")
  private @Nullable Request pollRequest(int firstLevel, int lastLevel, boolean allowsLong) {
    boolean oldestFirst = startCount % AGING_INTERVAL == AGING_INTERVAL - 1;
    int levelCount = allowsLong ? lastLevel + 1 : LONG_QUERY_LEVEL;
    Request chosen = null;
    for (int level = firstLevel; level < levelCount; level++) {
      Request first = levels.get(level).peek();
      if (first != null
          && (chosen == null || (oldestFirst && first.sequence() < chosen.sequence()))) {
        chosen = first;
      }
    }
    if (chosen != null) {
      levels.get(chosen.level()).remove();
      startCount++;
    }
    return chosen;
  }
}
