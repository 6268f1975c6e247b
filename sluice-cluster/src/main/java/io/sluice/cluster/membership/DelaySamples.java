package io.sluice.cluster.membership;

/** The recent delays of one worker's resource. Confined to the membership's event loop. */
final class DelaySamples {
  /** One pause is no majority, however long it is. */
  private static final int SAMPLE_COUNT = 21;

  /** Bit {@code i} is set if the {@code i}th latest sample was an outlier. */
  private int outlierBits;

  private double latestDelay;
  private boolean isLatestOutlier;
  private long latestTick = Long.MIN_VALUE;

  void addSample(double delay, double delayLimit, long tick) {
    isLatestOutlier = delay > delayLimit;
    outlierBits = (outlierBits << 1 | (isLatestOutlier ? 1 : 0)) & ((1 << SAMPLE_COUNT) - 1);
    latestDelay = delay;
    latestTick = tick;
  }

  boolean hasSampleSince(long tick) {
    return latestTick >= tick;
  }

  double getLatestDelay() {
    return latestDelay;
  }

  boolean isLatestOutlier() {
    return isLatestOutlier;
  }

  /** Returns whether one of the last three samples was an outlier. */
  boolean hasRecentOutlier() {
    return (outlierBits & 0b111) != 0;
  }

  /** Returns whether most samples are outliers, and if so forgets them, so that they count once. */
  boolean takeOutlierMajority() {
    boolean isMajority = 2 * Integer.bitCount(outlierBits) > SAMPLE_COUNT;
    outlierBits = isMajority ? 0 : outlierBits;
    return isMajority;
  }
}
