package io.sluice.execution.reuse;

import java.util.function.LongPredicate;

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

  /**
   * Returns whether this holds or derives from all entries of a dictionary in {@code domainIds},
   * and so has values of other rows than its own.
   */
  default boolean hasDictionary(LongPredicate domainIds) {
    return false;
  }

  /** Returns whether this only marks a result that is not worth computing again. */
  boolean isRejected();
}
