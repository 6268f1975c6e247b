package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.VectorRows;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.NumericRounding;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.columnar.decimal.UnpackedNumerics;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.aggregate.grouping.GroupTotals;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.UsedPaths;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.PagedObjects;
import io.sluice.execution.state.StateArena;
import io.sluice.function.aggregate.AggregateFunction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Sum, average, variance and standard deviation of {@code numeric} without a precision. The state
 * is the row count, the exact sum and, for the last two, the exact sum of the squares.
 */
public final class NumericAccumulator extends Accumulator {
  /** A BigDecimal, its BigInteger, and the array of that with the carries of 2^63 additions. */
  private static final int OBJECT_BYTES = 112;

  /** A sum can have the integer digits of one operand and the fractional digits of another. */
  private static final int SUM_BYTES_PER_OPERAND_BYTE = 3;

  private static final int SUBTOTAL_WORD_COUNT = 3;

  /** The sum of a batch of such values fits in a word. */
  private static final int MAX_TOTALED_BITS =
      Long.SIZE - 2 - Integer.numberOfTrailingZeros(Batch.MAX_ROW_COUNT);

  private final AggregateFunction function;
  private final boolean hasSquares;
  private final CountAccumulator counts;
  private final List<PagedObjects<BigDecimal>> sums = new ArrayList<>();

  /** For each group, the reserved bytes of each of its sums. */
  private final GroupWords reservedBytes;

  /**
   * For each group, the two words of an unscaled part of its first sum, and the scale of that part.
   */
  private final GroupWords subtotals;

  private final MutableInt128 term = new MutableInt128();

  private final MutableInt128 scratchNumber = new MutableInt128();
  private final UsedPaths usedPaths = new UsedPaths();
  private long[] partSums = {};
  private long maxReservedBytes;

  public NumericAccumulator(AggregateFunction function, StateArena arena) {
    super(arena);
    this.function = function;
    this.hasSquares = function.getFamily() == AggregateFunction.Family.UNIVARIATE;
    this.counts = new CountAccumulator(arena);
    this.reservedBytes = new GroupWords(arena, 0);
    this.subtotals = new GroupWords(arena, 0);

    sums.add(new PagedObjects<>(arena));
    if (hasSquares) {
      sums.add(new PagedObjects<>(arena));
    }
  }

  /**
   * Returns the variance or standard deviation of more rows than {@code function} needs. As in
   * PostgreSQL, the deviation is the root of the rounded variance, and zero has no fraction.
   */
  static BigDecimal computeVariance(
      AggregateFunction function, long rowCount, BigDecimal sum, BigDecimal squareSum) {
    BigDecimal count = BigDecimal.valueOf(rowCount);
    BigDecimal dividend = squareSum.multiply(count).subtract(sum.multiply(sum));
    if (dividend.signum() == 0) {
      return BigDecimal.ZERO;
    }
    BigDecimal variance =
        NumericRounding.divideNumbers(
            dividend, count.multiply(BigDecimal.valueOf(function.getDegreesOfFreedom(rowCount))));
    return function.isDeviation()
        ? NumericRounding.computeSquareRoot(variance, variance.scale())
        : variance;
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    counts.ensureGroupCount(groupCount);
    reservedBytes.ensureLength(groupCount);
    subtotals.ensureLength(SUBTOTAL_WORD_COUNT * groupCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    counts.clearGroups(groupCount);
    subtotals.resetPrefix(SUBTOTAL_WORD_COUNT * groupCount);
    for (int group = 0; maxReservedBytes > 0 && group < groupCount; group++) {
      if (sums.getFirst().getElement(group) != null) {
        arena.reserveBytes(-sums.size() * reservedBytes.getLong(group));
        reservedBytes.setLong(group, 0);
        for (PagedObjects<BigDecimal> sum : sums) {
          sum.setElement(group, null);
        }
      }
    }
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    counts.countRows(groups);
    if (!hasSquares
        && inputs[0] instanceof BytesVector column
        && column.findDeferredData() instanceof UnpackedNumerics numbers) {
      addUnpackedRows(numbers, groups);
      return;
    }
    BytesVector values = (BytesVector) VectorRows.getValues(inputs[0]);
    int[] indexes = VectorRows.getIndexes(inputs[0]);
    int[] ids = groups.getGroupIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      if (!hasSquares && tryAddToSubtotal(ids[row], values, indexes[row])) {
        continue;
      }
      reserveSums(ids[row], sums.size() * values.getLength(indexes[row]));
      BigDecimal value = Numerics.decodeRow(values, indexes[row]);
      addTerm(0, ids[row], value);
      if (hasSquares) {
        addTerm(1, ids[row], value.multiply(value));
      }
    }
  }

