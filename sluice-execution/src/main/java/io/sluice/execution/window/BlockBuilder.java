package io.sluice.execution.window;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.VectorRows;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.rows.CodedColumn;
import io.sluice.execution.window.WindowBlock.Position;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies input batches into blocks, and finds where partitions and peer groups begin. */
final class BlockBuilder {
  private static final long MAX_SPARE_BYTES = 256 << 10;

  private final List<DataType> types;
  private final List<DataType> blockTypes;
  private final int[] partitionIndexes;
  private final int[] orderIndexes;
  private final BatchBuilder lastRow;
  private @Nullable Batch spareBatch;
  private int[] partitionChanges = {};
  private int[] peerChanges = {};
  private long rowCount;
  private long partitionStart;
  private long peerStart;
  private long peerGroup;

  BlockBuilder(WindowFactory window) {
    this.types = window.inputTypes;
    this.blockTypes = window.blockTypes;
    this.partitionIndexes = window.partitionIndexes;
    this.orderIndexes = window.orderIndexes;
    this.lastRow = new BatchBuilder(types);
  }

  /** Offers the vectors of a discarded block for the next one. */
  void recycleBatch(Batch batch) {
    spareBatch = batch.getRetainedBytes() <= MAX_SPARE_BYTES ? batch : null;
  }

  WindowBlock createBlock(Batch input) {
    int count = input.getRowCount();
    Batch batch = new Batch(blockTypes.size());
    Batch spare = spareBatch != null ? spareBatch : new BatchBuilder(blockTypes).viewBatch();
    spareBatch = null;
    batch.setRowCount(count);
    for (int index = 0; index < types.size(); index++) {
      batch.setColumn(
          index,
          copyColumn(input.getColumn(index), types.get(index), count, spare.getColumn(index)));
    }
    for (int index = types.size(); index < blockTypes.size(); index++) {
      batch.setColumn(index, spare.getColumn(index));
    }
    if (peerChanges.length < count) {
      partitionChanges = new int[count];
      peerChanges = new int[count];
    }
    findChanges(batch, partitionIndexes, partitionChanges);
    findChanges(batch, orderIndexes, peerChanges);
    writePositions(batch);
    lastRow.clear();
    lastRow.appendRange(input, count - 1, 1);
    WindowBlock block = new WindowBlock(rowCount, batch);
    rowCount += count;
    return block;
  }

  /** Keeps codes, except those of decimals, which frame bounds read directly. */
  private static ColumnVector copyColumn(
      ColumnVector source, DataType type, int count, ColumnVector spare) {
    if (type.kind() != TypeKind.DECIMAL && CodedColumn.hasShortDistinctValues(source)) {
      DictionaryVector codes =
          spare instanceof DictionaryVector encoded ? encoded : new DictionaryVector();
      codes.selectRows((DictionaryVector) source, VectorRows.getIdentity(), 0, count);
      return codes;
    }
    FlatVector column = spare instanceof FlatVector flat ? flat : type.createVector();
    column.clear();
    column.appendRange(source, 0, count);
    return column;
  }

  private void writePositions(Batch batch) {
    long[] rows = resetPositions(batch, Position.ROW);
    long[] partitionStarts = resetPositions(batch, Position.PARTITION_START);
    long[] peerStarts = resetPositions(batch, Position.PEER_START);
    long[] peerGroups = resetPositions(batch, Position.PEER_GROUP);
    long partition = partitionStart;
    long peer = peerStart;
    long group = peerGroup;
    for (int offset = 0, count = batch.getRowCount(); offset < count; offset++) {
      // Masks take the place of branches, which short partitions would make unpredictable.
      long partitionMask = -partitionChanges[offset];
      long peerMask = -peerChanges[offset] | partitionMask;
      long row = rowCount + offset;
      partition = (partition & ~partitionMask) | (row & partitionMask);
      peer = (peer & ~peerMask) | (row & peerMask);
      group = (group - peerMask) & ~partitionMask;
      rows[offset] = row;
      partitionStarts[offset] = partition;
      peerStarts[offset] = peer;
      peerGroups[offset] = group;
    }
    partitionStart = partition;
    peerStart = peer;
    peerGroup = group;
  }

  private long[] resetPositions(Batch batch, Position position) {
    return ((Int64Vector) batch.getColumn(types.size() + position.ordinal()))
        .resetRows(batch.getRowCount());
  }

  /** Writes 1 for each row whose predecessor differs in one of the columns, and otherwise 0. */
  private void findChanges(Batch batch, int[] columnIndexes, int[] changes) {
    int count = batch.getRowCount();
    Arrays.fill(changes, 0, count, 0);
    for (int index : columnIndexes) {
      DataType type = types.get(index);
      ColumnVector column = batch.getColumn(index);
      FlatVector values = VectorRows.getValues(column);
      int[] rows = VectorRows.getIndexes(column);
      if (rowCount > 0
          && ValueOrder.compareRows(type, lastRow.getColumn(index), 0, values, rows[0]) != 0) {
        changes[0] = 1;
      }
      boolean comparesWords = type.hasBitwiseEquality() && !column.mayHaveNulls();
      if (column instanceof DictionaryVector && type.hasBitwiseEquality()) {
        for (int offset = 1; offset < count; offset++) {
          changes[offset] |= -(rows[offset] ^ rows[offset - 1]) >>> 31;
        }
      } else if (comparesWords && column instanceof Int64Vector longs) {
        addChanges(longs.getValues(), count, changes);
      } else if (column instanceof Int64Vector doubles && !doubles.mayHaveNulls()) {
        long[] words = doubles.getValues();
        for (int offset = 1; offset < count; offset++) {
          changes[offset] |=
              Long.signum(
                      ValueOrder.getDoubleSortKey(words[offset])
                          ^ ValueOrder.getDoubleSortKey(words[offset - 1]))
                  & 1;
        }
      } else if (comparesWords && column instanceof Int128Vector words) {
        addChanges(words.getHighWords(), count, changes);
        addChanges(words.getLowWords(), count, changes);
      } else {
        for (int offset = 1; offset < count; offset++) {
          changes[offset] |=
              Integer.signum(
                      ValueOrder.compareRows(type, values, rows[offset - 1], values, rows[offset]))
                  & 1;
        }
      }
    }
  }

  private static void addChanges(long[] words, int count, int[] changes) {
    for (int offset = 1; offset < count; offset++) {
      changes[offset] |= Long.signum(words[offset] ^ words[offset - 1]) & 1;
    }
  }
}
