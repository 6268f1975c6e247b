package io.sluice.storage.scan;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.cache.CachedSet;
import io.sluice.storage.cache.Segment;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.TenantDirectory;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.TableLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A segment that a scan reads.
 *
 * @param tenant the only tenant to read from it, or null for all its rows
 */
record SegmentRequest(SegmentKey key, @Nullable Value tenant) {

  /**
   * Returns the pinned {@code segment} as a run that takes over the pin, or null if it is empty.
   */
  @Nullable RowRun createRun(CachedSet set, Segment segment, int[] columnIndexes) {
    if (segment.getRowCount() == 0) {
      segment.releasePin();
      return null;
    }
    ColumnConstraint constraint = null;
    if (tenant != null && key instanceof SegmentKey.Remainder) {
      TableLayout layout = set.getIndex().getLayout();
      Column column = layout.columns().get(layout.tenantColumnIndex());
      constraint = new ColumnConstraint(column, ScanPredicate.Comparison.EQUAL, List.of(tenant));
    }
    return new RowRun(
        segment.getColumns(columnIndexes), segment.getRowCount(), constraint, segment::releasePin);
  }

  /**
   * Returns the request for the same tenant in the segment to which {@code directory} assigns it.
   */
  SegmentRequest relocate(TenantDirectory directory) {
    return tenant == null ? this : new SegmentRequest(directory.findKey(tenant), tenant);
  }
}
