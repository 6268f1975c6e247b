package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.aggregate.distinct.DistinctLists;
import io.sluice.execution.spill.RowGrouper;
import io.sluice.plan.Distribution;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongToIntFunction;

/**
 * Divides the DISTINCT lists of partial states among partitions, as {@link
 * Distribution.DistinctValues} specifies. It holds only scratch arrays, for one thread.
 */
final class ListSplitter {
  private final RowGrouper grouper = new RowGrouper(0);
  private final int[] valueOffsets = new int[Batch.MAX_ROW_COUNT + 1];

  /** The input row of each value. */
  private final int[] valueRows = new int[Batch.MAX_ROW_COUNT];

  /** The input row of each list that one partition receives. */
  private final int[] listRows = new int[Batch.MAX_ROW_COUNT];

  /** Returns {@code batch} with NULL for its lists. Counts stay with their rows. */
  static Batch removeLists(Batch batch, Distribution.DistinctValues layout) {
    ColumnVector[] columns = new ColumnVector[batch.getColumnCount()];
    Arrays.setAll(
        columns,
        index ->
            layout.lists().containsKey(index)
                ? retainCounts((BytesVector) batch.getColumn(index))
                : batch.getColumn(index));
    return new Batch(batch.getRowCount(), columns);
  }

  private static BytesVector retainCounts(BytesVector states) {
    BytesVector counts = new BytesVector();
    counts.ensureCapacity(states.getRowCount());
    for (int row = 0; row < states.getRowCount(); row++) {
      if (DistinctLists.isCount(states, row)) {
        counts.appendRow(states, row);
      } else {
        counts.appendNull();
      }
    }
    return counts;
  }

  /**
   * Appends rows that have only their keys and a part of their list in column {@code listIndex}.
   */
  void splitLists(
      Batch batch,
      Distribution.DistinctValues layout,
      int listIndex,
      int partitionCount,
      HashShares shares,
      PartitionBuffer buffer) {
    BytesVector lists = (BytesVector) batch.getColumn(listIndex);
    grouper.setPartitionCount(partitionCount);
    LongToIntFunction partitioner = hash -> shares.choosePartition(hash, partitionCount);
    Layout valueLayout = Objects.requireNonNull(layout.lists().get(listIndex));
    byte[] data = lists.getData();
    int row = 0;
    for (int offset = 0; offset < lists.getDataLength(); ) {
      int[] partitions = grouper.getPartitionBuffer(Batch.MAX_ROW_COUNT);
      int count = 0;
      while (count < Batch.MAX_ROW_COUNT && offset < lists.getDataLength()) {
        while (offset == lists.getOffset(row + 1)) {
          row++;
        }
        if (DistinctLists.isCount(lists, row)) {
          if (count > 0) {
            // The values of one round are contiguous.
            break;
          }
          offset = lists.getOffset(row + 1);
          continue;
        }
        int endCount =
            partitionValues(
                valueLayout,
                data,
                offset,
                lists.getOffset(row + 1),
                count,
                partitions,
                partitioner);
        Arrays.fill(valueRows, count, endCount, row);
        count = endCount;
        offset = valueOffsets[count];
      }
      int[] order = grouper.groupRows(count);
      for (int partition = 0; partition < partitionCount; partition++) {
        int maxRowCount = Math.min(grouper.getCount(partition), batch.getRowCount());
        if (maxRowCount > 0) {
          RowBuffer builder = buffer.prepareRows(maxRowCount);
          int rowCount =
              appendLists(
                  valueLayout,
                  data,
                  order,
                  partition,
                  (BytesVector) builder.getFlatColumn(listIndex));
          for (int key = 0; key < layout.keyCount(); key++) {
            builder.getFlatColumn(key).appendRows(batch.getColumn(key), listRows, 0, rowCount);
          }
          buffer.completeRows(rowCount, partition);
        }
      }
    }
  }

  /**
   * Writes the offsets and partitions of a list's values from {@code startIndex} on, as far as they
   * fit. Returns the next index, whose offset it writes too.
   */
  private int partitionValues(
      Layout layout,
      byte[] data,
      int startOffset,
      int endOffset,
      int startIndex,
      int[] partitions,
      LongToIntFunction partitioner) {
    int[] offsets = valueOffsets;
    int index = startIndex;
    int offset = startOffset;
    for (; index < Batch.MAX_ROW_COUNT && offset < endOffset; index++) {
      int length =
          layout == Layout.INT64 ? Long.BYTES : DistinctLists.getValueLength(layout, data, offset);
      long hash =
          length == Long.BYTES
              ? VectorHasher.hashLong(LittleEndian.readLong(data, offset))
              : VectorHasher.hashBytes(data, offset, length);
      partitions[index] = partitioner.applyAsInt(hash);
      offsets[index] = offset;
      offset += length;
    }
    offsets[index] = offset;
    return index;
  }

  /** Appends a list for each input row with values in {@code partition}; returns their number. */
  private int appendLists(
      Layout layout, byte[] source, int[] order, int partition, BytesVector target) {
    int index = grouper.getOffset(partition);
    int endIndex = index + grouper.getCount(partition);

    int listCount = 0;
    while (index < endIndex) {
      int row = valueRows[order[index]];
      int startIndex = index;
      index = valueRows[order[endIndex - 1]] == row ? endIndex : index;
      while (index < endIndex && valueRows[order[index]] == row) {
        index++;
      }
      if (layout == Layout.INT64) {
        appendWords(source, order, startIndex, index, target);
      } else {
        appendValues(source, order, startIndex, index, target);
      }
      listRows[listCount++] = row;
    }
    return listCount;
  }

  private void appendWords(
      byte[] source, int[] order, int startIndex, int endIndex, BytesVector target) {
    int listLength = Long.BYTES * (endIndex - startIndex);
    byte[] data = target.reserveData(listLength);
    int sourceOffset = valueOffsets[0];
    int targetOffset = target.getDataLength() - Long.BYTES * startIndex;
    for (int index = startIndex; index < endIndex; index++) {
      long word = LittleEndian.readLong(source, sourceOffset + Long.BYTES * order[index]);
      LittleEndian.writeLong(data, targetOffset + Long.BYTES * index, word);
    }
    target.appendReserved(listLength);
  }

  private void appendValues(
      byte[] source, int[] order, int startIndex, int endIndex, BytesVector target) {
    int listLength = 0;
    for (int index = startIndex; index < endIndex; index++) {
      int offset = valueOffsets[order[index]];
      int length = valueOffsets[order[index] + 1] - offset;
      byte[] data = target.reserveData((long) listLength + length);
      System.arraycopy(source, offset, data, target.getDataLength() + listLength, length);
      listLength += length;
    }
    target.appendReserved(listLength);
  }
}
