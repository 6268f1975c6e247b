package io.sluice.cluster.membership;

import io.sluice.cluster.protocol.ServiceTimes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the workers whose machines are much slower than the median one at the same time. Load that
 * delays all of them raises the median, and so makes none slow. Confined to the membership's event
 * loop.
 */
final class OutlierDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutlierDetector.class);

  /** 5 s. */
  private static final int MAX_SAMPLE_AGE_TICKS = 100;

  /** Of fewer workers, no majority differs from one. */
  private static final int MIN_COMPARED_WORKER_COUNT = 3;

  private final double[] delayLimits = new double[SlowResource.values().length];
  private long tickCount;

  OutlierDetector() {
    Arrays.fill(delayLimits, Double.POSITIVE_INFINITY);
  }

  /** Records the answer to a probe. */
  void recordAnswer(Member worker, long roundTripNanos, ServiceTimes times) {
    addSample(worker, SlowResource.ROUND_TRIP, (double) roundTripNanos);
    worker.speed.deriveDelays(times, (resource, delay) -> addSample(worker, resource, delay));
  }

  /** Returns those of {@code workers} that have become slow, or have recovered. */
  List<Member> recordTick(List<Member> workers) {
    tickCount++;
    for (SlowResource resource : SlowResource.values()) {
      delayLimits[resource.ordinal()] = computeDelayLimit(resource, workers);
    }
    List<Member> changedWorkers = new ArrayList<>();
    for (Member worker : workers) {
      if (worker.speed.updateVerdict(tickCount)) {
        changedWorkers.add(worker);
        logVerdict(worker);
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

  private void logVerdict(Member worker) {
    if (worker.getSlowResource() instanceof SlowResource resource) {
      LOGGER.info(
          "Node {} is slow: resource={}, latest_delay={}, delay_limit={}",
          worker.getNodeId(),
          resource,
          (float) worker.speed.getSamples(resource).getLatestDelay(),
          (float) delayLimits[resource.ordinal()]);
    } else {
      LOGGER.info("Node {} is no longer slow", worker.getNodeId());
    }
  }
}
