package io.sluice.runtime.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on two fixed sets of threads that share one {@link RunQueue}.
 *
 * <p>Foreground threads run the levels of short queries, and the floor of the others. Background
 * threads run the other levels on the cores that the foreground threads leave free. The kernel
 * treats those cores as idle, so a short query preempts a long one in the middle of a step, and
 * never waits for a timer tick behind it (journal/isolation.md).
 *
 * <p>A thread takes the queue's monitor once per turn, to charge the last task and take the next. A
 * thread without work joins a stack of idle threads and parks; each enqueued task unparks the most
 * recently idle one, whose caches are warmest. If none is idle, every running task of a lower level
 * sees its quantum end, and the first to return takes the new task.
 */
public final class ThreadPoolScheduler extends AbstractScheduler implements AutoCloseable {
  public static final long DEFAULT_QUANTUM_NANOS = 1_000_000;

  private static final int SHORT_QUERY_MASK = (1 << PriorityLevels.FIRST_BACKGROUND) - 1;

  /**
   * A background run that waits this long for a core starves, although the monitor saw no cause.
   */
  private static final long STARVATION_NANOS = 500_000_000;

  /**
   * After starvation, foreground threads run all levels until the wall clock reaches a multiple of
   * this period. The nodes of one machine thus resume together, and do not keep each other starved.
   */
  private static final long SUSPENSION_PERIOD_MILLIS = 10_000;

  /**
   * A turn takes as many tasks of a group as recently ran in this time. Runs of microseconds then
   * share one acquisition of the monitor, and do not contend for their query's state.
   */
  private static final long BURST_NANOS = 50_000;

  private static final int MAX_BURST_LENGTH = 32;

  /** While readings of the clock are this close, only every fourth step reads it. */
  private static final long SHORT_STEP_NANOS = 10_000;

  /**
   * Linux passes over a thread that has exceeded its share, even for one of idle priority, and
   * reconsiders only at the next timer tick. Background threads ask it to do so at this interval.
   */
  private static final long KERNEL_YIELD_INTERVAL_NANOS = 100_000;

  private static final long NOT_SUSPENDED = -1;

  private final long quantumNanos;
  private final LongSupplier wallClockMillis;
  private final CpuContentionMonitor contention = new CpuContentionMonitor();
  private final List<ComputeThread> threads = new ArrayList<>();
  private final LongStepPool longSteps;

  @GuardedBy("runQueue")
  private final ArrayDeque<ComputeThread> idleForegroundThreads = new ArrayDeque<>();

  @GuardedBy("runQueue")
  private final ArrayDeque<ComputeThread> idleBackgroundThreads = new ArrayDeque<>();

  /** The levels of the foreground threads. All others belong to the background threads. */
  @GuardedBy("runQueue")
  private int foregroundMask = SHORT_QUERY_MASK;

  /** Written under the monitor of {@code runQueue}. */
  private volatile long suspendedPeriodIndex = NOT_SUSPENDED;

  private volatile boolean closed;

  /** Starts the compute threads, of which {@code threadCount} run at a time. */
  public ThreadPoolScheduler(int threadCount) {
    this(threadCount, DEFAULT_QUANTUM_NANOS);
  }

  public ThreadPoolScheduler(int threadCount, long quantumNanos) {
    this(threadCount, quantumNanos, System::currentTimeMillis);
  }

  ThreadPoolScheduler(int threadCount, long quantumNanos, LongSupplier wallClockMillis) {
    super(threadCount, quantumNanos);
    this.wallClockMillis = wallClockMillis;
    this.quantumNanos = quantumNanos;
    this.longSteps = new LongStepPool(threadCount, quantumNanos);
    for (int index = 0; index < threadCount; index++) {
      threads.add(new ForegroundThread(index));
      threads.add(new BackgroundThread(index));
    }
    threads.forEach(Thread::start);
    contention.startSampling();
  }

  /** Stops each thread after its current run. Queued tasks never run. */
  @Override
  public void close() {
    closed = true;
    contention.close();
    longSteps.close();
    threads.forEach(LockSupport::unpark);
  }

