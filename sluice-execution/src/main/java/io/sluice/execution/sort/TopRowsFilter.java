package io.sluice.execution.sort;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.Value;
import io.sluice.execution.operator.BatchSelection;
import io.sluice.execution.operator.FastPath;
import io.sluice.plan.SortKey;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Drops the input rows of a top-N that cannot be among the first {@code limit}.
 *
 * <p>Invariant: if {@code threshold} is below its initial value, at least {@code limit} rows seen
 * so far have a key prefix of at most {@code threshold}. A heap of the least prefixes lowers it
 * with each row. Rows at the threshold are compared with the last row of the latest compaction.
 */
final class TopRowsFilter extends PrefixBound {
  /** Above this limit only compactions lower the threshold. */
  private static final int MAX_HEAP_SIZE = 4096;

  private static final long[] NO_LONGS = {};
  private static final int[] NO_INTS = {};

  private final SortOrder order;
  private final long limit;

  /** The source's column of the second key, or -1. */
  private final int secondSourceIndex;

  private long[] heap = NO_LONGS;
  private long[] prefixes = NO_LONGS;
  private int[] selectedRows = NO_INTS;
  private @Nullable BatchSelection selection;
  private @Nullable Batch boundaryRow;
  private long boundaryPrefix;
  private OptionalLong defaultPrefix = OptionalLong.empty();

  TopRowsFilter(
      SortOrder order, SortKey firstKey, long limit, int sourceColumnIndex, int secondSourceIndex) {
    super(firstKey, sourceColumnIndex);
    this.order = order;
    this.limit = limit;
    this.secondSourceIndex = secondSourceIndex;
  }

  /** Returns whether the prefixes of {@code key} are its values, as a scan's bounds need. */
  static boolean canBoundScan(SortKey key) {
    return key.column().type().getLayout() == Layout.INT64
        && !key.column().type().isFloatingPoint();
  }

  /** Declares that the first key is {@code value} where an aggregation's column is NULL. */
  void setDefaultValue(Value value) {
    FlatVector values = firstKey.column().type().createVector();
    values.appendValue(value);
    computePrefixes(values, 1);
    defaultPrefix = OptionalLong.of(prefixes[0]);
  }

  /** Returns the rows of {@code batch} that may be in the result, or null if there are none. */
  @Nullable Batch filterBatch(Batch batch) {
    int rowCount = batch.getRowCount();
    computePrefixes(batch);
    if (~RowKernels.findGreatest(prefixes, 0, rowCount, -1) > threshold) {
      return null;
    }
    if (limit <= MAX_HEAP_SIZE) {
      lowerThreshold(rowCount);
    }
    int selectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (prefixes[row] <= threshold && precedesBoundary(batch, row)) {
        selectedRows[selectedCount++] = row;
      }
    }
    if (selectedCount == 0) {
      return null;
    }
    if (selection == null) {
      selection = new BatchSelection(batch.getColumnCount());
    }
    return selection.selectRows(batch, selectedRows, selectedCount);
  }

  /** Declares that {@code limit} rows are kept, of which the last row of {@code batch} is last. */
  void setBoundary(Batch batch) {
    BatchBuilder builder = new BatchBuilder(order.getTypes());
    builder.appendRange(batch, batch.getRowCount() - 1, 1);
    boundaryRow = builder.viewBatch();
    computePrefixes(boundaryRow);
    boundaryPrefix = prefixes[0];
    threshold = Math.min(threshold, boundaryPrefix);
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * (heap.length + prefixes.length)
        + (long) Integer.BYTES * selectedRows.length
        + (selection == null ? 0 : selection.getRetainedBytes())
        + (boundaryRow == null ? 0 : boundaryRow.getRetainedBytes());
  }

  /** Tests the groups of an aggregation. A scan applies the bounds instead. */
  @Override
  public int selectRows(ColumnVector values, int rowCount, int[] rows) {
    computePrefixes(values, rowCount);
    long[] rowPrefixes = prefixes;
    if (defaultPrefix.isPresent() && values.mayHaveNulls()) {
      FastPath.TOP_N_DEFAULT_VALUES.recordUse();
      long prefix = defaultPrefix.getAsLong();
      for (int row = 0; row < rowCount; row++) {
        rowPrefixes[row] = values.isNull(row) ? prefix : rowPrefixes[row];
      }
    }
    long maxPrefix = threshold;
    if (~RowKernels.findGreatest(rowPrefixes, 0, rowCount, -1) > maxPrefix) {
      return 0;
    }
    int selectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (rowPrefixes[row] <= maxPrefix) {
        rows[selectedCount++] = row;
      }
    }
    return selectedCount;
  }

  /** Millions of groups may have the same count. */
  @Override
  public int removeTiedRows(IntFunction<ColumnVector> columns, int[] rows, int count) {
    if (secondSourceIndex < 0
        || boundaryRow == null
        || !canBoundScan(firstKey)
        || !(boundaryRow.getColumn(firstKey.column().index()).getValue(0)
            instanceof Value.Int64(long tiedValue))
        || !(columns.apply(getColumnIndex()) instanceof Int64Vector firstValues)
        || firstValues.mayHaveNulls()) {
      return count;
    }
    int[] isTied = selectedRows;
    for (int index = 0; index < count; index++) {
      isTied[index] = firstValues.getLong(rows[index]) == tiedValue ? 1 : 0;
    }
    SortKey key = order.listKeys().get(1);
    SortOrder.computeKeyPrefixes(key, boundaryRow.getColumn(key.column().index()), 1, prefixes);
    long maxPrefix = prefixes[0];
    SortOrder.computeKeyPrefixes(
        key, columns.apply(secondSourceIndex), rows[count - 1] + 1, prefixes);
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      if (isTied[index] == 0 || prefixes[rows[index]] <= maxPrefix) {
        rows[keptCount++] = rows[index];
      }
    }
    return keptCount;
  }

  private void computePrefixes(Batch batch) {
    computePrefixes(batch.getColumn(firstKey.column().index()), batch.getRowCount());
  }

  private void computePrefixes(ColumnVector values, int rowCount) {
    if (prefixes.length < rowCount) {
      prefixes = new long[Math.clamp(2L * prefixes.length, rowCount, Batch.MAX_ROW_COUNT)];
      selectedRows = new int[prefixes.length];
    }
    SortOrder.computeKeyPrefixes(firstKey, values, rowCount, prefixes);
  }

  private boolean precedesBoundary(Batch batch, int row) {
    return boundaryRow == null
        || prefixes[row] != boundaryPrefix
        || order.compareRows(batch, row, boundaryRow, 0) < 0;
  }

  /** Offers the prefixes to the heap, from the batch's better end, so that few replace an entry. */
  private void lowerThreshold(int rowCount) {
    if (heap.length == 0) {
      heap = new long[(int) limit];
      Arrays.fill(heap, Long.MAX_VALUE);
    }
    long greatest = heap[0];
    boolean reversed = prefixes[0] > prefixes[rowCount - 1];
    for (int index = 0; index < rowCount; index++) {
      long prefix = prefixes[reversed ? rowCount - 1 - index : index];
      if (prefix < greatest) {
        PrefixHeaps.replaceGreatest(heap, 0, heap.length, prefix);
        greatest = heap[0];
      }
    }
    threshold = Math.min(threshold, greatest);
  }
}
