package io.sluice.runtime.io;

import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.scheduler.TaskGroup;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps the reads of long queries from delaying short queries (journal/cold-scan-isolation.md). */
public final class LongQueryIo {
  private static final int MAX_REQUEST_THREAD_COUNT = 128;

  /** A thread's stack and buffers take about 150 kB outside the heap. */
  private static final long HEAP_BYTES_PER_REQUEST_THREAD = 4 << 20;

  private static final int THREAD_TIMEOUT_SECONDS = 5;

  /** Bound during an operation of a long query. */
  private static final ScopedValue<TaskGroup> LONG_QUERY = ScopedValue.newInstance();

  /** Its threads inherit the low priority of the I/O threads that start them. */
  private static final Executor REQUEST_THREADS =
      createRequestThreads(Runtime.getRuntime().maxMemory());

  private LongQueryIo() {}

  /**
   * Starts a blocking request of the calling operation. That of a long query gets a platform
   * thread, because virtual threads have no priority of their own.
   */
  public static void startRequest(Runnable request) {
    if (LONG_QUERY.isBound()) {
      REQUEST_THREADS.execute(request);
    } else {
      Thread.startVirtualThread(request);
    }
  }

  static void runOperation(@Nullable TaskGroup group, Runnable operation) {
    if (group == null || group.getCpuNanos() < PriorityLevels.BACKGROUND_CPU_NANOS) {
      operation.run();
    } else {
      ScopedValue.where(LONG_QUERY, group).run(operation);
    }
  }

  /** Reuses idle platform threads. A request beyond their limit gets a virtual thread. */
  static Executor createRequestThreads(long heapBytes) {
    return new ThreadPoolExecutor(
        0,
        Math.clamp(heapBytes / HEAP_BYTES_PER_REQUEST_THREAD, 1, MAX_REQUEST_THREAD_COUNT),
        THREAD_TIMEOUT_SECONDS,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        Thread.ofPlatform().name("sluice-request-", 0).daemon().factory(),
        (request, _) -> Thread.startVirtualThread(request));
  }
}
