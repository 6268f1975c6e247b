package io.sluice.execution.scan;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.StoredRows;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.scan.RowRun;
import io.sluice.storage.segment.ColumnBuffer;
import io.sluice.storage.segment.DictionaryVersions;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.RowSelection;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes the columns of an instance's current run into buffers that it reuses. */
final class ColumnDecoder {
  /** A decoded row takes up to this much in each column besides the bytes of a string. */
  private static final int FIXED_BYTES_PER_VALUE = Integer.BYTES + Long.BYTES;

  /** The results of an expression for fewer rows are not worth an entry of a cache. */
  private static final int MIN_MAPPED_ROW_COUNT = 2 * Batch.MAX_ROW_COUNT;

  private final List<Column> columns;
  private final @Nullable Origin[] origins;
  private final DictionaryVersions versions;
  private final @Nullable ColumnBuffer[] buffers;
  private EncodedColumn[] encodedColumns = {};
  private final MemoryAccount memory;
  private long reservedBytes;

  /** The size of the data arrays of all string buffers. */
  private long stringBytes;

  private long rowBytes;
  private int batchRowLimit;

  ColumnDecoder(List<Column> columns, DictionaryVersions versions, MemoryAccount memory) {
    this.memory = memory;
    this.versions = versions;
    this.origins = new Origin[columns.size()];
    this.columns = columns;
    this.buffers = new ColumnBuffer[columns.size()];
  }

  void setRun(RowRun run) {
    setColumns(run.getColumns());
    for (int position = 0; position < origins.length; position++) {
      if (columns.get(position).type().getLayout() == Layout.BYTES
          && encodedColumns[position].getDomain() == null
          && run.getSegmentRowCount() >= MIN_MAPPED_ROW_COUNT
          && run.getIdentity() instanceof RowRun.Identity identity) {
        origins[position] =
            new Origin(List.of(identity, columns.get(position)), run.getSegmentRowCount());
      }
    }
  }

  private void setColumns(EncodedColumn[] encodedColumns) {
    Arrays.fill(origins, null);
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

  /** Reserves the estimated buffers needed to scan {@code rowCount} rows of the current run. */
  void reserveBuffers(int rowCount) {
    raiseReservation(rowBytes * Math.min(rowCount, batchRowLimit));
  }

  /** Decodes one column. The result is valid until that column is decoded again. */
  ColumnVector readColumn(int position, RowSelection selection) {
    ColumnBuffer buffer = buffers[position];
    if (buffer == null) {
      buffer = new ColumnBuffer(createVector(columns.get(position).type().getLayout()), versions);
      buffers[position] = buffer;
    }
    ColumnVector vector = encodedColumns[position].readRows(selection, buffer);
    if (origins[position] instanceof Origin origin && vector instanceof BytesVector strings) {
      origin.rows = buffer.copySelection(selection);
      strings.setStoredRows(origin);
    }
    return vector;
  }

  /** Creates a vector that reserves strings beyond the estimate, which uses their mean length. */
  private FlatVector createVector(Layout layout) {
    FlatVector vector = layout.createVector();
    if (vector instanceof BytesVector strings) {
      strings.setGrowthListener((_, addedBytes) -> {
        raiseReservation(stringBytes + addedBytes);
        stringBytes += addedBytes;
      });
    }
    return vector;
  }

  private void raiseReservation(long requiredBytes) {
    if (requiredBytes > reservedBytes) {
      memory.reserve(requiredBytes - reservedBytes);
      reservedBytes = requiredBytes;
    }
  }

  /** The rows of a column of strings that were last decoded. */
  private static final class Origin implements StoredRows {
    private final Object sourceKey;
    private final int sourceRowCount;
    private @Nullable RowSelection rows;

    Origin(Object sourceKey, int sourceRowCount) {
      this.sourceKey = sourceKey;
      this.sourceRowCount = sourceRowCount;
    }

    @Override
    public Object getSourceKey() {
      return sourceKey;
    }

    @Override
    public int getSourceRowCount() {
      return sourceRowCount;
    }

    @Override
    public void listSourceRows(int[] target) {
      Objects.requireNonNull(rows).listRows(target);
    }
  }
}
