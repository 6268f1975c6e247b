package io.sluice.storage.segmentstore.index;

import io.sluice.columnar.Layout;
import io.sluice.columnar.Values;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.segment.ColumnRows;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.RowOrder;
import io.sluice.storage.segmentstore.manifest.ColumnSet;
import io.sluice.storage.segmentstore.manifest.IndexedPart;
import io.sluice.storage.segmentstore.manifest.IndexedTable;
import io.sluice.storage.segmentstore.manifest.StoredColumn;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.SourceReader;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.store.CatalogReads;
import io.sluice.storage.store.FetchedRanges;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes file parts in pieces of consecutive rows. A row's id is its position among all of them.
 *
 * <p>A column that is malformed in one part is NULL in that part's remaining rows, and the part
 * does not list it. Any other error of a file throws {@link SourceException}.
 */
final class PartReader implements AutoCloseable {
  private static final int CONCURRENT_FOOTER_READS = 32;

  private final List<FilePart> parts;
  private final List<StoredColumn> columns;
  private final List<Set<Long>> fieldKeys;
  private final SourceData data;
  private final RowGroupIndex index;
  private final ScopedBudget budget;

  private final ScopedBudget cursorBudget;
  private final long maxCursorBytes;
  private final FetchedRanges fetched;

  /** The row groups that {@link #fetched} has. */
  private Interval fetchedGroups = new Interval(0, 0);

  /** The first row of each part, and then the row count. */
  private final int[] firstRows;

  /** For each part, the indexes of its malformed columns. */
  private final List<BitSet> failedColumns;

  /** The cursors that a piece has left within a row group, by column index. */
  private final Map<Integer, Cursor> cursors = new HashMap<>();

  /** The failure of a file, as opposed to one of the segment store or the memory pool. */
  static final class SourceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final QueryException failure;

