package io.sluice.storage.parquet;

import io.sluice.columnar.Value;
import java.util.Arrays;

/** A non-empty run of a file's rows, with one chunk for each leaf column. */
public record RowGroup(int rowCount, ColumnChunk[] chunks) {
  private static final int BYTES_PER_ROW_GROUP = 64;
  private static final int BYTES_PER_CHUNK = 128;

  public long estimateRetainedBytes() {
    long byteCount = BYTES_PER_ROW_GROUP;
    for (ColumnChunk chunk : chunks) {
      byteCount += BYTES_PER_CHUNK + countBytes(chunk.min()) + countBytes(chunk.max());
    }
    return byteCount;
  }

  private static int countBytes(Value bound) {
    return bound instanceof Value.Bytes(byte[] bytes) ? 2 * Long.BYTES + bytes.length : 0;
  }

  RowGroup withoutStatistics() {
    return new RowGroup(
        rowCount,
        Arrays.stream(chunks).map(ColumnChunk::withoutStatistics).toArray(ColumnChunk[]::new));
  }
}
