package io.sluice.storage.segment;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.storage.source.ColumnBounds;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.SourceReader;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a file group's own files, which it opens only if a load needs them. */
public final class FileRowSource extends RowSource {
  private final Supplier<SourceData> opener;
  private final IoExecutor executor;

  public FileRowSource(Supplier<SourceData> opener, IoExecutor executor) {
    this.opener = opener;
    this.executor = executor;
  }

  /** Returns the row groups that may hold rows of {@code keys}. */
  public static BitSet findRowGroups(RowGroupIndex index, Collection<SegmentKey> keys) {
    BitSet rowGroups = new BitSet();
    for (SegmentKey key : keys) {
      if (!(key instanceof SegmentKey.Tenant(Value tenant))
          || rowGroups.nextClearBit(0) == index.getRowGroupCount()) {
        return index.selectAllRowGroups();
      }
      FlatVector tenants = index.getTenantBounds().getMins().getLayout().createVector();
      tenants.appendValue(tenant);
      index.findTenantRowGroups(tenants, 0, rowGroups::set);
    }
    return rowGroups;
  }

  /** Returns the row groups that may hold rows of the table's shard; all if it is no shard. */
  public static BitSet findShardRowGroups(RowGroupIndex index) {
    Shard shard = index.getLayout().findShard();
    if (shard instanceof Shard.KeyRange range) {
      // All tables share the shards. A tenant of another layout equals none of this table's.
      Layout tenantLayout =
          switch (range.tenant()) {
            case Value.Bytes _ -> Layout.BYTES;
            case Value.Int128 _ -> Layout.INT128;
            default -> Layout.INT64;
          };
      return tenantLayout == index.getTenantBounds().getMins().getLayout()
          ? findRowGroups(index, List.of(new SegmentKey.Tenant(range.tenant())))
          : new BitSet();
    }
    BitSet rowGroups = index.selectAllRowGroups();
    if (shard != null) {
      pruneRowGroups(index, shard::containsTenant, rowGroups);
    }
    return rowGroups;
  }

  /** Clears the {@code rowGroups} that hold only one tenant, which fails {@code tenantFilter}. */
  public static void pruneRowGroups(
      RowGroupIndex index, Predicate<Value> tenantFilter, BitSet rowGroups) {
    ColumnBounds bounds = index.getTenantBounds();
    for (int rowGroup : rowGroups.stream().toArray()) {
      if (bounds.isConstant(rowGroup) && !bounds.mayHaveNulls(rowGroup)) {
        rowGroups.set(rowGroup, tenantFilter.test(bounds.getMins().getValue(rowGroup)));
      }
    }
  }

  @Override
  public BitSet getBuckets() {
    return TenantBuckets.selectAllBuckets();
  }

  @Override
  void readTenants(
      @Nullable Collection<SegmentKey> keys, TenantConsumer consumer, MemoryBudget budget) {
    SourceData data = opener.get();
    RowGroupIndex index = data.getIndex();
    try (SourceReader reader = data.createReader(budget)) {
      new TenantCursor(reader, index)
          .readRowGroups(
              keys == null ? index.selectAllRowGroups() : findRowGroups(index, keys), consumer);
    }
  }

  @Override
  StagedColumn stageColumn(
      int columnIndex, boolean hasDictionaries, RowPlacement rows, MemoryBudget budget) {
    SourceData data = opener.get();
    RowGroupIndex index = data.getIndex();
    boolean isIndexed = hasDictionaries || mayUseDictionary(index, columnIndex);
    BiFunction<RowPlacement, MemoryBudget, StagedColumn> stager =
        (range, rangeBudget) -> {
          try (SourceReader reader = data.createReader(rangeBudget)) {
            reader.announceReads(range.findRowGroups(index), columnIndex);
            return ColumnStager.stageFileRows(
                index,
                columnIndex,
                isIndexed,
                new SourceCursor(reader, index, columnIndex),
                range,
                rangeBudget);
          }
        };
    int threadCount = SegmentBuilder.countThreads(rows.rowCount(), executor);
    return threadCount == 1
        ? stager.apply(rows, budget)
        : new ParallelStager(index, rows, threadCount, executor).stageColumn(stager, budget);
  }

  /** Returns whether a column is staged as entries, judging by its statistics. */
  static boolean mayUseDictionary(RowGroupIndex index, int columnIndex) {
    return ColumnEncoder.mayUseDictionary(
        index.getLayout(), columnIndex, () -> measureRange(index.getSummary(columnIndex).bounds()));
  }

  private static double measureRange(ColumnBounds bounds) {
    return bounds.isKnown(0)
        ? (double) bounds.getMaxes().getValue(0).toLong()
            - (double) bounds.getMins().getValue(0).toLong()
        : Double.POSITIVE_INFINITY;
  }
}
