package io.sluice.storage.cache.resource;

import java.util.concurrent.TimeUnit;

/**
 * A count-min sketch of recent uses. It outlives the items that it counts, so a segment that
 * returns to memory has its frequency at once. Thread-safe, and approximate: a race loses an
 * increment.
 */
public final class FrequencySketch {
  private static final long HALF_LIFE_NANOS = TimeUnit.MINUTES.toNanos(2);
  private static final int POOL_BYTES_PER_COUNTER = 2048;

  private final char[] counters;
  private final long startNanos;
  private volatile long lastDecayNanos;

  FrequencySketch(long poolBytes, long nanos) {
    this.counters =
        new char[Integer.highestOneBit(Math.clamp(poolBytes / POOL_BYTES_PER_COUNTER, 1, 1 << 22))];
    this.startNanos = nanos;
    this.lastDecayNanos = nanos;
  }

  public void recordUse(long hash, long nanos) {
    if (nanos - lastDecayNanos > HALF_LIFE_NANOS) {
      halveCounters(nanos);
    }
    char frequency = (char) Math.min(estimateFrequency(hash) + 1, Character.MAX_VALUE);
    raiseCounter(getIndex(hash), frequency);
    raiseCounter(getIndex(hash >>> Integer.SIZE), frequency);
  }

  public int estimateFrequency(long hash) {
    return Math.min(counters[getIndex(hash)], counters[getIndex(hash >>> Integer.SIZE)]);
  }

  /** Returns the uses per second that have {@code frequency} on average at {@code nanos}. */
  double convertToRate(double frequency, long nanos) {
    return frequency * 1e9 / Math.clamp(nanos - startNanos, 1, 3 * HALF_LIFE_NANOS / 2);
  }

  private synchronized void halveCounters(long nanos) {
    if (nanos - lastDecayNanos > HALF_LIFE_NANOS) {
      lastDecayNanos = nanos;
      for (int index = 0; index < counters.length; index++) {
        counters[index] = (char) (counters[index] / 2);
      }
    }
  }

  private void raiseCounter(int index, char frequency) {
    counters[index] = (char) Math.max(counters[index], frequency);
  }

  private int getIndex(long hash) {
    return (int) hash & (counters.length - 1);
  }
}
