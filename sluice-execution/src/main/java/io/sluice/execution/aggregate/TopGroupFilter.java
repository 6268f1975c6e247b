package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.ScanFilter;
import java.util.function.IntFunction;

/**
 * Selects the groups that a top-N above the aggregation can still use, by the one output column
 * that is its first key. The other keys and results are then produced only for those.
 */
public final class TopGroupFilter {
  /** The top-N has no bound until it has seen rows, so batches start small and double. */
  private static final int MIN_BATCH_GROUP_COUNT = 128;

  private final ScanFilter filter;

  private int[] rows = {};
  private int testedGroupCount;

  public TopGroupFilter(ScanFilter filter) {
    this.filter = filter;
  }

  /** Returns the column of the aggregation's output, a key or a result, that the filter tests. */
  public int getColumnIndex() {
    return filter.getColumnIndex();
  }

  /** Returns how many of the next {@code groupCount} groups to test at once. */
  public int limitGroupCount(int groupCount) {
    return Math.min(groupCount, Math.max(MIN_BATCH_GROUP_COUNT, testedGroupCount));
  }

  /** Writes the rows of {@code values} to keep to {@link #getRows}, and returns their number. */
  public int selectRows(ColumnVector values, int rowCount) {
    if (rows.length < rowCount) {
      rows = new int[rowCount];
    }
    testedGroupCount = Math.min(Batch.MAX_ROW_COUNT, testedGroupCount + rowCount);
    int selectedCount = filter.selectRows(values, rowCount, rows);
    if (selectedCount < rowCount) {
      FastPath.TOP_N_SKIPPED_GROUPS.recordUse();
    }
    return selectedCount;
  }

  /**
   * The same with all {@code columns}, of which a second one is computed if most rows pass the
   * first.
   */
  int selectRows(IntFunction<ColumnVector> columns, int rowCount) {
    int selectedCount = selectRows(columns.apply(getColumnIndex()), rowCount);
    if (selectedCount <= rowCount / 2) {
      return selectedCount;
    }
    int keptCount = filter.removeTiedRows(columns, rows, selectedCount);
    if (keptCount < selectedCount) {
      FastPath.TOP_N_SKIPPED_TIES.recordUse();
    }
    return keptCount;
  }

  /** Returns the selected rows in ascending order. The caller may overwrite them. */
  public int[] getRows() {
    return rows;
  }
}
