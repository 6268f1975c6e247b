package io.sluice.execution.operator;

import io.sluice.columnar.ColumnVector;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column that an operator can use, published for a scan below it in the same
 * instance. The scan may drop other rows, and is correct without doing so. A filter may become
 * stricter between batches.
 */
public interface ScanFilter {
  /** The order of rows in which a filter becomes strict soonest. */
  enum PreferredOrder {
    NONE,
    ASCENDING,
    DESCENDING
  }

  /** More values would together pass the index of most blocks. */
  int MAX_LISTED_VALUE_COUNT = 256;

  /** Returns the id under which a top-N publishes its filter for the scan {@code scanId}. */
  static int getTopRowsId(int scanId) {
    return -1 - scanId;
  }

  /** Returns the id under which a top-N publishes its filter for an aggregation of its stage. */
  static int getTopGroupsId(int aggregationIndex) {
    return Integer.MIN_VALUE + aggregationIndex;
  }

  /**
   * Returns the source's column of a top-N filter. The plan names the column of a runtime filter.
   */
  default int getColumnIndex() {
    return -1;
  }

  /**
   * Returns an inclusive signed bound of the accepted values. It is {@link Long#MIN_VALUE} unless
   * the column has the INT64 layout.
   */
  long getLowerBound();

  /** Like {@link #getLowerBound}, with {@link Long#MAX_VALUE} for no bound. */
  long getUpperBound();

  boolean acceptsNulls();

  default PreferredOrder getPreferredOrder() {
    return PreferredOrder.NONE;
  }

  /** Returns all accepted values if there are at most {@link #MAX_LISTED_VALUE_COUNT}, or null. */
  default @Nullable ColumnVector listValues() {
    return null;
  }

  /** Returns whether {@link #selectRows} is supported. */
  default boolean testsRows() {
    return false;
  }

  /**
   * Writes to {@code rows}, in ascending order, the rows among the first {@code rowCount} of {@code
   * values} that may be accepted, and returns their count.
   */
  default int selectRows(ColumnVector values, int rowCount, int[] rows) {
    throw new IllegalStateException(getClass().getSimpleName() + " has only bounds");
  }

  /**
   * After {@link #selectRows} of a top-N filter, removes from {@code rows[0, count)} some of those
   * that a further column excludes, and returns the new count.
   *
   * @param columns computes a column, by its index, of all rows that were tested
   */
  default int removeTiedRows(IntFunction<ColumnVector> columns, int[] rows, int count) {
    return count;
  }
}