    SourceException(QueryException failure) {
      super(failure);
      this.failure = failure;
    }
  }

  /** A piece's strings exceed their limit, so it must be read again as a smaller one. */
  static final class OversizedPieceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The rows that had been read by then. */
    final int rowCount;

    OversizedPieceException(int rowCount) {
      this.rowCount = rowCount;
    }
  }

  /**
   * Opens {@code parts}. Blocks.
   *
   * @param maxCursorBytes bounds the buffers that are kept between pieces. Further columns of a
   *     wide table start their row group again
   */
  PartReader(
      IndexedTable table,
      List<FilePart> parts,
      FooterCache footers,
      long maxCursorBytes,
      MemoryBudget budget) {
    this.parts = parts;
    this.maxCursorBytes = maxCursorBytes;
    this.columns =
        IntStream.range(0, table.definition().getLayout().columns().size())
            .mapToObj(table::describeColumn)
            .toList();
    try {
      this.data = table.definition().openParts(parts, footers);
      this.fieldKeys = readFieldKeys(table.definition(), parts, footers);
    } catch (QueryException failure) {
      throw classifyFailure(failure);
    }
    this.index = data.getIndex();
    this.budget = new ScopedBudget(budget);
    this.cursorBudget = new ScopedBudget(this.budget);
    this.fetched = new FetchedRanges(footers.getStore(), this.budget);
    this.firstRows = new int[parts.size() + 1];
    for (int part = 0; part < parts.size(); part++) {
      firstRows[part + 1] = Math.addExact(firstRows[part], parts.get(part).rowCount());
    }
    this.failedColumns = parts.stream().map(_ -> new BitSet()).toList();
    this.budget.reserve(data.estimateRetainedBytes());
  }

  RowGroupIndex getIndex() {
    return index;
  }

  List<StoredColumn> listColumns() {
    return columns;
  }

  /** Returns the mean size of a column's strings in a row, as the footers give it. */
  double estimateStringBytes(int columnIndex) {
    return columns.get(columnIndex).type().getLayout() == Layout.BYTES
        ? (double) index.getSummary(columnIndex).byteCount() / index.getRowCount()
        : 0;
  }

  /** Returns the bytes of the files that {@link #fetchRows} holds for a row, on average. */
  double estimateFetchedBytes() {
    return data.isRemote()
        ? (double) countBytes(data.locateRowGroups(0, index.getRowGroupCount()))
            / index.getRowCount()
        : 0;
  }

  /**
   * Starts to fetch the row groups of the rows {@code [start, end)} instead of the previous ones,
   * if the files are remote and they have at most {@code maxBytes}. Each column of larger ones is
   * read by itself.
   */
  void fetchRows(int start, int end, long maxBytes) {
    Interval groups = new Interval(index.findRowGroup(start), index.findRowGroup(end - 1) + 1);
    if (data.isRemote()
        && (groups.start() < fetchedGroups.start() || groups.end() > fetchedGroups.end())) {
      List<FetchedRanges.Range> ranges = data.locateRowGroups(groups.start(), groups.end());
      boolean fits = countBytes(ranges) <= maxBytes;
      fetched.replaceRanges(fits ? ranges : List.of());
      fetchedGroups = fits ? groups : new Interval(0, 0);
    }
  }

  /** Describes the parts, once all their rows have been read. */
  List<IndexedPart> describeParts() {
    Map<ColumnSet, ColumnSet> sets = new HashMap<>();
    List<IndexedPart> described = new ArrayList<>();
    for (int part = 0; part < parts.size(); part++) {
      ColumnSet set = sets.computeIfAbsent(describeColumns(part), first -> first);
      described.add(
          new IndexedPart(parts.get(part).id(), firstRows[part], parts.get(part).rowCount(), set));
    }
    return described;
  }

  /**
   * Returns the rows {@code [start, end)}, whose columns together may have {@code maxStringBytes}.
   */
  RowInput selectPiece(int start, int end, long maxStringBytes) {
    return new RowInput() {
      private long remainingStringBytes = maxStringBytes;

      @Override
      public int getRowCount() {
        return end - start;
      }

      @Override
      public List<StoredColumn> listColumns() {
        return columns;
      }

      @Override
      public ColumnRows readColumn(StoredColumn column, RowOrder order, MemoryBudget columnBudget) {
        int columnIndex = columns.indexOf(column);
        long stringBytes = (long) (estimateStringBytes(columnIndex) * (end - start));
        ColumnRows rows =
            new ColumnRows(
                column.type(), order, Math.min(stringBytes, remainingStringBytes), columnBudget);
        readRows(columnIndex, start, end, remainingStringBytes, rows);
        // Once encoded, they are kept once instead of several times.
        remainingStringBytes -= rows.countStringBytes() / Indexer.COPIES_PER_DECODED_STRING;
        return rows;
      }

      @Override
      public long[] readRowIds(RowOrder order, MemoryBudget idBudget) {
        long[] rowIds = idBudget.allocateLongs(order.outputCount() + 1);
        for (int row = start; row < end; row++) {
          rowIds[order.getDestination(row - start)] = row;
        }
        return rowIds;
      }

      @Override
      public BitSet findOmittedRows(MemoryBudget unusedBudget) {
        return new BitSet();
      }
    };
  }

  @Override
  public void close() {
    cursors.values().forEach(Cursor::close);
    fetched.close();
    budget.close();
  }

  private void readRows(int columnIndex, int start, int end, long maxStringBytes, ColumnRows rows) {
    boolean mayStayOpen =
        cursors.containsKey(columnIndex) || cursorBudget.getReservedBytes() < maxCursorBytes;
    Cursor cursor = cursors.computeIfAbsent(columnIndex, Cursor::new);
    cursor.announceRows(start, end);
    for (int row = start; row < end; row = start + rows.getRowCount()) {
      int part = findPart(row);
      int partEnd = Math.min(end, firstRows[part + 1]);
      if (failedColumns.get(part).get(columnIndex)) {
        rows.appendConstant(Values.NULL, partEnd - row);
        continue;
      }
      try {
        cursor.appendRows(row, partEnd, rows);
      } catch (QueryException failure) {
        StoredColumn column = columns.get(columnIndex);
        if (column.role() != StoredColumn.Role.OTHER
            || column.isShardKey()
            || !isMalformed(failure)) {
          throw classifyFailure(failure);
        }
        failedColumns.get(part).set(columnIndex);
        cursor.close();
        cursor = new Cursor(columnIndex);
        cursors.put(columnIndex, cursor);
      }
      if (rows.countStringBytes() > maxStringBytes && end - start > 1) {
        throw new OversizedPieceException(rows.getRowCount());
      }
    }
    if (cursor.nextRow == cursor.endRow || !mayStayOpen) {
      cursors.remove(columnIndex);
      cursor.close();
    }
  }

  private static long countBytes(List<FetchedRanges.Range> ranges) {
    return ranges.stream().mapToLong(range -> range.end() - range.start()).sum();
  }

  private int findPart(int row) {
    int position = Arrays.binarySearch(firstRows, row);
    return position >= 0 ? position : ~position - 1;
  }

  private ColumnSet describeColumns(int part) {
    Set<Long> ids =
        IntStream.range(0, columns.size())
            .filter(columnIndex -> !failedColumns.get(part).get(columnIndex))
            .mapToObj(columnIndex -> columns.get(columnIndex).id())
            .collect(Collectors.toUnmodifiableSet());
    return new ColumnSet(ids, fieldKeys.get(part));
  }

  private static List<Set<Long>> readFieldKeys(
      TableDefinition table, List<FilePart> parts, FooterCache footers) {
    Function<FilePart, Set<Long>> reader = part -> table.readFieldKeys(part, footers);
    return table.isRemote(footers)
        ? parts.stream()
            .gather(CatalogReads.mapNestedReads(CONCURRENT_FOOTER_READS, reader))
            .toList()
        : parts.stream().map(reader).toList();
  }

  /** Returns whether every read of the same column would end with {@code failure}. */
  private static boolean isMalformed(QueryException failure) {
    SqlState state = failure.getSqlState();
    return state == SqlState.DATA_CORRUPTED
        || state == SqlState.FEATURE_NOT_SUPPORTED
        || state == SqlState.DATATYPE_MISMATCH
        || state == SqlState.PROGRAM_LIMIT_EXCEEDED
        || state.getCode().startsWith("22");
  }

  private static RuntimeException classifyFailure(QueryException failure) {
    SqlState state = failure.getSqlState();
    return state == SqlState.OUT_OF_MEMORY || state.getCode().startsWith("57")
        ? failure
        : new SourceException(failure);
  }

  /** Reads one column, with a file and a window of requests of its own. */
  private final class Cursor implements AutoCloseable {
    private final int columnIndex;
    private final ScopedBudget buffers = new ScopedBudget(cursorBudget);
    private final SourceReader reader = data.createReader(buffers, fetched);
    private @Nullable ColumnCursor rowGroupCursor;

    /** The position of {@link #rowGroupCursor}, and the end of its row group. */
    private int nextRow;

    private int endRow;

    Cursor(int columnIndex) {
      this.columnIndex = columnIndex;
    }

    void announceRows(int start, int end) {
      BitSet rowGroups = new BitSet();
      // A cursor that stays open for the next piece must not keep a window of requests.
      int endGroup =
          end == index.getRowCount() ? index.getRowGroupCount() : index.findRowGroup(end);
      rowGroups.set(index.findRowGroup(start), endGroup);
      if (isInRowGroup(start)) {
        rowGroups.clear(index.findRowGroup(start));
      }
      rowGroups.clear(fetchedGroups.start(), fetchedGroups.end());
      reader.announceReads(rowGroups, columnIndex);
    }

    /** Appends at least one of the rows {@code [start, end)}. */
    void appendRows(int start, int end, ColumnRows target) {
      if (rowGroupCursor == null || !isInRowGroup(start)) {
        int rowGroup = index.findRowGroup(start);
        rowGroupCursor = reader.openColumn(rowGroup, columnIndex);
        nextRow = index.getFirstRow(rowGroup);
        endRow = index.getFirstRow(rowGroup + 1);
      }
      rowGroupCursor.skipRows(start - nextRow);
      int previousCount = target.getRowCount();
      target.appendVector(rowGroupCursor.readRows(Math.min(end, endRow) - start));
      nextRow = start + target.getRowCount() - previousCount;
    }

    @Override
    public void close() {
      reader.close();
      buffers.close();
    }

    private boolean isInRowGroup(int row) {
      return row >= nextRow && row < endRow;
    }
  }
}
