package io.sluice.storage.segment;

import io.sluice.columnar.ColumnVector;

/** Reads one column of a source set at a list of ascending rows. Calls block. */
interface RowGatherer {
  /**
   * Returns the values of one or more rows of the list, from position {@code start}, which follows
   * those of the previous call. The vector is valid until the next call.
   */
  ColumnVector gatherRows(int start);
}
