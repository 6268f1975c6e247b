package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.hash.CodeCache;
import io.sluice.execution.state.StateArena;
import org.jspecify.annotations.Nullable;

/**
 * The pairs of any groups, in any order.
 *
 * <p>Each code records the first group in which it occurs, which decides all rows if a value
 * determines its group. Rows of other groups are logged, and after the input they are sorted by
 * group and deduplicated one group at a time.
 */
final class StampedPairs extends LoggedPairs {
  private static final int MAX_GROUP_COUNT = 1 << 19;

  /** For each code, its first group plus one; during deduplication, its latest. */
  private final CodeCache stamps;

  private int[] rowBuffer = {};
  private int[] flagBuffer = {};

  StampedPairs(StateArena arena) {
    super(arena);
    this.stamps = new CodeCache(1, arena);
  }

  @Override
  boolean tryAddCodes(
      DictionaryVector column, GroupAssignment groups, int groupCount, boolean isFirstBatch) {
    boolean isCovered =
        !isFull()
            && groupCount <= MAX_GROUP_COUNT
            && (stamps.coverBatch(new ColumnVector[] {column}, groups.getRowCount())
                || (isFirstBatch && stamps.resetForBatch()));
    if (isCovered) {
      logRows(column.getCodes(), groups.getGroupIds(), groups.getRowCount());
    }
    return isCovered;
  }

  @Override
  boolean finishInput(
      int groupCount, DistinctSet.Sink sink, DistinctSet.@Nullable CountSink countSink) {
    if (hasUnreadUniquePairs() || otherPairs.getPairCount() == 0) {
      return super.finishInput(groupCount, sink, countSink);
    }
    if (otherPairs.sortByGroup(groupCount) instanceof PairLog sorted) {
      if (!readNextCodes(sorted, Batch.MAX_ROW_COUNT)) {
        return true;
      }
      if (removeRepeatedPairs() > 0) {
        sink.addValues(codeColumns, codeGroups);
      }
    }
    return false;
  }

  private void logRows(int[] rowCodes, int[] groups, int count) {
    rowBuffer = arena.ensureBuffer(rowBuffer, count);
    flagBuffer = arena.ensureBuffer(flagBuffer, count);
    int[] firstGroups = rowBuffer;
    int[] otherFlags = flagBuffer;
    stamps.prefetchEntries(rowCodes, count, firstGroups);
    stampCodes(stamps.getEntries(), stamps.getSlotBias(), rowCodes, groups, count, firstGroups);
    for (int index = 0; index < count; index++) {
      otherFlags[index] = -(firstGroups[index] ^ groups[index]);
    }
    uniquePairs.appendFlaggedPairs(groups, rowCodes, firstGroups, count);
    otherPairs.appendFlaggedPairs(groups, rowCodes, otherFlags, count);
  }

  /** Stamps the codes that have no stamp. Writes the first group of the others, and else -1. */
  private static void stampCodes(
      int[] entries, int bias, int[] codes, int[] groups, int count, int[] firstGroups) {
    for (int index = 0; index < count; index++) {
      int slot = codes[index] - bias;
      int stamp = entries[slot];
      entries[slot] = stamp | ((groups[index] + 1) & ((stamp - 1) >> 31));
      firstGroups[index] = stamp - 1;
    }
  }

  /** Keeps the loaded pairs, which are sorted by group, that are new. Returns their number. */
  private int removeRepeatedPairs() {
    int count = codes.getRowCount();
    rowBuffer = arena.ensureBuffer(rowBuffer, count);
    int[] rows = rowBuffer;
    int[] ids = codeGroups.getGroupIds();
    int[] rowCodes = codes.getCodes();
    stamps.stampSlots(rowCodes, ids, count, rows);
    int newCount = RowKernels.listNegativeRows(rows, count, rows);
    for (int index = 0; index < newCount; index++) {
      rowCodes[index] = rowCodes[rows[index]];
      ids[index] = ids[rows[index]];
    }
    codes.resetRows(codes.getDictionary(), newCount);
    codeGroups.setGroupIds(ids, newCount);
    return newCount;
  }
}
