package io.sluice.storage.segmentstore.read;

import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.scan.FileStreams;
import io.sluice.storage.segmentstore.page.Page;
import io.sluice.storage.segmentstore.page.PageAccess;
import io.sluice.storage.segmentstore.page.PageCache;
import io.sluice.storage.segmentstore.page.ValueRequest;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.SourceReader;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Decodes small parts that are not indexed yet, such as arrivals, and keeps their columns in the
 * page cache. Thread-safe.
 */
final class TailCache {
  static final int MAX_PART_ROW_COUNT = 128 * 1024;

  /** A part is streamed if a column and its read buffers take more than this share of the pool. */
  private static final int POOL_DIVISOR = 16;

  private static final int BYTES_PER_TENANT = 128;

  /** One column of a part. {@code values} is null if the part has to be streamed instead. */
  record TailColumn(@Nullable FlatVector values) {
    long getRetainedBytes() {
      return ColumnPages.OVERHEAD_BYTES + (values == null ? 0 : values.getRetainedBytes());
    }
  }

  /**
   * The positions in a part that no delete file removes.
   *
   * @param rowsByTenant for each bucket. A table without tenants has one, with the tenant NULL.
   *     Null if the part has to be streamed instead
   */
  record TailRows(@Nullable Map<Integer, Map<Value, int[]>> rowsByTenant, long retainedBytes) {}

  private static final TailRows STREAMED_ROWS = new TailRows(null, ColumnPages.OVERHEAD_BYTES);

  private record ColumnKey(long partId, long columnId) {}

  private record RowsKey(long partVersionId) {}

  private final FooterCache footers;
  private final DeleteCache deletes;
  private final long maxBytes;

  TailCache(FooterCache footers, DeleteCache deletes, long poolBytes) {
    this.footers = footers;
    this.deletes = deletes;
    this.maxBytes = poolBytes / POOL_DIVISOR;
  }

  /** Returns null after a miss. {@code columnId} is that of {@code column} in {@code table}. */
  @Nullable TailColumn tryPinColumn(
      PinSet pins, TableDefinition table, FilePart part, Column column, long columnId) {
    return pins.tryPinDerivedValue(
        new ColumnKey(part.id(), columnId),
        TailColumn::getRetainedBytes,
        () -> () -> new TailColumn(readColumn(table, part, column)));
  }

  /** Returns null after a miss. */
  @Nullable TailRows tryPinRows(PinSet pins, TableDefinition table, FilePart part) {
    return pins.tryPinDerivedValue(
        new RowsKey(part.versionId()), TailRows::retainedBytes, () -> () -> readRows(table, part));
  }

  /** Returns those of {@code rows} whose value in {@code keys} belongs to {@code range}. */
  static int[] selectKeyRange(int[] rows, FlatVector keys, Shard.KeyRange range) {
    return Arrays.stream(rows)
        .filter(row -> range.containsKey(VectorHasher.hashRow(keys, row)))
        .toArray();
  }

  /**
   * Reads those of {@code columns} that {@code table} still has, in one pass. Blocks, and returns
   * the end of their insertion into {@code cache}.
   */
  CompletableFuture<?> loadPart(
      TableDefinition table, FilePart part, List<Column> columns, PageCache cache) {
    TableLayout layout = table.getLayout();
    List<Column> selected =
        Stream.concat(
                layout.tenantColumnIndex() < 0
                    ? Stream.empty()
                    : Stream.of(layout.getColumn(layout.tenantColumnIndex())),
                columns.stream().filter(column -> layout.hasColumn(column.findBaseColumn())))
            .distinct()
            .toList();
    List<FlatVector> values = readColumns(table, part, selected);
    if (values == null) {
      return CompletableFuture.allOf();
    }

    List<ValueRequest<?>> requests = new ArrayList<>();
    TailRows rows =
        groupRows(table, part, layout.tenantColumnIndex() < 0 ? null : values.getFirst());
    requests.add(
        new ValueRequest<>(new RowsKey(part.versionId()), () -> rows, TailRows::retainedBytes));
    for (int index = 0; index < values.size(); index++) {
      TailColumn column = new TailColumn(values.get(index));
      ColumnKey key =
          new ColumnKey(part.id(), ScanColumns.computeValuesId(table, selected.get(index)));
      requests.add(new ValueRequest<>(key, () -> column, TailColumn::getRetainedBytes));
    }
    return cache
        .readPages(requests, PageAccess.RECURRING, null)
        .thenAccept(pages -> pages.forEach(Page::releasePin));
  }

