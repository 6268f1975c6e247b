package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.RowKernels;
import io.sluice.execution.hash.LongSet;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.StateArena;

/**
 * A set of pairs of group id and value id.
 *
 * <p>Each value has one word: a bitmap of the lowest group ids, and the first other group in which
 * it occurred. That suffices where groups are few or a value belongs to one group. Each group has a
 * bitmap of the lowest value ids, for where values are few. Only the remaining pairs are hashed.
 */
final class PairSet {
  private static final int BITMAP_GROUP_COUNT = 36;
  private static final long BITMAP_MASK = (1L << BITMAP_GROUP_COUNT) - 1;

  private final StateArena arena;
  private final GroupWords words;
  private final GroupWords groupBitmaps;
  private final LongSet hashedPairs;
  private int groupLimit;
  private int cursorGroup;
  private int valueCount;
  private long[] pairs = {};
  private int[] pairRows = {};
  private int[] newFlags = {};

  /** The value whose word {@link #readNextPairs} consumes next. */
  private int cursorValue;

  PairSet(StateArena arena) {
    this.arena = arena;
    this.words = new GroupWords(arena, 0);
    this.groupBitmaps = new GroupWords(arena, 0);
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
    newFlags = arena.ensureBuffer(newFlags, rowCount);
    pairRows = arena.ensureBuffer(pairRows, rowCount);
    updateWords(groupIds, valueIds, rowCount, newRows);
    int pairCount =
        updateGroupBitmaps(
            groupIds, valueIds, RowKernels.listNegativeRows(newRows, rowCount, pairRows));
    if (pairCount > 0) {
      pairs = arena.ensureBuffer(pairs, pairCount);
      for (int index = 0; index < pairCount; index++) {
        pairs[index] = (long) groupIds[pairRows[index]] << 32 | valueIds[pairRows[index]];
      }
      int newPairCount = hashedPairs.addValues(pairs, pairCount, newRows);
      for (int index = 0; index < newPairCount; index++) {
        newFlags[pairRows[newRows[index]]] = -1;
      }
    }
    return RowKernels.listNegativeRows(newFlags, rowCount, newRows);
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
    while (count < maxCount && cursorGroup < groupLimit) {
      long bitmap = groupBitmaps.getLong(cursorGroup);
      if (bitmap == 0) {
        cursorGroup++;
        continue;
      }
      groupIds[count] = cursorGroup;
      valueIds[count++] = Long.numberOfTrailingZeros(bitmap);
      groupBitmaps.setLong(cursorGroup, bitmap & (bitmap - 1));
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
   * Adds those of the first {@code count} of {@link #pairRows} that have low value ids, and returns
   * how many remain.
   */
  private int updateGroupBitmaps(int[] groupIds, int[] valueIds, int count) {
    int remainingCount = 0;
    for (int index = 0; index < count; index++) {
      int row = pairRows[index];
      if (valueIds[row] >= Long.SIZE) {
        pairRows[remainingCount++] = row;
        continue;
      }
      if (groupIds[row] >= groupLimit) {
        groupLimit = groupIds[row] + 1;
        groupBitmaps.ensureLength(groupLimit);
      }
      long bitmap = groupBitmaps.getLong(groupIds[row]);
      groupBitmaps.setLong(groupIds[row], bitmap | (1L << valueIds[row]));
      newFlags[row] = (int) ((bitmap >>> valueIds[row]) & 1) - 1;
    }
    return remainingCount;
  }

  /**
   * Writes negative flags for the pairs that the words take as new, and for those that they have no
   * room for. The loop computes with masks, because its conditions are unpredictable.
   */
  private void updateWords(int[] groupIds, int[] valueIds, int rowCount, int[] overflowFlags) {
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
      newFlags[row] = (int) (-addedBits >> 63);
      overflowFlags[row] = (int) (~bitmapMask & ~vacantMask & -(firstGroup ^ group));
    }
  }
}
