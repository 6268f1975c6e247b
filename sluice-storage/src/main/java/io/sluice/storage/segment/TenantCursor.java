package io.sluice.storage.segment;

import io.sluice.columnar.ColumnVector;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.SourceReader;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tenant column of a file group. In a shard, it omits all other rows.
 *
 * <p>A row's tenant never comes from statistics: a wrong footer would give it to another tenant.
 */
final class TenantCursor {
  private final SourceReader reader;
  private final RowGroupIndex index;
  private final SourceCursor cursor;
  private final @Nullable ShardCursor shard;

  TenantCursor(SourceReader reader, RowGroupIndex index) {
    this.reader = reader;
    this.index = index;
    this.cursor = new SourceCursor(reader, index, index.getLayout().tenantColumnIndex());
    ShardFilter filter = index.getLayout().shardFilter();
    this.shard = filter == null ? null : new ShardCursor(reader, index, filter);
  }

  /** Hints that {@code rowGroups} will be read next. */
  void announceRowGroups(BitSet rowGroups) {
    for (int rowGroup : rowGroups.stream().filter(this::mayHaveRows).toArray()) {
      BitSet next = new BitSet();
      next.set(rowGroup);
      reader.announceReads(next, index.getLayout().tenantColumnIndex());
      if (shard != null) {
        shard.announceRowGroups(next);
      }
    }
  }

  /** Passes all rows of {@code rowGroups} to {@code consumer}. */
  void readRowGroups(BitSet rowGroups, TenantConsumer consumer) {
    announceRowGroups(rowGroups);
    for (int next = rowGroups.nextSetBit(0); next >= 0; next = rowGroups.nextSetBit(next + 1)) {
      readRows(index.getFirstRow(next), index.getFirstRow(next + 1), consumer);
    }
  }

  /** Passes rows {@code [firstRow, endRow)}, which lie in one row group, to {@code consumer}. */
  void readRows(int firstRow, int endRow, TenantConsumer consumer) {
    int rowGroup = index.findRowGroup(firstRow);
    for (int row = firstRow; row < endRow && mayHaveRows(rowGroup); ) {
      ColumnVector tenants =
          cursor.readRows(row, Math.min(endRow - row, ColumnCursor.MAX_ROW_COUNT));
      consumer.getCoder().encodeTenants(tenants);
      int count = tenants.getRowCount();
      if (shard == null) {
        consumer.addCodes(row, count);
      } else {
        shard.addCodes(row, count, consumer);
      }
      row += count;
    }
  }

  private boolean mayHaveRows(int rowGroup) {
    return shard == null || shard.mayHaveRows(rowGroup);
  }
}
