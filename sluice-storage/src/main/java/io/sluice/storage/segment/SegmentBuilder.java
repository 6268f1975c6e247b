package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Transcodes several segments of one file group together, so that each row group is decoded once
 * however many of them it contributes to. Calls block.
 */
public final class SegmentBuilder implements AutoCloseable {
  private static final int BYTES_PER_COUNTED_TENANT = 160;
  private static final int MIN_ROWS_PER_THREAD = 128 * 1024;

  /** Works on the segments in {@code [start, end)}. */
  @FunctionalInterface
  private interface RangeAction {
    void processRange(int start, int end);
  }

  private final RowSource source;
  private final int sourceRowCount;
  private final ErasedRows erasedRows;
  private final TableLayout layout;
  private final IoExecutor executor;
  private final MemoryBudget budget;
  private final ScratchBudget placementBudget;
  private List<SourceRows> placedSegments = List.of();
  private @Nullable RowPlacement placement;

  /**
   * The times by which the last located segments were sorted, kept so as not to decode them again.
   */
  private @Nullable StagedColumn sortedTimes;

  private List<SourceRows> timedSegments = List.of();
  private final ScratchBudget timeBudget;

  /**
   * Creates a builder for a file group of {@code sourceRowCount} rows. The budget is thread-safe.
   */
  public SegmentBuilder(
      TableLayout layout,
      int sourceRowCount,
      ErasedRows erasedRows,
      RowSource source,
      IoExecutor executor,
      MemoryBudget budget) {
    this.executor = executor;
    this.source = source;
    this.sourceRowCount = sourceRowCount;
    this.erasedRows = erasedRows;
    this.layout = layout;
    this.budget = budget;
    this.placementBudget = new ScratchBudget(budget);
    this.timeBudget = new ScratchBudget(budget);
  }

  /** Returns the tenant buckets whose rows the source supplies. */
  public BitSet getBuckets() {
    return source.getBuckets();
  }

  /** Counts the rows of each tenant that the source supplies, in the order of first occurrence. */
  public Map<SegmentKey, Integer> countTenants() {
    TenantCounter counter = new TenantCounter(layout, budget);
    source.readTenants(null, erasedRows.filterRows(counter), budget);
    FlatVector tenants = counter.getCoder().getTenants();
    budget.reserve((long) BYTES_PER_COUNTED_TENANT * tenants.getRowCount());
    Map<SegmentKey, Integer> rowCounts = new LinkedHashMap<>();
    for (int code = 0; code < tenants.getRowCount(); code++) {
      // The coder also sees the tenants outside of a shard.
      if (counter.getRowCounts()[code] > 0) {
        rowCounts.put(new SegmentKey.Tenant(tenants.getValue(code)), counter.getRowCounts()[code]);
      }
    }
    return rowCounts;
  }

