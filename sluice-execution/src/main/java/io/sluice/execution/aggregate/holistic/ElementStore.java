package io.sluice.execution.aggregate.holistic;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.sort.SortOrder;
import java.util.List;

/** Represents each input row of a {@link HolisticAccumulator} by one long, its element. */
public sealed interface ElementStore permits WordElements, PairElements, RowElements {
  List<DataType> getColumnTypes();

  /** Writes the element of each row to {@code elements}. */
  void encodeRows(ColumnVector[] columns, int rowCount, long[] elements);

  /** Compares in the order of the call. Only the elements of identical rows tie. */
  int compareElements(long left, long right);

  /** Returns a word that orders two elements if it differs between them. */
  long getPrefix(long element);

  /** Returns whether the first columns of two elements are equal in SQL. */
  boolean matchesValue(long left, long right);

  /** Appends one column of an element to {@code target}. */
  void appendValue(long element, int column, FlatVector target);

  /** Returns the mean size of a row. */
  long getMeanRowBytes();

  /** Returns the length of an element's variable-length values. */
  default long countStringBytes(long element) {
    return 0;
  }

  /**
   * Returns the columns of spilled elements, and the order that equals {@link #compareElements}.
   */
  SortOrder getSpillOrder();

  /** Appends one column of an element in its spilled form. */
  void appendSpilledValue(long element, int column, FlatVector target);

  /** Makes spilled {@code rows} the only ones in the store, and writes their elements. */
  void loadSpilledRows(Batch rows, long[] elements);
}
