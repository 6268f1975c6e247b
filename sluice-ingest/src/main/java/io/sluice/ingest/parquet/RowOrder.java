package io.sluice.ingest.parquet;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.ingest.row.RowChunk;
import io.sluice.ingest.table.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Orders rows by tenant and time, with NULLs first. */
final class RowOrder {
  /** One row of a chunk. */
  record RowReference(FlatVector[] columns, int row) {}

  private RowOrder() {}

  static List<RowReference> sortRows(TableDefinition table, List<RowChunk> chunks) {
    List<RowReference> rows =
        new ArrayList<>(chunks.stream().mapToInt(RowChunk::getRowCount).sum());
    for (RowChunk chunk : chunks) {
      for (int row = 0; row < chunk.getRowCount(); row++) {
        rows.add(new RowReference(chunk.columns(), row));
      }
    }
    int[] keys =
        IntStream.of(table.tenantIndex(), table.timeIndex()).filter(index -> index >= 0).toArray();
    rows.sort((left, right) -> {
      int order = 0;
      for (int index = 0; order == 0 && index < keys.length; index++) {
        int key = keys[index];
        order = compareValues(left.columns[key], left.row, right.columns[key], right.row);
      }
      return order;
    });
    return rows;
  }

  private static int compareValues(FlatVector left, int leftRow, FlatVector right, int rightRow) {
    if (left.isNull(leftRow) || right.isNull(rightRow)) {
      return Boolean.compare(right.isNull(rightRow), left.isNull(leftRow));
    }
    return switch (left) {
      case Int64Vector longs ->
          Long.compare(longs.getLong(leftRow), ((Int64Vector) right).getLong(rightRow));
      case Int128Vector words -> {
        Int128Vector others = (Int128Vector) right;
        int order =
            Long.compareUnsigned(words.getHighWords()[leftRow], others.getHighWords()[rightRow]);
        yield order != 0
            ? order
            : Long.compareUnsigned(words.getLowWords()[leftRow], others.getLowWords()[rightRow]);
      }
      case BytesVector strings -> {
        BytesVector others = (BytesVector) right;
        yield Arrays.compareUnsigned(
            strings.getData(),
            strings.getOffset(leftRow),
            strings.getOffset(leftRow + 1),
            others.getData(),
            others.getOffset(rightRow),
            others.getOffset(rightRow + 1));
      }
    };
  }
}
