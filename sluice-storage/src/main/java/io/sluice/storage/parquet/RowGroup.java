package io.sluice.storage.parquet;

import java.util.Arrays;

/** A non-empty run of a file's rows, with one chunk for each leaf column. */
public record RowGroup(int rowCount, ColumnChunk[] chunks) {
  RowGroup withoutStatistics() {
    return new RowGroup(
        rowCount,
        Arrays.stream(chunks).map(ColumnChunk::withoutStatistics).toArray(ColumnChunk[]::new));
  }
}
