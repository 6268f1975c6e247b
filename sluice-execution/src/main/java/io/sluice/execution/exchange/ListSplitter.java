package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.spill.RowGrouper;
import io.sluice.plan.Distribution;
import java.util.Arrays;

/**
 * Divides the DISTINCT lists of partial states among partitions, as {@link
 * Distribution.DistinctValues} specifies. It holds only scratch arrays, for one thread.
 */
final class ListSplitter {
  /** Supplies a partition's builder with room for {@code rowCount} more rows. */
  interface BuilderSupplier {
    PartitionBuilder prepareBuilder(int partition, int rowCount);
  }

  private final RowGrouper grouper = new RowGrouper(0);
  private final long[] values = new long[Batch.MAX_ROW_COUNT];

  /** The input row of each value. */
  private final int[] valueRows = new int[Batch.MAX_ROW_COUNT];

  /** The input row of each list that one partition receives. */
  private final int[] listRows = new int[Batch.MAX_ROW_COUNT];

  /** Returns {@code batch} with NULL for its lists. */
  static Batch removeLists(Batch batch, Distribution.DistinctValues layout) {
    BytesVector nulls = new BytesVector();
    nulls.appendNulls(batch.getRowCount());
    ColumnVector[] columns = new ColumnVector[batch.getColumnCount()];
    Arrays.setAll(
        columns, index -> layout.listIndexes().contains(index) ? nulls : batch.getColumn(index));
    return new Batch(batch.getRowCount(), columns);
  }

  /**
   * Appends rows that have only their keys and a part of their list in column {@code listIndex}.
   */
  void splitLists(
      Batch batch, int keyCount, int listIndex, int partitionCount, BuilderSupplier builders) {
    BytesVector lists = (BytesVector) batch.getColumn(listIndex);
    grouper.setPartitionCount(partitionCount);
    int row = 0;
    for (int offset = 0; offset < lists.getDataLength(); ) {
      int count = Math.min(Batch.MAX_ROW_COUNT, (lists.getDataLength() - offset) / Long.BYTES);
      int[] partitions = grouper.getPartitionBuffer(count);
      for (int index = 0; index < count; index++, offset += Long.BYTES) {
        while (offset == lists.getOffset(row + 1)) {
          row++;
        }
        valueRows[index] = row;
        values[index] = LittleEndian.readLong(lists.getData(), offset);
        partitions[index] =
            PartitionBuffers.computePartition(VectorHasher.hashLong(values[index]), partitionCount);
      }
      int[] order = grouper.groupRows(count);
      for (int partition = 0; partition < partitionCount; partition++) {
        int maxRowCount = Math.min(grouper.getCount(partition), batch.getRowCount());
        if (maxRowCount > 0) {
          PartitionBuilder builder = builders.prepareBuilder(partition, maxRowCount);
          int rowCount =
              appendLists(order, partition, (BytesVector) builder.getFlatColumn(listIndex));
          for (int key = 0; key < keyCount; key++) {
            builder.getFlatColumn(key).appendRows(batch.getColumn(key), listRows, 0, rowCount);
          }
          builder.completeRows(rowCount);
        }
      }
    }
  }

  /** Appends a list for each input row with values in {@code partition}; returns their number. */
  private int appendLists(int[] order, int partition, BytesVector target) {
    int index = grouper.getOffset(partition);
    int endIndex = index + grouper.getCount(partition);
    byte[] data = target.reserveData((long) Long.BYTES * (endIndex - index));
    int offset = target.getDataLength();
    int listCount = 0;
    while (index < endIndex) {
      int row = valueRows[order[index]];
      for (; index < endIndex && valueRows[order[index]] == row; index++, offset += Long.BYTES) {
        LittleEndian.writeLong(data, offset, values[order[index]]);
      }
      target.appendReserved(offset - target.getDataLength());
      listRows[listCount++] = row;
    }
    return listCount;
  }
}
