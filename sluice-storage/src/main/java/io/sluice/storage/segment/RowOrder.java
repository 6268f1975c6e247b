package io.sluice.storage.segment;

import org.jspecify.annotations.Nullable;

/**
 * Where the rows of a {@link ColumnRows} go. Values are scattered as they are decoded: a gather for
 * each of n interleaved sections would load every cache line up to n times.
 *
 * @param destinations the position of each input row, which is {@code outputCount} if the row is
 *     omitted. Null if every row keeps its position
 */
public record RowOrder(int inputCount, int outputCount, int @Nullable [] destinations) {
  public static RowOrder keepOrder(int rowCount) {
    return new RowOrder(rowCount, rowCount, null);
  }

  public int getDestination(int row) {
    return destinations == null ? row : destinations[row];
  }

  /** Writes {@code count} of {@code values}, the first of which is input row {@code firstRow}. */
  void scatterWords(long[] values, int count, int firstRow, long[] target) {
    if (destinations == null) {
      System.arraycopy(values, 0, target, firstRow, count);
    } else {
      ColumnStager.scatterWords(values, count, destinations, firstRow, target);
    }
  }

  void scatterInts(int[] values, int count, int firstRow, int[] target) {
    if (destinations == null) {
      System.arraycopy(values, 0, target, firstRow, count);
    } else {
      ColumnStager.scatterIndexes(values, 0, count, destinations, firstRow, target);
    }
  }

  void scatterFlags(boolean[] values, int count, int firstRow, boolean[] target) {
    for (int index = 0; index < count; index++) {
      target[getDestination(firstRow + index)] = values[index];
    }
  }
}
