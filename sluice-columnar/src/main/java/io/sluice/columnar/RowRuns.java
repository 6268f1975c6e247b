package io.sluice.columnar;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rows as runs of equal values, such as the time buckets of a sorted column. */
public final class RowRuns implements DeferredRows {
  /** Searching for the ends of shorter runs costs more than computing every row. */
  private static final int MIN_MEAN_RUN_LENGTH = 128;

  /** About the error of an estimated run length if rows arrive at random times. */
  private static final int FIRST_SEARCH_STEP = 16;

  private final int[] runEnds;
  private final long[] runValues;
  private int runCount;
  private boolean isSorted = true;

  private RowRuns(int maxRunCount) {
    this.runEnds = new int[maxRunCount];
    this.runValues = new long[maxRunCount];
  }

  /**
   * Sets each row of {@code result} to {@code function} of that of {@code source}, if that gives
   * few runs which the bounds or the order of {@code source} reveal. Otherwise returns false.
   *
   * @param function never decreases or fails between the bounds of {@code source}
   */
  public static boolean tryMapRows(
      Int64Vector source, LongUnaryOperator function, Int64Vector result) {
    if (result.mayHaveNulls()) {
      return false;
    }
    int rowCount = result.getRowCount();
    long lowerBound = function.applyAsLong(source.getLowerBound());
    RowRuns runs;
    if (lowerBound == function.applyAsLong(source.getUpperBound())) {
      runs = new RowRuns(1);
      runs.appendRun(lowerBound, rowCount);
    } else {
      runs =
          source.findDeferredRows() instanceof DeferredRows rows && rows.isSorted()
              ? searchRuns(source, rows, function)
              : null;
    }
    if (runs != null) {
      result.deferRows(rowCount, runs);
      result.setBounds(runs.runValues[0], runs.runValues[runs.runCount - 1]);
    }
    return runs != null;
  }

  /** Like {@link #tryMapRows}, but then maps each of the buckets with any {@code function}. */
  public static boolean tryMapBuckets(
      Int64Vector source,
      LongUnaryOperator getBucket,
      LongUnaryOperator function,
      Int64Vector result) {
    if (!tryMapRows(source, getBucket, result)
        || !(result.findDeferredRows() instanceof RowRuns runs)) {
      return false;
    }
    long lowerBound = Long.MAX_VALUE;
    long upperBound = Long.MIN_VALUE;
    for (int run = 0; run < runs.runCount; run++) {
      long value = function.applyAsLong(runs.runValues[run]);
      runs.runValues[run] = value;
      runs.isSorted &= value >= upperBound;
      lowerBound = Math.min(lowerBound, value);
      upperBound = Math.max(upperBound, value);
    }
    result.setBounds(lowerBound, upperBound);
    return true;
  }

  @Override
  public void writeRows(long[] target) {
    for (int run = 0, start = 0; run < runCount; start = runEnds[run++]) {
      Arrays.fill(target, start, runEnds[run], runValues[run]);
    }
  }

  @Override
  public long readRow(int row) {
    return runValues[findRun(row)];
  }

  @Override
  public long sumRows(int startRow, int endRow) {
    long sum = 0;
    for (int run = findRun(startRow), start = startRow; start < endRow; start = runEnds[run++]) {
      sum += runValues[run] * (Math.min(endRow, runEnds[run]) - start);
    }
    return sum;
  }

  @Override
  public boolean isSorted() {
    return isSorted;
  }

  /** Returns the first row after the run of {@code row}. */
  public int getRunEnd(int row) {
    return runEnds[findRun(row)];
  }

  private static @Nullable RowRuns searchRuns(
      Int64Vector source, DeferredRows rows, LongUnaryOperator function) {
    int rowCount = source.getRowCount();
    RowRuns runs = new RowRuns(rowCount / MIN_MEAN_RUN_LENGTH + 2);
    long lastValue = function.applyAsLong(source.getUpperBound());
    long firstInput = source.getLowerBound();
    for (int start = 0; start < rowCount; ) {
      if (runs.runCount > start / MIN_MEAN_RUN_LENGTH + 1) {
        return null;
      }
      long value = function.applyAsLong(firstInput);
      int end = rowCount;
      if (value != lastValue) {
        int estimate =
            start
                + estimateRunLength(firstInput, source.getUpperBound(), rowCount - start, function);
        end = searchRunEnd(rows, start, estimate, rowCount, value, function);
      }
      // No row needs to have the value of the lower bound.
      if (end > start) {
        runs.appendRun(value, end);
      }
      firstInput = end < rowCount ? rows.readRow(end) : firstInput;
      start = end;
    }
    return runs;
  }

  /** Returns the length, below {@code count}, of the first run of evenly spaced inputs. */
  private static int estimateRunLength(
      long firstInput, long lastInput, int count, LongUnaryOperator function) {
    long spacing = Long.divideUnsigned(lastInput - firstInput, count);
    long value = function.applyAsLong(firstInput);
    int length = 0;
    for (int step = count / 2; step >= FIRST_SEARCH_STEP / 2; step /= 2) {
      length += function.applyAsLong(firstInput + spacing * (length + step)) == value ? step : 0;
    }
    return length;
  }

  /** Searches outward from {@code estimate}, which reads fewer cache lines than bisection. */
  private static int searchRunEnd(
      DeferredRows rows,
      int startRow,
      int estimate,
      int rowCount,
      long value,
      LongUnaryOperator function) {
    int low = startRow;
    int high = rowCount;
    for (int row = estimate, step = FIRST_SEARCH_STEP;
        low < high;
        step = Math.min(2 * step, rowCount)) {
      if (function.applyAsLong(rows.readRow(row)) == value) {
        low = row + 1;
      } else {
        high = row;
      }
      row = Math.clamp((low + high) >>> 1, row - step, row + step);
    }
    return low;
  }

  private void appendRun(long value, int endRow) {
    runValues[runCount] = value;
    runEnds[runCount++] = endRow;
  }

  private int findRun(int row) {
    int run = 0;
    while (runEnds[run] <= row) {
      run++;
    }
    return run;
  }
}
