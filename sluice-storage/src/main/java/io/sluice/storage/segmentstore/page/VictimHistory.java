package io.sluice.storage.segmentstore.page;

/**
 * The frequencies of recently evicted pages, in a table in which a later victim overwrites an
 * earlier one. Not thread-safe.
 */
final class VictimHistory {
  private static final int MAX_SLOT_COUNT = 1 << 20;

  private final int[] tags;
  private final float[] frequencies;
  private final long[] frequencyNanos;

  VictimHistory(long minSlotCount) {
    int slotCount = 2 * Integer.highestOneBit(Math.clamp(minSlotCount, 1, MAX_SLOT_COUNT));
    this.tags = new int[slotCount];
    this.frequencies = new float[slotCount];
    this.frequencyNanos = new long[slotCount];
  }

  void recordVictim(long keyHash, Page<?> page) {
    int slot = (int) keyHash & (tags.length - 1);
    tags[slot] = (int) (keyHash >>> Integer.SIZE);
    frequencies[slot] = page.frequency;
    frequencyNanos[slot] = page.frequencyNanos;
  }

  /** Returns the frequency that the key had when it was evicted, or 0. */
  float findFrequency(long keyHash) {
    int slot = (int) keyHash & (tags.length - 1);
    return tags[slot] == (int) (keyHash >>> Integer.SIZE) ? frequencies[slot] : 0;
  }

  /** Returns the time of the result of {@link #findFrequency}. */
  long getFrequencyNanos(long keyHash) {
    return frequencyNanos[(int) keyHash & (tags.length - 1)];
  }
}
