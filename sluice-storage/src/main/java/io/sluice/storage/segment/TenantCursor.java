package io.sluice.storage.segment;

import io.sluice.columnar.ColumnVector;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.source.ColumnBounds;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceReader;
import java.util.BitSet;

/** Reads the tenant column of a file group, except where statistics determine it. */
final class TenantCursor {
  private final SourceReader reader;
  private final RowGroupIndex index;
  private final SourceCursor cursor;

  TenantCursor(SourceReader reader, RowGroupIndex index) {
    this.reader = reader;
    this.index = index;
    this.cursor = new SourceCursor(reader, index, index.getLayout().tenantColumnIndex());
  }

  /** Hints that {@code rowGroups} will be read next. */
  void announceRowGroups(BitSet rowGroups) {
    BitSet stored = new BitSet();
    rowGroups.stream().filter(rowGroup -> !isDetermined(rowGroup)).forEach(stored::set);
    reader.announceReads(stored, index.getLayout().tenantColumnIndex());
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
    boolean isDetermined = isDetermined(rowGroup);
    for (int row = firstRow; row < endRow; ) {
      int count = Math.min(endRow - row, ColumnCursor.MAX_ROW_COUNT);
      if (isDetermined) {
        consumer.getCoder().encodeConstant(index.getTenantBounds().getMins(), rowGroup, count);
      } else {
        ColumnVector tenants = cursor.readRows(row, count);
        consumer.getCoder().encodeTenants(tenants);
        count = tenants.getRowCount();
      }
      consumer.addCodes(row, count);
      row += count;
    }
  }

  /** Returns whether statistics give the tenant of every row of {@code rowGroup}. */
  private boolean isDetermined(int rowGroup) {
    ColumnBounds bounds = index.getTenantBounds();
    return bounds.isConstant(rowGroup) && !bounds.mayHaveNulls(rowGroup);
  }
}
