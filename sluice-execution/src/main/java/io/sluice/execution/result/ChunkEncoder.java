package io.sluice.execution.result;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector.GrowthListener;
import io.sluice.columnar.DataType;
import io.sluice.columnar.text.FormatSettings;
import java.util.List;

/**
 * Turns the batches of one result into chunks. Not thread-safe.
 *
 * <p>The chunks depend only on the rows, not on the batches in which they arrive, so that a later
 * attempt can resume a result.
 */
public interface ChunkEncoder {
  static ChunkEncoder create(List<DataType> types, ResultFormat format, FormatSettings settings) {
    return switch (format.protocol()) {
      case POSTGRES, JSON -> new ResultEncoder(types, format, settings);
      case ARROW, ARROW_FILE ->
          new ColumnarEncoder(types, settings, ExportType.ARROW_KINDS, new ArrowBatchWriter());
      case PARQUET ->
          new ColumnarEncoder(types, settings, ExportType.PARQUET_KINDS, new RowGroupWriter(types));
    };
  }

  /** Sets the listener that learns of each growth of the encoder's buffers. */
  void setGrowthListener(GrowthListener listener);

  /**
   * Appends a bounded number of rows from {@code startRow}, at most until the chunk {@linkplain
   * #isChunkFull is full}. Columns beyond the encoder's types are ignored.
   *
   * @return the first row that was not appended
   */
  int appendRows(Batch batch, int startRow);

  int getChunkBytes();

  boolean isChunkFull();

  /** Returns the appended rows, of which there may be none, and starts the next chunk. */
  ResultChunk takeChunk();

  /** Returns all rows of {@code batch} as one chunk, whatever its size. */
  ResultChunk encodeBatch(Batch batch);

  long getRetainedBytes();
}
