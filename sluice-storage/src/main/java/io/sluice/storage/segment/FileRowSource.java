package io.sluice.storage.segment;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.storage.source.ColumnBounds;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.SourceReader;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a file group's own files, which it opens only if a load needs them. */
public final class FileRowSource extends RowSource {
  private final Supplier<SourceData> opener;

  public FileRowSource(Supplier<SourceData> opener) {
    this.opener = opener;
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
    boolean isIndexed =
        hasDictionaries
            || ColumnEncoder.mayUseDictionary(
                index.getLayout(),
                columnIndex,
                () -> measureRange(index.getSummary(columnIndex).bounds()));
    try (SourceReader reader = data.createReader(budget)) {
      reader.announceReads(rows.findRowGroups(index), columnIndex);
      return ColumnStager.stageFileRows(
          index,
          columnIndex,
          isIndexed,
          new SourceCursor(reader, index, columnIndex),
          rows,
          budget);
    }
  }

  private static double measureRange(ColumnBounds bounds) {
    return bounds.isKnown(0)
        ? (double) bounds.getMaxes().getValue(0).toLong()
            - (double) bounds.getMins().getValue(0).toLong()
        : Double.POSITIVE_INFINITY;
  }
}
