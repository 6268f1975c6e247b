package io.sluice.storage.segment;

import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes the rows of a load from {@link Slice}s. It fetches several columns together, and keeps them
 * until the load needs another column or other segments.
 */
public final class ExtractRowSource extends RowSource {
  /** Chooses the columns that are fetched together. */
  @FunctionalInterface
  public interface BatchPlanner {
    /**
     * Returns {@code columnIndex}, and columns that the load will need of the same {@code keys}.
     */
    List<Integer> planBatch(Collection<SegmentKey> keys, int columnIndex);
  }

  private final SliceFetcher fetcher;
  private final TableLayout layout;
  private final @Nullable RowGroupIndex index;
  private final BatchPlanner planner;
  private final ScopedBudget sliceBudget;
  private final ScopedBudget orderBudget;

  // In both sets, no key stands for all.
  private Set<SegmentKey> selectedKeys = Set.of();
  private Set<SegmentKey> fetchedKeys = Set.of();

  private List<Integer> fetchedColumns = List.of();
  private List<Slice> slices = List.of();
  private final Map<SourceRows, Slice> slicesByRows = new HashMap<>();

  /** The placement for which {@link #order} was computed. */
  private @Nullable RowPlacement orderedRows;

  /** For each destination, the position of its row among those of all slices. */
  private int[] order = {};

  public ExtractRowSource(SliceFetcher fetcher, BatchPlanner planner, MemoryBudget budget) {
    this.fetcher = fetcher;
    this.layout = fetcher.getSelection().table().getLayout();
    this.index = fetcher.getSelection().index();
    this.planner = planner;
    this.sliceBudget = new ScopedBudget(budget);
    this.orderBudget = new ScopedBudget(budget);
  }

  @Override
  public BitSet getBuckets() {
    return fetcher.getSelection().buckets();
  }

  @Override
  void selectKeys(Collection<SegmentKey> keys) {
    selectedKeys = new LinkedHashSet<>(keys);
    if (!fetchedKeys.isEmpty() && (keys.isEmpty() || !fetchedKeys.containsAll(keys))) {
      fetchedColumns = List.of();
    }
  }

  @Override
  public void prefetchColumn(Collection<SegmentKey> keys, int columnIndex) {
    selectKeys(keys);
    fetchColumn(columnIndex);
  }

  @Override
  void readTenants(
      @Nullable Collection<SegmentKey> keys, TenantConsumer consumer, MemoryBudget budget) {
    selectKeys(keys == null ? List.of() : keys);
    int position = fetchColumn(layout.tenantColumnIndex());
    ColumnBuffer buffer = new ColumnBuffer(layout.getType(layout.tenantColumnIndex()).getLayout());
    RowSelection block = new RowSelection();
    for (Slice slice : slices) {
      try (ScratchBudget scratch = new ScratchBudget(budget)) {
        int[] rows = scratch.allocateInts(slice.getRowCount());
        slice.rows().expandInto(rows, 0);
        for (int start = 0; start < slice.getRowCount(); start += EncodedColumn.BLOCK_ROW_COUNT) {
          int end = Math.min(slice.getRowCount(), start + EncodedColumn.BLOCK_ROW_COUNT);
          block.resetToRange(start, end - start);
          consumer.getCoder().encodeTenants(slice.columns().get(position).readRows(block, buffer));
          consumer.addCodes(Arrays.copyOfRange(rows, start, end));
        }
      }
    }
  }

  @Override
  @Nullable EncodedColumn findEncodedColumn(
      SourceRows rows, int columnIndex, boolean requiresDictionary, boolean hasDictionaries) {
    int position = fetchColumn(columnIndex);
    Slice slice = slicesByRows.get(rows);
    if (slice == null) {
      return null;
    }
    EncodedColumn column = slice.columns().get(position);
    // If the statistics permit a dictionary, the sender has found that the values do not repeat.
    boolean mayLackDictionary =
        !requiresDictionary
            && (!hasDictionaries
                || (index != null && FileRowSource.mayUseDictionary(index, columnIndex)));
    return column instanceof DictionaryColumn || mayLackDictionary ? column : null;
  }

  @Override
  StagedColumn stageColumn(
      int columnIndex, boolean hasDictionaries, RowPlacement rows, MemoryBudget budget) {
    int position = fetchColumn(columnIndex);
    if (orderedRows != rows) {
      orderBudget.close();
      orderBudget.reserve((long) Integer.BYTES * rows.rowCount());
      order = rows.locateRows(slices.stream().map(Slice::rows).toList(), budget);
      orderedRows = rows;
    }
    ColumnConcatenation values =
        ColumnConcatenation.concatenateSlices(
            layout.getType(columnIndex), slices, position, budget);
    return values.stageRows(
        order,
        hasDictionaries
            || (index == null
                ? StagedColumn.mayUseDictionary(layout, columnIndex, values.getEntries())
                : FileRowSource.mayUseDictionary(index, columnIndex)));
  }

  /** Returns the position of a column in the slices. */
  private int fetchColumn(int columnIndex) {
    if (!fetchedColumns.contains(columnIndex)) {
      slices = List.of();
      slicesByRows.clear();
      orderedRows = null;
      sliceBudget.close();
      fetchedKeys = selectedKeys;
      fetchedColumns = planner.planBatch(fetchedKeys, columnIndex);
      slices = fetcher.fetchSlices(fetchedKeys, fetchedColumns, sliceBudget);
      slices.forEach(slice -> slicesByRows.put(slice.rows(), slice));
    }
    return fetchedColumns.indexOf(columnIndex);
  }
}
