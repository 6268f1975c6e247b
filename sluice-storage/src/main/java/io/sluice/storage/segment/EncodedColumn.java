package io.sluice.storage.segment;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Int64Range;
import org.jspecify.annotations.Nullable;

/**
 * One column of a segment. Immutable and thread-safe. Methods that take or return integers apply
 * only to types of {@link Layout#INT64} other than floating point.
 */
public abstract sealed class EncodedColumn
    permits PackedColumn, DictionaryColumn, WideColumn, StringColumn, PlainColumn {
  /** Bounds are kept for each aligned run of this many rows. */
  public static final int BLOCK_ROW_COUNT = Batch.MAX_ROW_COUNT;

  /** The size of the objects and array headers around a column's data. */
  static final int OVERHEAD_BYTES = 176;

  /** Returns a column of the non-empty {@code values} for one scan, without encoding them. */
  public static EncodedColumn wrapValues(DataType type, FlatVector values) {
    return new PlainColumn(type, values);
  }

  /**
   * Decodes the non-empty {@code selection}. The result is valid until {@code buffer} is used
   * again, and has value or code bounds if the column keeps them.
   */
  public abstract ColumnVector readRows(RowSelection selection, ColumnBuffer buffer);

  public abstract long getRetainedBytes();

  /** Creates the filter that keeps the rows which satisfy {@code constraint}. */
  public RowFilter createFilter(ColumnConstraint constraint) {
    return new DecodingFilter(this, constraint);
  }

  /** Creates the filter that keeps the rows whose integer value lies in {@code range}. */
  public RowFilter createFilter(Int64Range range) {
    return DecodingFilter.createRangeFilter(this, range);
  }

  /** Creates a search that is faster than decoding the rows, or returns null if there is none. */
  public Substring.@Nullable Search createSearch(Substring substring) {
    return null;
  }

  public abstract boolean mayHaveNulls();

  /** Returns a lower bound of the non-NULL integers from {@code firstRow} to {@code lastRow}. */
  public long getLowerBound(int firstRow, int lastRow) {
    return Long.MIN_VALUE;
  }

  /** Returns an upper bound of the non-NULL integers from {@code firstRow} to {@code lastRow}. */
  public long getUpperBound(int firstRow, int lastRow) {
    return Long.MAX_VALUE;
  }

  /** Returns whether the column holds ascending integers and no NULL. */
  public boolean isSorted() {
    return false;
  }

  /** Returns an upper bound of the number of distinct values. */
  public int getMaxDistinctCount() {
    return Integer.MAX_VALUE;
  }

  /** Returns the mean size of a decoded value. */
  public int getMeanValueBytes() {
    return Long.BYTES;
  }

  /**
   * Returns those of {@code rows} that lie in {@code range} if the column is sorted, or else all.
   */
  public final Interval findRows(Int64Range range, Interval rows) {
    if (!isSorted()) {
      return rows;
    }
    int start =
        range.low() > Long.MIN_VALUE
            ? findFirstRowAbove(range.low() - 1, rows.start(), rows.end())
            : rows.start();
    return new Interval(start, findFirstRowAbove(range.high(), start, rows.end()));
  }

  /** In a sorted column, returns the first row in {@code [start, end]} above {@code value}. */
  public final int findFirstRowAbove(long value, int start, int end) {
    // The block bounds answer without touching the values, which are probably not in CPU caches.
    if (start == end || getLowerBound(start, start) > value) {
      return start;
    } else if (getUpperBound(end - 1, end - 1) <= value) {
      return end;
    }
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getUpperBound(middle, middle) <= value
          || (getLowerBound(middle, middle) <= value && getInteger(middle) <= value)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the shared dictionary of the column's codes, if it has one. */
  public @Nullable DictionaryDomain getDomain() {
    return null;
  }

  /**
   * Drops the buffer that {@link ColumnHead#wrapBody} was given, before that is reused. A later
   * read throws, also through a filter or a vector whose rows are deferred.
   */
  public final void detachBody() {
    if (findBody() instanceof ColumnBody body) {
      body.detachBytes();
    }
  }

  /** Returns the encoded rows, or null if the column holds a vector. */
  abstract @Nullable ColumnBody findBody();

  /** Appends all {@code rowCount} rows to {@code target}. */
  abstract void appendValues(int rowCount, FlatVector target);

  /** Returns the integer in a row that is not NULL. */
  abstract long getInteger(int row);

  static int getMeanValueBytes(FlatVector values) {
    return (int) (values.getUsedBytes() / Math.max(1, values.getRowCount()));
  }
}
