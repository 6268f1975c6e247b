package io.sluice.function.aggregate;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;

/** The numbers of bigint columns in the partial states of exact sums. */
public final class StateLayouts {
  /** The row count and the words of a sum of 128-bit values. */
  public static final int WIDE_SUM_COLUMN_COUNT = 4;

  /** The same for 64-bit values. */
  public static final int NARROW_SUM_COLUMN_COUNT = 3;

  /** The sums of months, days and microseconds. */
  public static final int INTERVAL_SUM_COLUMN_COUNT = 3 * NARROW_SUM_COLUMN_COUNT;

  /** The square of a 128-bit value is summed as this many partial products. */
  private static final int WIDE_PRODUCT_COUNT = 3;

  private StateLayouts() {}

  public static int countVarianceColumns(DataType inputType) {
    return (1 + (inputType.getLayout() == Layout.INT64 ? 1 : WIDE_PRODUCT_COUNT))
        * WIDE_SUM_COLUMN_COUNT;
  }
}
