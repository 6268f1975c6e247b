package io.sluice.columnar;

import java.util.List;
import java.util.function.Function;

/** Accumulates copies of rows in flat vectors. It sets no limit on the row count. */
public final class BatchBuilder {
  private final Function<Layout, FlatVector> vectorFactory;
  private FlatVector[] columns;
  private int rowCount;

  public BatchBuilder(List<DataType> types) {
    this(types, Layout::createVector);
  }

  /**
   * Creates a builder whose vectors come from {@code vectorFactory}, which may reserve their
   * growth.
   */
  public BatchBuilder(List<DataType> types, Function<Layout, FlatVector> vectorFactory) {
    this.vectorFactory = vectorFactory;
    columns = new FlatVector[types.size()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = vectorFactory.apply(types.get(index).getLayout());
    }
  }

  public void appendBatch(Batch source) {
    appendRange(source, 0, source.getRowCount());
  }

  /** Appends {@code count} consecutive rows of {@code source}, beginning at {@code startRow}. */
  public void appendRange(Batch source, int startRow, int count) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendRange(source.getColumn(index), startRow, count);
    }
    rowCount += count;
  }

  /** Appends the rows of {@code source} that {@code rows[offset, offset + count)} lists. */
  public void appendRows(Batch source, int[] rows, int offset, int count) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendRows(source.getColumn(index), rows, offset, count);
    }
    rowCount += count;
  }

  /** Appends one row with a value for each column. */
  public void appendValues(List<Value> values) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendValue(values.get(index));
    }
    rowCount++;
  }

  public int getRowCount() {
    return rowCount;
  }

  public FlatVector getColumn(int index) {
    return columns[index];
  }

  public long getUsedBytes() {
    long byteCount = 0;
    for (FlatVector column : columns) {
      byteCount += column.getUsedBytes();
    }
    return byteCount;
  }

  public long getRetainedBytes() {
    long byteCount = 0;
    for (FlatVector column : columns) {
      byteCount += column.getRetainedBytes();
    }
    return byteCount;
  }

  /** Returns the rows as a batch that is valid until the builder changes. */
  public Batch viewBatch() {
    return new Batch(rowCount, columns);
  }

  /** Hands the rows and their arrays to the caller, and leaves the builder empty. */
  public Batch takeBatch() {
    Batch batch = viewBatch();
    FlatVector[] emptyColumns = new FlatVector[columns.length];
    for (int index = 0; index < columns.length; index++) {
      emptyColumns[index] = vectorFactory.apply(columns[index].getLayout());
    }
    columns = emptyColumns;
    rowCount = 0;
    return batch;
  }

  /** Removes all rows and keeps the arrays. */
  public void clear() {
    for (FlatVector column : columns) {
      column.clear();
    }
    rowCount = 0;
  }
}
