package io.sluice.storage.parquet;

import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import org.apache.parquet.format.CompressionCodec;

/**
 * The pages of one leaf column in one row group.
 *
 * @param nullCount -1 if unknown
 * @param distinctCount an estimate, or -1 if unknown
 * @param min a lower bound of the non-NULL values in the leaf's SQL type, or NULL if unknown
 * @param max an upper bound likewise
 */
public record ColumnChunk(
    long offset,
    long length,
    long uncompressedBytes,
    long valueCount,
    CompressionCodec codec,
    long nullCount,
    int distinctCount,
    Value min,
    Value max) {
  ColumnChunk withoutStatistics() {
    return new ColumnChunk(
        offset,
        length,
        uncompressedBytes,
        valueCount,
        codec,
        -1,
        distinctCount,
        Values.NULL,
        Values.NULL);
  }
}
