package io.sluice.storage.segment;

import java.util.Arrays;

/**
 * Some rows of a segment in ascending order: a range, or a list once a filter has narrowed it. It
 * also owns the scratch space of the loops that read those rows. Arrays are allocated on first use.
 */
public final class RowSelection {
  private static final int[] NO_INTS = {};

  private int[] rows = NO_INTS;
  private int[] scratch = NO_INTS;
  private int[] blockScratch = NO_INTS;
  private boolean isRange = true;
  private int firstRow;
  private int rowCount;

  public void resetToRange(int firstRow, int rowCount) {
    this.isRange = true;
    this.firstRow = firstRow;
    this.rowCount = rowCount;
  }

  public void clear() {
    resetToRange(0, 0);
  }

  public int getRowCount() {
    return rowCount;
  }

  int getRow(int index) {
    return isRange ? firstRow + index : rows[index];
  }

  /** Returns the first row, which must exist. */
  public int getFirstRow() {
    return isRange ? firstRow : rows[0];
  }

  /** Returns the last row, which must exist. */
  public int getLastRow() {
    return isRange ? firstRow + rowCount - 1 : rows[rowCount - 1];
  }

  /** Returns an array with room for one int per row, whose content any read may overwrite. */
  public int[] getScratch() {
    if (scratch.length < rowCount) {
      scratch = new int[getCapacity(rowCount)];
    }
    return scratch;
  }

  /** Returns an array of at least {@code length}, into which a read may unpack a block. */
  int[] getBlockScratch(int length) {
    if (blockScratch.length < length) {
      blockScratch = new int[getCapacity(length)];
    }
    return blockScratch;
  }

  /** Returns the index after the last row that is in the block of the row at {@code index}. */
  int findBlockEnd(int index) {
    int endRow = ColumnBody.getBlockEnd(getRow(index), Integer.MAX_VALUE);
    if (getLastRow() < endRow) {
      return rowCount;
    }
    int end = isRange ? endRow - firstRow : Arrays.binarySearch(rows, index, rowCount, endRow);
    return end < 0 ? ~end : end;
  }

  /** Keeps the rows at the first {@code count} of the ascending {@code indexes}. */
  public void retainIndexes(int[] indexes, int count) {
    if (count == rowCount) {
      return;
    }
    ensureRowCapacity(count);
    int[] target = rows;
    if (isRange) {
      for (int index = 0, first = firstRow; index < count; index++) {
        target[index] = first + indexes[index];
      }
    } else {
      for (int index = 0; index < count; index++) {
        target[index] = target[indexes[index]];
      }
    }
    isRange = false;
    rowCount = count;
  }

  /** Moves all rows of {@code source}, which follow these, to the end. */
  public void moveRowsFrom(RowSelection source) {
    if (rowCount == 0) {
      int[] spareRows = rows;
      rows = source.rows;
      source.rows = spareRows;
      isRange = source.isRange;
      firstRow = source.firstRow;
    } else if (source.rowCount > 0) {
      convertToList(rowCount + source.rowCount);
      source.convertToList(source.rowCount);
      System.arraycopy(source.rows, 0, rows, rowCount, source.rowCount);
    }
    rowCount += source.rowCount;
    source.clear();
  }

  public boolean isRange() {
    return isRange;
  }

  /** Returns the rows of a selection that is not a range. */
  int[] getRows() {
    return rows;
  }

  /** Keeps the rows whose entry in {@code codes} lies in {@code [low, high]}. */
  void retainCodeRange(int[] codes, int low, int high) {
    if (isRange) {
      ensureRowCapacity(rowCount);
      int count = VectorKernels.selectRange(codes, rowCount, low, high, firstRow, rows);
      isRange = count == rowCount;
      rowCount = count;
    } else {
      rowCount = VectorKernels.retainRange(codes, rowCount, low, high, rows);
    }
  }

  private void convertToList(int capacity) {
    ensureRowCapacity(capacity);
    for (int index = 0; isRange && index < rowCount; index++) {
      rows[index] = firstRow + index;
    }
    isRange = false;
  }

  private void ensureRowCapacity(int capacity) {
    if (rows.length < capacity) {
      rows = Arrays.copyOf(rows, getCapacity(capacity));
    }
  }

  private static int getCapacity(int rowCount) {
    return Math.max(rowCount, Math.min(2 * rowCount, EncodedColumn.BLOCK_ROW_COUNT));
  }
}
