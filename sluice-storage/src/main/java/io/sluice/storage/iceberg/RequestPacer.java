package io.sluice.storage.iceberg;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Spaces the requests to one server at the rate that it has recently accepted, once it has
 * throttled one. They start in their order of arrival, retries first. A running request holds
 * nothing, so a slow one delays no other. Thread-safe.
 */
final class RequestPacer {
  private static final Duration MEASUREMENT_WINDOW = Duration.ofSeconds(2);

  /** A server whose quota is used up also refuses the first requests at a lower rate. */
  private static final Duration DECREASE_INTERVAL = Duration.ofSeconds(1);

  private static final double MIN_REQUESTS_PER_SECOND = 2;

  /** While a server accepts nothing, requests serve only to notice its return. */
  private static final double OUTAGE_REQUESTS_PER_SECOND = 1;

  private static final double DECREASE_FACTOR = 0.8;

  /** Each success adds this to the rate, which thus grows by 5% a second while requests wait. */
  private static final double PROBING_INCREMENT = 0.05;

  /**
   * A server shows a limit by throttling again within this time, and accepting requests in between.
   * A first refusal may follow idle time, whose few successes say nothing about a limit.
   */
  private static final Duration LIMIT_LIFETIME = Duration.ofSeconds(8);

  /** Without a known limit, the rate recovers quickly. */
  private static final double RECOVERY_INCREMENT = 2;

  /** While refusals do not depend on the rate, it falls only after this many in a row. */
  private static final int MIN_CONSECUTIVE_REFUSAL_COUNT = 8;

  private final LongSupplier clock;
  private final LongConsumer sleeper;

  /** At most one first attempt at a time queues for {@link #startLock}. */
  private final ReentrantLock firstAttemptLock = new ReentrantLock(true);

  private final ReentrantLock startLock = new ReentrantLock(true);

  @GuardedBy("this")
  private final Deque<Long> successNanos = new ArrayDeque<>();

  @GuardedBy("this")
  private int consecutiveRefusalCount;

  /**
   * The successes a second before the last decrease. A limit explains no refusal at a lower rate.
   */
  @GuardedBy("this")
  private double lastAcceptedRate;

  @GuardedBy("this")
  private long lastUnexplainedRefusalNanos;

  @GuardedBy("this")
  private double requestsPerSecond = Double.POSITIVE_INFINITY;

  @GuardedBy("this")
  private boolean hasLimit;

  @GuardedBy("this")
  private long lastDecreaseNanos;

  @GuardedBy("this")
  private long lastStartNanos;

  /** Creates a pacer whose {@code clock} and {@code sleeper} use nanoseconds. */
  RequestPacer(LongSupplier clock, LongConsumer sleeper) {
    this.clock = clock;
    this.sleeper = sleeper;
    this.lastStartNanos = clock.getAsLong();
    this.lastDecreaseNanos = lastStartNanos - LIMIT_LIFETIME.toNanos();
    this.lastUnexplainedRefusalNanos = lastDecreaseNanos;
  }

  /** Blocks until the first attempt of a request may start, and returns that time. */
  long awaitFirstAttempt() {
    firstAttemptLock.lock();
    try {
      awaitRetry();
      return clock.getAsLong();
    } finally {
      firstAttemptLock.unlock();
    }
  }

  /** Blocks until a further attempt may start. */
  void awaitRetry() {
    startLock.lock();
    try {
      for (long delayNanos = tryStart(); delayNanos > 0; delayNanos = tryStart()) {
        sleeper.accept(delayNanos);
      }
    } finally {
      startLock.unlock();
    }
  }

  synchronized void recordSuccess() {
    consecutiveRefusalCount = 0;
    removeOldSuccesses();
    successNanos.add(clock.getAsLong());
    requestsPerSecond += hasLimit && hasRecentDecrease() ? PROBING_INCREMENT : RECOVERY_INCREMENT;
  }

  /**
   * Lowers the rate, unless the last decrease had no effect yet at the attempt's {@code
   * startNanos}, or the server refuses a share of the requests at any rate.
   */
  synchronized void recordThrottling(long startNanos) {
    consecutiveRefusalCount++;
    if (startNanos - lastDecreaseNanos < DECREASE_INTERVAL.toNanos()) {
      return;
    }
    if (requestsPerSecond < lastAcceptedRate) {
      lastUnexplainedRefusalNanos = clock.getAsLong();
    }
    if (clock.getAsLong() - lastUnexplainedRefusalNanos >= LIMIT_LIFETIME.toNanos()
        || consecutiveRefusalCount >= MIN_CONSECUTIVE_REFUSAL_COUNT) {
      removeOldSuccesses();
      boolean hasAccepted =
          !successNanos.isEmpty() && successNanos.getLast() - lastDecreaseNanos > 0;
      double acceptedRate = (double) successNanos.size() / MEASUREMENT_WINDOW.toSeconds();
      requestsPerSecond =
          hasAccepted
              ? Math.max(
                  MIN_REQUESTS_PER_SECOND,
                  DECREASE_FACTOR * Math.min(requestsPerSecond, acceptedRate))
              : OUTAGE_REQUESTS_PER_SECOND;
      lastAcceptedRate = acceptedRate;
      hasLimit = hasAccepted && hasRecentDecrease();
      lastDecreaseNanos = clock.getAsLong();
    }
  }

  @GuardedBy("this")
  private boolean hasRecentDecrease() {
    return clock.getAsLong() - lastDecreaseNanos < LIMIT_LIFETIME.toNanos();
  }

  /** Returns the remaining delay in nanoseconds, and records a start if it is not positive. */
  private synchronized long tryStart() {
    long nowNanos = clock.getAsLong();
    long delayNanos =
        (long) (TimeUnit.SECONDS.toNanos(1) / requestsPerSecond) - (nowNanos - lastStartNanos);
    if (delayNanos <= 0) {
      lastStartNanos = nowNanos;
    }
    return delayNanos;
  }

  @GuardedBy("this")
  private void removeOldSuccesses() {
    while (!successNanos.isEmpty()
        && clock.getAsLong() - successNanos.getFirst() > MEASUREMENT_WINDOW.toNanos()) {
      successNanos.removeFirst();
    }
  }
}
