package io.sluice.storage.scan;

import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.GroupView;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.group.StateRecords;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.RowMask;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.TableLayout;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the cached segments of one scan into runs, for one of the table's shards or for its other
 * rows.
 *
 * @param isSelective whether the scan protects its segments from eviction
 * @param nanos the time of the scan's start
 */
record RunPinner(
    CachedTable table,
    List<CachedColumn> columns,
    boolean isSelective,
    long nanos,
    QueryMemory memory) {
  /** Returns whether the requested rows may lack the codes of their tenant's dictionaries. */
  static boolean needsTranslation(FileGroup group, SegmentRequest request) {
    return request.key() instanceof SegmentKey.Tenant
        && (group.isSelfContained()
            || group.locateKey(request.key()) instanceof SegmentKey.Remainder);
  }

  /** Passes on the requested rows, if there are any. Returns false if they are not in memory. */
  boolean tryPinRun(GroupView view, SegmentRequest request, Consumer<RowRun> output) {
    FileGroup group = view.getGroup();
    Segment segment = group.tryPinSegment(request.key(), columns);
    BucketDirectory directory =
        segment == null && request.tenant() != null
            ? group.findDirectory(request.key().getBucket())
            : null;
    if (directory != null) {
      BucketDirectory.Entry entry = directory.findEntry(request.key());
      if (entry == null) {
        return true;
      }
      segment = group.tryPinSegment(entry.key(), columns);
    }
    if (segment == null) {
      return false;
    }
    segment.recordUse(nanos, isSelective);
    if (segment.getRowCount() == 0) {
      segment.releasePin();
    } else {
      RowRun run =
          new RowRun(
              createRows(view, segment, request.tenant()),
              segment.getRowCount(),
              chargePin(segment.getReservedBytes(), segment::releasePin));
      if (needsTranslation(group, request)) {
        run.origin =
            new RunTranslator.Origin(
                this,
                request.key(),
                new Interval(0, segment.getRowCount()),
                segment.getKey().equals(request.key()) ? segment : null);
      }
      output.accept(run);
    }
    return true;
  }

  /**
   * Counts {@code bytes} of the cache toward the query until the returned action has run {@code
   * unpinAction}.
   */
  Runnable chargePin(long bytes, Runnable unpinAction) {
    memory.addPinnedBytes(bytes);
    return () -> {
      unpinAction.run();
      memory.addPinnedBytes(-bytes);
    };
  }

  RowRun.Rows createRows(
      GroupView view,
      Segment.Identity segment,
      @Nullable Value tenant,
      EncodedColumn[] encoded,
      @Nullable RowMask mask) {
    TableLayout layout = view.getGroup().getLayout();
    ColumnConstraint constraint =
        tenant != null && segment.key() instanceof SegmentKey.Remainder
            ? new ColumnConstraint(
                layout.columns().get(layout.tenantColumnIndex()),
                ScanPredicate.Comparison.EQUAL,
                List.of(tenant))
            : null;
    return new RowRun.Rows(
        encoded,
        mask,
        constraint,
        segment,
        new StateRecords.Source(view.getGroup(), segment, columns),
        findTimePosition());
  }

  int findTimePosition() {
    int position = columns.size() - 1;
    while (position >= 0 && !columns.get(position).isTimeColumn()) {
      position--;
    }
    return position;
  }

  private RowRun.Rows createRows(GroupView view, Segment segment, @Nullable Value tenant) {
    EncodedColumn[] encoded = new EncodedColumn[columns.size()];
    for (int position = 0; position < encoded.length; position++) {
      encoded[position] = segment.getColumn(columns.get(position));
    }
    return createRows(view, segment.getIdentity(), tenant, encoded, segment.findMask(view));
  }
}
