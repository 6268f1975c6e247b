package io.sluice.storage.source;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Values;
import io.sluice.columnar.order.ValueOrder;
import java.util.BitSet;
import java.util.List;

/** For each of several runs of rows, bounds of one column's values and whether NULLs occur. */
public final class ColumnBounds {
  private final DataType type;
  private final FlatVector mins;
  private final FlatVector maxes;
  private final BitSet mayHaveNulls = new BitSet();
  private final BitSet hasOnlyNulls = new BitSet();
  private final BitSet needsVerification = new BitSet();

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
    needsVerification.set(getRunCount(), statistics.needsVerification());
    mins.appendValue(statistics.min());
    maxes.appendValue(statistics.max());
  }

  /** Returns one run for each of {@code parts}, which covers all of that part's runs. */
  public static ColumnBounds coverParts(DataType type, List<ColumnBounds> parts) {
    ColumnBounds covers = new ColumnBounds(type, parts.size());
    parts.forEach(part -> covers.appendCover(part, 0, part.getRunCount()));
    return covers;
  }

  /** Returns these runs, followed by those of {@code next}. */
  ColumnBounds concatenateRuns(ColumnBounds next) {
    ColumnBounds joined = new ColumnBounds(type, getRunCount() + next.getRunCount());
    for (ColumnBounds part : List.of(this, next)) {
      int offset = joined.getRunCount();
      part.mayHaveNulls.stream().forEach(run -> joined.mayHaveNulls.set(offset + run));
      part.hasOnlyNulls.stream().forEach(run -> joined.hasOnlyNulls.set(offset + run));
      part.needsVerification.stream().forEach(run -> joined.needsVerification.set(offset + run));
      joined.mins.appendRange(part.mins, 0, part.getRunCount());
      joined.maxes.appendRange(part.maxes, 0, part.getRunCount());
    }
    return joined;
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

  /** See {@link ChunkStatistics#needsVerification}. */
  boolean needsVerification(int run) {
    return needsVerification.get(run);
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

  /** Returns whether {@code run} and its predecessor ascend, and have more than one value. */
  public boolean advancesAt(int run) {
    return isKnown(run - 1)
        && isKnown(run)
        && ValueOrder.compareRows(type, maxes, run - 1, mins, run) <= 0
        && ValueOrder.compareRows(type, mins, run - 1, maxes, run) < 0;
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
    return coverParts(type, List.of(this));
  }

  /** Returns one run for each {@code groupSize} consecutive runs. */
  public ColumnBounds coverGroups(int groupSize) {
    ColumnBounds covers = new ColumnBounds(type, Math.ceilDiv(getRunCount(), groupSize));
    for (int start = 0; start < getRunCount(); start += groupSize) {
      covers.appendCover(this, start, Math.min(start + groupSize, getRunCount()));
    }
    return covers;
  }

  long estimateRetainedBytes() {
    return mins.getRetainedBytes() + maxes.getRetainedBytes();
  }

  /** Appends a run that covers the runs {@code [start, end)} of {@code source}. */
  private void appendCover(ColumnBounds source, int start, int end) {
    int minRun = -1;
    int maxRun = -1;
    boolean coversNulls = false;
    boolean coversUnverified = false;
    for (int run = start; run < end; run++) {
      coversNulls |= source.mayHaveNulls(run);
      coversUnverified |= source.needsVerification(run);
      if (source.hasOnlyNulls(run)) {
        continue;
      }
      if (minRun < 0
          || source.mins.isNull(run)
          || (!source.mins.isNull(minRun) && isLess(source.mins, run, minRun))) {
        minRun = run;
      }
      // An unknown maximum is NULL, which is ordered above every value.
      if (maxRun < 0 || isLess(source.maxes, maxRun, run)) {
        maxRun = run;
      }
    }
    mayHaveNulls.set(getRunCount(), coversNulls);
    hasOnlyNulls.set(getRunCount(), minRun < 0);
    needsVerification.set(getRunCount(), coversUnverified);
    mins.appendValue(minRun < 0 ? Values.NULL : source.mins.getValue(minRun));
    maxes.appendValue(maxRun < 0 ? Values.NULL : source.maxes.getValue(maxRun));
  }

  private boolean isLess(FlatVector bounds, int leftRun, int rightRun) {
    return ValueOrder.compareRows(type, bounds, leftRun, bounds, rightRun) < 0;
  }
}