  private TailRows readRows(TableDefinition table, FilePart part) {
    TableLayout layout = table.getLayout();
    if (layout.tenantColumnIndex() < 0) {
      return groupRows(table, part, null);
    }
    FlatVector tenants = readColumn(table, part, layout.getColumn(layout.tenantColumnIndex()));
    return tenants == null ? STREAMED_ROWS : groupRows(table, part, tenants);
  }

  private TailRows groupRows(TableDefinition table, FilePart part, @Nullable FlatVector tenants) {
    RoaringBitmap deletedRows;
    try {
      deletedRows = deletes.readDeletes(table, List.of(part)).getFirst();
    } catch (QueryException failure) {
      if (!FileStreams.concernsOnlySomeFiles(failure)) {
        throw failure;
      }
      return STREAMED_ROWS;
    }

    Map<Value, IntStream.Builder> builders = new LinkedHashMap<>();
    for (int row = 0; row < part.rowCount(); row++) {
      if (!deletedRows.contains(row)) {
        Value tenant = tenants == null ? Values.NULL : tenants.getValue(row);
        builders.computeIfAbsent(tenant, _ -> IntStream.builder()).add(row);
      }
    }
    Map<Integer, Map<Value, int[]>> rowsByTenant = new HashMap<>();
    builders.forEach((tenant, rows) ->
        rowsByTenant
            .computeIfAbsent(TenantBuckets.getBucket(tenant), _ -> new LinkedHashMap<>())
            .put(tenant, rows.build().toArray()));
    return new TailRows(
        rowsByTenant,
        (long) Integer.BYTES * part.rowCount() + (long) BYTES_PER_TENANT * (1 + builders.size()));
  }

  private @Nullable FlatVector readColumn(TableDefinition table, FilePart part, Column column) {
    return readColumns(table, part, List.of(column)) instanceof List<FlatVector> values
        ? values.getFirst()
        : null;
  }

  /**
   * Returns null if the columns are too large, or have an error that a stream of only the needed
   * row groups may avoid.
   */
  private @Nullable List<FlatVector> readColumns(
      TableDefinition table, FilePart part, List<Column> columns) {
    BoundedBudget budget = new BoundedBudget(maxBytes);
    try {
      SourceData data = table.openParts(List.of(part), footers);
      RowGroupIndex index = data.getIndex();
      int[] columnIndexes = columns.stream().mapToInt(index.getLayout()::getColumnIndex).toArray();
      List<FlatVector> vectors =
          columns.stream().map(column -> column.type().createVector()).toList();
      for (FlatVector values : vectors) {
        budget.reserve((long) Long.BYTES * part.rowCount());
        values.ensureCapacity(part.rowCount());
        budget.reserveGrowth(values);
      }

      try (SourceReader reader = data.createReader(budget)) {
        reader.announceReads(index.selectAllRowGroups(), columnIndexes);
        for (int rowGroup = 0; rowGroup < index.getRowGroupCount(); rowGroup++) {
          for (int position = 0; position < columnIndexes.length; position++) {
            appendRows(
                reader.openColumn(rowGroup, columnIndexes[position]),
                index.getRowCount(rowGroup),
                vectors.get(position));
          }
        }
      }
      return vectors;
    } catch (QueryException failure) {
      if (!budget.isExceeded && !FileStreams.concernsOnlySomeFiles(failure)) {
        throw failure;
      }
      return null;
    }
  }

  private static void appendRows(ColumnCursor cursor, int rowCount, FlatVector target) {
    for (int remainingCount = rowCount; remainingCount > 0; ) {
      ColumnVector rows = cursor.readRows(Math.min(remainingCount, ColumnCursor.MAX_ROW_COUNT));
      target.appendRange(rows, 0, rows.getRowCount());
      remainingCount -= rows.getRowCount();
    }
  }

  private static final class BoundedBudget implements MemoryBudget {
    private final AtomicLong remainingBytes;
    private volatile boolean isExceeded;

    BoundedBudget(long maxBytes) {
      this.remainingBytes = new AtomicLong(maxBytes);
    }

    @Override
    public void reserve(long bytes) {
      if (remainingBytes.addAndGet(-bytes) < 0) {
        isExceeded = true;
        throw new QueryException(
            SqlState.OUT_OF_MEMORY, "a column of an unindexed file is too large to be cached");
      }
    }

    @Override
    public void release(long bytes) {
      remainingBytes.addAndGet(bytes);
    }
  }
}
