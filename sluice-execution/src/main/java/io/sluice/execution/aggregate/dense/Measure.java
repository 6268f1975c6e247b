package io.sluice.execution.aggregate.dense;

/**
 * One integer of a group's state. It covers the rows in which the column is not NULL and the filter
 * is true. Calls share their equal measures.
 *
 * @param columnIndex {@link #NONE} to count all rows
 * @param filterIndex {@link #NONE} if there is no filter
 */
record Measure(Kind kind, int columnIndex, int filterIndex) {
  static final int NONE = -1;
  static final Measure ROW_COUNT = new Measure(Kind.COUNT, NONE, NONE);

  enum Kind {
    COUNT,
    SUM,
    /** With {@link #RESIDUAL_SUM}, a sum of doubles; see {@code DecimalFractions}. */
    DIGIT_SUM,
    RESIDUAL_SUM,
    MIN,
    MAX,
    FLOAT_MIN,
    FLOAT_MAX
  }

  boolean isExtremum() {
    return kind == Kind.MIN || kind == Kind.MAX || ordersDoubles();
  }

  boolean ordersDoubles() {
    return kind == Kind.FLOAT_MIN || kind == Kind.FLOAT_MAX;
  }

  /** An extremum is stored as the greatest {@code value ^ getComplement()}. */
  long getComplement() {
    return kind == Kind.MIN || kind == Kind.FLOAT_MIN ? -1 : 0;
  }
}
