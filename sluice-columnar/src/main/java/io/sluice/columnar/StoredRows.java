package io.sluice.columnar;

/** Where the rows of a scanned vector are stored, valid for as long as the vector's content. */
public interface StoredRows {
  /** Returns a small key that is equal only if equal row numbers mean equal values. */
  Object getSourceKey();

  int getSourceRowCount();

  /** Writes the number in the source of each of the vector's rows, which ascend. */
  void listSourceRows(int[] target);
}
