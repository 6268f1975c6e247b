package io.sluice.execution.join;

import io.sluice.execution.state.StateArena;

/**
 * A hash table with linear probing. An entry is one long, with the row number plus one in its low
 * bits and as many low bits of the word as fit above them. Words that differ only in other bits may
 * share an entry, which cannot happen below {@link #getExactWordLimit}.
 */
final class HashedWordIndex implements WordIndex {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** A table for up to this many rows is cheap enough to make sparser, which avoids collisions. */
  private static final int SPARSE_ROW_COUNT = 1 << 13;

  private final PagedBits entries;
  private final int slotCount;
  private final int rowBits;
  private final long rowMask;

  HashedWordIndex(int rowCount, boolean concurrent, StateArena arena) {
    this.entries = new PagedBits(arena, concurrent);
    this.slotCount = Math.max(2 * rowCount, 8 * Math.min(rowCount, SPARSE_ROW_COUNT)) + 1;
    this.rowBits = getRowBits(rowCount);
    this.rowMask = (1L << rowBits) - 1;
  }

  /** Returns the number of words that a table of {@code rowCount} rows tells apart. */
  static long getExactWordLimit(int rowCount) {
    return 1L << (Long.SIZE - getRowBits(rowCount));
  }

  void scheduleAllocation(BuildSchedule schedule) {
    entries.scheduleAllocation(schedule, slotCount);
  }

  @Override
  public void insertRows(long[] words, int count, int startRow, int[] replacedRows) {
    for (int index = 0; index < count; index++) {
      replacedRows[index] = getHomeSlot(words[index]);
    }
    // These loads are independent, so their cache misses overlap. The next loop overwrites them.
    for (int index = 0; index < count; index++) {
      replacedRows[index] = (int) entries.getWord(replacedRows[index]);
    }
    for (int index = 0; index < count; index++) {
      long word = words[index];
      replacedRows[index] = word < 0 ? NO_ROW : insertRow(word, startRow + index);
    }
  }

  @Override
  public void findRows(long[] words, int count, int[] rows, long[] probes) {
    int probeCount = 0;
    for (int index = 0; index < count; index++) {
      rows[index] = NO_ROW;
      probes[probeCount] = (long) getHomeSlot(words[index]) << Integer.SIZE | index;
      probeCount += (int) (~words[index] >>> 63);
    }
    while (probeCount > 0) {
      probeCount = probeSlots(words, probes, probeCount, rows);
    }
  }

  /**
   * Examines one slot for each probe, {@code slot << 32 | index}, and keeps the probes that need
   * the next. No branch depends on an entry, because half of all absent words meet an occupied
   * slot.
   */
  private int probeSlots(long[] words, long[] probes, int probeCount, int[] rows) {
    // A loop that only loads has more cache misses in flight.
    for (int position = 0; position < probeCount; position++) {
      int slot = (int) (probes[position] >>> Integer.SIZE);
      rows[(int) probes[position]] = (int) (entries.getWord(slot) & rowMask) - 1;
    }
    int keptCount = 0;
    for (int position = 0; position < probeCount; position++) {
      int index = (int) probes[position];
      int slot = (int) (probes[position] >>> Integer.SIZE);
      long entry = entries.getWord(slot);
      long tagDifference = (entry ^ (words[index] << rowBits)) >>> rowBits;
      probes[keptCount] = (long) getNextSlot(slot) << Integer.SIZE | index;
      keptCount += (int) ((-(entry & rowMask) & -tagDifference) >>> 63);
    }
    return keptCount;
  }

  private int insertRow(long word, int row) {
    long tag = word << rowBits;
    int slot = getHomeSlot(word);
    while (true) {
      long entry = entries.getWord(slot);
      if (entry != 0 && (entry & ~rowMask) != tag) {
        slot = getNextSlot(slot);
      } else if (entries.tryReplaceWord(slot, entry, tag | (row + 1))) {
        return (int) (entry & rowMask) - 1;
      }
    }
  }

  private int getHomeSlot(long word) {
    long mixed = word * GOLDEN_RATIO;
    long hash = ((mixed ^ (mixed >>> 32)) * GOLDEN_RATIO) >>> 32;
    return (int) ((hash * slotCount) >>> 32);
  }

  private int getNextSlot(int slot) {
    return slot + 1 == slotCount ? 0 : slot + 1;
  }

  private static int getRowBits(int rowCount) {
    return Math.max(2, Integer.SIZE - Integer.numberOfLeadingZeros(rowCount));
  }
}
