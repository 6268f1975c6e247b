package io.sluice.storage.cache;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentBuilder;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.SliceSource;
import io.sluice.storage.segment.SourceRows;
import io.sluice.storage.store.ScopedBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One load of a claimed group: each missing part comes from the disk tier, or else from Parquet.
 */
final class GroupLoad {
  private static final int SEGMENT_OVERHEAD_BYTES = 320;

  private final CachedSet set;
  private final EvictionQueue queue;
  private final @Nullable DiskTier diskTier;
  private final LoadBudget budget;
  private final SegmentBuilder builder;
  private final Map<SegmentKey, Segment> segments = new LinkedHashMap<>();

  /** Prepares a load into {@code set}, which the caller has pinned. */
  GroupLoad(
      CachedSet set,
      @Nullable SliceSource peers,
      EvictionQueue queue,
      @Nullable DiskTier diskTier,
      LoadBudget budget) {
    this.set = set;
    this.queue = queue;
    this.diskTier = diskTier;
    this.budget = budget;
    this.builder = new SegmentBuilder(set.getData(), peers, budget);
  }

  /** Returns the segments, each pinned once. If this throws, none stays pinned. */
  Map<SegmentKey, Segment> loadSegments(List<SegmentKey> keys, int[] columnIndexes) {
    try {
      pinOrCreateSegments(keys);
      for (int columnIndex : columnIndexes) {
        loadColumn(columnIndex);
      }
      return segments;
    } catch (RuntimeException | Error failure) {
      segments.values().forEach(Segment::releasePin);
      throw failure;
    }
  }

  private void pinOrCreateSegments(List<SegmentKey> keys) {
    List<SegmentKey> absentKeys = new ArrayList<>();
    for (SegmentKey key : keys) {
      Segment segment = set.segments.get(key);
      if (segment != null && segment.tryPin()) {
        segments.put(key, segment);
        continue;
      }
      SourceRows rows = readPart(key, SegmentFile.SOURCE_ROWS_PART, SegmentCodec::decodeRows);
      if (rows == null) {
        absentKeys.add(key);
      } else {
        budget.reserve(rows.getRetainedBytes());
        addSegment(key, rows);
      }
    }
    if (!absentKeys.isEmpty()) {
      Iterator<SourceRows> located = builder.locateSegments(absentKeys, set.directory).iterator();
      for (SegmentKey key : absentKeys) {
        SourceRows rows = located.next();
        writePart(
            key,
            SegmentFile.SOURCE_ROWS_PART,
            rows.getRetainedBytes(),
            () -> SegmentCodec.encodeRows(rows));
        addSegment(key, rows);
      }
    }
  }

  private void addSegment(SegmentKey key, SourceRows reservedRows) {
    budget.reserve(SEGMENT_OVERHEAD_BYTES);
    set.addPin();
    Segment segment = new Segment(set, key, reservedRows);
    budget.transferBytes(SEGMENT_OVERHEAD_BYTES + reservedRows.getRetainedBytes(), segment);
    segments.put(key, segment);
    set.segments.put(key, segment);
    queue.addItem(segment);
  }

  private void loadColumn(int columnIndex) {
    boolean isUndecided = !set.getFamily(columnIndex).isReferenced();
    boolean isKey = set.isReferencedKey(columnIndex);
    DataType type = set.getIndex().getLayout().getType(columnIndex);
    List<Segment> lacking = new ArrayList<>();
    for (Segment segment : segments.values()) {
      if (segment.hasColumn(columnIndex)) {
        continue;
      }
      if (columnIndex == set.getIndex().getLayout().tenantColumnIndex()
          && segment.getKey() instanceof SegmentKey.Tenant(Value tenant)) {
        addColumn(
            segment, columnIndex, builder.buildTenantColumn(tenant, segment.getRowCount()), false);
      } else {
        EncodedColumn stored =
            readPart(
                segment.getKey(),
                columnIndex,
                input -> SegmentCodec.decodeColumn(input, type, segment.getRowCount()));
        if (stored == null) {
          lacking.add(segment);
        } else {
          budget.reserve(stored.getRetainedBytes());
          addColumn(segment, columnIndex, stored, false);
        }
      }
    }
    if (!lacking.isEmpty()) {
      List<SourceRows> sourceRows = lacking.stream().map(Segment::getSourceRows).toList();
      Iterator<EncodedColumn> built =
          builder.buildColumns(sourceRows, columnIndex, isKey).iterator();
      for (Segment segment : lacking) {
        EncodedColumn column = built.next();
        writePart(
            segment.getKey(),
            columnIndex,
            column.getRetainedBytes(),
            () -> SegmentCodec.encodeColumn(column));
        addColumn(segment, columnIndex, column, isUndecided && DictionaryDomain.mayBeKey(column));
      }
    }
  }

  private void addColumn(
      Segment segment, int columnIndex, EncodedColumn reserved, boolean isProvisional) {
    EncodedColumn column =
        set.getFamily(columnIndex)
            .shareColumn(reserved, segment, set.getIndex().getLayout(), budget);
    budget.transferBytes(column.getRetainedBytes(), segment);
    segment.addColumn(columnIndex, column, isProvisional);
  }

  private <T> @Nullable T readPart(SegmentKey key, int part, Function<ByteBuffer, T> decoder) {
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      ByteBuffer content = diskTier == null ? null : diskTier.readPart(set, key, part, scratch);
      return content == null ? null : decoder.apply(content);
    }
  }

  /** Local data that has always fit in memory is not copied to disk: it would never be read. */
  private void writePart(SegmentKey key, int part, long byteCount, Supplier<ByteBuffer> encoder) {
    if (diskTier != null && (set.getData().isRemote() || queue.hasBeenFull())) {
      budget.reserve(byteCount);
      diskTier.writePart(set, key, part, encoder.get());
      budget.release(byteCount);
    }
  }
}
