package io.sluice.execution.reuse;

/**
 * The measured or expected size of a state over {@code sourceRowCount} rows, and the costs that
 * follow from it. Their unit is the aggregation of one row.
 */
record StateSize(long sourceRowCount, long rowCount, long byteCount) {
  /** Reading and merging a row of a state costs about as much as aggregating this many rows. */
  private static final int ROWS_PER_MERGED_ROW = 6;

  /** The same for a row of a {@link BaseState}, or for packing and unpacking a row. */
  private static final int ROWS_PER_COPIED_ROW = 2;

  /**
   * The garbage collector copies and compacts each retained byte for the time of this many rows.
   */
  private static final int ROWS_PER_RETAINED_BYTE = 1;

  private static final int MIN_SMALL_ROWS_PER_BYTE = 4;
  private static final int ALWAYS_SMALL_BYTES = 4 << 10;

  /** Returns the size that stands for a state with too many rows or bytes for its source. */
  static StateSize createUnreduced(long sourceRowCount) {
    return new StateSize(sourceRowCount, sourceRowCount, sourceRowCount);
  }

  /** Returns whether such states for all levels of spans take far less space than their rows. */
  boolean isSmall() {
    return byteCount <= Math.max(ALWAYS_SMALL_BYTES, sourceRowCount / MIN_SMALL_ROWS_PER_BYTE);
  }

  long estimateMergeCost() {
    return ROWS_PER_MERGED_ROW * rowCount;
  }

  /** Returns what a hit saves over a scan of the rows. */
  long estimateSaving() {
    return Math.max(0, sourceRowCount - estimateMergeCost());
  }

  /** The same if it is the largest state of its window. */
  long estimateBaseSaving() {
    return Math.max(0, sourceRowCount - ROWS_PER_COPIED_ROW * rowCount);
  }

  /**
   * Returns what computing the state adds to a query that would otherwise aggregate the same input:
   * a separate table, packing and merging the groups, and retaining their bytes.
   */
  long estimateComputationCost(long inputCost) {
    return inputCost
        + (ROWS_PER_COPIED_ROW + ROWS_PER_MERGED_ROW) * rowCount
        + estimateRetentionCost();
  }

  long estimateRetentionCost() {
    return ROWS_PER_RETAINED_BYTE * Math.max(0, byteCount - ALWAYS_SMALL_BYTES);
  }
}
