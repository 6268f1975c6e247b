package io.sluice.cluster.membership;

import io.sluice.cluster.protocol.ServiceTimes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the workers whose machines are much slower than the median one at the same time. Load that
 * delays all of them raises the median, and so makes none slow. One that is slow during an overload
 * is not ejected, since the others could not take its work. Confined to the membership's event
 * loop.
 */
final class OutlierDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutlierDetector.class);

  /** 5 s. */
  private static final int MAX_SAMPLE_AGE_TICKS = 100;

  /** Of fewer workers, no majority differs from one. */
  private static final int MIN_COMPARED_WORKER_COUNT = 3;

  /** No probe is sent while one is pending, so a long round trip counts as several samples. */
  private static final long ROUND_TRIP_NANOS_PER_SAMPLE = TimeUnit.MILLISECONDS.toNanos(200);

  /** A verdict takes at least three round trips. */
  private static final int MAX_ROUND_TRIP_WEIGHT = 5;

  /** Uneven traffic leaves some threads idle even at the peak rate. */
  private static final double MIN_OVERLOADED_BUSY_SHARE = 0.7;

  private final double[] delayLimits = new double[SlowResource.values().length];
  private long tickCount;

  OutlierDetector() {
    Arrays.fill(delayLimits, Double.POSITIVE_INFINITY);
  }

  /** Records the answer to a probe. */
  void recordAnswer(Member worker, long nowNanos, ServiceTimes times) {
    long roundTripNanos = nowNanos - worker.lastProbeNanos;
    int weight = Math.clamp(roundTripNanos / ROUND_TRIP_NANOS_PER_SAMPLE, 1, MAX_ROUND_TRIP_WEIGHT);
    for (int index = 0; index < weight; index++) {
      addSample(worker, SlowResource.ROUND_TRIP, (double) roundTripNanos);
    }
    worker.speed.recordRuns(times.runs(), nowNanos);
    worker.speed.deriveDelays(times, (resource, delay) -> addSample(worker, resource, delay));
  }

  /** Returns those of {@code workers} that have become slow or ejectable, or have recovered. */
  List<Member> recordTick(List<Member> workers) {
    tickCount++;
    for (SlowResource resource : SlowResource.values()) {
      delayLimits[resource.ordinal()] = computeDelayLimit(resource, workers);
    }
    double busyShare = computeBusyShare(workers);
    List<Member> changedWorkers = new ArrayList<>();
    for (Member worker : workers) {
      if (worker.speed.updateVerdict(tickCount, busyShare < MIN_OVERLOADED_BUSY_SHARE)) {
        changedWorkers.add(worker);
        logVerdict(worker, busyShare);
      }
    }
    return changedWorkers;
  }

  private void addSample(Member worker, SlowResource resource, double delay) {
    worker.speed.getSamples(resource).addSample(delay, delayLimits[resource.ordinal()], tickCount);
  }

  private double computeDelayLimit(SlowResource resource, List<Member> workers) {
    double[] delays =
        workers.stream()
            .map(worker -> worker.speed.getSamples(resource))
            .filter(samples -> samples.hasSampleSince(tickCount - MAX_SAMPLE_AGE_TICKS))
            .mapToDouble(DelaySamples::getLatestDelay)
            .sorted()
            .toArray();
    return delays.length < MIN_COMPARED_WORKER_COUNT
        ? Double.POSITIVE_INFINITY
        : resource.computeDelayLimit(delays[delays.length / 2]);
  }

  /** Returns the share of their time in which the threads of workers that are not slow run. */
  private static double computeBusyShare(List<Member> workers) {
    return workers.stream()
        .filter(worker -> !worker.isSlow())
        .mapToDouble(
            worker -> worker.speed.getBusyThreadCount() / worker.getDescription().threadCount())
        .average()
        .orElse(0);
  }

  private void logVerdict(Member worker, double busyShare) {
    if (worker.getSlowResource() instanceof SlowResource resource) {
      LOGGER.info(
          "Node {} is slow: resource={}, latest_delay={}, delay_limit={}, busy_share={}",
          worker.getNodeId(),
          resource,
          (float) worker.speed.getSamples(resource).getLatestDelay(),
          (float) delayLimits[resource.ordinal()],
          (float) busyShare);
    } else {
      LOGGER.info("Node {} is no longer slow", worker.getNodeId());
    }
  }
}
