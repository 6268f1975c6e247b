package io.sluice.cluster.membership;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Judges one node by the round trips of its probes, so a cut in either direction is detected.
 *
 * <p>Time is counted in ticks of the coordinator's timer. A paused or overloaded coordinator ticks
 * less often, and so does not blame its workers. Confined to the membership's event loop.
 */
final class FailureDetector {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** 300 ms. A wrong suspicion costs only some hedged attempts. */
  private static final int MIN_SUSPICION_TICKS = 6;

  /** 8 s. An eviction restarts long queries, so it waits out any pause of a healthy node. */
  static final int EVICTION_TICKS = 160;

  /** 2 s. A slower round trip shows a pause that has ended, and not the node's load. */
  private static final int MAX_SAMPLE_TICKS = 40;

  /** The slowest recent round trip decays by this factor with each probe. */
  private static final double PEAK_DECAY = 0.97;

  /** 2 s without a suspicion end a series of pauses. */
  private static final int RECOVERY_TICKS = 40;

  /** Two long round trips follow each other if at most one probe interval lies between them. */
  private static final int MAX_SILENCE_GAP_TICKS = 3;

  /** Each further tick without a long round trip cancels this many with one. */
  private static final int SILENCE_DECAY_TICKS = 5;

  /** 1 s. However noisy the machines are, a query does not wait longer for its hedge. */
  private static final int MAX_NOISE_SUSPICION_TICKS = 20;

  /** The noise of a machine halves in a minute. */
  private static final double NOISE_DECAY = Math.pow(0.5, 1.0 / 1200);

  /** 10 s, in which a new process is slow for reasons that do not recur. */
  private static final int START_TICKS = 200;

  private static final int ROUND_TRIP_FACTOR = 3;

  private int ticksSinceProbe;
  private int ticksSinceSuspicion;

  /** The ticks under suspicion in the current series of pauses. */
  private int suspectedTicks;

  /** The ticks in long round trips, whether or not earlier ones have made them unsuspicious. */
  private int silentTicks;

  /** At most {@link #MAX_SILENCE_GAP_TICKS}. */
  private int ticksSinceSilence;

  private boolean isMostlySilent;
  private boolean isProbePending;
  private double peakRoundTripTicks;

  /** The two slowest round trips of the last minutes. One alone may be an event, and not noise. */
  private double slowestTicks;

  private double secondSlowestTicks;
  private double clusterNoiseTicks;
  private long tickCount;

  void recordTick() {
    ticksSinceProbe++;
    tickCount++;
    slowestTicks *= NOISE_DECAY;
    secondSlowestTicks *= NOISE_DECAY;
    if (!isProbePending) {
      addResponsiveTicks(1);
    } else if (ticksSinceProbe >= MIN_SUSPICION_TICKS) {
      ticksSinceSilence = 0;
      addSilentTicks(ticksSinceProbe == MIN_SUSPICION_TICKS ? MIN_SUSPICION_TICKS : 1);
    }
    if (isSuspected()) {
      ticksSinceSuspicion = 0;
      suspectedTicks = Math.min(EVICTION_TICKS, suspectedTicks + 1);
    } else if (suspectedTicks > 0 && ++ticksSinceSuspicion >= RECOVERY_TICKS) {
      suspectedTicks = 0;
    }
  }

  void recordProbe() {
    isProbePending = true;
    ticksSinceProbe = 0;
  }

  void recordAnswer() {
    if (isProbePending) {
      isProbePending = false;
      if (ticksSinceProbe < MIN_SUSPICION_TICKS) {
        addResponsiveTicks(ticksSinceProbe);
      }
      int sampleTicks = ticksSinceProbe > MAX_SAMPLE_TICKS ? 0 : ticksSinceProbe;
      peakRoundTripTicks = Math.max(sampleTicks, peakRoundTripTicks * PEAK_DECAY);
      if (tickCount > START_TICKS) {
        secondSlowestTicks = Math.max(secondSlowestTicks, Math.min(sampleTicks, slowestTicks));
        slowestTicks = Math.max(slowestTicks, sampleTicks);
      }
    }
  }

  /**
   * Makes all {@code detectors} tolerate the pauses that most of their nodes keep having. Those
   * come from the hosts, the network or this coordinator, and moving work would not avoid them.
   */
  static void shareNoise(List<FailureDetector> detectors) {
    double[] noiseTicks =
        detectors.stream().mapToDouble(detector -> detector.secondSlowestTicks).sorted().toArray();
    double medianTicks = noiseTicks.length < 2 ? 0 : noiseTicks[(noiseTicks.length - 1) / 2];
    detectors.forEach(detector -> detector.clusterNoiseTicks = medianTicks);
  }

  boolean isProbePending() {
    return isProbePending;
  }

  /**
   * During a series of long round trips, each probe follows the last answer at once. Otherwise one
   * quick answer would make all of {@code intervalTicks} count as responsive, and end the series.
   */
  boolean isProbeDue(int intervalTicks) {
    return !isProbePending && (silentTicks > 0 || ticksSinceProbe >= intervalTicks);
  }

  boolean isSuspected() {
    double commonTicks =
        Math.clamp(
            ROUND_TRIP_FACTOR * clusterNoiseTicks, MIN_SUSPICION_TICKS, MAX_NOISE_SUSPICION_TICKS);
    return isProbePending
        && ticksSinceProbe >= Math.max(commonTicks, ROUND_TRIP_FACTOR * peakRoundTripTicks);
  }

  /** Returns whether a series of pauses has added up to the silence that ends a session. */
  boolean isIntermittent() {
    return suspectedTicks == EVICTION_TICKS || isMostlySilent;
  }

  boolean hasFailed() {
    return isProbePending && ticksSinceProbe >= EVICTION_TICKS;
  }

  private void addResponsiveTicks(int tickCount) {
    int gapTickCount = Math.min(tickCount, MAX_SILENCE_GAP_TICKS - ticksSinceSilence);
    ticksSinceSilence += gapTickCount;
    addSilentTicks(-SILENCE_DECAY_TICKS * (tickCount - gapTickCount));
  }

  private void addSilentTicks(int tickCount) {
    silentTicks = Math.clamp(silentTicks + tickCount, 0, EVICTION_TICKS);
    isMostlySilent = silentTicks == EVICTION_TICKS || (isMostlySilent && silentTicks > 0);
  }
}
