package io.sluice.storage.source;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.storage.parquet.ColumnReader;
import io.sluice.storage.parquet.ParquetFile;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ReadAhead;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.StoredObject;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Reads a few columns of one file together, as batches of flat vectors. Calls block. */
record BatchReader(ObjectStore store, MemoryBudget budget) {
  /** Receives a batch, which is valid during the call. */
  interface BatchConsumer {
    void acceptBatch(Batch batch, int rowGroupIndex, int firstRow);
  }

  void readBatches(
      StoredObject object,
      List<RowGroup> rowGroups,
      List<ColumnBinding> bindings,
      BatchConsumer consumer) {
    readBatches(object, rowGroups, bindings, () -> false, consumer);
  }

  /** Calls {@code isComplete} after each batch, and stops once it returns true. */
  void readBatches(
      StoredObject object,
      List<RowGroup> rowGroups,
      List<ColumnBinding> bindings,
      BooleanSupplier isComplete,
      BatchConsumer consumer) {
    if (rowGroups.isEmpty()) {
      return;
    }
    ReadAhead readAhead = new ReadAhead(store, budget);
    try (ParquetFile file = new ParquetFile(object, readAhead.openObject(object));
        ScopedBudget readerBudget = new ScopedBudget(budget)) {
      for (int index = 0; index < rowGroups.size() && store.isRemote(object.location()); index++) {
        for (ColumnBinding binding : bindings) {
          binding.announceChunks(readAhead, index, object, rowGroups.get(index));
        }
      }
      List<ColumnReader> readers =
          bindings.stream().map(binding -> binding.createReader(file, readerBudget)).toList();
      Batch batch =
          new Batch(
              0,
              bindings.stream()
                  .map(binding -> readerBudget.createGrowingVector(binding.type().getLayout()))
                  .toArray(ColumnVector[]::new));
      for (int index = 0; index < rowGroups.size(); index++) {
        RowGroup rowGroup = rowGroups.get(index);
        readAhead.advanceTo(index);
        readers.forEach(reader -> reader.openRowGroup(rowGroup));
        for (int row = 0; row < rowGroup.rowCount(); row += batch.getRowCount()) {
          fillBatch(batch, readers, Math.min(rowGroup.rowCount() - row, Batch.MAX_ROW_COUNT));
          consumer.acceptBatch(batch, index, row);
          if (isComplete.getAsBoolean()) {
            return;
          }
        }
      }
    } finally {
      readAhead.advanceTo(Integer.MAX_VALUE);
    }
  }

  private static void fillBatch(Batch batch, List<ColumnReader> readers, int rowCount) {
    batch.setRowCount(rowCount);
    for (int column = 0; column < readers.size(); column++) {
      FlatVector target = (FlatVector) batch.getColumn(column);
      target.clear();
      while (target.getRowCount() < rowCount) {
        ColumnVector values = readers.get(column).readRows(rowCount - target.getRowCount());
        target.appendRange(values, 0, values.getRowCount());
      }
    }
  }
}
