package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.SourceReader;
import io.sluice.storage.source.VerifiedChunks;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ScopedBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Decodes row groups a few thousand rows at a time, for a scan that bypasses the cache. Its memory
 * does not depend on the size of a row group. Calls block; one thread at a time may make them.
 */
public final class RowGroupStream implements AutoCloseable {
  private static final int MAX_CHUNK_ROW_COUNT = 16 * 1024;
  private static final int TARGET_CHUNK_BYTES = 1 << 20;

  /**
   * Footers give only encoded sizes, and averages. A chunk whose strings exceed this is read again
   * with fewer rows, as is the rest of its row group.
   */
  private static final int MAX_CHUNK_STRING_BYTES = 8 << 20;

  /** A scan holds several chunks, so each takes at most this fraction of its query's limit. */
  private static final int QUERY_LIMIT_DIVISOR = 32;

  private static final int CHUNK_REDUCTION_FACTOR = 8;

  /** A selective filter reads up to this many times a chunk's rows in one call. */
  private static final int MAX_STEPS_PER_CHUNK = 16;

  private final RowGroupIndex index;
  private final int[] columnIndexes;
  private final ScopedBudget budget;
  private final ScopedBudget selectionBudget;
  private final SourceReader reader;
  private final SourceCursor[] cursors;
  private final BitSet queuedRowGroups = new BitSet();
  private final RoaringBitmap deletedRows;
  private final int stepRowCount;
  private final long maxChunkStringBytes;

  /** The tenant column has a reader of its own, since it may also be one of the columns. */
  private final SourceReader tenantReader;

  private final @Nullable Predicate<Value> tenantFilter;
  private final IntUnaryOperator excludingPositionFinder;
  private final ScopedBudget selectorBudget;
  private @Nullable Selector selector;
  private int nextRow;
  private int endRow;
  private int maxChunkRowCount;
  private int excludingPosition;

  /**
   * The selected rows before {@link #nextRow}; those from {@link #nextSelected} are not read yet.
   */
  private int[] selectedRows = {};

  private int nextSelected;

  private record Selector(TenantCursor cursor, RowCollector collector) {}

  /** The selected {@code rows} before {@code endRow}. */
  private record Selection(int[] rows, int endRow) {}

  /** Decoded rows, with one column for each of the stream's columns. */
  public record Chunk(int rowCount, EncodedColumn[] columns, @Nullable RowMask mask) {
    public long getRetainedBytes() {
      return Arrays.stream(columns).mapToLong(EncodedColumn::getRetainedBytes).sum();
    }
  }

  /**
   * Creates a stream of the rows whose tenant passes {@code tenantFilter}, if there is one.
   *
   * @param excludingPositionFinder gives the position of a column whose statistics exclude a row
   *     group, or -1. Only that column is then decoded, which verifies them.
   */
  public RowGroupStream(
      SourceData data,
      int[] columnIndexes,
      @Nullable Predicate<Value> tenantFilter,
      IntUnaryOperator excludingPositionFinder,
      RoaringBitmap deletedRows,
      MemoryBudget budget,
      long maxQueryBytes) {
    this.deletedRows = deletedRows;
    this.excludingPositionFinder = excludingPositionFinder;
    this.index = data.getIndex();
    this.columnIndexes = columnIndexes;

    this.budget = new ScopedBudget(budget);
    this.selectionBudget = new ScopedBudget(this.budget);
    this.reader = data.createReader(this.budget);
    this.tenantReader = data.createReader(this.budget);
    this.tenantFilter = tenantFilter;
    this.selectorBudget = new ScopedBudget(this.budget);
    this.maxChunkStringBytes =
        Math.min(MAX_CHUNK_STRING_BYTES, maxQueryBytes / QUERY_LIMIT_DIVISOR);

    this.cursors = new SourceCursor[columnIndexes.length];
    Arrays.setAll(cursors, position -> new SourceCursor(reader, index, columnIndexes[position]));
    this.stepRowCount =
        Math.clamp(
            Math.min(TARGET_CHUNK_BYTES, maxChunkStringBytes / 2)
                / index.estimateRowBytes(columnIndexes),
            1,
            MAX_CHUNK_ROW_COUNT);
  }

  /** Queues {@code rowGroups}, which follow every row group that the stream has been given. */
  public void addRowGroups(BitSet rowGroups) {
    queuedRowGroups.or(rowGroups);
    BitSet candidates = new BitSet();
    for (int rowGroup : rowGroups.stream().toArray()) {
      int position = excludingPositionFinder.applyAsInt(rowGroup);
      candidates.set(rowGroup, position < 0);
      BitSet announced = new BitSet();
      announced.set(rowGroup);
      reader.announceReads(
          announced, position < 0 ? columnIndexes : new int[] {columnIndexes[position]});
    }
    if (tenantFilter != null) {
      openSelector(tenantFilter).cursor().announceRowGroups(candidates);
    }
  }

  /** Reserves {@code bytes} until the stream is closed. */
  public void reserveBytes(long bytes) {
    budget.reserve(bytes);
  }

  public boolean hasRemainingRows() {
    return nextSelected < selectedRows.length || nextRow < endRow || !queuedRowGroups.isEmpty();
  }

