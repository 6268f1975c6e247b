package io.sluice.execution.reuse;

/** An immutable value of the {@link StateCache}. */
sealed interface CachedResult
    permits PartialState,
        JoinTableLookup.VersionedTable,
        MappingLookup.CachedMapping,
        MappingLookup.CachedRowMapping,
        BlockIndexLookup.CachedIndex {
  /** Returns the rows that a scan would visit instead. */
  long getSourceRowCount();

  /** Returns what a hit saves, in aggregations of one row. */
  default long estimateSaving() {
    return getSourceRowCount();
  }

  long getRetainedBytes();

  /** Returns whether this only marks a result that is not worth computing again. */
  boolean isRejected();
}
