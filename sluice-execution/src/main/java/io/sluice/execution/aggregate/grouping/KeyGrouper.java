package io.sluice.execution.aggregate.grouping;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.RowRuns;
import io.sluice.columnar.RowSelector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.hash.KeyTable;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Assigns rows to groups by their keys. If a batch consists of long runs of equal keys, as sorted
 * input does, only the first row of each run is looked up. Without keys there is one group.
 */
public final class KeyGrouper {
  /** The mean run length from which runs cost less than rows. */
  private static final int MIN_RUN_LENGTH = 8;

  /** The short runs to tolerate before the mean decides. */
  private static final int SPARE_RUN_COUNT = 4;

  private static final int MAX_DECODED_BYTES = 8 * Batch.TARGET_BYTE_COUNT;

  private final StateArena arena;
  private final KeyTable table;
  private final GroupAssignment groups = new GroupAssignment();
  private final RowSelector[] selectors;
  private final ColumnVector[] runKeys;

  /** For each key column, where its current run ends. */
  private final int[] columnRunEnds;

  private int[] runStarts = {};
  private int[] ids = {};
  private int assignedGroupCount;

  /** A bound on the strings that the codes of one key stand for. */
  private long maxCodedBytes;

  /** If not null, the keys of all groups, and the table is empty. */
  private ColumnVector @Nullable [] uniqueKeys;

  public KeyGrouper(Layout[] layouts, StateArena arena) {
    this.arena = arena;
    this.table = new KeyTable(layouts, arena);
    this.selectors = arena.createSelectors(layouts.length);
    this.runKeys = new ColumnVector[layouts.length];
    this.columnRunEnds = new int[layouts.length];
  }

  public int getGroupCount() {
    if (uniqueKeys != null) {
      return assignedGroupCount;
    }
    return runKeys.length == 0 ? 1 : table.getKeyCount();
  }

  /** Returns the groups of the last batch that {@link #assignGroups} completed. */
  public GroupAssignment getGroups() {
    return groups;
  }

  /**
   * Makes each row of {@code keys} a group. They are distinct, stay valid and are the only input.
   */
  public void adoptUniqueKeys(ColumnVector[] keys, int rowCount) {
    uniqueKeys = keys.clone();
    assignedGroupCount = rowCount;
    groups.setGroupIds(VectorRows.getIdentity(), rowCount);
  }

  /** Returns false after bounded work if the caller must repeat the call with the same rows. */
  public boolean assignGroups(ColumnVector[] keys, int rowCount) {
    if (uniqueKeys != null) {
      return true;
    }
    if (keys.length == 0) {
      groups.setSingleGroup(0, rowCount);
      return true;
    }
    long codedBytes = 0;
    for (ColumnVector key : keys) {
      codedBytes +=
          key instanceof DictionaryVector encoded ? encoded.getDictionary().getMaxStringBytes() : 0;
    }
    maxCodedBytes = Math.max(maxCodedBytes, codedBytes);
    if (!insertKeys(keys, rowCount)) {
      return false;
    }
    groups.declareNewGroups(assignedGroupCount, table.getKeyCount());
    assignedGroupCount = table.getKeyCount();
    return true;
  }

  private boolean insertKeys(ColumnVector[] keys, int rowCount) {
    int runCount = findRuns(keys, rowCount);
    if (runCount == 0) {
      ids = arena.ensureBuffer(ids, rowCount);
      boolean inserted = table.insertKeys(keys, rowCount, ids);
      groups.setGroupIds(ids, rowCount, table.getKeyCount());
      return inserted;
    }
    for (int column = 0; column < keys.length; column++) {
      runKeys[column] = selectors[column].selectRows(keys[column], runStarts, 0, runCount);
    }
    ids = arena.ensureBuffer(ids, runCount);
    boolean inserted = table.insertKeys(runKeys, runCount, ids);
    groups.setRuns(runStarts, ids, runCount, rowCount);
    return inserted;
  }

  /** Sets the first elements of {@code target} to the keys of the listed groups. */
  public void readKeys(int[] groupIds, int count, ColumnVector[] target) {
    if (uniqueKeys != null) {
      for (int column = 0; column < uniqueKeys.length; column++) {
        target[column] = selectors[column].selectRows(uniqueKeys[column], groupIds, 0, count);
      }
    } else if (runKeys.length > 0) {
      table.readKeys(groupIds, count, target);
    }
  }

  /** Returns how many of {@code count} keys a spill may decode at once. */
  public int limitDecodedKeyCount(int count) {
    return (int) Math.min(count, Math.max(1, MAX_DECODED_BYTES / Math.max(1, maxCodedBytes)));
  }

  public long getMaxKeyBytes() {
    return uniqueKeys == null
        ? table.getMaxKeyBytes()
        : Arrays.stream(uniqueKeys).mapToLong(VectorRows::getMaxValueBytes).sum();
  }

  /** Lists the first row of each run and returns their number, or 0 if the runs are short. */
  private int findRuns(ColumnVector[] keys, int rowCount) {
    runStarts = arena.ensureBuffer(runStarts, rowCount / MIN_RUN_LENGTH + SPARE_RUN_COUNT + 1);
    Arrays.fill(columnRunEnds, 0);
    int runCount = 0;
    for (int start = 0; start < rowCount; ) {
      if (runCount > start / MIN_RUN_LENGTH + SPARE_RUN_COUNT) {
        return 0;
      }
      runStarts[runCount++] = start;
      int end = rowCount;
      for (int column = 0; column < keys.length; column++) {
        if (columnRunEnds[column] == start) {
          columnRunEnds[column] = findRunEnd(keys[column], start, rowCount);
        }
        end = Math.min(end, columnRunEnds[column]);
      }
      start = end;
    }
    return runCount;
  }

  /** Compares the column with itself, shifted by one row, with a vectorized intrinsic. */
  private static int findRunEnd(ColumnVector column, int start, int rowCount) {
    int mismatch = 0;
    if (column instanceof DictionaryVector encoded) {
      int[] codes = encoded.getCodes();
      mismatch = Arrays.mismatch(codes, start, rowCount - 1, codes, start + 1, rowCount);
    } else if (column instanceof Int64Vector longs && !longs.mayHaveNulls()) {
      if (longs.getLowerBound() == longs.getUpperBound()) {
        return rowCount;
      }
      if (longs.findDeferredRows() instanceof RowRuns runs) {
        return runs.getRunEnd(start);
      }
      return RowKernels.findRunEnd(longs.getValues(), start, rowCount);
    } else if (column instanceof Int128Vector wide && !wide.mayHaveNulls()) {
      return RowKernels.findRunEnd(
          wide.getHighWords(), start, RowKernels.findRunEnd(wide.getLowWords(), start, rowCount));
    }
    return mismatch < 0 ? rowCount : start + mismatch + 1;
  }
}