  /** Returns whether threads of a low priority lack CPU time for other reasons than queries. */
  public boolean isStarved() {
    long periodIndex = suspendedPeriodIndex;
    return contention.isContended()
        || (periodIndex != NOT_SUSPENDED && periodIndex == getPeriodIndex());
  }

  @Override
  public RunTimes measureRunTimes() {
    long elapsedNanos = 0;
    long cpuNanos = 0;
    for (ComputeThread thread : threads) {
      if (thread instanceof ForegroundThread foreground) {
        elapsedNanos += foreground.totalRunNanos.getOpaque();
        cpuNanos += thread.threadClocks.getThreadCpuTime(thread.threadId());
      }
    }
    return new RunTimes(elapsedNanos, cpuNanos);
  }

  @Override
  public int countIdleThreads() {
    synchronized (runQueue) {
      return idleForegroundThreads.size();
    }
  }

  @Override
  boolean tryStartLongStep() {
    if (Thread.currentThread() instanceof ComputeThread thread) {
      thread.hasLongStepRequest = true;
      return false;
    }
    LongStepPool.recordLongStep();
    return true;
  }

  @Override
  long getCurrentRunNanos(ScheduledGroup group) {
    return Thread.currentThread() instanceof ComputeThread thread && thread.runsGroup(group)
        ? thread.meter.measureCpuNanos(System.nanoTime())
        : 0;
  }

  @Override
  void enqueueTask(ScheduledTask task) {
    if (Thread.currentThread() instanceof ComputeThread thread && thread.runsGroup(task.group)) {
      thread.wokenTasks.add(task);
      return;
    }
    ComputeThread idleThread;
    synchronized (runQueue) {
      idleThread = addTask(task);
    }
    wakeThread(idleThread);
  }

  /** Queues {@code task}, and removes an idle thread for it if there is one. */
  @GuardedBy("runQueue")
  private @Nullable ComputeThread addTask(ScheduledTask task) {
    updateForegroundMask();
    int level = runQueue.addTask(task);
    return (foregroundMask & (1 << level)) != 0 ? claimForegroundThread() : claimBackgroundThread();
  }

  @Override
  void requeueGroup(ScheduledGroup group) {
    longSteps.returnTasks(group);
    ComputeThread idleThread;
    synchronized (runQueue) {
      runQueue.requeueGroup(group);
      idleThread = claimForegroundThread();
    }
    wakeThread(idleThread);
  }

  /** Gives all levels to the foreground threads for the rest of the current period. */
  private void suspendBackgroundThreads() {
    synchronized (runQueue) {
      suspendedPeriodIndex = getPeriodIndex();
    }
  }

  /**
   * Moves the background levels between the two sets, and wakes the set that receives them. An
   * overload runs in the foreground, because a switch between the sets for each short query costs
   * throughput (journal/overload.md).
   */
  @GuardedBy("runQueue")
  private void updateForegroundMask() {
    if (suspendedPeriodIndex != NOT_SUSPENDED && suspendedPeriodIndex != getPeriodIndex()) {
      suspendedPeriodIndex = NOT_SUSPENDED;
    }
    int mask =
        isStarved() || runQueue.isOverloaded() ? PriorityLevels.ALL_LEVELS_MASK : SHORT_QUERY_MASK;
    if (mask != foregroundMask) {
      foregroundMask = mask;
      ArrayDeque<ComputeThread> idleThreads =
          mask == SHORT_QUERY_MASK ? idleBackgroundThreads : idleForegroundThreads;
      while (!idleThreads.isEmpty()) {
        wakeThread(idleThreads.pollLast());
      }
    }
  }

  private long getPeriodIndex() {
    return wallClockMillis.getAsLong() / SUSPENSION_PERIOD_MILLIS;
  }

  /** Removes an idle foreground thread if there is a task for it. */
  @GuardedBy("runQueue")
  private @Nullable ComputeThread claimForegroundThread() {
    return runQueue.hasTasks(foregroundMask) ? idleForegroundThreads.pollLast() : null;
  }

