package io.sluice.runtime.io;

import io.sluice.runtime.scheduler.KernelScheduling;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.scheduler.TaskGroup;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The threads that read the local disk for queries. Their CPU time is charged to those queries.
 *
 * <p>Light queries have threads of their own at normal priority, so their reads wait neither for
 * decoding nor for those of heavy queries. They have more threads, and so most of the disk's queue.
 */
final class DiskReadExecutor implements AutoCloseable {
  /** A thread waits for the disk for most of a read that the kernel has not cached. */
  private static final int LIGHT_THREADS_PER_CORE = 2;

  /** An NVMe drive reaches its bandwidth at this queue depth. */
  private static final int MAX_LIGHT_THREAD_COUNT = 32;

  private static final int MAX_HEAVY_THREAD_COUNT = 8;

  /**
   * A read passes the earlier ones of the next lower priority level that have waited for less than
   * this.
   */
  private static final long LEVEL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final ThreadMXBean THREAD_CLOCKS = ManagementFactory.getThreadMXBean();

  private final ThreadPoolExecutor lightThreads;
  private final ThreadPoolExecutor heavyThreads;

  private record Request(@Nullable TaskGroup group, Runnable operation, long dueNanos)
      implements Runnable, Comparable<Request> {
    @Override
    public void run() {
      long startCpuNanos = THREAD_CLOCKS.getCurrentThreadCpuTime();
      operation.run();
      if (group != null) {
        group.addCpuNanos(THREAD_CLOCKS.getCurrentThreadCpuTime() - startCpuNanos);
      }
    }

    @Override
    public int compareTo(Request other) {
      return Long.signum(dueNanos - other.dueNanos);
    }
  }

  DiskReadExecutor(int coreCount) {
    lightThreads =
        startThreads(
            "sluice-disk-",
            Math.min(MAX_LIGHT_THREAD_COUNT, LIGHT_THREADS_PER_CORE * coreCount),
            () -> {});
    heavyThreads =
        startThreads(
            "sluice-heavy-disk-",
            Math.min(MAX_HEAVY_THREAD_COUNT, coreCount),
            KernelScheduling::lowerPriority);
  }

  void execute(@Nullable TaskGroup group, Runnable operation) {
    int level = group == null ? PriorityLevels.LOWEST : group.getPriority();
    boolean isLight = level < PriorityLevels.FIRST_BACKGROUND || (group != null && group.isLight());
    (isLight ? lightThreads : heavyThreads)
        .execute(new Request(group, operation, System.nanoTime() + level * LEVEL_DELAY_NANOS));
  }

  /** Stops the threads once the queued reads have run. Later ones never run. */
  @Override
  public void close() {
    lightThreads.shutdown();
    heavyThreads.shutdown();
  }

  private static ThreadPoolExecutor startThreads(
      String namePrefix, int threadCount, Runnable initializer) {
    ThreadFactory factory = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
    ThreadPoolExecutor threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            worker ->
                factory.newThread(() -> {
                  initializer.run();
                  worker.run();
                }),
            new ThreadPoolExecutor.DiscardPolicy());
    // A thread inherits the priority of the one that starts it.
    threads.prestartAllCoreThreads();
    return threads;
  }
}
