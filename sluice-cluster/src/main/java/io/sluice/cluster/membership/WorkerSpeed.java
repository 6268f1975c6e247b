package io.sluice.cluster.membership;

import io.sluice.cluster.protocol.ServiceTimes;
import io.sluice.runtime.scheduler.RunTimes;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether one worker is slow. It is from a majority of outliers among its samples, until a hold
 * time has passed without another such majority. Only the membership's event loop changes it.
 */
final class WorkerSpeed {
  private static final long MIN_SAMPLED_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** 5 s. It doubles for a worker that is slow again soon after it has got its work back. */
  private static final int MIN_HOLD_TICKS = 100;

  /** 80 s. */
  private static final int MAX_HOLD_TICKS = 1_600;

  private static final long BUSY_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  final Slowdown slowdown = new Slowdown();

  private final List<DelaySamples> samples =
      Stream.of(SlowResource.values()).map(_ -> new DelaySamples()).toList();

  /** The totals at which the next samples begin. */
  private RunTimes sampledRuns = ServiceTimes.NONE.runs();

  private ServiceTimes sampledReads = ServiceTimes.NONE;
  private volatile @Nullable SlowResource slowResource;
  private volatile boolean isEjectable;
  private long busySampleNanos;
  private long busySampleRunNanos;
  private double busyThreadCount;
  private int holdTicks;
  private long holdEndTick = -MAX_HOLD_TICKS;

  @Nullable SlowResource getSlowResource() {
    return slowResource;
  }

  /** Returns whether it is slow, and the others have had time for its work since it became so. */
  boolean isEjectable() {
    return isEjectable;
  }

  /** Returns the mean number of foreground threads that have lately been running a task. */
  double getBusyThreadCount() {
    return busyThreadCount;
  }

  void recordRuns(RunTimes runs, long nowNanos) {
    if (busySampleNanos == 0 || nowNanos - busySampleNanos >= BUSY_SAMPLE_NANOS) {
      busyThreadCount =
          busySampleNanos == 0
              ? 0
              : (double) (runs.elapsedNanos() - busySampleRunNanos) / (nowNanos - busySampleNanos);
      busySampleNanos = nowNanos;
      busySampleRunNanos = runs.elapsedNanos();
    }
  }

  DelaySamples getSamples(SlowResource resource) {
    return samples.get(resource.ordinal());
  }

  /** Returns whether a verdict may change soon, given frequent samples. */
  boolean needsSamples() {
    return slowResource != null || getSamples(SlowResource.ROUND_TRIP).hasRecentOutlier();
  }

  /** Passes the mean delays since the previous samples to {@code receiver}. */
  void deriveDelays(ServiceTimes times, ObjDoubleConsumer<SlowResource> receiver) {
    long runNanos = times.runs().elapsedNanos() - sampledRuns.elapsedNanos();
    if (runNanos >= MIN_SAMPLED_RUN_NANOS) {
      long cpuNanos = Math.max(1, times.runs().cpuNanos() - sampledRuns.cpuNanos());
      receiver.accept(SlowResource.CPU, (double) runNanos / (double) cpuNanos);
      slowdown.recordRuns(runNanos, cpuNanos);
      sampledRuns = times.runs();
    }
    long readCount = times.diskReadCount() - sampledReads.diskReadCount();
    if (readCount > 0) {
      long readNanos = times.diskReadNanos() - sampledReads.diskReadNanos();
      receiver.accept(SlowResource.DISK, (double) readNanos / (double) readCount);
      sampledReads = times;
    }
  }

  /** Returns whether the worker has become slow or ejectable at {@code tick}, or has recovered. */
  boolean updateVerdict(long tick, boolean hasSpareThreads) {
    boolean wasEjectable = isEjectable;
    boolean wasSlow = slowResource != null;
    for (SlowResource resource : SlowResource.values()) {
      if (getSamples(resource).takeOutlierMajority()) {
        if (slowResource == null) {
          boolean isRelapse = tick - holdEndTick < MAX_HOLD_TICKS;
          holdTicks = isRelapse ? Math.min(2 * holdTicks, MAX_HOLD_TICKS) : MIN_HOLD_TICKS;
        }
        slowResource = resource;
        holdEndTick = tick + holdTicks;
      }
    }
    // Behind a slow enough link, the next majority takes longer than the hold time.
    if (wasSlow && tick >= holdEndTick && !getSamples(SlowResource.ROUND_TRIP).isLatestOutlier()) {
      slowResource = null;
    }
    isEjectable = slowResource != null && (isEjectable || hasSpareThreads);
    return wasSlow != (slowResource != null) || wasEjectable != isEjectable;
  }
}