  /**
   * Finds the source rows of each of the distinct {@code keys}, ordered by time and then by their
   * number. They stay reserved in the budget.
   *
   * @param locator maps a tenant's key to that of its remainder, if it belongs to one
   */
  public List<SourceRows> locateSegments(
      List<SegmentKey> keys, UnaryOperator<SegmentKey> locator, int expectedRowCount) {
    List<SourceRows> segments = new ArrayList<>(keys.size());
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      int[] offsets = new int[keys.size() + 1];
      int[] rows;
      if (keys.getFirst() instanceof SegmentKey.Whole) {
        offsets[1] = sourceRowCount - erasedRows.getRowCount();
        scratch.reserve((long) Integer.BYTES * offsets[1]);
        rows = new int[offsets[1]];
        erasedRows.listRemainingRows(sourceRowCount, rows);
      } else {
        rows =
            groupAndSortRows(
                collectRows(keys, locator, expectedRowCount, scratch), offsets, scratch);
      }
      for (int slot = 0; slot < keys.size(); slot++) {
        segments.add(new SourceRows(rows, offsets[slot], offsets[slot + 1]));
        budget.reserve(segments.getLast().getRetainedBytes());
      }
    }
    timedSegments = segments.stream().filter(segment -> segment.getRowCount() > 0).toList();
    return segments;
  }

  /** Encodes one column of each of the non-empty {@code segments}, which have {@code keys}. */
  public void buildColumns(
      List<SegmentKey> keys, List<SourceRows> segments, int columnIndex, ColumnTarget target) {
    if (columnIndex == layout.timeColumnIndex()
        && sortedTimes != null
        && segments.equals(timedSegments)) {
      encodeColumns(
          sortedTimes,
          segments,
          IntStream.range(0, segments.size()).toArray(),
          columnIndex,
          target);
    } else {
      source.selectKeys(keys);
      int[] targetIndexes =
          IntStream.range(0, segments.size())
              .filter(index -> !tryCopyColumn(segments.get(index), columnIndex, target, index))
              .toArray();
      List<SourceRows> remaining = Arrays.stream(targetIndexes).mapToObj(segments::get).toList();
      if (!remaining.isEmpty()) {
        try (ScratchBudget scratch = new ScratchBudget(budget)) {
          StagedColumn staged =
              source.stageColumn(
                  columnIndex, target.hasDictionaries(), placeSegments(remaining), scratch);
          encodeColumns(staged, remaining, targetIndexes, columnIndex, target);
        }
      }
    }
    if (columnIndex == layout.timeColumnIndex()) {
      sortedTimes = null;
      timeBudget.close();
    }
  }

  /** Encodes the tenant column of a segment that has only {@code tenant}, without reading it. */
  public static EncodedColumn buildTenantColumn(DataType type, Value tenant, int rowCount) {
    return ColumnEncoder.encodeConstant(type, tenant, rowCount);
  }

  @Override
  public void close() {
    placementBudget.close();
    timeBudget.close();
  }

  /** Returns among how many threads to divide the work on {@code rowCount} rows. */
  static int countThreads(int rowCount, IoExecutor executor) {
    return Math.clamp(rowCount / MIN_ROWS_PER_THREAD, 1, executor.countAvailableThreads());
  }

  /** Divides the segments that start at {@code offsets} among threads, by their rows. */
  private void processSegments(int[] offsets, RangeAction action) {
    int segmentCount = offsets.length - 1;
    int rowsPerThread = 1 + offsets[segmentCount] / countThreads(offsets[segmentCount], executor);
    int[] starts =
        IntStream.rangeClosed(0, segmentCount)
            .filter(index ->
                index == 0
                    || index == segmentCount
                    || offsets[index] / rowsPerThread > offsets[index - 1] / rowsPerThread)
            .toArray();
    executor.runSteps(
        starts.length - 1, range -> action.processRange(starts[range], starts[range + 1]));
  }

  private boolean tryCopyColumn(
      SourceRows rows, int columnIndex, ColumnTarget target, int targetIndex) {
    EncodedColumn column =
        source.findEncodedColumn(
            rows, columnIndex, target.requiresDictionary(targetIndex), target.hasDictionaries());
    if (column != null) {
      target.addColumn(targetIndex, column);
    }
    return column != null;
  }

  private void encodeColumns(
      StagedColumn staged,
      List<SourceRows> segments,
      int[] targetIndexes,
      int columnIndex,
      ColumnTarget target) {
    int[] offsets = new int[segments.size() + 1];
    for (int index = 0; index < segments.size(); index++) {
      offsets[index + 1] = offsets[index] + segments.get(index).getRowCount();
    }
    processSegments(
        offsets,
        (start, end) ->
            encodeSegments(
                layout.getType(columnIndex), staged, offsets, start, end, target, targetIndexes));
  }

  private void encodeSegments(
      DataType type,
      StagedColumn staged,
      int[] offsets,
      int start,
      int end,
      ColumnTarget target,
      int[] targetIndexes) {
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      int maxRowCount =
          IntStream.range(start, end)
              .map(index -> offsets[index + 1] - offsets[index])
              .max()
              .orElse(0);
      ColumnEncoder encoder = new ColumnEncoder(type, staged, maxRowCount, scratch);
      // Covers one segment's column until the target has reserved it.
      scratch.reserve(
          Math.min(
                  staged.entries().getRetainedBytes(),
                  (long) maxRowCount * EncodedColumn.getMeanValueBytes(staged.entries()))
              + (long) Integer.BYTES * maxRowCount);
      for (int index = start; index < end; index++) {
        target.addColumn(
            targetIndexes[index],
            encoder.encodeForCache(
                offsets[index],
                offsets[index + 1],
                target.requiresDictionary(targetIndexes[index])));
      }
    }
  }

  private RowPlacement placeSegments(List<SourceRows> segments) {
    if (placement == null || !segments.equals(placedSegments)) {
      placementBudget.close();
      placement = RowPlacement.placeSegments(segments, sourceRowCount, placementBudget);
      placedSegments = segments;
    }
    return placement;
  }

  private RowCollector collectRows(
      List<SegmentKey> keys,
      UnaryOperator<SegmentKey> locator,
      int expectedRowCount,
      MemoryBudget scratch) {
    Map<SegmentKey, Integer> slots = new HashMap<>();
    keys.forEach(key -> slots.put(key, slots.size()));
    RowCollector collector =
        new RowCollector(
            layout, tenant -> findSlot(new SegmentKey.Tenant(tenant), slots, locator), scratch);
    collector.allocateRows(expectedRowCount, scratch);
    source.readTenants(keys, erasedRows.filterRows(collector), scratch);
    return collector;
  }

  private static int findSlot(
      SegmentKey tenant, Map<SegmentKey, Integer> slots, UnaryOperator<SegmentKey> locator) {
    Integer slot = slots.get(tenant);
    return slot != null ? slot : slots.getOrDefault(locator.apply(tenant), -1);
  }

  /** Returns the rows ordered by slot and time, and sets the offset of each slot among them. */
  private int[] groupAndSortRows(RowCollector collector, int[] offsets, MemoryBudget scratch) {
    int rowCount = collector.getRowCount();
    int[] sourceRows = collector.getRows();
    int[] destinations = collector.getSlots();
    countSlots(destinations, rowCount, offsets);
    int[] rows = scratch.allocateInts(rowCount);
    distributeRows(sourceRows, destinations, offsets.clone(), rows);

    if (layout.timeColumnIndex() >= 0) {
      RowPlacement grouped = new RowPlacement(sourceRows, destinations, rowCount, false);
      StagedColumn staged =
          source.stageColumn(layout.timeColumnIndex(), false, grouped, timeBudget);
      // The sort moves no NULL flags.
      sortedTimes = staged.entries().mayHaveNulls() ? null : staged;
      long[] times = TimeSorter.getSortKeys(staged.entries());
      processSegments(
          offsets,
          (start, end) -> {
            for (int slot = start; slot < end; slot++) {
              TimeSorter.sortRows(times, rows, offsets[slot], offsets[slot + 1], budget);
              TimeSorter.sortTies(times, rows, offsets[slot], offsets[slot + 1]);
            }
          });
    } else {
      for (int slot = 0; slot < offsets.length - 1; slot++) {
        Arrays.sort(rows, offsets[slot], offsets[slot + 1]);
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
    for (int position = 0, rowCount = nextOffsets[nextOffsets.length - 1];
        position < rowCount;
        position++) {
      int destination = nextOffsets[slots[position]]++;
      slots[position] = destination;
      rows[destination] = sourceRows[position];
    }
  }
}
