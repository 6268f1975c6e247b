package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The buffered rows of one partition. Columns that have a dictionary hold its codes. */
final class PartitionBuilder {
  private final ColumnVector[] columns;
  private int rowCount;

  PartitionBuilder(List<DataType> types, @Nullable Dictionary[] dictionaries) {
    columns = new ColumnVector[dictionaries.length];
    for (int index = 0; index < columns.length; index++) {
      if (dictionaries[index] instanceof Dictionary dictionary) {
        DictionaryVector codes = new DictionaryVector();
        codes.resetRows(dictionary, 0);
        columns[index] = codes;
      } else {
        columns[index] = types.get(index).createVector();
      }
    }
  }

  int getRowCount() {
    return rowCount;
  }

  FlatVector getFlatColumn(int index) {
    return (FlatVector) columns[index];
  }

  /** Appends {@code source} to a builder without dictionaries. */
  void appendBatch(Batch source) {
    for (int index = 0; index < columns.length; index++) {
      getFlatColumn(index).appendRange(source.getColumn(index), 0, source.getRowCount());
    }
    rowCount += source.getRowCount();
  }

  /** Appends the rows of {@code source} that {@code rows[offset, offset + count)} lists. */
  void appendRows(Batch source, int[] rows, int offset, int count) {
    for (int index = 0; index < columns.length; index++) {
      if (columns[index] instanceof DictionaryVector codes) {
        codes.appendRows((DictionaryVector) source.getColumn(index), rows, offset, count);
      } else {
        getFlatColumn(index).appendRows(source.getColumn(index), rows, offset, count);
      }
    }
    rowCount += count;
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

  /** Returns the rows as a batch that is valid until the builder changes. */
  Batch viewBatch() {
    return new Batch(rowCount, columns);
  }

  /** Removes all rows and keeps the arrays. */
  void clear() {
    for (ColumnVector column : columns) {
      switch (column) {
        case FlatVector flat -> flat.clear();
        case DictionaryVector codes -> codes.resetRows(codes.getDictionary(), 0);
      }
    }
    rowCount = 0;
  }
}
