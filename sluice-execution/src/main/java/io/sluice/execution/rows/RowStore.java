package io.sluice.execution.rows;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Copies of rows, numbered in the order in which they were appended. */
public final class RowStore {
  /** The row count at which an owner must spill, so that derived indexes cannot overflow. */
  public static final int MAX_ROW_COUNT = 1 << 28;

  private final List<DataType> types;
  private final IntFunction<ColumnEncoding> encodings;
  private final StateArena arena;
  private final StoredColumn[] columns;
  private int rowCount;
  private @Nullable Conversion conversion;

  /** The replacement of a coded column, while its rows are being copied. */
  private record Conversion(int columnIndex, StoredColumn target, int copiedCount) {}

  /** Creates a store of {@link PlainColumn}s, which needs neither preparation nor finishing. */
  public RowStore(List<DataType> types, StateArena arena) {
    this(types, _ -> ColumnEncoding.PLAIN, arena);
  }

  /** Creates a store that needs {@link #prepareAppend} and {@link #finishAppends}. */
  public RowStore(List<DataType> types, IntFunction<ColumnEncoding> encodings, StateArena arena) {
    this.types = types;
    this.encodings = encodings;
    this.arena = arena;
    this.columns = new StoredColumn[types.size()];
    Arrays.setAll(columns, this::createUncodedColumn);
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Replaces a column with one that has the same values. */
  void replaceColumn(int index, StoredColumn column) {
    columns[index] = column;
  }

  public StoredColumn getColumn(int index) {
    return columns[index];
  }

  /**
   * Returns true if {@code batch} can be appended. Otherwise it has done a bounded part of decoding
   * a column whose dictionary the batch does not share, and the caller calls again.
   */
  public boolean prepareAppend(Batch batch) {
    for (int index = 0; index < columns.length && conversion == null; index++) {
      ColumnVector vector = batch.getColumn(index);
      if (rowCount == 0
          && vector instanceof DictionaryVector encoded
          && CodedColumn.hasShortDistinctValues(vector)
          && encodings.apply(index).keepsCodes()) {
        columns[index] = new CodedColumn(encoded.getDictionary(), arena);
      } else if (columns[index] instanceof CodedColumn coded && !coded.sharesDictionary(vector)) {
        conversion = new Conversion(index, createUncodedColumn(index), 0);
      }
    }
    if (conversion == null) {
      return true;
    }
    int index = conversion.columnIndex();
    StoredColumn target = conversion.target();
    int copiedCount =
        conversion.copiedCount()
            + ((CodedColumn) columns[index]).copyRows(conversion.copiedCount(), target);
    conversion = new Conversion(index, target, copiedCount);
    if (copiedCount == rowCount) {
      columns[index] = target;
      conversion = null;
    }
    return false;
  }

  /** Appends a last row that is NULL, except in coded columns, where it must not be read. */
  public void appendNullRow() {
    for (int index = 0; index < columns.length; index++) {
      if (!(columns[index] instanceof CodedColumn)) {
        FlatVector vector = types.get(index).createVector();
        vector.appendNull();
        columns[index].appendVector(vector, 1);
      }
    }
    rowCount++;
  }

  public void appendBatch(Batch batch) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendVector(batch.getColumn(index), batch.getRowCount());
    }
    rowCount += batch.getRowCount();
  }

  /** Appends the result of {@link AppendBuffers#prepareBatch}. */
  public void appendBatch(Batch batch, AppendBuffers buffers) {
    for (int index = 0; index < columns.length; index++) {
      buffers.appendColumn(index, columns[index], batch.getColumn(index), batch.getRowCount());
    }
    rowCount += batch.getRowCount();
  }

  public void finishAppends() {
    for (StoredColumn column : columns) {
      column.finishAppends();
    }
  }

  /** Returns how many of {@code rows[0, count)}, at least one, make a batch of ordinary size. */
  public int countBatchRows(int[] rows, int count) {
    if (getMaxStringBytes() * count <= Batch.TARGET_BYTE_COUNT) {
      return count;
    }
    int fittingCount = 0;
    for (long byteCount = 0; fittingCount < count && byteCount < Batch.TARGET_BYTE_COUNT; ) {
      for (StoredColumn column : columns) {
        byteCount += column.getLength(rows[fittingCount]);
      }
      fittingCount++;
    }
    return fittingCount;
  }

  /** Returns a bound on the bytes of strings that gathering one row copies. */
  public long getMaxStringBytes() {
    long byteCount = 0;
    for (StoredColumn column : columns) {
      byteCount += column.getMaxLength();
    }
    return byteCount;
  }

  /** Creates a target for {@link #gatherRows}. */
  public Batch createOutputBatch() {
    Batch batch = new Batch(columns.length);
    for (int index = 0; index < columns.length; index++) {
      batch.setColumn(index, columns[index].createOutputVector());
    }
    return batch;
  }

  /** Replaces the content of {@code target} with the rows {@code rows[0, count)}. */
  public void gatherRows(int[] rows, int count, Batch target) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].gatherRows(rows, count, target.getColumn(index));
    }
    target.setRowCount(count);
  }

  private StoredColumn createUncodedColumn(int index) {
    Layout layout = types.get(index).getLayout();
    return layout == Layout.BYTES && encodings.apply(index).internsStrings()
        ? new InternedColumn(arena)
        : PlainColumn.createColumn(layout, arena);
  }
}
