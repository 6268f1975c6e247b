package io.sluice.runtime.io;

import com.sun.management.ThreadMXBean;
import io.sluice.runtime.error.BackgroundFailures;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks that a message handler or timer does only a few milliseconds of work. Heartbeats,
 * cancellations and credit wait for the thread that runs it.
 *
 * <p>Elapsed time depends on the machine's load, and CPU time on the JIT, so work is counted in
 * allocated bytes. A far wider limit on CPU time catches loops that allocate nothing. The check
 * runs only if the system property {@value #PROPERTY} is true.
 */
public final class HandlerBudget {
  public static final String PROPERTY = "sluice.check.handlers";

  /** Compiled code allocates this much in 3 ms if it copies arrays, and in 20 ms with streams. */
  static final long MAX_ALLOCATED_BYTES = 16 << 20;

  static final long MAX_CPU_NANOS = 1_000_000_000;

  /** A decoder copies its message. */
  private static final int BYTES_PER_MESSAGE_BYTE = 2;

  /** A handler's first run also loads classes and links lambdas. */
  private static final long BYTES_PER_CLASS = 256 << 10;

  private static final long CPU_NANOS_PER_CLASS = 5_000_000;
  private static final boolean IS_ENABLED = Boolean.getBoolean(PROPERTY);

  /** The handlers that have exceeded the CPU time once, which a pause of the host can explain. */
  private static final Set<Object> SLOW_HANDLERS = ConcurrentHashMap.newKeySet();

  private static final class Meters {
    static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final ClassLoadingMXBean CLASSES = ManagementFactory.getClassLoadingMXBean();
  }

  private HandlerBudget() {}

  /** Runs {@code action}, and records a {@linkplain BackgroundFailures failure} if it is costly. */
  public static void runAction(Runnable action) {
    runHandler(action.getClass(), 0, action);
  }

  /** The same for the decoder and the handler of a message with {@code messageBytes}. */
  public static void runHandler(Class<?> handlerClass, int messageBytes, Runnable action) {
    if (IS_ENABLED) {
      measureHandler(handlerClass, messageBytes, action);
    } else {
      action.run();
    }
  }

  static void measureHandler(Class<?> handlerClass, int messageBytes, Runnable action) {
    long startClassCount = Meters.CLASSES.getTotalLoadedClassCount();
    long startBytes = Meters.THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = Meters.THREADS.getCurrentThreadCpuTime();
    action.run();
    long cpuNanos = Meters.THREADS.getCurrentThreadCpuTime() - startNanos;
    long allocatedBytes = Meters.THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    long classCount = Meters.CLASSES.getTotalLoadedClassCount() - startClassCount;

    long limitBytes =
        MAX_ALLOCATED_BYTES
            + (long) BYTES_PER_MESSAGE_BYTE * messageBytes
            + BYTES_PER_CLASS * classCount;
    long limitNanos = MAX_CPU_NANOS + CPU_NANOS_PER_CLASS * classCount;
    if (allocatedBytes > limitBytes
        || (cpuNanos > limitNanos && !SLOW_HANDLERS.add(handlerClass))) {
      BackgroundFailures.recordFailure(
          "A handler exceeded its budget",
          new IllegalStateException(
              "handler=%s took allocated_bytes=%d of limit_bytes=%d and cpu_nanos=%d of limit_nanos=%d; move its work off the event loop"
                  .formatted(
                      handlerClass.getName(), allocatedBytes, limitBytes, cpuNanos, limitNanos)));
    }
  }
}
