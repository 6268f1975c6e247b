package io.sluice.runtime.io;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.scheduler.KernelScheduling;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.scheduler.TaskGroup;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A fixed pool of threads for blocking operations, whose CPU time is charged to their queries.
 *
 * <p>Operations start in order of their query's priority level, and in order of arrival within a
 * level. Every eighth start takes the oldest operation of any level, so none starves. An operation
 * cannot be preempted, so those of long queries never occupy the last quarter of the threads.
 */
public final class ThreadPoolIoExecutor implements IoExecutor, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPoolIoExecutor.class);
  private static final int AGING_INTERVAL = 8;
  private static final int LONG_QUERY_LEVEL = PriorityLevels.LOWEST - 1;

  private record Request(@Nullable TaskGroup group, Runnable operation, int level, long sequence) {}

  /** The operation that a thread of any pool is running. */
  private static final ScopedValue<Request> CURRENT_REQUEST = ScopedValue.newInstance();

  private final ThreadMXBean threadClocks = ManagementFactory.getThreadMXBean();
  private final int threadCount;
  private final int maxLongCount;

  @GuardedBy("this")
  private final List<ArrayDeque<Request>> levels = new ArrayList<>();

  @GuardedBy("this")
  private int runningLongCount;

  @GuardedBy("this")
  private int idleCount;

  @GuardedBy("this")
  private long sequence;

  @GuardedBy("this")
  private long startCount;

  @GuardedBy("this")
  private boolean closed;

  /** Starts {@code threadCount} I/O threads. */
  public ThreadPoolIoExecutor(int threadCount) {
    this.threadCount = threadCount;
    maxLongCount = Math.max(1, threadCount * 3 / 4);
    for (int level = 0; level < PriorityLevels.COUNT; level++) {
      levels.add(new ArrayDeque<>());
    }
    for (int index = 0; index < threadCount; index++) {
      Thread.ofPlatform().name("sluice-io-" + index).daemon().start(this::runOperations);
    }
  }

  @Override
  public synchronized void execute(@Nullable TaskGroup group, Runnable operation) {
    int level = group == null ? PriorityLevels.LOWEST : group.getPriority();
    levels.get(level).add(new Request(group, operation, level, sequence++));
    notify();
  }

  @Override
  public int getThreadCount() {
    return threadCount;
  }

  /** Other threads get no help, since they would wait for threads of a lower priority. */
  @Override
  public synchronized int countAvailableThreads() {
    return CURRENT_REQUEST.isBound() && levels.stream().allMatch(ArrayDeque::isEmpty)
        ? 1 + idleCount
        : 1;
  }

  @Override
  public void runSteps(int stepCount, IntConsumer step) {
    ParallelSteps steps = new ParallelSteps(stepCount, step);
    for (int count = Math.min(stepCount, countAvailableThreads()); count > 1; count--) {
      execute(CURRENT_REQUEST.get().group(), steps::runQueuedSteps);
    }
    steps.runQueuedSteps();
    steps.awaitSteps();
  }

  /** Stops each thread after its current operation. Queued operations never run. */
  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }

  private void runOperations() {
    KernelScheduling.lowerPriority();
    try {
      boolean open = true;
      while (open) {
        open = runNextOperation();
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean runNextOperation() throws InterruptedException {
    Request request = takeRequest();
    if (request == null) {
      return false;
    }
    long startCpuNanos = threadClocks.getCurrentThreadCpuTime();
    try {
      ScopedValue.where(CURRENT_REQUEST, request)
          .run(() -> LongQueryIo.runOperation(request.group(), request.operation()));
    } catch (Throwable failure) {
      LOGGER.error("An I/O operation threw instead of reporting its failure", failure);
    }
    if (request.group() != null) {
      request.group().addCpuNanos(threadClocks.getCurrentThreadCpuTime() - startCpuNanos);
    }
    if (request.level() >= LONG_QUERY_LEVEL) {
      synchronized (this) {
        runningLongCount--;
        notify();
      }
    }
    return true;
  }

  private synchronized @Nullable Request takeRequest() throws InterruptedException {
    while (!closed) {
      Request request = chooseRequest();
      if (request != null) {
        levels.get(request.level()).remove();
        runningLongCount += request.level() >= LONG_QUERY_LEVEL ? 1 : 0;
        startCount++;
        return request;
      }
      idleCount++;
      wait();
      idleCount--;
    }
    return null;
  }

  @GuardedBy("this")
  private @Nullable Request chooseRequest() {
    boolean oldestFirst = startCount % AGING_INTERVAL == AGING_INTERVAL - 1;
    int levelCount = runningLongCount < maxLongCount ? PriorityLevels.COUNT : LONG_QUERY_LEVEL;
    Request chosen = null;
    for (int level = 0; level < levelCount; level++) {
      Request first = levels.get(level).peek();
      if (first != null
          && (chosen == null || (oldestFirst && first.sequence() < chosen.sequence()))) {
        chosen = first;
      }
    }
    return chosen;
  }
}
