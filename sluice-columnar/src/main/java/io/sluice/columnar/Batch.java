package io.sluice.columnar;

import org.jspecify.annotations.Nullable;

/**
 * A run of rows as one vector per column. Every row is part of the batch: there is no selection. A
 * batch may have rows but no columns, and each vector has exactly its row count. Producers reuse
 * batches and their vectors, so a consumer copies what it keeps; only {@link Dictionary
 * dictionaries} may be kept by reference.
 */
public final class Batch {
  /** The most rows that an operator emits at once. A column of them fits in the L1 cache. */
  public static final int MAX_ROW_COUNT = 2048;

  /** A vector's object and the header of its array. */
  public static final int VECTOR_OVERHEAD_BYTES = 80;

  /** The size at which a producer of long values ends a batch before {@link #MAX_ROW_COUNT}. */
  public static final int TARGET_BYTE_COUNT = 256 * 1024;

  /** A vector or the batch itself, with the headers of its arrays. */
  private static final int OBJECT_BYTES = 112;

  private final ColumnVector[] columns;
  private int rowCount;
  private boolean hasUniqueKeys;
  private boolean hasWholeGroups;

  /** Creates an empty batch whose columns the producer sets before it emits the batch. */
  public Batch(int columnCount) {
    this.columns = new ColumnVector[columnCount];
  }

  public Batch(int rowCount, ColumnVector[] columns) {
    this.columns = columns;
    this.rowCount = rowCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  public void setRowCount(int rowCount) {
    this.rowCount = rowCount;
  }

  /**
   * Returns whether the rows are partial states whose keys occur in no other row of their exchange.
   * This is only a hint: the rows mean the same without it, so any copy may drop it.
   */
  public boolean hasUniqueKeys() {
    return hasUniqueKeys;
  }

  public void setUniqueKeys(boolean hasUniqueKeys) {
    this.hasUniqueKeys = hasUniqueKeys;
  }

  /**
   * Returns whether each row is alone in its group of the consuming aggregation. No copy has this
   * hint.
   */
  public boolean hasWholeGroups() {
    return hasWholeGroups;
  }

  public void markWholeGroups() {
    hasWholeGroups = true;
  }

  public int getColumnCount() {
    return columns.length;
  }

  public ColumnVector getColumn(int index) {
    return columns[index];
  }

  public void setColumn(int index, ColumnVector vector) {
    columns[index] = vector;
  }

  /** Returns whether any column is a {@link DictionaryVector}. */
  public boolean hasCodes() {
    for (ColumnVector column : columns) {
      if (column instanceof DictionaryVector) {
        return true;
      }
    }
    return false;
  }

  /** Returns a copy that shares only dictionaries with this batch. */
  public Batch copyBatch() {
    return copyBatch(new ColumnVector[columns.length]);
  }

  /**
   * The same, but overwrites those of the {@code reusable} vectors that have the right encoding.
   */
  public Batch copyBatch(@Nullable ColumnVector[] reusable) {
    ColumnVector[] copies = new ColumnVector[columns.length];
    for (int index = 0; index < copies.length; index++) {
      if (columns[index] instanceof DictionaryVector source) {
        DictionaryVector copy =
            reusable[index] instanceof DictionaryVector codes ? codes : new DictionaryVector();
        System.arraycopy(
            source.getCodes(), 0, copy.resetRows(source.getDictionary(), rowCount), 0, rowCount);
        copy.setCodeBounds(source.getMinCode(), source.getMaxCode());
        copies[index] = copy;
      } else {
        FlatVector copy = reuseFlatVector(index, reusable);
        copy.appendRange(columns[index], 0, rowCount);
        copies[index] = copy;
      }
    }
    Batch batch = new Batch(rowCount, copies);
    batch.hasUniqueKeys = hasUniqueKeys;
    return batch;
  }

  /**
   * Like {@link #copyBatch(ColumnVector[])}, for the rows at {@code rows[offset, offset + count)}.
   */
  public Batch copyRows(int[] rows, int offset, int count, @Nullable ColumnVector[] reusable) {
    ColumnVector[] copies = new ColumnVector[columns.length];
    for (int index = 0; index < copies.length; index++) {
      if (columns[index] instanceof DictionaryVector source) {
        DictionaryVector copy =
            reusable[index] instanceof DictionaryVector codes ? codes : new DictionaryVector();
        copy.selectRows(source, rows, offset, count);
        copies[index] = copy;
      } else {
        FlatVector copy = reuseFlatVector(index, reusable);
        copy.appendRows(columns[index], rows, offset, count);
        copies[index] = copy;
      }
    }
    Batch batch = new Batch(count, copies);
    batch.hasUniqueKeys = hasUniqueKeys;
    return batch;
  }

  private FlatVector reuseFlatVector(int index, @Nullable ColumnVector[] reusable) {
    FlatVector vector =
        reusable[index] instanceof FlatVector flat
            ? flat
            : columns[index].getLayout().createVector();
    vector.clear();
    return vector;
  }

  /**
   * Returns the bytes of a batch that is kept: {@link #getRetainedBytes}, and the objects and array
   * headers, which outweigh those if it has few rows.
   */
  public long estimateHeapBytes() {
    return getRetainedBytes() + OBJECT_BYTES * (columns.length + 1L);
  }

  /** Returns the bytes that the vectors and their own arrays occupy. */
  public long getRetainedBytes() {
    long byteCount = (long) VECTOR_OVERHEAD_BYTES * columns.length;
    for (ColumnVector column : columns) {
      byteCount += column.getRetainedBytes();
    }
    return byteCount;
  }
}
