package io.sluice.execution.operator;

import io.sluice.runtime.io.Clock;
import io.sluice.runtime.scheduler.Quantum;
import io.sluice.runtime.scheduler.WaitReason;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each moment from the start of an attempt on a worker to the end of one of its instances
 * to one {@link TimeReason}. Until that end, other threads read approximate values.
 */
final class InstanceTimer {
  private static final long NOT_WOKEN = Long.MAX_VALUE;

  private final Clock clock;
  private final long[] nanosByReason = TimeReason.createTimes();

  /** The start or the end of the latest run. */
  private long lastNanos;

  private boolean isRunning;

  /** The first wake-up since the start of the latest run. */
  private volatile long wakeNanos = NOT_WOKEN;

  InstanceTimer(Clock clock, long attemptStartNanos) {
    this.clock = clock;
    this.lastNanos = clock.getNanos();
    TimeReason.SETUP.addNanos(nanosByReason, lastNanos - attemptStartNanos);
  }

  /** Any thread may call this. */
  void recordWake() {
    if (wakeNanos == NOT_WOKEN) {
      wakeNanos = clock.getNanos();
    }
  }

  /** Starts a run that ends a wait for {@code reason}, if any. */
  void startRun(@Nullable WaitReason reason) {
    long nowNanos = clock.getNanos();
    addPause(nanosByReason, reason, nowNanos);
    wakeNanos = NOT_WOKEN;
    lastNanos = nowNanos;
    isRunning = true;
  }

  void finishRun(Quantum quantum) {
    // The kernel often preempts a thread as it reads its CPU clock, which is no computing time.
    long nowNanos = clock.getNanos();
    long descheduledNanos = quantum.takeDescheduledNanos();
    long runNanos = nowNanos - lastNanos;
    long cpuNanos = Math.max(0, runNanos - descheduledNanos);
    TimeReason.COMPUTING.addNanos(nanosByReason, cpuNanos);
    TimeReason.DESCHEDULED.addNanos(nanosByReason, runNanos - cpuNanos);
    lastNanos = nowNanos;
    isRunning = false;
  }

  /** Returns a copy of the times, which include the current run or wait unless {@code hasEnded}. */
  long[] measureTimes(@Nullable WaitReason reason, boolean hasEnded) {
    long[] times = nanosByReason.clone();
    if (isRunning) {
      TimeReason.COMPUTING.addNanos(times, Math.max(0, clock.getNanos() - lastNanos));
    } else if (!hasEnded) {
      addPause(times, reason, clock.getNanos());
    }
    return times;
  }

  /** Divides the time since the latest run into the wait for {@code reason} and the run queue. */
  private void addPause(long[] times, @Nullable WaitReason reason, long nowNanos) {
    if (reason == WaitReason.EXCHANGE_ACKNOWLEDGEMENT) {
      // No result waits for this, so the instance's time ends with its last rows.
      return;
    }
    long startNanos = Math.min(lastNanos, nowNanos);
    long queuedNanos = startNanos;
    if (reason != null) {
      queuedNanos = Math.clamp(wakeNanos, startNanos, nowNanos);
      TimeReason.classifyWait(reason).addNanos(times, queuedNanos - startNanos);
    }
    TimeReason.RUN_QUEUE.addNanos(times, nowNanos - queuedNanos);
  }
}
