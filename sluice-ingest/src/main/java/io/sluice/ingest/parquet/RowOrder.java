package io.sluice.ingest.parquet;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.ingest.row.RowChunk;
import io.sluice.ingest.table.TableDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Orders rows by tenant and time, with NULLs first. */
final class RowOrder {
  private RowOrder() {}

  /**
   * Returns the sorted rows as one vector for each column. One is copied at a time, in the cache.
   */
  static FlatVector[] sortRows(TableDefinition table, List<RowChunk> chunks) {
    int[] order = computeOrder(table, chunks);
    FlatVector[] columns = new FlatVector[table.columns().size()];
    for (int index = 0; index < columns.length; index++) {
      FlatVector unsorted = concatenateColumn(chunks, index);
      columns[index] = unsorted.getLayout().createVector();
      columns[index].appendRows(unsorted, order, 0, order.length);
    }
    return columns;
  }

  private static int[] computeOrder(TableDefinition table, List<RowChunk> chunks) {
    FlatVector[] keys =
        IntStream.of(table.tenantIndex(), table.timeIndex())
            .filter(index -> index >= 0)
            .mapToObj(index -> concatenateColumn(chunks, index))
            .toArray(FlatVector[]::new);
    Integer[] rows = new Integer[chunks.stream().mapToInt(RowChunk::getRowCount).sum()];
    Arrays.setAll(rows, row -> row);
    Arrays.sort(
        rows,
        (left, right) -> {
          int order = 0;
          for (int index = 0; order == 0 && index < keys.length; index++) {
            order = compareRows(keys[index], left, right);
          }
          return order;
        });
    return Arrays.stream(rows).mapToInt(Integer::intValue).toArray();
  }

  private static FlatVector concatenateColumn(List<RowChunk> chunks, int index) {
    return FlatVector.concatenateVectors(
        chunks.stream().map(chunk -> chunk.columns()[index]).toList());
  }

  private static int compareRows(FlatVector key, int left, int right) {
    if (key.isNull(left) || key.isNull(right)) {
      return Boolean.compare(key.isNull(right), key.isNull(left));
    }
    return switch (key) {
      case Int64Vector longs -> Long.compare(longs.getLong(left), longs.getLong(right));
      case Int128Vector words -> {
        int order = Long.compareUnsigned(words.getHighWords()[left], words.getHighWords()[right]);
        yield order != 0
            ? order
            : Long.compareUnsigned(words.getLowWords()[left], words.getLowWords()[right]);
      }
      case BytesVector strings ->
          Arrays.compareUnsigned(
              strings.getData(),
              strings.getOffset(left),
              strings.getOffset(left + 1),
              strings.getData(),
              strings.getOffset(right),
              strings.getOffset(right + 1));
    };
  }
}
