package io.sluice.storage.disk;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative table from the hash of a record's key to its place in the log. A full set
 * forgets its oldest record, so the table's size is bounded. Thread-safe.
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

  /** An entry is a hash, a position, and a length beside a dictionary tag. */
  private static final int ENTRY_WORD_COUNT = 3;

  private static final int BYTES_PER_DICTIONARY = 48;

  private static final long[] EMPTY_SET = {};

  /**
   * Each set is as long as its entries, so the index takes memory only for the records that exist.
   */
  @GuardedBy("this")
  private final long[][] sets;

  private final int setCount;

  @GuardedBy("this")
  private int entryCount;

  /** By dictionary id, the number of records that have its codes. */
  @GuardedBy("this")
  private final Map<Integer, Integer> columnCounts = new HashMap<>();

  /** The dictionaries that have lost their last such record. */
  @GuardedBy("this")
  private final Set<Integer> releasedIds = new HashSet<>();

  RecordIndex(int capacity) {
    this.setCount = Math.ceilDiv(capacity, WAY_COUNT);
    this.sets = new long[setCount][];
    Arrays.fill(sets, EMPTY_SET);
  }

  synchronized @Nullable Extent findExtent(long hash) {
    long[] set = sets[getSetIndex(hash)];
    int offset = findEntry(set, hash);
    return offset < set.length ? getExtent(set, offset) : null;
  }

  synchronized void putExtent(long hash, Extent extent) {
    long[] set = sets[getSetIndex(hash)];
    int offset = findEntry(set, hash);
    if (offset == WAY_COUNT * ENTRY_WORD_COUNT) {
      offset = findOldestEntry(set);
    }
    countColumn(extent, 1);
    if (offset < set.length) {
      countColumn(getExtent(set, offset), -1);
    } else {
      entryCount++;
      set = Arrays.copyOf(set, set.length + ENTRY_WORD_COUNT);
      sets[getSetIndex(hash)] = set;
    }
    set[offset] = hash;
    set[offset + 1] = extent.position();
    set[offset + 2] = ((long) extent.dictionaryTag() << Integer.SIZE) | extent.length();
  }

  /** Forgets the record of {@code hash}. Returns false if it has moved away from {@code extent}. */
  @CanIgnoreReturnValue
  synchronized boolean removeExtent(long hash, @Nullable Extent extent) {
    boolean isCurrent = extent != null && extent.equals(findExtent(hash));
    if (extent != null && isCurrent) {
      long[] set = sets[getSetIndex(hash)];
      entryCount--;
      countColumn(extent, -1);
      int lastOffset = set.length - ENTRY_WORD_COUNT;
      int offset = findEntry(set, hash);
      long[] remaining = Arrays.copyOf(set, lastOffset);
      System.arraycopy(set, offset + ENTRY_WORD_COUNT, remaining, offset, lastOffset - offset);
      sets[getSetIndex(hash)] = remaining;
    }
    return isCurrent;
  }

  /** Passes the extent and the hash of each record, locking one set at a time. */
  void visitRecords(ObjLongConsumer<Extent> visitor) {
    for (int index = 0; index < setCount; index++) {
      synchronized (this) {
        // The visitor may remove entries, which replaces the set.
        long[] set = sets[index];
        for (int offset = 0; offset < set.length; offset += ENTRY_WORD_COUNT) {
          visitor.accept(getExtent(set, offset), set[offset]);
        }
      }
    }
  }

  /** Returns whether any record has codes of the dictionary. */
  synchronized boolean hasColumns(int dictionaryId) {
    return columnCounts.containsKey(dictionaryId);
  }

  /** Returns the dictionaries that have lost their last column since the previous call. */
  synchronized Set<Integer> takeReleasedIds() {
    Set<Integer> dictionaryIds = Set.copyOf(releasedIds);
    releasedIds.clear();
    return dictionaryIds;
  }

  synchronized long getRetainedBytes() {
    return (long) entryCount * ENTRY_WORD_COUNT * Long.BYTES
        + (long) BYTES_PER_DICTIONARY * (columnCounts.size() + releasedIds.size());
  }

  /** Returns whether further records are unlikely to displace any. */
  synchronized boolean hasFreeEntries() {
    return entryCount < setCount * (WAY_COUNT * 5 / 8);
  }

  @GuardedBy("this")
  private void countColumn(Extent extent, int change) {
    int dictionaryId = extent.dictionaryTag();
    if (dictionaryId <= 0) {
      return;
    }
    if (columnCounts.merge(dictionaryId, change, Integer::sum) == 0) {
      columnCounts.remove(dictionaryId);
      releasedIds.add(dictionaryId);
    } else {
      releasedIds.remove(dictionaryId);
    }
  }

  private int getSetIndex(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, setCount);
  }

  private static Extent getExtent(long[] set, int offset) {
    return new Extent(
        set[offset + 1], (int) set[offset + 2], (int) (set[offset + 2] >> Integer.SIZE));
  }

  /** Returns the offset of the entry of {@code hash}, or else the length of {@code set}. */
  private static int findEntry(long[] set, long hash) {
    int offset = 0;
    while (offset < set.length && set[offset] != hash) {
      offset += ENTRY_WORD_COUNT;
    }
    return offset;
  }

  private static int findOldestEntry(long[] set) {
    int oldestOffset = 0;
    for (int offset = 0; offset < set.length; offset += ENTRY_WORD_COUNT) {
      oldestOffset = set[offset + 1] < set[oldestOffset + 1] ? offset : oldestOffset;
    }
    return oldestOffset;
  }
}
