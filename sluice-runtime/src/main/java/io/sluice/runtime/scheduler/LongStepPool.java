package io.sluice.runtime.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps that cannot end within a quantum, so that they occupy no compute thread. Its
 * threads have a low priority, and the kernel preempts them for short queries. They number half the
 * compute threads, which leaves cores to the background threads (journal/large-values.md).
 *
 * <p>A task in this pool is in the state QUEUED without a run queue entry. It returns to the run
 * queue after a run without a long step, or when its group is expedited. Tenants take turns.
 */
final class LongStepPool implements AutoCloseable {
  private final ThreadMXBean threadClocks = ManagementFactory.getThreadMXBean();
  private final ThreadPoolExecutor executor;
  private final GarbagePacer pacer = new GarbagePacer();
  private final long quantumNanos;

  /** The tenants with waiting tasks, in the order in which they are served next. */
  @GuardedBy("this")
  private final LinkedHashMap<String, ArrayDeque<ScheduledTask>> tasksByTenant =
      new LinkedHashMap<>();

  LongStepPool(int computeThreadCount, long quantumNanos) {
    int threadCount = Math.ceilDiv(computeThreadCount, 2);
    this.quantumNanos = quantumNanos;
    this.executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            LongStepThread::new,
            new ThreadPoolExecutor.DiscardPolicy());
    // A thread that a background thread started would inherit its idle priority.
    executor.prestartAllCoreThreads();
  }

  /** Keeps the current task in its pool for another run, if it runs in one. */
  static void recordLongStep() {
    if (Thread.currentThread() instanceof LongStepThread thread) {
      thread.hasLongStep = true;
    }
  }

  /** Runs {@code task}, which has just yielded, once. */
  void submitTask(ScheduledTask task) {
    synchronized (this) {
      tasksByTenant.computeIfAbsent(task.group.getTenant(), _ -> new ArrayDeque<>()).add(task);
    }
    executor.execute(this::runNextTask);
    if (task.group.isExpedited()) {
      returnTasks(task.group);
    }
  }

  /** Moves the waiting tasks of {@code group} back to the run queue. */
  void returnTasks(ScheduledGroup group) {
    removeTasks(group).forEach(group.scheduler::enqueueTask);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private synchronized List<ScheduledTask> removeTasks(ScheduledGroup group) {
    ArrayDeque<ScheduledTask> tasks = tasksByTenant.get(group.getTenant());
    if (tasks == null) {
      return List.of();
    }
    List<ScheduledTask> removed = tasks.stream().filter(task -> task.group == group).toList();
    tasks.removeIf(task -> task.group == group);
    if (tasks.isEmpty()) {
      tasksByTenant.remove(group.getTenant());
    }
    return removed;
  }

  private synchronized @Nullable ScheduledTask takeNextTask() {
    Map.Entry<String, ArrayDeque<ScheduledTask>> tenant = tasksByTenant.pollFirstEntry();
    if (tenant == null) {
      return null;
    }
    if (tenant.getValue().size() > 1) {
      tasksByTenant.put(tenant.getKey(), tenant.getValue());
    }
    return tenant.getValue().remove();
  }

  private void runNextTask() {
    pacer.awaitFreeHeap();
    if (takeNextTask() instanceof ScheduledTask task) {
      LongStepThread thread = (LongStepThread) Thread.currentThread();
      thread.hasLongStep = false;
      long startCpuNanos = threadClocks.getCurrentThreadCpuTime();
      long startNanos = System.nanoTime();
      boolean requeue = task.runOnce(() -> System.nanoTime() - startNanos > quantumNanos);
      task.group.addCpuNanos(threadClocks.getCurrentThreadCpuTime() - startCpuNanos);
      if (requeue && thread.hasLongStep) {
        submitTask(task);
      } else if (requeue) {
        task.group.scheduler.enqueueTask(task);
      }
    }
  }

  private static final class LongStepThread extends Thread {
    boolean hasLongStep;

    LongStepThread(Runnable work) {
      super(work, "sluice-long-step");
      setDaemon(true);
    }

    @Override
    public void run() {
      KernelScheduling.lowerPriority();
      super.run();
    }
  }
}
