package io.sluice.execution.operator;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.runtime.memory.HeapRegions;
import io.sluice.runtime.memory.MemoryAccount;

/**
 * Reserves what any operator may keep of its widest input: the batch itself, to which its fields
 * still refer after the producer has released it, and one copy of its rows in scratch vectors.
 * Operators reserve their state, and the scratch vectors whose number grows with the query.
 */
final class WideInputReservations {
  private static final int COPY_COUNT = 2;

  /** The heap outside the pool has room for the copies of strings up to this size in a batch. */
  private static final int UNRESERVED_BYTES = 2 * Batch.TARGET_BYTE_COUNT;

  private final MemoryAccount memory;

  /** By position in the tree. */
  private final long[] reservedBytes;

  WideInputReservations(int operatorCount, MemoryAccount memory) {
    this.memory = memory;
    this.reservedBytes = new long[operatorCount];
  }

  /**
   * Returns what the receiver of rows {@code [startRow, endRow)} needs, which is 0 unless their
   * strings are large.
   */
  static long computeRequiredBytes(Batch batch, int startRow, int endRow) {
    long byteCount = 0;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      byteCount +=
          HeapRegions.measureArray(measureStrings(batch.getColumn(index), startRow, endRow));
    }
    return byteCount > UNRESERVED_BYTES ? COPY_COUNT * byteCount - UNRESERVED_BYTES : 0;
  }

  /** Raises the reservation of the operator at {@code position} to {@code requiredBytes}. */
  void reserveBytes(int position, long requiredBytes) {
    if (requiredBytes > reservedBytes[position]) {
      memory.reserve(requiredBytes - reservedBytes[position]);
      reservedBytes[position] = requiredBytes;
    }
  }

  void releaseBytes(int position) {
    memory.release(reservedBytes[position]);
    reservedBytes[position] = 0;
  }

  /** Copies of codes are small, so only the longest value of such a column counts. */
  private static long measureStrings(ColumnVector column, int startRow, int endRow) {
    if (column instanceof BytesVector strings) {
      return (long) strings.getOffset(Math.min(endRow, strings.getRowCount()))
          - strings.getOffset(startRow);
    }
    int maxLength = 0;
    if (column instanceof DictionaryVector encoded
        && encoded.getDictionary().getMaxStringBytes() > Batch.TARGET_BYTE_COUNT
        && encoded.getDictionary().getValues() instanceof BytesVector entries) {
      for (int row = startRow; row < endRow; row++) {
        maxLength = Math.max(maxLength, entries.getLength(encoded.getCodes()[row]));
      }
    }
    return maxLength;
  }
}
