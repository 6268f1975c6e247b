package io.sluice.storage.source;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.ValueOrder;
import io.sluice.columnar.Values;
import java.util.BitSet;

/** For each of several runs of rows, bounds of one column's values and whether NULLs occur. */
public final class ColumnBounds {
  private final DataType type;
  private final FlatVector mins;
  private final FlatVector maxes;
  private final BitSet mayHaveNulls = new BitSet();
  private final BitSet hasOnlyNulls = new BitSet();

  ColumnBounds(DataType type, int capacity) {
    this.type = type;
    this.mins = type.createVector();
    this.maxes = type.createVector();
    mins.ensureCapacity(capacity);
    maxes.ensureCapacity(capacity);
  }

  void appendRun(ChunkStatistics statistics, long rowCount) {
    mayHaveNulls.set(getRunCount(), statistics.nullCount() != 0);
    hasOnlyNulls.set(getRunCount(), statistics.nullCount() == rowCount);
    mins.appendValue(statistics.min());
    maxes.appendValue(statistics.max());
  }

  public int getRunCount() {
    return mins.getRowCount();
  }

  /** Returns the lower bounds, with NULL where a bound is unknown. */
  public FlatVector getMins() {
    return mins;
  }

  /** Returns the upper bounds, with NULL where a bound is unknown. */
  public FlatVector getMaxes() {
    return maxes;
  }

  public boolean mayHaveNulls(int run) {
    return mayHaveNulls.get(run);
  }

  public boolean hasOnlyNulls(int run) {
    return hasOnlyNulls.get(run);
  }

  public boolean isKnown(int run) {
    return !mins.isNull(run) && !maxes.isNull(run);
  }

  /** Returns whether all non-NULL values of {@code run} are known to be equal. */
  public boolean isConstant(int run) {
    return isKnown(run) && ValueOrder.compareRows(type, mins, run, maxes, run) == 0;
  }

  /** Returns whether {@code run} may hold the non-NULL value in {@code row} of {@code values}. */
  public boolean mayContain(int run, FlatVector values, int row) {
    return !hasOnlyNulls(run)
        && (mins.isNull(run) || ValueOrder.compareRows(type, mins, run, values, row) <= 0)
        && (maxes.isNull(run) || ValueOrder.compareRows(type, maxes, run, values, row) >= 0);
  }

  /** Returns the number of runs whose bounds are known and start at or after the previous end. */
  int countAscendingRuns() {
    int count = 0;
    for (int run = 0; run < getRunCount(); run++) {
      if (isKnown(run)
          && (run == 0 || ValueOrder.compareRows(type, maxes, run - 1, mins, run) <= 0)) {
        count++;
      }
    }
    return count;
  }

  /** Returns the bounds of all runs together, as one run. */
  ColumnBounds mergeRuns() {
    int minRun = -1;
    int maxRun = -1;
    for (int run = hasOnlyNulls.nextClearBit(0);
        run < getRunCount();
        run = hasOnlyNulls.nextClearBit(run + 1)) {
      if (minRun < 0 || mins.isNull(run) || (!mins.isNull(minRun) && isLess(mins, run, minRun))) {
        minRun = run;
      }
      // An unknown maximum is NULL, which is ordered above every value.
      if (maxRun < 0 || isLess(maxes, maxRun, run)) {
        maxRun = run;
      }
    }
    ColumnBounds merged = new ColumnBounds(type, 1);
    merged.mins.appendValue(minRun < 0 ? Values.NULL : mins.getValue(minRun));
    merged.maxes.appendValue(maxRun < 0 ? Values.NULL : maxes.getValue(maxRun));
    merged.mayHaveNulls.set(0, !mayHaveNulls.isEmpty());
    merged.hasOnlyNulls.set(0, minRun < 0);
    return merged;
  }

  long estimateRetainedBytes() {
    return mins.getRetainedBytes() + maxes.getRetainedBytes();
  }

  private boolean isLess(FlatVector bounds, int leftRun, int rightRun) {
    return ValueOrder.compareRows(type, bounds, leftRun, bounds, rightRun) < 0;
  }
}
