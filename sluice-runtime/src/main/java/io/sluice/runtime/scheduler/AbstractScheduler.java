package io.sluice.runtime.scheduler;

import java.util.Map;

/** A scheduler over one {@link RunQueue}, whose monitor guards all scheduling state. */
abstract sealed class AbstractScheduler implements Scheduler
    permits ThreadPoolScheduler, SteppedScheduler {
  final RunQueue runQueue;
  private final int threadCount;

  AbstractScheduler(int threadCount, long quantumNanos) {
    if (threadCount < 1) {
      throw new IllegalArgumentException("thread_count=" + threadCount + " must be at least 1");
    }
    this.threadCount = threadCount;
    this.runQueue = new RunQueue(threadCount, quantumNanos);
  }

  @Override
  public final TaskGroup createGroup(String tenant) {
    return new ScheduledGroup(this, tenant);
  }

  @Override
  public final void setTenantWeights(Map<String, Double> weights) {
    weights.forEach((tenant, weight) -> {
      if (!(weight > 0)) {
        throw new IllegalArgumentException(
            "weight=" + weight + " of tenant=" + tenant + " must be positive");
      }
    });
    synchronized (runQueue) {
      runQueue.setTenantWeights(weights);
    }
  }

  @Override
  public final int getThreadCount() {
    return threadCount;
  }

  abstract int countIdleThreads();

  /** See {@link TaskGroup#tryStartLongStep}. */
  abstract boolean tryStartLongStep();

  /** Queues a task that has just left the idle state. */
  abstract void enqueueTask(ScheduledTask task);

  /** Returns the CPU time of the calling thread's current run of a task of {@code group}, or 0. */
  abstract long getCurrentRunNanos(ScheduledGroup group);

  /** Moves the queued tasks of {@code group} to the level that it has now. */
  abstract void requeueGroup(ScheduledGroup group);
}
