package io.sluice.execution.window;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.PagePool;

/**
 * The results of one call for consecutive rows of a block. A result can be much larger than its
 * row, so they are emitted when they reach the size of a batch, before the block is complete.
 */
final class WindowResults {
  private final FlatVector values;
  private final FlatVector emittedRange;

  /** The results that follow {@link #values}. */
  private final ValueReferences references;

  private int[] rowBuffer = {};

  /** The offset in the block of the row that the first value belongs to. */
  private int startOffset;

  WindowResults(DataType type, MemoryAccount memory, PagePool pagePool) {
    StateArena arena = new StateArena(memory, pagePool);
    this.references = new ValueReferences(new StateArena(memory, pagePool));
    this.values = arena.createVector(type);
    this.emittedRange = arena.createVector(type);
  }

  /**
   * Returns the vector to which the result for {@link #getEndOffset} is appended. A function uses
   * either that, or {@link #appendRow} and {@link #appendNull}.
   */
  FlatVector getValues() {
    return values;
  }

  /** Appends a row of {@code column}, which must not change until the results are emitted. */
  void appendRow(ColumnVector column, int row) {
    references.addValue(column, row, values);
  }

  /** Returns a buffer for the rows of {@link #appendRows}. */
  int[] getRowBuffer(int rowCount) {
    rowBuffer = rowBuffer.length < rowCount ? new int[rowCount] : rowBuffer;
    return rowBuffer;
  }

  /** Appends the first {@code count} rows in the buffer, or NULL for -1, however large they are. */
  void appendRows(ColumnVector column, int count) {
    references.addValues(column, rowBuffer, count, values);
  }

  void appendNull() {
    references.addNull();
  }

  /** Returns the offset in the block of the first row without a result. */
  int getEndOffset() {
    return startOffset + values.getRowCount() + references.getRowCount();
  }

  /** Returns whether the function appends another result before some are emitted. */
  boolean needsResult(WindowBlock block) {
    return getEndOffset() < block.getRowCount()
        && !(values instanceof BytesVector strings
            && strings.getDataLength() + references.getStringBytes() >= Batch.TARGET_BYTE_COUNT);
  }

  /** Returns the results for the offsets in {@code [start, end)}, until the next call. */
  ColumnVector readRange(int start, int end) {
    if (values.getRowCount() == 0
        && end - start == references.getRowCount()
        && references.tryEncodeRows() instanceof DictionaryVector codes) {
      return codes;
    }
    references.moveRows(values);
    if (end - start == values.getRowCount()) {
      return values;
    }
    emittedRange.clear();
    emittedRange.appendRange(values, start - startOffset, end - start);
    return emittedRange;
  }

  /** Drops all results, and continues with the row at {@code offset}. */
  void restartAt(int offset) {
    references.clear();
    values.clear();
    startOffset = offset;
  }
}
