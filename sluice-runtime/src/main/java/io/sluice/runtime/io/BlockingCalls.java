package io.sluice.runtime.io;

import io.sluice.runtime.error.BackgroundFailures;
import java.lang.management.ManagementFactory;
import java.lang.management.MonitorInfo;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks that no thread holds a monitor while it reads a table's files or waits for another node.
 * The threads that need that monitor could neither be canceled nor time out.
 *
 * <p>The check runs only if assertions are enabled for this class. The JVM does not report the
 * monitors of virtual threads.
 */
public final class BlockingCalls {
  private static final boolean IS_ENABLED = BlockingCalls.class.desiredAssertionStatus();

  /** A stack determines its monitors, so each needs only one safepoint to list them. */
  private static final Set<Long> CHECKED_STACK_HASHES = ConcurrentHashMap.newKeySet();

  private BlockingCalls() {}

  /** Records a {@linkplain BackgroundFailures failure} if the calling thread holds a monitor. */
  public static void checkMonitors() {
    Thread thread = Thread.currentThread();
    if (!IS_ENABLED || thread.isVirtual() || !CHECKED_STACK_HASHES.add(hashStack())) {
      return;
    }
    MonitorInfo[] monitors =
        ManagementFactory.getThreadMXBean()
            .getThreadInfo(new long[] {thread.threadId()}, true, false)[0]
            .getLockedMonitors();
    if (monitors.length > 0) {
      BackgroundFailures.recordFailure(
          "A blocking call started under a lock",
          new IllegalStateException(
              "a blocking call holds the monitors of frames="
                  + Arrays.stream(monitors).map(MonitorInfo::getLockedStackFrame).toList()));
    }
  }

  /** Joins a future that may depend on storage or on another node. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    checkMonitors();
    return future.join();
  }

  private static long hashStack() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames
                .mapToLong(frame ->
                    Objects.hash(
                        frame.getClassName(), frame.getMethodName(), frame.getByteCodeIndex()))
                .reduce(0, (hash, frameHash) -> hash * 1_000_003 + frameHash));
  }
}
