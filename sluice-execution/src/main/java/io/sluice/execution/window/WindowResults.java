package io.sluice.execution.window;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.state.StateArena;

/**
 * The results of one call for consecutive rows of a block. A result can be much larger than its
 * row, so they are emitted when they reach the size of a batch, before the block is complete.
 */
final class WindowResults {
  private final FlatVector values;
  private final FlatVector emittedRange;

  /** The offset in the block of the row that the first value belongs to. */
  private int startOffset;

  WindowResults(DataType type, StateArena arena) {
    this.values = arena.createVector(type);
    this.emittedRange = arena.createVector(type);
  }

  /** Returns the vector to which the result for {@link #getEndOffset} is appended. */
  FlatVector getValues() {
    return values;
  }

  /** Returns the offset in the block of the first row without a result. */
  int getEndOffset() {
    return startOffset + values.getRowCount();
  }

  /** Returns whether the function appends another result before some are emitted. */
  boolean needsResult(WindowBlock block) {
    return getEndOffset() < block.getRowCount() && !isFull(values);
  }

  static boolean isFull(FlatVector vector) {
    return vector instanceof BytesVector strings
        && strings.getDataLength() >= Batch.TARGET_BYTE_COUNT;
  }

  /** Returns the results for the offsets in {@code [start, end)}, until the next call. */
  FlatVector readRange(int start, int end) {
    if (end - start == values.getRowCount()) {
      return values;
    }
    emittedRange.clear();
    emittedRange.appendRange(values, start - startOffset, end - start);
    return emittedRange;
  }

  /** Drops all results, and continues with the row at {@code offset}. */
  void restartAt(int offset) {
    values.clear();
    startOffset = offset;
  }
}
