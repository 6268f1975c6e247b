package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Some rows of a {@link StringColumn}, of which a vector so far has only the offsets. */
final class StoredStrings implements BytesVector.DeferredData {
  private final BytesVector vector;
  private int[] positions = {};
  private @Nullable StringColumn column;
  private boolean isContiguous;

  StoredStrings(BytesVector vector) {
    this.vector = vector;
  }

  /**
   * Becomes the vector's data, and returns an array for the position of each row in {@code column}.
   */
  int[] deferRows(StringColumn column, boolean isContiguous) {
    this.column = column;
    this.isContiguous = isContiguous;
    if (positions.length < vector.getRowCount()) {
      positions = new int[vector.getOffsets().length];
    }
    vector.deferData(this);
    return positions;
  }

  @Override
  public void writeRows(byte[] target) {
    int[] offsets = vector.getOffsets();
    int step = isContiguous ? vector.getRowCount() : 1;
    for (int row = 0; row < vector.getRowCount(); row += step) {
      writeRow(row, target, offsets[row], offsets[row + step]);
    }
  }

  @Override
  public void writeRow(int row, byte[] target, int start, int end) {
    Objects.requireNonNull(column).copyData(positions[row], target, start, end);
  }

  void releaseColumn() {
    column = null;
  }
}
