package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;

/**
 * A part of the state of an aggregation over some rows. Each row has a group's keys, followed by
 * either the states of all calls or one value of a DISTINCT input. Unlike the output of a PARTIAL
 * step, this form keeps the dictionary codes of DISTINCT values, and permits any type for them.
 *
 * @param distinctIndex the DISTINCT input of the values, or {@link #CALL_STATES}
 * @param isCounted whether the states include the counts of DISTINCT values, so that only those
 *     values follow which other input may have too
 */
public record StateBatch(int distinctIndex, Batch rows, boolean isCounted) {
  public static final int CALL_STATES = -1;

  /** A state is worth merging only if this many input rows give one of its rows. */
  public static final int MIN_REDUCTION = 3;

  public StateBatch(int distinctIndex, Batch rows) {
    this(distinctIndex, rows, false);
  }
}