  /**
   * Reads the next part of a row group, or returns null if none of its rows is selected. After a
   * refused reservation, the call can be repeated once {@link #releaseBuffers} has been called.
   */
  public @Nullable Chunk peekChunk() {
    if (nextSelected == selectedRows.length) {
      if (nextRow == endRow) {
        int rowGroup = queuedRowGroups.nextSetBit(0);
        queuedRowGroups.clear(rowGroup);
        nextRow = index.getFirstRow(rowGroup);
        endRow = index.getFirstRow(rowGroup + 1);
        maxChunkRowCount = Integer.MAX_VALUE;
        excludingPosition = excludingPositionFinder.applyAsInt(rowGroup);
      }
      if (excludingPosition >= 0) {
        verifyExcludedRows();
        return null;
      }
      Selection selection =
          tenantFilter == null ? selectAll() : selectTenants(openSelector(tenantFilter));
      selectionBudget.reserveAtLeast(2L * Integer.BYTES * selection.rows().length);
      selectedRows = selection.rows();
      nextRow = selection.endRow();
      nextSelected = 0;
    }
    while (nextSelected < selectedRows.length) {
      int rowCount = Math.min(maxChunkRowCount, selectedRows.length - nextSelected);
      Chunk chunk =
          tryReadRows(Arrays.copyOfRange(selectedRows, nextSelected, nextSelected + rowCount));
      if (chunk != null) {
        return chunk;
      }
      maxChunkRowCount = Math.ceilDiv(rowCount, CHUNK_REDUCTION_FACTOR);
    }
    return null;
  }

  /** Advances past the {@code chunk} that {@link #peekChunk} has just returned. */
  public void consumeChunk(Chunk chunk) {
    nextSelected += chunk.rowCount();
  }

  /** Frees the columns' buffers. The next chunk decodes its row group again as far as it needs. */
  public void releaseBuffers() {
    Arrays.stream(cursors).forEach(SourceCursor::dropReader);
    reader.releaseBuffers();
    selector = null;
    tenantReader.releaseBuffers();
    selectorBudget.close();
  }

  @Override
  public void close() {
    try (budget;
        reader;
        tenantReader) {
      queuedRowGroups.clear();
      // A closed stream may stay referenced, and its readers are no longer reserved.
      Arrays.stream(cursors).forEach(SourceCursor::dropReader);
    }
  }

  /** Returns null if there are several {@code sourceRows} and their strings are too long. */
  private @Nullable Chunk tryReadRows(int[] sourceRows) {
    int rowCount = sourceRows.length;
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      RowPlacement placement = RowPlacement.placeInOrder(sourceRows, rowCount, scratch);
      long remainingBytes = rowCount == 1 ? Long.MAX_VALUE : maxChunkStringBytes;
      EncodedColumn[] columns = new EncodedColumn[cursors.length];
      for (int position = 0; position < columns.length; position++) {
        DataType type = index.getLayout().getType(columnIndexes[position]);
        StagedColumn staged =
            ColumnStager.tryStageFileRows(
                index,
                columnIndexes[position],
                type.getLayout() != Layout.INT64,
                cursors[position],
                placement,
                remainingBytes,
                scratch);
        if (staged == null) {
          return null;
        }
        remainingBytes -= ColumnStager.measureStrings(staged.entries());
        columns[position] = ColumnEncoder.encodeForStream(type, staged, rowCount);
      }
      return new Chunk(
          rowCount,
          columns,
          deletedRows.isEmpty()
              ? null
              : RowMask.maskRows(new SourceRows(sourceRows, 0, rowCount), deletedRows));
    }
  }

  private Selector openSelector(Predicate<Value> filter) {
    if (selector == null) {
      selector =
          new Selector(
              new TenantCursor(tenantReader, index),
              new RowCollector(
                  index.getLayout(), tenant -> filter.test(tenant) ? 0 : -1, selectorBudget));
    }
    return selector;
  }

  private void verifyExcludedRows() {
    int stepEnd = nextRow + Math.min(MAX_STEPS_PER_CHUNK * stepRowCount, endRow - nextRow);
    try {
      while (nextRow < stepEnd) {
        nextRow += cursors[excludingPosition].readRows(nextRow, stepEnd - nextRow).getRowCount();
      }
    } catch (QueryException failure) {
      if (!VerifiedChunks.preventsVerification(failure) && !ObjectStore.isDenial(failure)) {
        throw failure;
      }
      nextRow = endRow;
    }
  }

  private Selection selectAll() {
    int[] rows = new int[Math.min(stepRowCount, endRow - nextRow)];
    RowPlacement.fillAscending(rows, 0, nextRow, rows.length);
    return new Selection(rows, nextRow + rows.length);
  }

  private Selection selectTenants(Selector selector) {
    RowCollector collector = selector.collector();
    collector.clear();
    int row = nextRow;
    for (int step = 0;
        step < MAX_STEPS_PER_CHUNK && row < endRow && 2 * collector.getRowCount() < stepRowCount;
        step++) {
      int firstRow = row;
      row += Math.min(stepRowCount, endRow - row);
      selector.cursor().readRows(firstRow, row, collector);
    }
    return new Selection(Arrays.copyOf(collector.getRows(), collector.getRowCount()), row);
  }
}
