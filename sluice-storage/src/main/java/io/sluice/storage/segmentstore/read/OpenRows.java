package io.sluice.storage.segmentstore.read;

import io.sluice.storage.scan.RowRun;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.RowMask;
import io.sluice.storage.segment.SegmentIdentity;
import io.sluice.storage.source.ColumnConstraint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows whose columns are open, such as those of a section. It is valid while its pins are held.
 *
 * @param columns one for each column of the scan
 * @param tenantConstraint selects the scan's tenant from rows that have others too
 * @param identity null if the rows were gathered for one scan
 * @param timePosition the scan column by which the rows are ordered, or -1
 */
record OpenRows(
    int rowCount,
    List<OpenColumn> columns,
    @Nullable RowMask mask,
    @Nullable ColumnConstraint tenantConstraint,
    @Nullable SegmentIdentity identity,
    int timePosition) {

  /** Returns the power of two whose aligned ranges of rows lie in one page of each column. */
  int getStripeRowCount() {
    int stripeRowCount = 1 << 30;
    for (OpenColumn column : columns) {
      stripeRowCount = Math.min(stripeRowCount, column.getPageRowCount());
    }
    return stripeRowCount;
  }

  RowRun createRun(EncodedColumn[] encoded, Interval rows, Runnable releaseAction) {
    return RowRun.createRun(
        new RowRun.Rows(encoded, mask, tenantConstraint, identity, null, timePosition),
        rowCount,
        rows,
        releaseAction);
  }
}
