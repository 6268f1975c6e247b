package io.sluice.execution.scan;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.storage.segment.ColumnBuffer;
import io.sluice.storage.segment.DictionaryVersions;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.RowSelection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the columns of an instance's current run into buffers that it reuses. */
final class ColumnDecoder {
  /** A decoded row takes up to this much in each column besides the bytes of a string. */
  private static final int FIXED_BYTES_PER_VALUE = Integer.BYTES + Long.BYTES;

  private final List<Column> columns;
  private final DictionaryVersions versions;
  private final @Nullable ColumnBuffer[] buffers;
  private EncodedColumn[] encodedColumns = {};
  private long rowBytes;
  private int batchRowLimit;

  ColumnDecoder(List<Column> columns, DictionaryVersions versions) {
    this.versions = versions;
    this.columns = columns;
    this.buffers = new ColumnBuffer[columns.size()];
  }

  void setColumns(EncodedColumn[] encodedColumns) {
    this.encodedColumns = encodedColumns;
    int maxValueBytes = 1;
    rowBytes = FIXED_BYTES_PER_VALUE;
    for (EncodedColumn column : encodedColumns) {
      maxValueBytes = Math.max(maxValueBytes, column.getMeanValueBytes());
      rowBytes += Math.max(FIXED_BYTES_PER_VALUE, column.getMeanValueBytes());
    }
    batchRowLimit =
        Math.clamp(
            Integer.highestOneBit(Batch.TARGET_BYTE_COUNT / maxValueBytes), 1, Batch.MAX_ROW_COUNT);
  }

  /** Drops all references to the current columns, and so invalidates the decoded vectors. */
  void releaseColumns() {
    setColumns(new EncodedColumn[0]);
    for (ColumnBuffer buffer : buffers) {
      if (buffer != null) {
        buffer.releaseColumn();
      }
    }
  }

  EncodedColumn getColumn(int position) {
    return encodedColumns[position];
  }

  /** Returns the power of two up to which a batch of the current run stays near its target size. */
  int getBatchRowLimit() {
    return batchRowLimit;
  }

  /** Estimates the buffers needed to scan {@code rowCount} rows of the current run. */
  long estimateBufferBytes(int rowCount) {
    return rowBytes * Math.min(rowCount, batchRowLimit);
  }

  /** Decodes one column. The result is valid until that column is decoded again. */
  ColumnVector readColumn(int position, RowSelection selection) {
    ColumnBuffer buffer = buffers[position];
    if (buffer == null) {
      buffer = new ColumnBuffer(columns.get(position).type().getLayout(), versions);
      buffers[position] = buffer;
    }
    return encodedColumns[position].readRows(selection, buffer);
  }
}
