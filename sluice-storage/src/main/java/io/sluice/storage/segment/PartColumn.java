package io.sluice.storage.segment;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** One decoded column of a {@link SetPart}, from which slices are cut. Immutable. */
public final class PartColumn {
  private final TableLayout layout;
  private final DataType type;
  private final int firstRow;
  private final int rowCount;
  private final EncodedColumn column;

  /** Decodes the column, and leaves {@link #getRetainedBytes} reserved in the budget. Blocks. */
  public PartColumn(SourceData data, SetPart part, int columnIndex, MemoryBudget budget) {
    this.layout = data.getIndex().getLayout();
    this.type = layout.getType(columnIndex);
    this.firstRow = part.getFirstRow(data.getIndex());
    this.rowCount = part.getRowCount(data.getIndex());
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      RowPlacement rows = RowPlacement.placeRange(firstRow, rowCount, scratch);
      StagedColumn staged = new SetScanner(data, null).stageColumn(columnIndex, rows, scratch);
      // Packing numbers is cheap, but the part does not live long enough to repay any hashing.
      this.column =
          staged.getEntryIndexes() == null
              ? new ColumnEncoder(type, staged, rowCount, false, scratch)
                  .encodeForCache(0, rowCount)
              : ColumnEncoder.encodeForStream(type, staged, rowCount);
    }
    budget.reserve(getRetainedBytes());
  }

  public long getRetainedBytes() {
    return column.getRetainedBytes();
  }

  /** Returns the encoded slice for a {@code request} that names this column and part. */
  public byte[] encodeSlice(SliceRequest request, MemoryBudget budget) {
    ColumnVector[] vectors =
        switch (request) {
          case SliceRequest.TenantCounts _ -> countTenants(budget);
          case SliceRequest.TenantRows(_, BitSet buckets) -> findRows(buckets, budget);
          case SliceRequest.ColumnValues(_, _, int[] sourceRows) ->
              new ColumnVector[] {gatherValues(sourceRows, sourceRows.length, budget)};
        };
    Batch slice = new Batch(vectors[0].getRowCount(), vectors);
    int byteCount = BatchCodec.getEncodedBytes(slice);
    budget.reserve(byteCount);
    ByteBuffer encoded = ByteBuffer.allocate(byteCount);
    BatchCodec.encodeBatch(slice, encoded);
    return encoded.array();
  }

  private ColumnVector[] countTenants(MemoryBudget budget) {
    TenantCounter counter = new TenantCounter(layout, budget);
    readTenants(counter);
    FlatVector tenants = counter.getCoder().getTenants();
    return new ColumnVector[] {
      tenants, widenNumbers(counter.getRowCounts(), tenants.getRowCount())
    };
  }

  private ColumnVector[] findRows(BitSet buckets, MemoryBudget budget) {
    RowCollector collector =
        new RowCollector(
            layout, tenant -> buckets.get(TenantBuckets.getBucket(tenant)) ? 0 : -1, budget);
    readTenants(collector);
    return new ColumnVector[] {
      gatherValues(collector.getRows(), collector.getRowCount(), budget),
      widenNumbers(collector.getRows(), collector.getRowCount())
    };
  }

  private void readTenants(TenantConsumer consumer) {
    RowSelection selection = new RowSelection();
    ColumnBuffer buffer = new ColumnBuffer(type.getLayout());
    for (int row = 0; row < rowCount; row += EncodedColumn.BLOCK_ROW_COUNT) {
      selection.resetToRange(row, Math.min(rowCount - row, EncodedColumn.BLOCK_ROW_COUNT));
      consumer.getCoder().encodeTenants(column.readRows(selection, buffer));
      consumer.addCodes(firstRow + row, selection.getRowCount());
    }
  }

  private FlatVector gatherValues(int[] sourceRows, int count, MemoryBudget budget) {
    budget.reserve(2L * count * (Long.BYTES + column.getMeanValueBytes()));
    FlatVector values = type.createVector();
    values.ensureCapacity(count);
    RowSelection selection = new RowSelection();
    ColumnBuffer buffer = new ColumnBuffer(type.getLayout());
    int[] rows = new int[Math.min(count, EncodedColumn.BLOCK_ROW_COUNT)];
    for (int start = 0; start < count; start += rows.length) {
      int length = Math.min(rows.length, count - start);
      for (int index = 0; index < length; index++) {
        rows[index] = sourceRows[start + index] - firstRow;
      }
      selection.resetToRange(0, rowCount);
      selection.retainIndexes(rows, length);
      values.appendRange(column.readRows(selection, buffer), 0, length);
    }
    return values;
  }

  private static Int64Vector widenNumbers(int[] numbers, int count) {
    long[] words = new long[count];
    for (int index = 0; index < count; index++) {
      words[index] = numbers[index];
    }
    return new Int64Vector(words);
  }
}
