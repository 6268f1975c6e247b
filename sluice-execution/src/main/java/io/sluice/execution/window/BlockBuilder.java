package io.sluice.execution.window;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowSelector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.VectorRows;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.rows.CodedColumn;
import io.sluice.execution.window.WindowBlock.Position;
import java.util.List;

/** Copies input batches into blocks, and finds where partitions and peer groups begin. */
final class BlockBuilder {
  private final List<DataType> types;
  private final int[] partitionIndexes;
  private final int[] orderIndexes;
  private final BatchBuilder lastRow;
  private long rowCount;
  private long partitionStart;
  private long peerStart;
  private long peerGroup;

  BlockBuilder(List<DataType> types, int[] partitionIndexes, int[] orderIndexes) {
    this.types = types;
    this.partitionIndexes = partitionIndexes;
    this.orderIndexes = orderIndexes;
    this.lastRow = new BatchBuilder(types);
  }

  WindowBlock createBlock(Batch input) {
    int count = input.getRowCount();
    Batch batch = new Batch(types.size() + WindowBlock.POSITION_COUNT);
    batch.setRowCount(count);
    for (int index = 0; index < types.size(); index++) {
      batch.setColumn(index, copyColumn(input.getColumn(index), types.get(index), count));
    }
    boolean[] startsPartition = findChanges(batch, partitionIndexes);
    boolean[] startsPeers = findChanges(batch, orderIndexes);
    long[] rows = addPositions(batch, Position.ROW);
    long[] partitionStarts = addPositions(batch, Position.PARTITION_START);
    long[] peerStarts = addPositions(batch, Position.PEER_START);
    long[] peerGroups = addPositions(batch, Position.PEER_GROUP);
    for (int offset = 0; offset < count; offset++) {
      long row = rowCount + offset;
      if (startsPartition[offset]) {
        partitionStart = row;
        peerStart = row;
        peerGroup = 0;
      } else if (startsPeers[offset]) {
        peerStart = row;
        peerGroup++;
      }
      rows[offset] = row;
      partitionStarts[offset] = partitionStart;
      peerStarts[offset] = peerStart;
      peerGroups[offset] = peerGroup;
    }
    lastRow.clear();
    lastRow.appendRange(input, count - 1, 1);
    WindowBlock block = new WindowBlock(rowCount, batch);
    rowCount += count;
    return block;
  }

  /** Keeps codes, except those of decimals, which frame bounds read directly. */
  private static ColumnVector copyColumn(ColumnVector source, DataType type, int count) {
    if (type.kind() != TypeKind.DECIMAL && CodedColumn.hasShortDistinctValues(source)) {
      return new RowSelector().selectRows(source, VectorRows.getIdentity(), 0, count);
    }
    FlatVector column = type.createVector();
    column.appendRange(source, 0, count);
    return column;
  }

  private long[] addPositions(Batch batch, Position position) {
    long[] values = new long[batch.getRowCount()];
    batch.setColumn(types.size() + position.ordinal(), new Int64Vector(values));
    return values;
  }

  /** Returns for each row whether it has a predecessor that differs in one of the columns. */
  private boolean[] findChanges(Batch batch, int[] columnIndexes) {
    boolean[] changes = new boolean[batch.getRowCount()];
    for (int index : columnIndexes) {
      DataType type = types.get(index);
      FlatVector column = VectorRows.getValues(batch.getColumn(index));
      int[] rows = VectorRows.getIndexes(batch.getColumn(index));
      changes[0] |=
          rowCount > 0
              && ValueOrder.compareRows(type, lastRow.getColumn(index), 0, column, rows[0]) != 0;
      if (batch.getColumn(index) instanceof DictionaryVector && type.hasBitwiseEquality()) {
        for (int offset = 1; offset < changes.length; offset++) {
          changes[offset] |= rows[offset] != rows[offset - 1];
        }
      } else if (column instanceof Int64Vector longs && !longs.mayHaveNulls()) {
        long[] values = longs.getValues();
        for (int offset = 1; offset < changes.length; offset++) {
          changes[offset] |=
              ValueOrder.compareInt64(type, values[rows[offset]], values[rows[offset - 1]]) != 0;
        }
      } else {
        for (int offset = 1; offset < changes.length; offset++) {
          changes[offset] |=
              ValueOrder.compareRows(type, column, rows[offset - 1], column, rows[offset]) != 0;
        }
      }
    }
    return changes;
  }
}
