package io.sluice.storage.disk;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative table from the hash of a record's key to its place in the log. A full set
 * forgets its oldest record, so the table's size is fixed. Thread-safe.
 */
final class RecordIndex {
  /** With fewer ways, many sets overflow while the table is half empty. */
  private static final int WAY_COUNT = 64;

  /**
   * A record's range of the log.
   *
   * @param dictionaryTag the id of the dictionary whose codes the record has, or the negated id of
   *     the one whose entries it has
   */
  record Extent(long position, int length, int dictionaryTag) {}

  private final int setCount;

  @GuardedBy("this")
  private final long[] hashes;

  @GuardedBy("this")
  private final long[] endPositions;

  @GuardedBy("this")
  private final int[] lengths;

  @GuardedBy("this")
  private final int[] dictionaryTags;

  RecordIndex(int capacity) {
    this.setCount = Math.ceilDiv(capacity, WAY_COUNT);
    this.hashes = new long[setCount * WAY_COUNT];
    this.endPositions = new long[hashes.length];
    this.lengths = new int[hashes.length];
    this.dictionaryTags = new int[hashes.length];
  }

  synchronized @Nullable Extent findExtent(long hash) {
    int slot = findSlot(hash);
    return hashes[slot] == hash ? getExtent(slot) : null;
  }

  synchronized void putExtent(long hash, Extent extent) {
    int slot = findSlot(hash);
    hashes[slot] = hash;
    endPositions[slot] = extent.position() + extent.length();
    lengths[slot] = extent.length();
    dictionaryTags[slot] = extent.dictionaryTag();
  }

  /** Forgets the record of {@code hash}, unless it has moved away from {@code extent}. */
  synchronized void removeExtent(long hash, @Nullable Extent extent) {
    if (extent != null && extent.equals(findExtent(hash))) {
      int slot = findSlot(hash);
      hashes[slot] = 0;
      endPositions[slot] = 0;
      dictionaryTags[slot] = DiskTier.NO_DICTIONARY;
    }
  }

  /**
   * Passes the extent and the hash of each record with a dictionary tag, locking one set at a time.
   */
  void visitTaggedRecords(ObjLongConsumer<Extent> visitor) {
    for (int set = 0; set < setCount; set++) {
      synchronized (this) {
        for (int slot = set * WAY_COUNT; slot < (set + 1) * WAY_COUNT; slot++) {
          if (dictionaryTags[slot] != DiskTier.NO_DICTIONARY) {
            visitor.accept(getExtent(slot), hashes[slot]);
          }
        }
      }
    }
  }

  @GuardedBy("this")
  private Extent getExtent(int slot) {
    return new Extent(endPositions[slot] - lengths[slot], lengths[slot], dictionaryTags[slot]);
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
