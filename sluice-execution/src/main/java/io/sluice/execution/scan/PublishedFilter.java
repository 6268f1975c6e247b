package io.sluice.execution.scan;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.RowFilter;
import io.sluice.storage.segment.RowSelection;
import io.sluice.storage.source.Int64Range;
import org.jspecify.annotations.Nullable;

/** Applies the filter that a join or a top-N has published for one column of a scan. */
final class PublishedFilter implements RowFilter {
  /** Whether testing rows pays is decided after this many, and again after each pause. */
  private static final int SAMPLE_ROW_COUNT = 16 * 1024;

  private static final int PAUSE_ROW_COUNT = 32 * SAMPLE_ROW_COUNT;
  private static final double MAX_USEFUL_PASS_SHARE = 0.6;

  private final ScanFilter filter;
  private final int position;
  private final boolean hasIntegerBounds;
  private final ColumnDecoder decoder;
  private int testedRowCount;
  private int passedRowCount;
  private int pausedRowCount;

  PublishedFilter(ScanFilter filter, int position, DataType type, ColumnDecoder decoder) {
    this.filter = filter;
    this.position = position;
    this.hasIntegerBounds = type.getLayout() == Layout.INT64 && !type.isFloatingPoint();
    this.decoder = decoder;
  }

  int getPosition() {
    return position;
  }

  @Nullable ColumnVector listValues() {
    return filter.listValues();
  }

  Int64Range getBounds() {
    return new Int64Range(filter.getLowerBound(), filter.getUpperBound());
  }

  /** Returns whether bounds rule out all rows from {@code firstRow} to {@code lastRow}. */
  boolean excludesRows(int firstRow, int lastRow) {
    EncodedColumn column = decoder.getColumn(position);
    return hasIntegerBounds
        && !(column.mayHaveNulls() && filter.acceptsNulls())
        && (column.getUpperBound(firstRow, lastRow) < filter.getLowerBound()
            || column.getLowerBound(firstRow, lastRow) > filter.getUpperBound());
  }

  /** Returns whether exclusion of some rows implies that of all further rows in scan order. */
  boolean excludesRestOfRun(int firstRow, int lastRow, boolean isDescending) {
    EncodedColumn column = decoder.getColumn(position);
    return hasIntegerBounds
        && column.isSorted()
        && (isDescending
            ? column.getUpperBound(firstRow, lastRow) < filter.getLowerBound()
            : column.getLowerBound(firstRow, lastRow) > filter.getUpperBound());
  }

  @Override
  public void narrowSelection(RowSelection selection) {
    int rowCount = selection.getRowCount();
    if (!filter.testsRows()) {
      return;
    } else if (pausedRowCount > 0) {
      pausedRowCount -= rowCount;
      return;
    }
    ColumnVector values = decoder.readColumn(position, selection);
    int[] indexes = selection.getScratch();
    selection.retainIndexes(indexes, filter.selectRows(values, rowCount, indexes));
    testedRowCount += rowCount;
    passedRowCount += selection.getRowCount();
    if (testedRowCount >= SAMPLE_ROW_COUNT) {
      pausedRowCount =
          passedRowCount > MAX_USEFUL_PASS_SHARE * testedRowCount ? PAUSE_ROW_COUNT : 0;
      testedRowCount = 0;
      passedRowCount = 0;
    }
  }
}
