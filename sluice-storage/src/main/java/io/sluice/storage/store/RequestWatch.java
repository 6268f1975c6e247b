package io.sluice.storage.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Aborts the slow attempts of one read, which then continues on a new connection from the byte that
 * it has reached. So no byte is requested twice, and a saturated link gets no further load.
 * Thread-safe.
 */
final class RequestWatch {
  /** A reply is slow if it takes this multiple of the usual time. */
  private static final int SLOW_FACTOR = 8;

  private static final long MIN_LATE_NANOS = Duration.ofMillis(500).toNanos();

  /** The interval of the first check of a body. Each abort multiplies all intervals. */
  private static final long BODY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int BACKOFF_FACTOR = 4;

  private static final ScopedValue<RequestWatch> CURRENT = ScopedValue.newInstance();
  private static final ScheduledThreadPoolExecutor TIMER = createTimer();

  private final UsualTimes usualTimes;
  private final long byteCount;
  private volatile long receivedBytes;

  @GuardedBy("this")
  private Runnable abortAction = () -> {};

  @GuardedBy("this")
  private @Nullable Future<?> check;

  @GuardedBy("this")
  private long attemptStartNanos;

  @GuardedBy("this")
  private long bodyStartNanos;

  @GuardedBy("this")
  private long bodyStartBytes;

  @GuardedBy("this")
  private long intervalFactor = 1;

  @GuardedBy("this")
  private boolean hasAborted;

  RequestWatch(UsualTimes usualTimes, long byteCount) {
    this.usualTimes = usualTimes;
    this.byteCount = byteCount;
  }

  /** Runs {@code request}, which returns when a reply's headers have arrived. */
  <T> T awaitReply(Supplier<T> request) {
    T reply = ScopedValue.where(CURRENT, this).call(request::get);
    synchronized (this) {
      bodyStartNanos = System.nanoTime();
      bodyStartBytes = receivedBytes;
      usualTimes.recordFirstByte(bodyStartNanos - attemptStartNanos);
      scheduleBodyCheck();
    }
    return reply;
  }

  /** Starts to watch an attempt of the calling thread, if that is in {@link #awaitReply}. */
  static void startAttempt(Runnable abortAction) {
    if (CURRENT.isBound()) {
      CURRENT.get().watchAttempt(abortAction);
    }
  }

  /** Ends the calling thread's failed attempt, and returns whether this class has aborted it. */
  static boolean finishFailedAttempt() {
    return CURRENT.isBound() && CURRENT.get().finishAttempt();
  }

  /** Stops watching, and returns whether the attempt was aborted. */
  synchronized boolean finishAttempt() {
    usualTimes.recordBody(receivedBytes - bodyStartBytes, System.nanoTime() - bodyStartNanos);
    bodyStartBytes = receivedBytes;
    replaceCheck(null);
    abortAction = () -> {};
    boolean wasAborted = hasAborted;
    hasAborted = false;
    return wasAborted;
  }

  /** Called only by the reading thread. */
  void recordBytes(long totalBytes) {
    receivedBytes = totalBytes;
  }

  private synchronized void watchAttempt(Runnable action) {
    abortAction = action;
    attemptStartNanos = System.nanoTime();
    long lateNanos =
        Math.max(MIN_LATE_NANOS, (long) (SLOW_FACTOR * usualTimes.getFirstByteNanos()));
    replaceCheck(
        TIMER.schedule(
            () -> abortAttempt(action), intervalFactor * lateNanos, TimeUnit.NANOSECONDS));
  }

  /** A slow body is aborted if it needs longer than another interval at the rate of the last. */
  @GuardedBy("this")
  private void scheduleBodyCheck() {
    Runnable action = abortAction;
    long startBytes = receivedBytes;
    replaceCheck(
        TIMER.schedule(
            () -> checkBody(action, startBytes),
            intervalFactor * BODY_NANOS,
            TimeUnit.NANOSECONDS));
  }

  private synchronized void checkBody(Runnable action, long startBytes) {
    long intervalBytes = receivedBytes - startBytes;
    double usualNanos = (double) intervalBytes * usualTimes.getNanosPerByte();
    if (intervalBytes < byteCount - receivedBytes
        && SLOW_FACTOR * usualNanos < (double) (intervalFactor * BODY_NANOS)) {
      abortAttempt(action);
    } else if (action == abortAction) {
      scheduleBodyCheck();
    }
  }

  private synchronized void abortAttempt(Runnable action) {
    if (action == abortAction) {
      hasAborted = true;
      intervalFactor *= BACKOFF_FACTOR;
      // Closing a TLS connection may wait for its peer.
      Thread.startVirtualThread(action);
    }
  }

  @GuardedBy("this")
  private void replaceCheck(@Nullable Future<?> next) {
    if (check != null) {
      check.cancel(false);
    }
    check = next;
  }

  private static ScheduledThreadPoolExecutor createTimer() {
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(1, Thread.ofVirtual().name("sluice-s3-watch").factory());
    timer.setRemoveOnCancelPolicy(true);
    return timer;
  }
}
