package io.sluice.storage.parquet;

/** A non-empty run of a file's rows, with one chunk for each leaf column. */
public record RowGroup(int rowCount, ColumnChunk[] chunks) {}