  @Override
  public void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    counts.mergeStates(states, groups);
    int[] ids = groups.getGroupIds();
    for (int sumIndex = 0; sumIndex < sums.size(); sumIndex++) {
      BytesVector values = (BytesVector) VectorRows.getValues(states[1 + sumIndex]);
      int[] indexes = VectorRows.getIndexes(states[1 + sumIndex]);
      for (int row = 0; row < groups.getRowCount(); row++) {
        if (!hasSquares && tryAddToSubtotal(ids[row], values, indexes[row])) {
          continue;
        }
        reserveSums(ids[row], values.getLength(indexes[row]));
        addTerm(sumIndex, ids[row], Numerics.decodeRow(values, indexes[row]));
      }
    }
  }

  @Override
  public void appendStates(int startGroup, int count, FlatVector[] targets) {
    counts.appendStates(startGroup, count, targets);
    for (int sumIndex = 0; sumIndex < sums.size(); sumIndex++) {
      for (int group = startGroup; group < startGroup + count; group++) {
        Numerics.appendNumber(getSum(sumIndex, group), (BytesVector) targets[1 + sumIndex]);
      }
    }
  }

  @Override
  public int limitGroupCount(int startGroup, int count) {
    return limitRowCount(count, sums.size() * maxReservedBytes);
  }

  @Override
  public int prepareResults(int startGroup, int count) {
    return hasSquares ? Math.min(count, COSTLY_RESULT_COUNT) : count;
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    for (int group = startGroup; group < startGroup + count; group++) {
      long rowCount = counts.getCount(group);
      if ((hasSquares ? function.getDegreesOfFreedom(rowCount) : rowCount) <= 0) {
        target.appendNull();
      } else if (!hasSquares && sums.getFirst().getElement(group) == null) {
        appendSubtotal(group, rowCount, (BytesVector) target);
      } else {
        Numerics.appendNumber(
            Numerics.checkRange(computeResult(group, rowCount), Numerics.MAX_DIGIT_COUNT),
            (BytesVector) target);
      }
    }
  }

  private void appendSubtotal(int group, long rowCount, BytesVector target) {
    int scale = loadSubtotal(group);
    if (function == AggregateFunction.AVG) {
      NumericRounding.appendAverage(scratchNumber, scale, rowCount, target);
    } else {
      Numerics.appendUnscaled(scratchNumber, scale, target);
    }
  }

  private BigDecimal computeResult(int group, long rowCount) {
    BigDecimal sum = getSum(0, group);
    if (hasSquares) {
      return computeVariance(function, rowCount, sum, getSum(1, group));
    }
    return function == AggregateFunction.AVG
        ? NumericRounding.divideNumbers(sum, BigDecimal.valueOf(rowCount))
        : sum;
  }

  private void reserveSums(int group, int operandBytes) {
    long byteCount = OBJECT_BYTES + (long) SUM_BYTES_PER_OPERAND_BYTE * operandBytes;
    long addedBytes = byteCount - reservedBytes.getLong(group);
    if (addedBytes > 0) {
      arena.reserveBytes(sums.size() * addedBytes);
      reservedBytes.setLong(group, byteCount);
      maxReservedBytes = Math.max(maxReservedBytes, byteCount);
    }
  }

  private void addTerm(int sumIndex, int group, BigDecimal addend) {
    BigDecimal sum = sums.get(sumIndex).getElement(group);
    sums.get(sumIndex).setElement(group, sum == null ? addend : sum.add(addend));
  }

  private void addUnpackedRows(UnpackedNumerics numbers, GroupAssignment groups) {
    GroupTotals totals = groups.findTotals();
    if (totals != null && numbers.areUniform(MAX_TOTALED_BITS)) {
      usedPaths.recordUse(FastPath.UNPACKED_NUMERIC_TOTALS);
      partSums = totals.sumValues(numbers.lowWords(), 0, partSums);
      for (int part = 0; part < totals.getPartCount(); part++) {
        if (totals.getRowCount(part) > 0) {
          addWords(
              totals.getGroup(part), partSums[part] >> 63, partSums[part], numbers.scales()[0]);
        }
      }
      return;
    }
    usedPaths.recordUse(FastPath.UNPACKED_NUMERIC_TERMS);
    int[] ids = groups.getGroupIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      addWords(ids[row], numbers.highWords()[row], numbers.lowWords()[row], numbers.scales()[row]);
    }
  }

  private void addWords(int group, long high, long low, int scale) {
    term.set(high, low);
    if (!tryAddTerm(group, scale)) {
      term.set(high, low);
      reserveSums(group, Numerics.getEncodedLength(high, low, scale));
      addTerm(0, group, term.toBigDecimal(scale));
    }
  }

  private boolean tryAddToSubtotal(int group, BytesVector values, int row) {
    return tryAddTerm(
        group,
        Numerics.tryLoadNumber(
            values.getData(), values.getOffset(row), values.getOffset(row + 1), term));
  }

  /**
   * Adds and overwrites {@link #term}, without an allocation unless the subtotal overflows. A
   * negative {@code termScale} stands for a value that is too long.
   */
  private boolean tryAddTerm(int group, int termScale) {
    int subtotalScale = loadSubtotal(group);
    if (termScale < 0 || !term.scaleUp(subtotalScale - termScale)) {
      return false;
    }
    if (!scratchNumber.scaleUp(termScale - subtotalScale)
        || !scratchNumber.add(term.getHigh(), term.getLow())) {
      reserveSums(group, 2 * Numerics.MAX_NARROW_BYTES);
      addTerm(0, group, getSubtotal(group));
      scratchNumber.set(term.getHigh(), term.getLow());
    }
    int index = SUBTOTAL_WORD_COUNT * group;
    subtotals.setLong(index, scratchNumber.getHigh());
    subtotals.setLong(index + 1, scratchNumber.getLow());
    subtotals.setLong(index + 2, Math.max(termScale, subtotalScale));
    return true;
  }

  /** Sets {@link #scratchNumber} to the unscaled subtotal, and returns its scale. */
  private int loadSubtotal(int group) {
    int index = SUBTOTAL_WORD_COUNT * group;
    scratchNumber.set(subtotals.getLong(index), subtotals.getLong(index + 1));
    return (int) subtotals.getLong(index + 2);
  }

  private BigDecimal getSubtotal(int group) {
    int scale = loadSubtotal(group);
    return scratchNumber.toBigDecimal(scale);
  }

  private BigDecimal getSum(int sumIndex, int group) {
    BigDecimal sum =
        Objects.requireNonNullElse(sums.get(sumIndex).getElement(group), BigDecimal.ZERO);
    return sumIndex > 0 ? sum : sum.add(getSubtotal(group));
  }
}
