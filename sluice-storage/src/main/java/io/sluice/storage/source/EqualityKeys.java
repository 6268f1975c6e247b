package io.sluice.storage.source;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.StoredObject;
import java.util.List;
import java.util.stream.IntStream;

/** The rows of one equality delete file, as a hash set in columnar form. Immutable once built. */
final class EqualityKeys {
  /** More keys are not compared with the bounds of each row group. */
  private static final int MAX_PRUNING_KEY_COUNT = 1024;

  private final List<DataType> types;
  private final List<FlatVector> columns;

  /** An open-addressing table of row indexes plus one. */
  private final int[] slots;

  /** Reads the keys from {@code bindings} of {@code object}, and reserves their memory. */
  EqualityKeys(
      BatchReader reader,
      StoredObject object,
      List<RowGroup> rowGroups,
      List<ColumnBinding> bindings) {
    this.types = bindings.stream().map(ColumnBinding::type).toList();
    this.columns = types.stream().map(DataType::createVector).toList();
    long slotCount =
        4 * Long.highestOneBit(1 + rowGroups.stream().mapToLong(RowGroup::rowCount).sum());
    reader.budget().reserve(Integer.BYTES * slotCount);
    this.slots = new int[Math.toIntExact(slotCount)];
    reader.readBatches(
        object,
        rowGroups,
        bindings,
        (batch, _, _) -> {
          // A vector that grows holds its old array and one of twice that size.
          reader.budget().reserve(3 * batch.getRetainedBytes());
          addKeys(batch);
        });
  }

  /** Returns the hashes that {@link #containsRow} needs. */
  static long[] hashRows(Batch batch) {
    long[] hashes = new long[batch.getRowCount()];
    VectorHasher.hashRows(batch, IntStream.range(0, batch.getColumnCount()).toArray(), hashes);
    return hashes;
  }

  /** Returns false only if no key lies within the {@code statistics} of its first columns. */
  boolean mayMatchChunks(List<ChunkStatistics> statistics) {
    int keyCount = getKeyCount();
    return keyCount > MAX_PRUNING_KEY_COUNT
        || IntStream.range(0, keyCount)
            .anyMatch(key ->
                IntStream.range(0, statistics.size())
                    .allMatch(column ->
                        statistics
                            .get(column)
                            .mayContainValue(
                                types.get(column), columns.get(column).getValue(key))));
  }

  int getKeyCount() {
    return columns.getFirst().getRowCount();
  }

  /** Returns all distinct keys as one batch, of any row count. */
  Batch viewKeys() {
    return new Batch(getKeyCount(), columns.toArray(ColumnVector[]::new));
  }

  boolean containsRow(Batch batch, int row, long hash) {
    for (int slot = getSlot(hash); slots[slot] != 0; slot = getSlot(slot + 1L)) {
      if (equalsKey(batch, row, slots[slot] - 1)) {
        return true;
      }
    }
    return false;
  }

  private void addKeys(Batch batch) {
    long[] hashes = hashRows(batch);
    for (int row = 0; row < hashes.length; row++) {
      if (!containsRow(batch, row, hashes[row])) {
        int slot = getSlot(hashes[row]);
        while (slots[slot] != 0) {
          slot = getSlot(slot + 1L);
        }
        for (int column = 0; column < columns.size(); column++) {
          columns.get(column).appendRow(batch.getColumn(column), row);
        }
        slots[slot] = columns.getFirst().getRowCount();
      }
    }
  }

  private int getSlot(long hash) {
    return (int) hash & (slots.length - 1);
  }

  private boolean equalsKey(Batch batch, int row, int key) {
    for (int column = 0; column < columns.size(); column++) {
      if (ValueOrder.compareRows(
              types.get(column),
              columns.get(column),
              key,
              (FlatVector) batch.getColumn(column),
              row)
          != 0) {
        return false;
      }
    }
    return true;
  }
}
