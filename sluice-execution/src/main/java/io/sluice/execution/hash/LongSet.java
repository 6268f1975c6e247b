package io.sluice.execution.hash;

import io.sluice.execution.state.StateArena;

/** A set of nonzero longs. A slot is an invertible hash of its value, so no key is stored. */
public final class LongSet extends SlotTable {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long INVERSE_MULTIPLIER = 0xF1DE83E19937733DL;

  private long[] slots = {};
  private int[] hashes = {};

  /** The first hash of the page that {@link #readNextValues} is in, and its position there. */
  private long cursorHash;

  private int cursorIndex;

  public LongSet(StateArena arena) {
    super(arena);
  }

  public int getValueCount() {
    return getEntryCount();
  }

  /** Adds values, lists the indexes of those that were absent, and returns their number. */
  public int addValues(long[] values, int count, int[] newIndexes) {
    slots = arena.ensureBuffer(slots, count);
    hashes = arena.ensureBuffer(hashes, count);
    for (int index = 0; index < count; index++) {
      slots[index] = mixBits(values[index], MULTIPLIER);
      hashes[index] = (int) (slots[index] >>> 32);
    }
    int[] starts = prepareBatch(hashes, count);
    int newCount = 0;
    for (int index = 0; index < count; index++) {
      long slot = slots[index];
      long[] page = getPage(hashes[index]);
      int mask = page.length - 1;
      int position = starts[index] & mask;
      while (page[position] != 0 && page[position] != slot) {
        position = (position + 1) & mask;
      }
      if (page[position] == 0) {
        fillSlot(page, position, slot);
        newIndexes[newCount++] = index;
      }
    }
    finishBatch();
    return newCount;
  }

  /**
   * Continues the one iteration over the values, after which nothing may be added. Writes up to
   * {@code maxCount} values and returns their number, which is 0 at the end.
   */
  public int readNextValues(long[] target, int maxCount) {
    int count = 0;
    while (count < maxCount && cursorHash < 1L << Integer.SIZE) {
      long[] page = getPage((int) cursorHash);
      for (; cursorIndex < page.length && count < maxCount; cursorIndex++) {
        if (page[cursorIndex] != 0) {
          target[count++] = mixBits(page[cursorIndex], INVERSE_MULTIPLIER);
        }
      }
      if (cursorIndex == page.length) {
        cursorHash += getPageHashCount((int) cursorHash);
        cursorIndex = 0;
      }
    }
    return count;
  }

  /** The same function with the inverse multiplier is the inverse function. */
  private static long mixBits(long value, long multiplier) {
    long mixed = value * multiplier;
    return (mixed ^ (mixed >>> 32)) * multiplier;
  }
}
