package io.sluice.storage.segment;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Transcodes several segments of one source set together, so that each row group is decoded once
 * however many of them it contributes to. Calls block. Results stay reserved in the budget.
 */
public final class SegmentBuilder {
  private final SetScanner scanner;
  private final RowGroupIndex index;
  private final TableLayout layout;
  private final MemoryBudget budget;
  private final ScopedBudget placementBudget;
  private List<SourceRows> placedSegments = List.of();
  private @Nullable RowPlacement placement;

  /**
   * The times by which the last located segments were sorted, kept so as not to decode them again.
   */
  private @Nullable StagedColumn sortedTimes;

  private List<SourceRows> timedSegments = List.of();
  private final ScopedBudget timeBudget;

  /** Creates a builder that reads {@code data} through {@code peers}, if they are given. */
  public SegmentBuilder(SourceData data, @Nullable SliceSource peers, MemoryBudget budget) {
    this.scanner = new SetScanner(data, peers);
    this.index = data.getIndex();
    this.layout = index.getLayout();
    this.budget = budget;
    this.placementBudget = new ScopedBudget(budget);
    this.timeBudget = new ScopedBudget(budget);
  }

  /**
   * Finds the source rows of each of the distinct {@code keys}, in the order of their time.
   *
   * @param directory required if a key is a remainder, in which case all keys are from it
   */
  public List<SourceRows> locateSegments(
      List<SegmentKey> keys, @Nullable TenantDirectory directory) {
    List<SourceRows> segments = new ArrayList<>(keys.size());
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      int[] offsets = new int[keys.size() + 1];
      int[] rows;
      if (keys.getFirst() instanceof SegmentKey.Whole) {
        offsets[1] = index.getRowCount();
        scratch.reserve((long) Integer.BYTES * offsets[1]);
        rows = new int[offsets[1]];
        RowPlacement.fillAscending(rows, 0, 0, rows.length);
      } else {
        rows = groupAndSortRows(collectRows(keys, directory, scratch), offsets, scratch);
      }
      for (int slot = 0; slot < keys.size(); slot++) {
        segments.add(new SourceRows(rows, offsets[slot], offsets[slot + 1]));
        budget.reserve(segments.getLast().getRetainedBytes());
      }
    }
    timedSegments = segments.stream().filter(segment -> segment.getRowCount() > 0).toList();
    return segments;
  }

  /**
   * Encodes one column of each of the non-empty {@code segments}.
   *
   * @param isKey whether wide values get a dictionary even if they do not repeat
   */
  public List<EncodedColumn> buildColumns(
      List<SourceRows> segments, int columnIndex, boolean isKey) {

    List<EncodedColumn> columns = new ArrayList<>(segments.size());
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      boolean isTime = columnIndex == layout.timeColumnIndex();
      StagedColumn staged =
          isTime && sortedTimes != null && segments.equals(timedSegments)
              ? sortedTimes
              : scanner.stageColumn(columnIndex, placeSegments(segments), scratch);
      int maxRowCount = segments.stream().mapToInt(SourceRows::getRowCount).max().orElse(0);
      ColumnEncoder encoder =
          new ColumnEncoder(layout.getType(columnIndex), staged, maxRowCount, isKey, scratch);
      int start = 0;
      for (SourceRows segment : segments) {
        columns.add(encoder.encodeForCache(start, start + segment.getRowCount()));
        start += segment.getRowCount();
      }
      if (isTime) {
        sortedTimes = null;
        timeBudget.close();
      }
    }
    budget.reserve(columns.stream().mapToLong(EncodedColumn::getRetainedBytes).sum());
    return columns;
  }

  /** Encodes the tenant column of a segment that has only {@code tenant}, without reading it. */
  public EncodedColumn buildTenantColumn(Value tenant, int rowCount) {
    EncodedColumn column =
        ColumnEncoder.encodeConstant(layout.getType(layout.tenantColumnIndex()), tenant, rowCount);
    budget.reserve(column.getRetainedBytes());
    return column;
  }

  private RowPlacement placeSegments(List<SourceRows> segments) {
    if (placement == null || !segments.equals(placedSegments)) {
      placementBudget.close();
      placement = RowPlacement.placeSegments(segments, index, placementBudget);
      placedSegments = segments;
    }
    return placement;
  }

  private RowCollector collectRows(
      List<SegmentKey> keys, @Nullable TenantDirectory directory, MemoryBudget scratch) {
    Map<SegmentKey, Integer> slots = new HashMap<>();
    keys.forEach(key -> slots.put(key, slots.size()));
    RowCollector collector =
        new RowCollector(layout, tenant -> findSlot(tenant, slots, directory), scratch);
    if (directory != null) {
      int rowCount = keys.stream().mapToInt(directory::getRowCount).sum();
      collector.ensureCapacity(rowCount + ColumnCursor.MAX_ROW_COUNT);
    }
    BitSet buckets = new BitSet();
    for (SegmentKey key : keys) {
      buckets.set(
          key instanceof SegmentKey.Tenant(Value tenant)
              ? TenantBuckets.getBucket(tenant)
              : ((SegmentKey.Remainder) key).bucket());
    }
    scanner.readTenants(
        findRowGroups(index, keys),
        part -> new SliceRequest.TenantRows(part, buckets),
        collector,
        scratch);
    return collector;
  }

  private static int findSlot(
      Value tenant, Map<SegmentKey, Integer> slots, @Nullable TenantDirectory directory) {
    Integer slot = directory == null ? null : slots.get(directory.findKey(tenant));
    return slot != null ? slot : slots.getOrDefault(new SegmentKey.Tenant(tenant), -1);
  }

  /** Returns the row groups that may hold rows of {@code keys}. */
  public static BitSet findRowGroups(RowGroupIndex index, Collection<SegmentKey> keys) {
    BitSet rowGroups = new BitSet();
    for (SegmentKey key : keys) {
      if (!(key instanceof SegmentKey.Tenant(Value tenant))) {
        rowGroups.set(0, index.getRowGroupCount());
      } else {
        FlatVector tenants = index.getTenantBounds().getMins().getLayout().createVector();
        tenants.appendValue(tenant);
        index.findTenantRowGroups(tenants, 0, rowGroups::set);
      }
      if (rowGroups.nextClearBit(0) == index.getRowGroupCount()) {
        break;
      }
    }
    return rowGroups;
  }

  /** Returns the rows ordered by slot and time, and sets the offset of each slot among them. */
  private int[] groupAndSortRows(RowCollector collector, int[] offsets, MemoryBudget scratch) {
    int rowCount = collector.getRowCount();
    int[] sourceRows = collector.getRows();
    int[] destinations = collector.getSlots();
    countSlots(destinations, rowCount, offsets);
    scratch.reserve((long) Integer.BYTES * rowCount);
    int[] rows = new int[rowCount];
    distributeRows(sourceRows, destinations, offsets.clone(), rows);

    if (layout.timeColumnIndex() >= 0) {
      RowPlacement grouped = new RowPlacement(sourceRows, destinations, rowCount, false);
      StagedColumn staged = scanner.stageColumn(layout.timeColumnIndex(), grouped, timeBudget);
      // The sort moves no NULL flags.
      sortedTimes = staged.getEntries().mayHaveNulls() ? null : staged;
      long[] times = ((Int64Vector) staged.getEntries()).getValues();
      for (int slot = 0; slot + 1 < offsets.length; slot++) {
        TimeSorter.sortRows(times, rows, offsets[slot], offsets[slot + 1], scratch);
      }
    }
    return rows;
  }

  /** Sets the offset of each slot. Counts runs, since increments of one counter are serialized. */
  private static void countSlots(int[] slots, int rowCount, int[] offsets) {
    for (int start = 0, end = 1; start < rowCount; start = end++) {
      while (end < rowCount && slots[end] == slots[start]) {
        end++;
      }
      offsets[slots[start] + 1] += end - start;
    }
    for (int slot = 1; slot < offsets.length; slot++) {
      offsets[slot] += offsets[slot - 1];
    }
  }

  /** Moves each source row to the next offset of its slot, and replaces the slot by that offset. */
  private static void distributeRows(int[] sourceRows, int[] slots, int[] nextOffsets, int[] rows) {
    for (int position = 0; position < rows.length; position++) {
      int destination = nextOffsets[slots[position]]++;
      slots[position] = destination;
      rows[destination] = sourceRows[position];
    }
  }
}
