package io.sluice.storage.catalog;

import io.sluice.runtime.error.BackgroundFailures;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Runs the reads of all {@link StatisticsVerifier}s of a catalog, and bounds their cost.
 * Thread-safe.
 */
final class VerificationScheduler {
  /** Bounds the memory of the reads for which refreshes wait. */
  private static final int THREAD_COUNT = 4;

  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(3);

  /** Takes a small part of the time within which a change must become visible. */
  private static final Duration REFRESH_TIMEOUT = Duration.ofMillis(250);

  /** A background read is followed by a pause of this multiple of its CPU time. */
  private static final int PAUSE_FACTOR = 15;

  private static final ThreadMXBean THREAD_CLOCKS = ManagementFactory.getThreadMXBean();
  private static final Duration MAX_PAUSE = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Decoding never yields the carrier of a virtual thread, which refreshes need. */
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("sluice-verifier-", 0).factory());

  private volatile Duration timeout = STARTUP_TIMEOUT;
  private volatile boolean isStopped;
  private volatile LongPredicate decodedPartIds = _ -> false;

  VerificationScheduler() {
    executor.allowCoreThreadTimeOut(true);
  }

  /**
   * Runs {@code reads}, and waits for them up to a timeout. Those that have not started by then
   * never do.
   */
  void awaitReads(List<Runnable> reads) {
    CountDownLatch end = new CountDownLatch(reads.size());
    List<Runnable> tasks =
        reads.stream()
            .<Runnable>map(read ->
                () -> {
                  BackgroundFailures.runAction(read);
                  end.countDown();
                })
            .toList();
    tasks.forEach(executor::execute);
    try {
      if (!end.await(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        tasks.forEach(executor::remove);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Ends the startup, and reads the remaining files of {@code verifiers} in turn, until stopped.
   */
  void startBackgroundReads(Supplier<List<StatisticsVerifier>> verifiers) {
    timeout = REFRESH_TIMEOUT;
    Thread.ofPlatform()
        .daemon()
        .name("sluice-background-verifier")
        .start(() -> {
          while (!isStopped) {
            if (!readInTurn(verifiers.get())) {
              LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
          }
        });
  }

  /** See {@link Catalog#trustDecodedParts}. */
  void trustDecodedParts(LongPredicate partIds) {
    decodedPartIds = partIds;
  }

  boolean isDecodedPart(long partId) {
    return decodedPartIds.test(partId);
  }

  void stopBackgroundReads() {
    isStopped = true;
  }

  /** Reads one file of each of {@code verifiers}, and returns whether any had one. */
  private boolean readInTurn(List<StatisticsVerifier> verifiers) {
    boolean hasRead = false;
    long startNanos = THREAD_CLOCKS.getCurrentThreadCpuTime();
    for (StatisticsVerifier verifier : verifiers) {
      if (!isStopped && verifier.takeNextRead() instanceof Runnable read) {
        BackgroundFailures.runAction(read);
        LockSupport.parkNanos(
            Math.min(
                MAX_PAUSE.toNanos(),
                PAUSE_FACTOR * (THREAD_CLOCKS.getCurrentThreadCpuTime() - startNanos)));
        startNanos = THREAD_CLOCKS.getCurrentThreadCpuTime();
        hasRead = true;
      }
    }
    return hasRead;
  }
}
