package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Copies of rows. A column whose first rows were codes holds codes, and then accepts only those of
 * the same dictionary.
 */
final class RowBuffer {
  private final ColumnVector[] columns;
  private int rowCount;

  RowBuffer(List<DataType> types) {
    columns = new ColumnVector[types.size()];
    Arrays.setAll(columns, index -> types.get(index).createVector());
  }

  int getRowCount() {
    return rowCount;
  }

  FlatVector getFlatColumn(int index) {
    return (FlatVector) columns[index];
  }

  /** Returns whether a column that holds codes can take those of {@code source}. */
  boolean acceptsBatch(Batch source) {
    for (int index = 0; index < columns.length && rowCount > 0; index++) {
      if (columns[index] instanceof DictionaryVector codes
          && !(source.getColumn(index) instanceof DictionaryVector sourceCodes
              && codes.getDictionary().sharesCodes(sourceCodes.getDictionary()))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Appends {@code source}, which this buffer accepts.
   *
   * @param keepsCodes tells by index whether a column of an empty buffer may hold codes
   */
  void appendBatch(Batch source, IntPredicate keepsCodes) {
    for (int index = 0; index < columns.length; index++) {
      ColumnVector column = source.getColumn(index);
      if (rowCount == 0) {
        resetColumn(index, column, keepsCodes.test(index));
      }
      switch (columns[index]) {
        case DictionaryVector codes ->
            codes.appendRange((DictionaryVector) column, 0, source.getRowCount());
        case FlatVector flat -> flat.appendRange(column, 0, source.getRowCount());
      }
    }
    rowCount += source.getRowCount();
  }

  /**
   * Replaces the content with the rows that the {@code sections} of {@code rows} list, and keeps
   * all codes. Each source column is read by itself, while it is in the cache.
   */
  void gatherSections(Batch source, int[] rows, List<Section> sections) {
    clear();
    for (int index = 0; index < columns.length; index++) {
      ColumnVector column = source.getColumn(index);
      resetColumn(index, column, true);
      for (Section section : sections) {
        switch (columns[index]) {
          case DictionaryVector codes ->
              codes.appendRows(
                  (DictionaryVector) column, rows, section.startRow(), section.rowCount());
          case FlatVector flat ->
              flat.appendRows(column, rows, section.startRow(), section.rowCount());
        }
      }
    }
    sections.forEach(section -> rowCount += section.rowCount());
  }

  /** Adds {@code count} rows that the caller has appended to some columns; the others get NULLs. */
  void completeRows(int count) {
    rowCount += count;
    for (int index = 0; index < columns.length; index++) {
      if (columns[index].getRowCount() < rowCount) {
        getFlatColumn(index).appendNulls(count);
      }
    }
  }

  long getUsedBytes() {
    long byteCount = 0;
    for (ColumnVector column : columns) {
      byteCount +=
          column instanceof FlatVector flat ? flat.getUsedBytes() : (long) Integer.BYTES * rowCount;
    }
    return byteCount;
  }

  /** Returns the rows as a batch that is valid until the buffer changes. */
  Batch viewBatch() {
    return new Batch(rowCount, columns);
  }

  /** Removes all rows and keeps the arrays. */
  void clear() {
    for (ColumnVector column : columns) {
      if (column instanceof FlatVector flat) {
        flat.clear();
      }
    }
    rowCount = 0;
  }

  private void resetColumn(int index, ColumnVector source, boolean keepsCodes) {
    if (keepsCodes && source instanceof DictionaryVector sourceCodes) {
      DictionaryVector codes =
          columns[index] instanceof DictionaryVector previous ? previous : new DictionaryVector();
      codes.resetRows(sourceCodes.getDictionary(), 0);
      codes.setCodeBounds(sourceCodes.getMinCode(), sourceCodes.getMaxCode());
      columns[index] = codes;
    } else if (columns[index] instanceof DictionaryVector) {
      columns[index] = source.getLayout().createVector();
    }
  }
}
