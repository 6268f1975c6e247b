package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.NumericRounding;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;

/** {@code sum} and {@code avg} of integers and decimals. Only a final bigint can overflow. */
public final class IntegerSumAccumulator extends Accumulator {
  private final boolean average;
  private final DataType inputType;
  private final DataType resultType;
  private final IntegerSums sums;
  private final MutableInt128 result = new MutableInt128();

  public IntegerSumAccumulator(
      boolean average, DataType inputType, DataType resultType, StateArena arena) {
    super(arena);
    this.average = average;
    this.inputType = inputType;
    this.resultType = resultType;
    this.sums = new IntegerSums(average, arena);
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    sums.ensureGroupCount(groupCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    sums.clearGroups(groupCount);
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    if (inputType.getLayout() == Layout.INT64) {
      sums.addValues((Int64Vector) flattenVector(inputs[0]), groups);
    } else {
      Int128Vector wide = (Int128Vector) flattenVector(inputs[0]);
      if (wide.fitsInLowWords()) {
        sums.addValues(wide.getLowWords(), groups);
      } else {
        sums.addWideValues(wide.getHighWords(), wide.getLowWords(), groups);
      }
    }
  }

  @Override
  public void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    sums.mergeStates(decodeColumns(states), 0, states.length, groups);
  }

  @Override
  public void appendStates(int startGroup, int count, FlatVector[] targets) {
    for (int column = 0; column < targets.length; column++) {
      sums.appendStateColumn(column, startGroup, count, (Int64Vector) targets[column]);
    }
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    if (target instanceof BytesVector numbers) {
      appendNumerics(startGroup, count, numbers);
      return;
    }
    int firstRow = target.extendRows(count);
    long[] words = sums.findPlainWords();
    if (words != null && tryWritePlainResults(words, startGroup, count, target, firstRow)) {
      return;
    }
    for (int index = 0; index < count; index++) {
      int group = startGroup + index;
      if (sums.getCount(group) == 0) {
        target.setNull(firstRow + index);
      } else if (target instanceof Int64Vector longs) {
        longs.getValues()[firstRow + index] = getLongSum(group);
      } else {
        computeDecimal(group);
        result.storeRow(target, firstRow + index);
      }
    }
  }

  /** Handles sums of 64 bits, and returns false if one is NULL. */
  private boolean tryWritePlainResults(
      long[] words, int startGroup, int count, FlatVector target, int firstRow) {
    long emptySigns = 0;
    for (int index = 0; index < count; index++) {
      emptySigns |= words[2 * (startGroup + index) + 1] - 1;
    }
    if (emptySigns < 0) {
      return false;
    }
    long[] results =
        target instanceof Int128Vector wide
            ? wide.getLowWords()
            : ((Int64Vector) target).getValues();
    for (int index = 0; index < count; index++) {
      results[firstRow + index] = words[2 * (startGroup + index)];
    }
    if (target instanceof Int128Vector wide) {
      long[] highWords = wide.getHighWords();
      for (int row = firstRow; row < firstRow + count; row++) {
        highWords[row] = results[row] >> 63;
      }
    }
    return true;
  }

  private long getLongSum(int group) {
    if (!sums.fitsInLong(group)) {
      throw new QueryException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
    }
    return sums.getWord(group);
  }

  private void computeDecimal(int group) {
    if (sums.fitsInLong(group)) {
      result.set(sums.getWord(group));
    } else {
      result.setBigDecimal(getSum(group), resultType);
    }
  }

  private void appendNumerics(int startGroup, int count, BytesVector target) {
    for (int group = startGroup; group < startGroup + count; group++) {
      long rowCount = sums.getCount(group);
      if (rowCount == 0) {
        target.appendNull();
      } else if (sums.fitsInLong(group) && average) {
        result.set(sums.getWord(group));
        NumericRounding.appendAverage(result, inputType.scale(), rowCount, target);
      } else if (sums.fitsInLong(group)) {
        Numerics.appendUnscaled(sums.getWord(group), inputType.scale(), target);
      } else {
        BigDecimal sum = getSum(group);
        Numerics.appendNumber(
            average ? NumericRounding.divideNumbers(sum, BigDecimal.valueOf(rowCount)) : sum,
            target);
      }
    }
  }

  private BigDecimal getSum(int group) {
    return sums.fitsInLong(group)
        ? BigDecimal.valueOf(sums.getWord(group), inputType.scale())
        : new BigDecimal(sums.getSum(group), inputType.scale());
  }
}
