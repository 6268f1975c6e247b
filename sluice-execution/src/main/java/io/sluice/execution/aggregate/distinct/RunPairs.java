package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.DictionaryVector;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.StateArena;

/**
 * The pairs of groups that arrive one after another, as the time buckets of a sorted column do. All
 * groups share one bitmap, which therefore stays in the cache.
 */
final class RunPairs extends LoggedPairs {
  /**
   * A word has 32 bits of the bitmap and, above them, the group that they belong to. Another group
   * takes them as clear, so the bitmap is never cleared.
   */
  private final GroupWords bitmap;

  private int latestGroup;
  private int[] flags = {};

  RunPairs(StateArena arena) {
    super(arena);
    this.bitmap = new GroupWords(arena, 0);
  }

  @Override
  boolean tryAddCodes(
      DictionaryVector column, GroupAssignment groups, int groupCount, boolean isFirstBatch) {
    if (isFull() || !continuesOrder(groups)) {
      return false;
    }
    bitmap.ensureLength(column.getMaxCode() / Integer.SIZE + 1);
    long[] words = bitmap.findFlatArray();
    if (words == null) {
      return false;
    }
    flags = arena.ensureBuffer(flags, groups.getRowCount());
    for (int run = 0; run < groups.getRunCount(); run++) {
      addRun(
          column.getCodes(),
          groups.getRunStart(run),
          groups.getRunEnd(run),
          groups.getRunGroup(run),
          words);
    }
    uniquePairs.appendFlaggedPairs(
        groups.getGroupIds(), column.getCodes(), flags, groups.getRowCount());
    return true;
  }

  private boolean continuesOrder(GroupAssignment groups) {
    for (int run = 0; run < groups.getRunCount(); run++) {
      if (groups.getRunGroup(run) < latestGroup) {
        return false;
      }
      latestGroup = groups.getRunGroup(run);
    }
    return groups.hasRuns();
  }

  private void addRun(int[] rowCodes, int startRow, int endRow, int group, long[] words) {
    int[] newFlags = flags;
    long emptyWord = PairLog.packPair(group, 0);
    for (int row = startRow; row < endRow; row++) {
      int code = rowCodes[row];
      // Groups ascend, so the word of an earlier group is less than an empty one.
      long excess = words[code >>> 5] - emptyWord;
      int bits = (int) (excess & ~(excess >> 63));
      words[code >>> 5] = emptyWord | Integer.toUnsignedLong(bits | (Integer.MIN_VALUE >>> code));
      newFlags[row] = ~(bits << code);
    }
  }
}
