package io.sluice.storage.segment;

import io.sluice.columnar.RowKernels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a segment in ascending order: a range, or a list once a filter has narrowed it. It
 * also owns the scratch space of the loops that read those rows. Arrays are allocated on first use.
 */
public final class RowSelection {
  private static final int[] NO_INTS = {};
  private static final byte[] NO_BYTES = {};

  private int[] rows = NO_INTS;
  private int[] scratch = NO_INTS;
  private int[] blockScratch = NO_INTS;
  private byte[] matches = NO_BYTES;

  /** Has the rows of the list if it is valid. */
  private SelectionBitmap bitmap = new SelectionBitmap();

  private @Nullable FilterWorkspace filterWorkspace;
  private boolean isRange = true;
  private int firstRow;
  private int rowCount;

  /** Creates a selection whose filters, if it has any, reserve nothing. */
  public RowSelection() {}

  public RowSelection(FilterWorkspace filterWorkspace) {
    this.filterWorkspace = filterWorkspace;
  }

  FilterWorkspace getFilterWorkspace() {
    if (filterWorkspace == null) {
      filterWorkspace = new FilterWorkspace(_ -> {});
    }
    return filterWorkspace;
  }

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

  public void listRows(int[] target) {
    if (isRange()) {
      RowKernels.fillAscending(getFirstRow(), getRowCount(), target);
    } else {
      System.arraycopy(getRows(), 0, target, 0, getRowCount());
    }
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
    if (isRange) {
      return endRow - firstRow;
    }
    // Each column repeats this search, whose branches would be unpredictable.
    int last = index;
    for (int length = rowCount - index; length > 1; length -= length >>> 1) {
      last += (length >>> 1) & ((rows[last + (length >>> 1)] - endRow) >> 31);
    }
    return last + 1;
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
    bitmap.invalidate();
  }

  /** Moves all rows of {@code source}, which follow these, to the end. */
  public void moveRowsFrom(RowSelection source) {
    if (rowCount == 0) {
      int[] spareRows = rows;
      rows = source.rows;
      source.rows = spareRows;
      SelectionBitmap spareBitmap = bitmap;
      bitmap = source.bitmap;
      source.bitmap = spareBitmap;
      isRange = source.isRange;
      firstRow = source.firstRow;
    } else if (source.rowCount > 0) {
      convertToList(rowCount + source.rowCount);
      source.convertToList(source.rowCount);
      System.arraycopy(source.rows, 0, rows, rowCount, source.rowCount);
      if (bitmap.isValid()
          && source.bitmap.isValid()
          && SelectionBitmap.isDense(rows[0], source.getLastRow(), rowCount + source.rowCount)) {
        bitmap.appendRows(source.bitmap);
      } else {
        bitmap.invalidate();
      }
    }
    rowCount += source.rowCount;
    source.clear();
  }

  /** Replaces the rows with those of {@code source}. */
  void copyRowsFrom(RowSelection source) {
    isRange = source.isRange;
    firstRow = source.firstRow;
    rowCount = source.rowCount;
    if (!isRange) {
      ensureRowCapacity(rowCount);
      System.arraycopy(source.rows, 0, rows, 0, rowCount);
      bitmap.copyRows(source.bitmap);
    }
  }

  public boolean isRange() {
    return isRange;
  }

  /** Returns the rows of a selection that is not a range. */
  public int[] getRows() {
    return rows;
  }

  /** Returns whether a non-empty list is read faster by its bitmap than row by row. */
  boolean isDense() {
    return SelectionBitmap.isDense(getFirstRow(), getLastRow(), rowCount);
  }

  /** Returns the rows of a non-empty list as bits. */
  SelectionBitmap getBitmap() {
    if (!bitmap.isValid()) {
      bitmap.resetToList(rows, rowCount);
    }
    return bitmap;
  }

  /** Keeps the rows whose entry in {@code codes} lies in {@code [low, high]}. */
  void retainCodeRange(int[] codes, int low, int high) {
    if (matches.length < rowCount / Byte.SIZE + 2 * Long.BYTES) {
      matches = new byte[getCapacity(rowCount) / Byte.SIZE + 2 * Long.BYTES];
    }
    ensureRowCapacity(rowCount);
    int count =
        isRange
            ? VectorKernels.selectRange(codes, rowCount, low, high, firstRow, rows, matches)
            : VectorKernels.retainRange(codes, rowCount, low, high, rows, matches);
    if (count == rowCount) {
      return;
    }
    if (count == 0 || !SelectionBitmap.isDense(rows[0], rows[count - 1], count)) {
      bitmap.invalidate();
    } else if (isRange) {
      bitmap.resetToRange(firstRow, getLastRow());
    }
    bitmap.retainMatches(matches);
    isRange = false;
    rowCount = count;
  }

  private void convertToList(int capacity) {
    ensureRowCapacity(capacity);
    if (isRange) {
      RowPlacement.fillAscending(rows, 0, firstRow, rowCount);
      bitmap.resetToRange(firstRow, getLastRow());
      isRange = false;
    }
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
