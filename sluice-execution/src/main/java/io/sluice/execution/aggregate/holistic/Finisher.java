package io.sluice.execution.aggregate.holistic;

import io.sluice.columnar.FlatVector;
import org.jspecify.annotations.Nullable;

/** Computes a function of all rows of one group at a time, which it receives in sorted order. */
public interface Finisher {
  /**
   * Starts a group with at least one row.
   *
   * @return the ascending ranks that the result depends on, or null for all
   */
  long @Nullable [] startGroup(long rowCount);

  /**
   * Adds {@code elements[start, end)}, the next rows of the group, of which the first has {@code
   * firstRank}. Unless the result depends on only some ranks, they are at most a batch.
   */
  void addElements(ElementStore store, long[] elements, int start, int end, long firstRank);

  void appendResult(FlatVector target);

  /** Returns the memory that completing and returning the result of the added rows needs. */
  default long estimateResultBytes() {
    return 0;
  }
}
