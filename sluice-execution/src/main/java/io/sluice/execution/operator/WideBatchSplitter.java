package io.sluice.execution.operator;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;

/**
 * Divides a batch whose strings are too large once they are decoded. A code takes four bytes
 * whatever its value, so 2,048 rows of a long constant would otherwise become gigabytes in the
 * first operator that copies them.
 */
final class WideBatchSplitter {
  /** An operator's input has at most this many bytes of strings, or only one row. */
  static final int MAX_DECODED_BYTES = 8 * Batch.TARGET_BYTE_COUNT;

  private final BatchSlicer slicer = new BatchSlicer();
  private final Batch batch;
  private int nextRow;

  WideBatchSplitter(Batch batch) {
    this.batch = batch;
    slicer.startBatch(batch);
  }

  static boolean isTooWide(Batch batch) {
    long maxByteCount = 0;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      ColumnVector column = batch.getColumn(index);
      if (column instanceof DictionaryVector encoded) {
        maxByteCount += (long) encoded.getDictionary().getMaxStringBytes() * batch.getRowCount();
      } else if (column instanceof BytesVector strings) {
        maxByteCount += strings.getDataLength();
      }
    }
    return maxByteCount > MAX_DECODED_BYTES
        && (countFittingRows(batch, 0) < batch.getRowCount()
            || measureRow(batch, 0) > MAX_DECODED_BYTES);
  }

  boolean hasRows() {
    return slicer.hasRows();
  }

  /** Returns whether the next part is one row that exceeds the limit by itself. */
  boolean isAtVeryWideRow() {
    return measureRow(batch, nextRow) > MAX_DECODED_BYTES;
  }

  /** Returns the bytes that the receiver of the next part must reserve. */
  long computeRequiredBytes() {
    return WideInputReservations.computeRequiredBytes(
        batch, nextRow, nextRow + countFittingRows(batch, nextRow));
  }

  /** Returns the next rows, which are valid until the next call. */
  Batch takePart() {
    Batch part = slicer.peekSlice(countFittingRows(batch, nextRow));
    slicer.skipRows(part.getRowCount());
    nextRow += part.getRowCount();
    return part;
  }

  private static int countFittingRows(Batch batch, int startRow) {
    long byteCount = measureRow(batch, startRow);
    int row = startRow + 1;
    for (; row < batch.getRowCount(); row++) {
      byteCount += measureRow(batch, row);
      if (byteCount > MAX_DECODED_BYTES) {
        break;
      }
    }
    return row - startRow;
  }

  private static long measureRow(Batch batch, int row) {
    long byteCount = 0;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      ColumnVector column = batch.getColumn(index);
      if (column instanceof BytesVector strings) {
        byteCount += strings.getLength(row);
      } else if (column instanceof DictionaryVector encoded
          && encoded.getDictionary().getValues() instanceof BytesVector entries) {
        byteCount += entries.getLength(encoded.getCodes()[row]);
      }
    }
    return byteCount;
  }
}
