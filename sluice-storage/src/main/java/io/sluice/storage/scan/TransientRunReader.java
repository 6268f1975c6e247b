package io.sluice.storage.scan;

import io.sluice.storage.cache.CachedColumn;
import io.sluice.storage.cache.FileGroup;
import io.sluice.storage.cache.GroupView;
import io.sluice.storage.cache.LoadCause;
import io.sluice.storage.cache.LoadOutcome;
import io.sluice.storage.cache.Segment;
import io.sluice.storage.cache.SegmentLoad;
import io.sluice.storage.cache.SegmentLoader;
import io.sluice.storage.cache.TransientColumns;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.SegmentKey;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a tenant's run from the disk tier when memory is full. The time column gives the rows in
 * the scan's range, and only those are read of the columns that the cache would not keep. Calls
 * block.
 */
record TransientRunReader(SegmentLoader loader, RunPinner pinner, ScanConditions conditions) {
  /** Passes on the requested rows, if there are any. Returns false if they have to be loaded. */
  boolean tryReadRun(GroupView view, SegmentRequest request, Consumer<RowRun> output) {
    FileGroup group = view.getGroup();
    BucketDirectory directory = group.findDirectory(request.key().getBucket());
    BucketDirectory.Entry entry = directory == null ? null : directory.findEntry(request.key());
    if (entry == null) {
      return false;
    }
    List<CachedColumn> transientColumns =
        pinner.columns().stream()
            .filter(column -> TransientColumns.isTransient(group, entry, column))
            .toList();
    List<CachedColumn> keptColumns =
        pinner.columns().stream().filter(column -> !transientColumns.contains(column)).toList();
    Segment segment =
        transientColumns.isEmpty() ? null : pinSegment(group, entry.key(), keptColumns);
    if (segment == null) {
      return false;
    }
    try {
      Interval rows = findRows(segment);
      TransientColumns stored = TransientColumns.readColumns(segment, transientColumns, rows);
      if (stored != null) {
        output.accept(pinner.pinTransientRun(view, segment, request.tenant(), stored, rows));
      }
      return stored != null;
    } finally {
      segment.releasePin();
    }
  }

  private @Nullable Segment pinSegment(
      FileGroup group, SegmentKey key, List<CachedColumn> columns) {
    Segment cached = group.tryPinSegment(key, columns);
    return cached == null
            && loader.loadSegments(
                    SegmentLoad.forKeys(group, List.of(key), columns, 0), LoadCause.DEMAND)
                instanceof LoadOutcome.Loaded(var segments)
        ? segments.iterator().next()
        : cached;
  }

  private Interval findRows(Segment segment) {
    Interval rows = new Interval(0, segment.getRowCount());
    for (int position = 0; position < pinner.columns().size(); position++) {
      CachedColumn column = pinner.columns().get(position);
      rows =
          column.isTimeColumn()
              ? conditions.narrowRows(position, segment.getColumn(column), rows)
              : rows;
    }
    return rows;
  }
}
