package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/** A function of a row count and of some exact floating-point sums. */
abstract class FloatAccumulator extends Accumulator {
  final CountAccumulator counts;
  final FloatSums[] sums;

  FloatAccumulator(int sumCount, StateArena arena) {
    super(arena);
    this.counts = new CountAccumulator(arena);
    this.sums = new FloatSums[sumCount];
    for (int index = 0; index < sumCount; index++) {
      sums[index] = new FloatSums(arena);
    }
  }

  /** Appends the result of a group that has {@code rowCount} rows, which is not 0. */
  abstract void appendResult(int group, long rowCount, Int64Vector target);

  @Override
  public final void ensureGroupCount(int groupCount) {
    counts.ensureGroupCount(groupCount);
    for (FloatSums sum : sums) {
      sum.ensureGroupCount(groupCount);
    }
  }

  @Override
  public final void clearGroups(int groupCount) {
    counts.clearGroups(groupCount);
    for (FloatSums sum : sums) {
      sum.clearGroups(groupCount);
    }
  }

  @Override
  public final void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    counts.mergeStates(states, groups);
    addEncodedSums(states[1], groups, false);
  }

  /** Adds values that {@link #appendEncodedSums} wrote with the same {@code hasRowCount}. */
  final void addEncodedSums(ColumnVector column, GroupAssignment groups, boolean hasRowCount) {
    BytesVector encodedSums = (BytesVector) VectorRows.getValues(column);
    int[] indexes = VectorRows.getIndexes(column);
    int[] ids = groups.getGroupIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      int offset = encodedSums.getOffset(indexes[row]);
      if (hasRowCount) {
        counts.addCount(ids[row], LittleEndian.readLong(encodedSums.getData(), offset));
        offset += Long.BYTES;
      }
      for (FloatSums sum : sums) {
        offset = sum.addEncodedSum(ids[row], encodedSums.getData(), offset);
      }
    }
  }

  @Override
  public final void appendStates(int startGroup, int count, FlatVector[] targets) {
    counts.appendStates(startGroup, count, targets);
    for (int group = startGroup; group < startGroup + count; group++) {
      appendEncodedSums(group, (BytesVector) targets[1], false);
    }
  }

  private void appendEncodedSums(int group, BytesVector target, boolean hasRowCount) {
    int byteCount = hasRowCount ? Long.BYTES : 0;
    for (FloatSums sum : sums) {
      byteCount += sum.getEncodedBytes(group);
    }
    byte[] data = target.reserveData(byteCount);
    int offset = target.getDataLength();
    if (hasRowCount) {
      LittleEndian.writeLong(data, offset, counts.getCount(group));
      offset += Long.BYTES;
    }
    for (FloatSums sum : sums) {
      offset = sum.encodeSum(group, data, offset);
    }
    target.appendReserved(byteCount);
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    for (int group = startGroup; group < startGroup + count; group++) {
      long rowCount = counts.getCount(group);
      if (rowCount == 0) {
        target.appendNull();
      } else if (target instanceof BytesVector unroundedSums) {
        appendEncodedSums(group, unroundedSums, true);
      } else {
        appendResult(group, rowCount, (Int64Vector) target);
      }
    }
  }

  /**
   * Returns {@code sum} of the group divided by {@code divisor}, even if only the sum overflows.
   */
  static double computeQuotient(FloatSums sum, int group, long divisor) {
    double nonFiniteSum = sum.getNonFiniteSum(group);
    if (nonFiniteSum != 0) {
      return nonFiniteSum;
    }
    double roundedSum = sum.roundFiniteSum(group);
    return Double.isFinite(roundedSum)
        ? roundedSum / divisor
        : divideExactSum(sum.getFiniteSum(group), divisor);
  }

  /** Rounds {@code sum} to 53 bits with an unbounded exponent, and divides it. */
  static double divideExactSum(Dyadic sum, long divisor) {
    double roundedSum = sum.toDouble();
    return checkFinite(
        Double.isFinite(roundedSum)
            ? roundedSum / divisor
            : sum.divideToDouble(Dyadic.fromLong(divisor, 0)));
  }

  /** Returns {@code result}, which was computed from finite values. */
  static double checkFinite(double result) {
    if (!Double.isFinite(result)) {
      throw new QueryException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    return result;
  }
}
