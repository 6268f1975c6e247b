package io.sluice.execution.aggregate.grouping;

import io.sluice.columnar.DeferredRows;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import java.util.Arrays;

/**
 * Reduces a batch to one total per part, where a part is a run or, if there are few groups, a
 * group. An accumulator then updates its state once per part.
 *
 * <p>Adding rows directly to few groups is slow, because each addition waits for the store of the
 * previous one. Here consecutive rows add to different copies of their group's total.
 */
public final class GroupTotals {
  private static final int STRIPE_COUNT = 4;
  private static final int MAX_GROUP_COUNT = 64;
  private static final int MIN_ROWS_PER_GROUP = 4 * STRIPE_COUNT;

  /**
   * Up to this many groups, one vector pass for each counts faster than one scalar pass for all.
   */
  private static final int MAX_COMPARED_GROUP_COUNT = 12;

  private final GroupAssignment groups;
  private int partCount;
  private int[] stripedIds = {};
  private long[] stripes = {};
  private long[] rowCounts = {};

  /** With very few groups, which each take a masked vector pass: the group of each row plus one. */
  private long[] wideIds = {};

  GroupTotals(GroupAssignment groups) {
    this.groups = groups;
  }

  static boolean hasFewGroups(int groupCount, int rowCount) {
    return groupCount <= Math.min(MAX_GROUP_COUNT, rowCount / MIN_ROWS_PER_GROUP);
  }

  /** Counts the rows of each part, for all accumulators that share the assignment. */
  void loadBatch(int groupCount) {
    partCount = groups.hasRuns() ? groups.getRunCount() : groupCount;
    rowCounts = ensureLength(rowCounts, partCount);
    if (groups.hasRuns()) {
      for (int run = 0; run < partCount; run++) {
        rowCounts[run] = (long) groups.getRunEnd(run) - groups.getRunStart(run);
      }
      return;
    }
    int rowCount = groups.getRowCount();
    int[] ids = groups.getGroupIds();
    if (partCount <= RowKernels.getMaxMaskedKeyCount()) {
      wideIds = wideIds.length < rowCount ? new long[ids.length] : wideIds;
      long[] keys = wideIds;
      for (int row = 0; row < rowCount; row++) {
        keys[row] = ids[row] + 1L;
      }
      for (int part = 0; part < partCount; part++) {
        rowCounts[part] =
            RowKernels.sumMatchingValues(keys, keys, part + 1L, rowCount, 0) / (part + 1);
      }
      return;
    }
    stripedIds = stripedIds.length < rowCount ? new int[ids.length] : stripedIds;
    int[] indexes = stripedIds;
    int[] rows = VectorRows.getIdentity();
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = STRIPE_COUNT * ids[row] + (rows[row] & (STRIPE_COUNT - 1));
    }
    if (partCount <= MAX_COMPARED_GROUP_COUNT) {
      for (int group = 0; group < partCount; group++) {
        rowCounts[group] = RowKernels.countEqualRows(ids, rowCount, group);
      }
      return;
    }
    long[] counts = clearStripes();
    for (int row = 0; row < rowCount; row++) {
      counts[indexes[row]]++;
    }
    foldStripes(rowCounts);
  }

  public int getPartCount() {
    return partCount;
  }

  public int getGroup(int part) {
    return groups.hasRuns() ? groups.getRunGroup(part) : part;
  }

  public long getRowCount(int part) {
    return rowCounts[part];
  }

  /** Returns each part's wrapping sum, in {@code buffer} if it fits. */
  public long[] sumValues(Int64Vector vector, long[] buffer) {
    if (!groups.hasRuns() || !(vector.findDeferredRows() instanceof DeferredRows rows)) {
      return sumValues(vector.getValues(), 0, buffer);
    }
    long[] sums = ensureLength(buffer, partCount);
    for (int run = 0; run < partCount; run++) {
      sums[run] = rows.sumRows(groups.getRunStart(run), groups.getRunEnd(run));
    }
    return sums;
  }

  /** Returns each part's wrapping sum of {@code value >> shift}, in {@code buffer} if it fits. */
  public long[] sumValues(long[] values, int shift, long[] buffer) {
    long[] sums = ensureLength(buffer, partCount);
    if (groups.hasRuns()) {
      for (int run = 0; run < partCount; run++) {
        sums[run] =
            RowKernels.sumValues(values, groups.getRunStart(run), groups.getRunEnd(run), shift);
      }
      return sums;
    }
    if (partCount <= RowKernels.getMaxMaskedKeyCount()) {
      for (int part = 0; part < partCount; part++) {
        sums[part] =
            RowKernels.sumMatchingValues(values, wideIds, part + 1L, groups.getRowCount(), shift);
      }
      return sums;
    }
    int[] indexes = stripedIds;
    long[] totals = clearStripes();
    for (int row = 0, rowCount = groups.getRowCount(); row < rowCount; row++) {
      totals[indexes[row]] += values[row] >> shift;
    }
    foldStripes(sums);
    return sums;
  }

  private long[] clearStripes() {
    stripes = ensureLength(stripes, STRIPE_COUNT * partCount);
    Arrays.fill(stripes, 0, STRIPE_COUNT * partCount, 0);
    return stripes;
  }

  private void foldStripes(long[] totals) {
    for (int part = 0; part < partCount; part++) {
      long total = 0;
      for (int stripe = 0; stripe < STRIPE_COUNT; stripe++) {
        total += stripes[STRIPE_COUNT * part + stripe];
      }
      totals[part] = total;
    }
  }

  private static long[] ensureLength(long[] buffer, int length) {
    return buffer.length >= length ? buffer : new long[2 * length];
  }
}
