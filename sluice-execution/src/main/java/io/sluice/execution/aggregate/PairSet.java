package io.sluice.execution.aggregate;

import io.sluice.execution.hash.LongSet;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;

/**
 * A set of pairs of group id and value id.
 *
 * <p>Each value has one word: a bitmap of the lowest group ids, and the first other group in which
 * it occurred. That suffices where groups are few or a value belongs to one group. Only the
 * remaining pairs are hashed.
 */
final class PairSet {
  private static final int BITMAP_GROUP_COUNT = 36;
  private static final long BITMAP_MASK = (1L << BITMAP_GROUP_COUNT) - 1;

  private final StateArena arena;
  private final PagedLongs words;
  private final LongSet hashedPairs;
  private int valueCount;
  private long[] pairs = {};
  private int[] pairRows = {};
  private int[] newPairIndexes = {};
  private int[] newFlags = {};

  /** The value whose word {@link #readNextPairs} consumes next. */
  private int cursorValue;

  PairSet(StateArena arena) {
    this.arena = arena;
    this.words = new PagedLongs(arena, 0);
    this.hashedPairs = new LongSet(arena);
  }

  int getHashedPairCount() {
    return hashedPairs.getValueCount();
  }

  /**
   * Adds each row's pair, lists in ascending order the rows whose pair was absent, and returns
   * their number. All value ids are below {@code newValueCount}.
   */
  int addPairs(int[] groupIds, int[] valueIds, int rowCount, int newValueCount, int[] newRows) {
    valueCount = newValueCount;
    words.ensureLength(valueCount);
    pairs = arena.ensureBuffer(pairs, rowCount);
    pairRows = arena.ensureBuffer(pairRows, rowCount);
    newFlags = arena.ensureBuffer(newFlags, rowCount);
    int pairCount = updateWords(groupIds, valueIds, rowCount);
    if (pairCount > 0) {
      newPairIndexes = arena.ensureBuffer(newPairIndexes, pairCount);
      int newPairCount = hashedPairs.addValues(pairs, pairCount, newPairIndexes);
      for (int index = 0; index < newPairCount; index++) {
        newFlags[pairRows[newPairIndexes[index]]] = 1;
      }
    }
    int newCount = 0;
    for (int row = 0; row < rowCount; row++) {
      newRows[newCount] = row;
      newCount += newFlags[row];
    }
    return newCount;
  }

  /**
   * Removes up to {@code maxCount} pairs, after which nothing may be added. Returns their number,
   * which is 0 at the end.
   */
  int readNextPairs(int[] groupIds, int[] valueIds, int maxCount) {
    int count = 0;
    while (count < maxCount && cursorValue < valueCount) {
      long word = words.getLong(cursorValue);
      if (word == 0) {
        cursorValue++;
        continue;
      }
      boolean inBitmap = (word & BITMAP_MASK) != 0;
      groupIds[count] =
          inBitmap ? Long.numberOfTrailingZeros(word) : (int) (word >>> BITMAP_GROUP_COUNT);
      valueIds[count++] = cursorValue;
      words.setLong(cursorValue, inBitmap ? word & (word - 1) : 0);
    }
    if (count == 0) {
      pairs = arena.ensureBuffer(pairs, maxCount);
      count = hashedPairs.readNextValues(pairs, maxCount);
      for (int index = 0; index < count; index++) {
        groupIds[index] = (int) (pairs[index] >>> 32);
        valueIds[index] = (int) pairs[index];
      }
    }
    return count;
  }

  /**
   * Flags the pairs that the words take as new, and lists those that they have no room for. The
   * loop computes with masks, because its conditions are unpredictable.
   */
  private int updateWords(int[] groupIds, int[] valueIds, int rowCount) {
    int pairCount = 0;
    for (int row = 0; row < rowCount; row++) {
      long group = groupIds[row];
      long word = words.getLong(valueIds[row]);
      long firstGroup = word >>> BITMAP_GROUP_COUNT;
      long bitmapMask = (group - BITMAP_GROUP_COUNT) >> 63;
      long vacantMask = (firstGroup - 1) >> 63;
      long addedBits =
          (bitmapMask & (1L << group) & ~word)
              | (~bitmapMask & vacantMask & (group << BITMAP_GROUP_COUNT));
      words.setLong(valueIds[row], word | addedBits);
      newFlags[row] = (int) (-addedBits >>> 63);
      pairs[pairCount] = group << 32 | valueIds[row];
      pairRows[pairCount] = row;
      pairCount += (int) ((~bitmapMask & ~vacantMask & -(firstGroup ^ group)) >>> 63);
    }
    return pairCount;
  }
}
