package io.sluice.runtime.io;

import io.sluice.runtime.error.BackgroundFailures;
import io.sluice.runtime.scheduler.KernelScheduling;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.scheduler.TaskGroup;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that read the local disk for queries. Their CPU time is charged to those queries.
 *
 * <p>Light queries have threads of their own at normal priority, so their reads wait neither for
 * decoding nor for those of heavy queries. They have more threads, and so most of the disk's queue.
 * While low priorities starve, those threads read for all queries.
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

  private volatile BooleanSupplier starvationProbe = () -> false;

  private record Request(@Nullable TaskGroup group, Runnable operation, long dueNanos)
      implements Runnable, Comparable<Request> {
    @Override
    public void run() {
      ReadThread thread = (ReadThread) Thread.currentThread();
      for (Request request = this; request != null; request = thread.pollNextRequest()) {
        request.runOperation();
      }
    }

    private void runOperation() {
      long startCpuNanos = THREAD_CLOCKS.getCurrentThreadCpuTime();
      try {
        operation.run();
      } catch (Throwable failure) {
        BackgroundFailures.recordFailure(
            "A disk read threw instead of reporting its failure", failure);
      }
      if (group != null) {
        group.addCpuNanos(THREAD_CLOCKS.getCurrentThreadCpuTime() - startCpuNanos);
      }
    }

    @Override
    public int compareTo(Request other) {
      return Long.signum(dueNanos - other.dueNanos);
    }
  }

  /** Runs the read that its last one has submitted, instead of waking another thread for it. */
  private static final class ReadThread extends Thread {
    private final BlockingQueue<Runnable> queue;
    private @Nullable Request nextRequest;

    ReadThread(String name, BlockingQueue<Runnable> queue, Runnable body) {
      super(body, name);
      this.queue = queue;
      setDaemon(true);
    }

    /** Takes {@code request}, unless it is for other threads or would pass a queued one. */
    @SuppressWarnings("ReferenceEquality")
    boolean tryRunNext(Request request, BlockingQueue<Runnable> targetQueue) {
      if (targetQueue != queue || nextRequest != null || !queue.isEmpty()) {
        return false;
      }
      nextRequest = request;
      return true;
    }

    @Nullable Request pollNextRequest() {
      Request request = nextRequest;
      nextRequest = null;
      return request;
    }
  }

  DiskReadExecutor(int coreCount) {
    lightThreads =
        startThreads(
            "sluice-disk-",
            Math.min(MAX_LIGHT_THREAD_COUNT, LIGHT_THREADS_PER_CORE * coreCount),
            KernelScheduling::requestForegroundPriority);
    heavyThreads =
        startThreads(
            "sluice-heavy-disk-",
            Math.min(MAX_HEAVY_THREAD_COUNT, coreCount),
            KernelScheduling::lowerPriority);
  }

  void setStarvationProbe(BooleanSupplier probe) {
    starvationProbe = probe;
  }

  void execute(@Nullable TaskGroup group, Runnable operation) {
    int level = group == null ? PriorityLevels.LOWEST : group.getPriority();
    boolean isLight = level < PriorityLevels.FIRST_BACKGROUND || (group != null && group.isLight());
    ThreadPoolExecutor threads =
        isLight || (group != null && starvationProbe.getAsBoolean()) ? lightThreads : heavyThreads;
    Request request = new Request(group, operation, System.nanoTime() + level * LEVEL_DELAY_NANOS);
    if (!(Thread.currentThread() instanceof ReadThread thread
        && thread.tryRunNext(request, threads.getQueue()))) {
      threads.execute(request);
    }
  }

  /** Stops the threads once the queued reads have run. Later ones never run. */
  @Override
  public void close() {
    lightThreads.shutdown();
    heavyThreads.shutdown();
  }

  private static ThreadPoolExecutor startThreads(
      String namePrefix, int threadCount, Runnable initializer) {
    AtomicInteger nextIndex = new AtomicInteger();
    BlockingQueue<Runnable> queue = new PriorityBlockingQueue<>();
    ThreadPoolExecutor threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            queue,
            worker ->
                new ReadThread(
                    namePrefix + nextIndex.getAndIncrement(),
                    queue,
                    () -> {
                      initializer.run();
                      worker.run();
                    }),
            new ThreadPoolExecutor.DiscardPolicy());
    // A thread inherits the priority of the one that starts it.
    threads.prestartAllCoreThreads();
    return threads;
  }
}
