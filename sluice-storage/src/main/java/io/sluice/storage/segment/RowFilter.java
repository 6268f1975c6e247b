package io.sluice.storage.segment;

/** A condition on the rows of one segment, for use by one thread. */
@FunctionalInterface
public interface RowFilter {
  /** The filter of a condition that every row of the segment satisfies. */
  RowFilter ALL = _ -> {};

  /** The filter of a condition that no row of the segment satisfies. */
  RowFilter NONE = RowSelection::clear;

  /** Removes the rows that fail the condition from the non-empty {@code selection}. */
  void narrowSelection(RowSelection selection);
}