  /** Removes an idle background thread if there are a task and a core for it. */
  @GuardedBy("runQueue")
  private @Nullable ComputeThread claimBackgroundThread() {
    return runQueue.hasTasks(~foregroundMask) && countActiveThreads() < getThreadCount()
        ? idleBackgroundThreads.pollLast()
        : null;
  }

  @GuardedBy("runQueue")
  private int countActiveThreads() {
    return 2 * getThreadCount() - idleForegroundThreads.size() - idleBackgroundThreads.size();
  }

  private static void wakeThread(@Nullable ComputeThread thread) {
    if (thread != null) {
      thread.idle = false;
      LockSupport.unpark(thread);
    }
  }

  private abstract class ComputeThread extends Thread implements Quantum {
    final RunQueue.Turn turn = new RunQueue.Turn();

    /** The tasks that the current step has woken in its own group, which are queued together. */
    final List<ScheduledTask> wokenTasks = new ArrayList<>();

    final ThreadMXBean threadClocks = ManagementFactory.getThreadMXBean();
    final RunMeter meter = new RunMeter(threadClocks::getCurrentThreadCpuTime);
    volatile boolean idle;

    /** Whether the running task has asked to continue in the {@link LongStepPool}. */
    boolean hasLongStepRequest;

    private final List<ComputeThread> claimedThreads = new ArrayList<>();
    private long lastClockNanos;
    private int untimedStepCount;
    private long deadlineNanos;
    private int runCount;

    ComputeThread(String name) {
      super(name);
      setDaemon(true);
    }

    /**
     * Starts a turn or marks this thread idle. Returns a thread of the other set that must wake,
     * because a task has changed its level or a core has become free.
     */
    @GuardedBy("runQueue")
    abstract @Nullable ComputeThread startTurn();

    abstract void handleRunEnd(long elapsedNanos, long cpuNanos);

    @Override
    public long takeDescheduledNanos() {
      return meter.takeDescheduledNanos(System.nanoTime());
    }

    @Override
    public boolean shouldYield() {
      flushWokenTasks();
      if (hasLongStepRequest || runQueue.isPreempted(turn)) {
        return true;
      } else if (--untimedStepCount >= 0) {
        return false;
      }
      long nanos = System.nanoTime();
      boolean hasExpired = nanos - deadlineNanos > 0;
      untimedStepCount = !hasExpired && nanos - lastClockNanos < SHORT_STEP_NANOS ? 3 : 0;
      lastClockNanos = nanos;
      handleClockReading(nanos);
      return hasExpired;
    }

    /** Called between two steps, whenever {@link #shouldYield} has read the clock. */
    void handleClockReading(long nanos) {}

    boolean runsGroup(ScheduledGroup group) {
      return turn.task != null && turn.task.group == group;
    }

    private void flushWokenTasks() {
      if (wokenTasks.isEmpty()) {
        return;
      }
      synchronized (runQueue) {
        for (ScheduledTask task : wokenTasks) {
          ComputeThread idleThread = addTask(task);
          if (idleThread != null) {
            claimedThreads.add(idleThread);
          }
        }
      }
      wokenTasks.clear();
      claimedThreads.forEach(ThreadPoolScheduler::wakeThread);
      claimedThreads.clear();
    }

    @Override
    public void run() {
      long cpuNanos = 0;
      boolean requeue = false;
      while (!closed) {
        ScheduledTask task = exchangeTask(cpuNanos, requeue);
        if (task == null) {
          while (idle && !closed) {
            LockSupport.park(this);
          }
          continue;
        }
        long startNanos = System.nanoTime();
        meter.startRun(startNanos);
        lastClockNanos = startNanos;
        untimedStepCount = 0;
        deadlineNanos =
            startNanos
                + (turn.followers.isEmpty()
                    ? quantumNanos * turn.countQuanta()
                    : Math.min(quantumNanos, 2 * BURST_NANOS));
        requeue = runTask(task);
        runFollowers();
        flushWokenTasks();
        long endNanos = System.nanoTime();
        cpuNanos = meter.finishRun(endNanos);
        handleRunEnd(endNanos - startNanos, cpuNanos);
      }
    }

