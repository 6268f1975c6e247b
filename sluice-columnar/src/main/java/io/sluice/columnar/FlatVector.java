package io.sluice.columnar;

import java.util.Arrays;
import java.util.List;

/**
 * A growable vector that stores each row's value. It is its own builder: a producer either appends
 * rows, or resets it to a row count and writes the backing arrays.
 *
 * <p>Backing arrays may be longer than the row count and are replaced on growth. The fixed-width
 * value of a NULL row is unspecified.
 */
public abstract sealed class FlatVector extends ColumnVector
    permits Int64Vector, Int128Vector, BytesVector {
  private static final boolean[] NO_NULLS = {};

  /** While {@link #hasNulls} is set, this covers every row; otherwise its content is stale. */
  private boolean[] nulls = NO_NULLS;

  private boolean hasNulls;

  /** Returns the rows of one or more {@code vectors}, in arrays of the exact size. */
  public static FlatVector concatenateVectors(List<FlatVector> vectors) {
    FlatVector joined = vectors.getFirst().getLayout().createVector();
    joined.ensureCapacity(vectors.stream().mapToInt(FlatVector::getRowCount).sum());
    if (joined instanceof BytesVector strings) {
      strings.reserveData(
          vectors.stream().mapToLong(vector -> ((BytesVector) vector).getDataLength()).sum());
    }
    vectors.forEach(vector -> joined.appendRange(vector, 0, vector.getRowCount()));
    return joined;
  }

  @Override
  public final boolean mayHaveNulls() {
    return hasNulls;
  }

  @Override
  public final boolean isNull(int row) {
    return hasNulls && nulls[row];
  }

  /** Returns the NULL flag of each row. Valid only if {@link #mayHaveNulls} is true. */
  public final boolean[] getNulls() {
    return nulls;
  }

  /** Returns the NULL flags for writing; they are all false if the vector had no NULLs. */
  public final boolean[] getWritableNulls() {
    if (!hasNulls) {
      if (nulls.length < rowCount) {
        nulls = new boolean[Math.max(rowCount, getCapacity())];
      } else {
        Arrays.fill(nulls, 0, rowCount, false);
      }
      hasNulls = true;
    }
    return nulls;
  }

  public final void setNull(int row) {
    getWritableNulls()[row] = true;
  }

  /** Sets to NULL every row that is NULL in {@code source}, which has at least as many rows. */
  public final void addNullsFrom(FlatVector source) {
    if (source.hasNulls) {
      boolean[] target = getWritableNulls();
      boolean[] sourceNulls = source.nulls;
      for (int row = 0, count = rowCount; row < count; row++) {
        target[row] |= sourceNulls[row];
      }
    }
  }

  /** Removes all rows and keeps the arrays. */
  public void clear() {
    rowCount = 0;
    hasNulls = false;
  }

  public final void appendNull() {
    int row = extendRows(1);
    writeEmptyValue(row);
    setNull(row);
  }

  public final void appendNulls(int count) {
    int firstRow = extendRows(count);
    for (int row = firstRow; row < rowCount; row++) {
      writeEmptyValue(row);
    }
    Arrays.fill(getWritableNulls(), firstRow, rowCount, true);
  }

  /** Appends {@code value}, which is NULL or has this vector's layout. */
  public final void appendValue(Value value) {
    if (value.isNull()) {
      appendNull();
    } else {
      appendNonNullValue(value);
    }
  }

  /** Appends one row of {@code source}, which has the same layout. */
  public final void appendRow(ColumnVector source, int row) {
    appendRange(source, row, 1);
  }

  /** Appends {@code count} consecutive rows of {@code source}, beginning at {@code startRow}. */
  public final void appendRange(ColumnVector source, int startRow, int count) {
    if (source instanceof DictionaryVector encoded) {
      appendRows(encoded.getDictionary().getValues(), encoded.getCodes(), startRow, count);
      return;
    }
    FlatVector flat = (FlatVector) source;
    int targetRow = extendRows(count);
    copyValues(flat, startRow, count, targetRow);
    if (flat.hasNulls) {
      System.arraycopy(flat.nulls, startRow, getWritableNulls(), targetRow, count);
    }
  }

  /** Appends the rows of {@code source} that {@code rows[offset, offset + count)} lists. */
  public final void appendRows(ColumnVector source, int[] rows, int offset, int count) {
    if (source instanceof DictionaryVector encoded) {
      int[] codes = encoded.getCodes();
      int[] selectedCodes = new int[count];
      for (int index = 0; index < count; index++) {
        selectedCodes[index] = codes[rows[offset + index]];
      }
      appendRows(encoded.getDictionary().getValues(), selectedCodes, 0, count);
      return;
    }
    FlatVector flat = (FlatVector) source;
    int targetRow = extendRows(count);
    gatherValues(flat, rows, offset, count, targetRow);
    if (flat.hasNulls) {
      boolean[] target = getWritableNulls();
      boolean[] sourceNulls = flat.nulls;
      for (int index = 0; index < count; index++) {
        target[targetRow + index] = sourceNulls[rows[offset + index]];
      }
    }
  }

  /** Returns the bytes that the rows' values need, whatever the capacity. */
  public abstract long getUsedBytes();

  @Override
  public final long getRetainedBytes() {
    return nulls.length + getValueArrayBytes();
  }

  /** Makes room for {@code capacity} rows in all, so that appending them does not copy. */
  public final void ensureCapacity(int capacity) {
    if (capacity > getCapacity()) {
      resizeValues(capacity);
    }
  }

  /** Adds {@code count} rows that are not NULL and have no value yet; returns the first of them. */
  public final int extendRows(int count) {
    int firstRow = rowCount;
    int endRow = firstRow + count;
    if (endRow > getCapacity()) {
      resizeValues(growCapacity(getCapacity(), endRow));
    }
    if (hasNulls) {
      if (endRow > nulls.length) {
        nulls = Arrays.copyOf(nulls, getCapacity());
      }
      if (count == 1) {
        nulls[firstRow] = false;
      } else {
        Arrays.fill(nulls, firstRow, endRow, false);
      }
    }
    rowCount = endRow;
    return firstRow;
  }

  /**
   * Returns a read-only vector of the current rows that shares their arrays. Appending to this
   * vector leaves it valid, so other threads may read it meanwhile.
   */
  public final FlatVector shareRows() {
    FlatVector shared = shareValues();
    shared.rowCount = rowCount;
    shared.nulls = nulls;
    shared.hasNulls = hasNulls;
    return shared;
  }

  abstract FlatVector shareValues();

  /** Returns the number of rows for which the arrays have room. */
  public abstract int getCapacity();

  abstract long getValueArrayBytes();

  abstract void resizeValues(int capacity);

  abstract void writeEmptyValue(int row);

  abstract void appendNonNullValue(Value value);

  abstract void copyValues(FlatVector source, int startRow, int count, int targetRow);

  abstract void gatherValues(FlatVector source, int[] rows, int offset, int count, int targetRow);
}
