package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative table from the hash of a record's key to its place in the log. A full set
 * forgets its oldest record, so the table's size is fixed. Thread-safe.
 */
final class RecordIndex {
  /** With fewer ways, many sets overflow while the table is half empty. */
  private static final int WAY_COUNT = 64;

  /** A range of the log. */
  record Extent(long position, int length) {}

  private final int setCount;

  @GuardedBy("this")
  private final long[] hashes;

  @GuardedBy("this")
  private final long[] endPositions;

  @GuardedBy("this")
  private final int[] lengths;

  RecordIndex(int capacity) {
    this.setCount = Math.ceilDiv(capacity, WAY_COUNT);
    this.hashes = new long[setCount * WAY_COUNT];
    this.endPositions = new long[hashes.length];
    this.lengths = new int[hashes.length];
  }

  synchronized @Nullable Extent findExtent(long hash) {
    int slot = findSlot(hash);
    return hashes[slot] == hash
        ? new Extent(endPositions[slot] - lengths[slot], lengths[slot])
        : null;
  }

  synchronized void putExtent(long hash, Extent extent) {
    int slot = findSlot(hash);
    hashes[slot] = hash;
    endPositions[slot] = extent.position() + extent.length();
    lengths[slot] = extent.length();
  }

  /** Forgets the record of {@code hash}, unless it has moved away from {@code extent}. */
  synchronized void removeExtent(long hash, @Nullable Extent extent) {
    if (extent != null && extent.equals(findExtent(hash))) {
      int slot = findSlot(hash);
      hashes[slot] = 0;
      endPositions[slot] = 0;
    }
  }

  /** Returns the slot of {@code hash}, or else the oldest one of its set. */
  @GuardedBy("this")
  private int findSlot(long hash) {
    int firstSlot = WAY_COUNT * (int) Math.unsignedMultiplyHigh(hash, setCount);
    for (int slot = firstSlot; slot < firstSlot + WAY_COUNT; slot++) {
      if (hashes[slot] == hash) {
        return slot;
      }
    }
    int oldestSlot = firstSlot;
    for (int slot = firstSlot; slot < firstSlot + WAY_COUNT; slot++) {
      oldestSlot = endPositions[slot] < endPositions[oldestSlot] ? slot : oldestSlot;
    }
    return oldestSlot;
  }
}
