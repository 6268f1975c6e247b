package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.rows.ReadableColumn;
import java.util.Arrays;

/** Reusable vectors for some columns of a join table, such as its keys. */
final class RightColumns {
  private final ReadableColumn[] columns;
  private final Batch batch;

  RightColumns(ReadableColumn... columns) {
    this.columns = columns;
    this.batch = new Batch(columns.length);
    for (int index = 0; index < columns.length; index++) {
      batch.setColumn(index, columns[index].createOutputVector());
    }
  }

  /** Returns the rows {@code rows[0, count)}, in a batch that is valid until the next call. */
  Batch gatherRows(int[] rows, int count) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].gatherRows(rows, count, batch.getColumn(index));
    }
    batch.setRowCount(count);
    return batch;
  }

  /** Returns the rows in {@code [start, end)} of {@code column} in a new vector. */
  static ColumnVector gatherColumn(ReadableColumn column, int start, int end) {
    return new RightColumns(column).gatherRange(start, end, new int[end - start]).getColumn(0);
  }

  /** Like {@link #gatherRows} for the rows in {@code [start, end)}, listed in {@code buffer}. */
  Batch gatherRange(int start, int end, int[] buffer) {
    RowKernels.fillAscending(start, end - start, buffer);
    for (int index = 0; index < columns.length; index++) {
      columns[index].gatherConsecutiveRows(buffer, end - start, batch.getColumn(index));
    }
    batch.setRowCount(end - start);
    return batch;
  }

  /**
   * Keeps, in order, the pairs whose row of {@code others} equals their right row in these columns,
   * and returns their count. NULL equals NULL.
   */
  int retainEqualPairs(Batch others, int[] otherRows, int[] rightRows, int pairCount) {
    int count = pairCount;
    for (int column = 0; column < columns.length && count > 0; column++) {
      ColumnVector right = batch.getColumn(column);
      columns[column].gatherRows(rightRows, count, right);
      count = retainEqualValues(others.getColumn(column), otherRows, right, rightRows, count);
    }
    return count;
  }

  private static int retainEqualValues(
      ColumnVector other, int[] otherRows, ColumnVector right, int[] rightRows, int count) {
    FlatVector otherValues = VectorRows.getValues(other);
    FlatVector rightValues = VectorRows.getValues(right);
    int[] otherIndexes = VectorRows.getIndexes(other);
    int[] rightIndexes = VectorRows.getIndexes(right);
    if (other instanceof Int64Vector longs
        && right instanceof Int64Vector rightLongs
        && !other.mayHaveNulls()
        && !right.mayHaveNulls()
        && areAllEqual(longs.getValues(), otherRows, rightLongs.getValues(), count)) {
      return count;
    }
    int retainedCount = 0;
    for (int pair = 0; pair < count; pair++) {
      int otherRow = otherRows[pair];
      if (areEqual(otherValues, otherIndexes[otherRow], rightValues, rightIndexes[pair])) {
        otherRows[retainedCount] = otherRow;
        rightRows[retainedCount++] = rightRows[pair];
      }
    }
    return retainedCount;
  }

  private static boolean areAllEqual(long[] others, int[] otherRows, long[] values, int count) {
    long differences = 0;
    for (int pair = 0; pair < count; pair++) {
      differences |= others[otherRows[pair]] ^ values[pair];
    }
    return differences == 0;
  }

  private static boolean areEqual(FlatVector left, int leftRow, FlatVector right, int rightRow) {
    if (left.isNull(leftRow) || right.isNull(rightRow)) {
      return left.isNull(leftRow) == right.isNull(rightRow);
    }
    if (left instanceof Int64Vector longs) {
      return longs.getLong(leftRow) == ((Int64Vector) right).getLong(rightRow);
    }
    if (left instanceof BytesVector strings) {
      BytesVector other = (BytesVector) right;
      return Arrays.equals(
          strings.getData(),
          strings.getOffset(leftRow),
          strings.getOffset(leftRow + 1),
          other.getData(),
          other.getOffset(rightRow),
          other.getOffset(rightRow + 1));
    }
    Int128Vector words = (Int128Vector) left;
    Int128Vector other = (Int128Vector) right;
    return words.getLowWords()[leftRow] == other.getLowWords()[rightRow]
        && words.getHighWords()[leftRow] == other.getHighWords()[rightRow];
  }
}
