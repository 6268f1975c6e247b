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
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Decodes small parts that are not indexed yet, such as arrivals, and keeps their columns in the
 * page cache. Thread-safe.
 */
final class TailCache {
  static final int MAX_PART_ROW_COUNT = 128 * 1024;

  /** A part is streamed if a column and its read buffers take more than this share of the pool. */
  private static final int POOL_DIVISOR = 32;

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

  private TailRows readRows(TableDefinition table, FilePart part) {
    TableLayout layout = table.getLayout();
    FlatVector tenants = null;
    RoaringBitmap deletedRows;
    try {
      deletedRows = deletes.readDeletes(table, List.of(part)).getFirst();
    } catch (QueryException failure) {
      if (!FileStreams.concernsOnlySomeFiles(failure)) {
        throw failure;
      }
      return new TailRows(null, ColumnPages.OVERHEAD_BYTES);
    }
    if (layout.tenantColumnIndex() >= 0) {
      tenants = readColumn(table, part, layout.getColumn(layout.tenantColumnIndex()));
      if (tenants == null) {
        return new TailRows(null, ColumnPages.OVERHEAD_BYTES);
      }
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

  /**
   * Returns null if the column is too large, or has an error that a stream of only the needed row
   * groups may avoid.
   */
  private @Nullable FlatVector readColumn(TableDefinition table, FilePart part, Column column) {
    BoundedBudget budget = new BoundedBudget(maxBytes);
    try {
      SourceData data = table.openParts(List.of(part), footers);
      RowGroupIndex index = data.getIndex();
      int columnIndex = index.getLayout().getColumnIndex(column);
      FlatVector values = column.type().createVector();
      values.ensureCapacity(part.rowCount());
      budget.reserveGrowth(values);

      try (SourceReader reader = data.createReader(budget)) {
        reader.announceReads(index.selectAllRowGroups(), columnIndex);
        for (int rowGroup = 0; rowGroup < index.getRowGroupCount(); rowGroup++) {
          ColumnCursor cursor = reader.openColumn(rowGroup, columnIndex);
          while (values.getRowCount() < index.getFirstRow(rowGroup + 1)) {
            int count = index.getFirstRow(rowGroup + 1) - values.getRowCount();
            ColumnVector rows = cursor.readRows(Math.min(count, ColumnCursor.MAX_ROW_COUNT));
            values.appendRange(rows, 0, rows.getRowCount());
          }
        }
      }
      return values;
    } catch (QueryException failure) {
      if (!budget.isExceeded && !FileStreams.concernsOnlySomeFiles(failure)) {
        throw failure;
      }
      return null;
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
