package io.sluice.sql.catalog;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Column;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextParser;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Converts the rows of a virtual table to batches as they arrive, so that only one is a map. */
public final class VirtualRowWriter {
  private final List<Column> columns;
  private final List<Value> defaults;
  private final Consumer<Batch> consumer;
  private FlatVector[] vectors;
  private int rowCount;
  private long batchBytes;

  VirtualRowWriter(List<Column> columns, List<Value> defaults, Consumer<Batch> consumer) {
    this.columns = columns;
    this.defaults = defaults;
    this.consumer = consumer;
    this.vectors = createVectors(columns);
  }

  /**
   * Appends {@code row}, which maps column names to a {@link Value}, or to an object whose string
   * form parses as the column's type. A missing or null entry gives the column's default.
   *
   * @return the bytes that the row adds to its batch
   */
  public long appendRow(Map<String, ?> row) {
    long usedBytes = 0;
    for (int index = 0; index < vectors.length; index++) {
      Column column = columns.get(index);
      vectors[index].appendValue(
          switch (row.get(column.name())) {
            case null -> defaults.get(index);
            case Value value -> value;
            case Object other ->
                TextParser.parseValue(column.type(), other.toString(), ZoneOffset.UTC);
          });
      usedBytes += vectors[index].getUsedBytes();
    }
    long rowBytes = usedBytes - batchBytes;
    batchBytes = usedBytes;
    if (++rowCount == Batch.MAX_ROW_COUNT || batchBytes >= Batch.TARGET_BYTE_COUNT) {
      flushRows();
    }
    return rowBytes;
  }

  /** Passes the remaining rows to the consumer. */
  public void flushRows() {
    if (rowCount > 0) {
      consumer.accept(new Batch(rowCount, vectors));
      vectors = createVectors(columns);
      rowCount = 0;
      batchBytes = 0;
    }
  }

  private static FlatVector[] createVectors(List<Column> columns) {
    return columns.stream().map(column -> column.type().createVector()).toArray(FlatVector[]::new);
  }
}