    /** Runs {@code task} once, and returns whether it belongs in the run queue again. */
    private boolean runTask(ScheduledTask task) {
      boolean isRunnable = task.runOnce(this);
      boolean needsLongStep = isRunnable && hasLongStepRequest;
      hasLongStepRequest = false;
      if (needsLongStep) {
        longSteps.submitTask(task);
      }
      return isRunnable && !needsLongStep;
    }

    private void runFollowers() {
      for (runCount = 1; !turn.followers.isEmpty() && !shouldYield(); runCount++) {
        ScheduledTask task = turn.followers.remove();
        if (runTask(task)) {
          wokenTasks.add(task);
        }
      }
      wokenTasks.addAll(turn.followers);
      turn.followers.clear();
    }

    /** Ends the current turn, if any, and returns the next task or marks this thread idle. */
    private @Nullable ScheduledTask exchangeTask(long cpuNanos, boolean requeue) {
      ComputeThread idleThread;
      synchronized (runQueue) {
        if (turn.task != null) {
          turn.task.group.burstLength =
              Math.clamp(BURST_NANOS * runCount / (cpuNanos + 1), 1, MAX_BURST_LENGTH);
          runQueue.finishTurn(turn, cpuNanos, requeue);
        }
        idleThread = startTurn();
        runQueue.publishMask();
      }
      wakeThread(idleThread);
      return turn.task;
    }
  }

  private final class ForegroundThread extends ComputeThread {
    private final AtomicLong totalRunNanos = new AtomicLong();

    ForegroundThread(int index) {
      super("sluice-compute-" + index);
    }

    @Override
    public void run() {
      KernelScheduling.requestForegroundPriority();
      super.run();
    }

    @Override
    @GuardedBy("runQueue")
    @Nullable ComputeThread startTurn() {
      updateForegroundMask();
      if (runQueue.hasTasks(foregroundMask)) {
        runQueue.startTurn(turn, PriorityLevels.ALL_LEVELS_MASK);
      } else {
        idle = true;
        idleForegroundThreads.addLast(this);
      }
      return claimBackgroundThread();
    }

    @Override
    void handleRunEnd(long elapsedNanos, long cpuNanos) {
      totalRunNanos.setOpaque(totalRunNanos.getPlain() + elapsedNanos);
    }
  }

  private final class BackgroundThread extends ComputeThread {
    private boolean wasPreempted;
    private long lastKernelYieldNanos;

    BackgroundThread(int index) {
      super("sluice-background-" + index);
    }

    @Override
    public void run() {
      KernelScheduling.requestIdlePriority();
      super.run();
    }

    @Override
    @GuardedBy("runQueue")
    @Nullable ComputeThread startTurn() {
      updateForegroundMask();
      // Parking for every short query would leave cores idle until the next wake-up.
      boolean lacksCore = wasPreempted && countActiveThreads() > getThreadCount();
      if (runQueue.hasTasks(~foregroundMask) && !lacksCore) {
        runQueue.startTurn(turn, ~foregroundMask);
      } else {
        idle = true;
        idleBackgroundThreads.addLast(this);
      }
      return claimForegroundThread();
    }

    @Override
    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the yield.
    void handleClockReading(long nanos) {
      // A yield forfeits the time slice, and with it most of the share of a mere nice value.
      if (nanos - lastKernelYieldNanos > KERNEL_YIELD_INTERVAL_NANOS
          && KernelScheduling.usesIdlePriority()) {
        lastKernelYieldNanos = nanos;
        Thread.yield();
      }
    }

    @Override
    void handleRunEnd(long elapsedNanos, long cpuNanos) {
      wasPreempted = elapsedNanos - cpuNanos > quantumNanos;
      if (elapsedNanos - cpuNanos > STARVATION_NANOS) {
        suspendBackgroundThreads();
      }
    }
  }
}
