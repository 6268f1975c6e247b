package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.aggregate.grouping.GroupTotals;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.StateArena;
import io.sluice.function.aggregate.StateLayouts;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * An exact integer sum and a row count per group.
 *
 * <p>A sum is {@code carry * 2^64 + word}, with a signed 64-bit word and a signed 128-bit carry, so
 * no intermediate sum overflows. Carries take memory only once a word overflows.
 */
final class IntegerSums {

  private static final double MAX_SAFE_MAGNITUDE = 0x1p62;

  /** Pairs of word and count. */
  private final GroupWords words;

  /** Pairs of low and high half. */
  private final GroupWords carries;

  private final boolean countsRows;
  private int groupCount;

  /** The groups below this one have a count above 0. */
  private int countedGroupEnd;

  private boolean hasCarries;

  /** A bound on the sum of the magnitudes of all values, and so on that of any word. */
  private double totalMagnitude;

  private long[] partSums = {};
  private long[] upperSums = {};

  /** Without {@code countsRows}, a count only tells whether the group has any row. */
  IntegerSums(boolean countsRows, StateArena arena) {
    this.countsRows = countsRows;
    this.words = new GroupWords(arena, 0);
    this.carries = new GroupWords(arena, 0);
  }

  void ensureGroupCount(int count) {
    groupCount = Math.max(groupCount, count);
    words.ensureLength(2 * count);
    carries.ensureLength(hasCarries ? 2 * count : 0);
  }

  void clearGroups(int count) {
    countedGroupEnd = 0;
    words.resetPrefix(2 * count);
    carries.resetPrefix(2 * count);
  }

  void addValues(Int64Vector vector, GroupAssignment groups) {
    if (!vector.hasBounds()) {
      addValues(vector.getValues(), groups);
      return;
    }
    double maxMagnitude =
        Math.max(-(double) vector.getLowerBound(), (double) vector.getUpperBound());
    addValues(vector, maxMagnitude, groups);
  }

  void addValues(long[] values, GroupAssignment groups) {
    addValues(new Int64Vector(values), findMaxMagnitude(values, groups.getRowCount()), groups);
  }

  private void addValues(Int64Vector vector, double maxMagnitude, GroupAssignment groups) {
    int rowCount = groups.getRowCount();
    double batchMagnitude = maxMagnitude * rowCount;
    totalMagnitude += batchMagnitude;
    for (int end = countsRows ? 0 : groups.findPresentGroupEnd(countedGroupEnd);
        countedGroupEnd < end;
        countedGroupEnd++) {
      words.setLong(2 * countedGroupEnd + 1, 1);
    }
    GroupTotals totals = groups.findTotals();
    if (totals != null) {
      addTotals(vector, totals, batchMagnitude > MAX_SAFE_MAGNITUDE);
      return;
    }
    long[] values = vector.getValues();
    int[] ids = groups.getGroupIds();
    long[] flat = totalMagnitude <= MAX_SAFE_MAGNITUDE ? words.findFlatArray() : null;
    if (flat != null && countedGroupEnd >= groups.getGroupLimit()) {
      for (int row = 0; row < rowCount; row++) {
        flat[2 * ids[row]] += values[row];
      }
    } else if (flat != null) {
      for (int row = 0; row < rowCount; row++) {
        flat[2 * ids[row]] += values[row];
        flat[2 * ids[row] + 1]++;
      }
    } else {
      for (int row = addUntilOverflow(values, ids, rowCount); row < rowCount; row++) {
        addWord(ids[row], values[row], 1);
      }
    }
  }

  /** Returns the first row that was not added. */
  private int addUntilOverflow(long[] values, int[] ids, int rowCount) {
    long[] flat = words.findFlatArray();
    int row = 0;
    for (; flat != null && row < rowCount; row++) {
      long word = flat[2 * ids[row]];
      long sum = word + values[row];
      if (hasOverflowed(word, values[row], sum)) {
        break;
      }
      flat[2 * ids[row]] = sum;
      flat[2 * ids[row] + 1]++;
    }
    return row;
  }

  private static boolean hasOverflowed(long word, long value, long sum) {
    return ((word ^ sum) & (value ^ sum)) < 0;
  }

  /** Adds 128-bit values. */
  void addWideValues(long[] highWords, long[] lowWords, GroupAssignment groups) {
    addValues(lowWords, groups);
    for (int row = 0, rowCount = groups.getRowCount(); row < rowCount; row++) {
      long carry = highWords[row] + (lowWords[row] >>> 63);
      if (carry != 0) {
        addCarry(groups.getGroupIds()[row], carry >> 63, carry);
      }
    }
  }

  /** Merges the {@code columnCount} state columns that start at {@code firstColumn}. */
  void mergeStates(long[][] states, int firstColumn, int columnCount, GroupAssignment groups) {
    int[] ids = groups.getGroupIds();

    long[] counts = states[firstColumn];
    long[] sums = states[firstColumn + 1];
    long[] lowCarries = states[firstColumn + 2];
    int stateCount = groups.getRowCount();
    totalMagnitude += findMaxMagnitude(sums, stateCount) * stateCount;
    long[] flat = words.findFlatArray();
    if (flat != null
        && totalMagnitude <= MAX_SAFE_MAGNITUDE
        && columnCount == StateLayouts.NARROW_SUM_COLUMN_COUNT
        && findMaxMagnitude(lowCarries, stateCount) == 0) {
      for (int row = 0; row < stateCount; row++) {
        flat[2 * ids[row]] += sums[row];
        flat[2 * ids[row] + 1] += counts[row];
      }
      return;
    }
    for (int row = 0; row < stateCount; row++) {
      addWord(ids[row], sums[row], counts[row]);
      long low = lowCarries[row];
      long high =
          columnCount == StateLayouts.WIDE_SUM_COLUMN_COUNT
              ? states[firstColumn + 3][row]
              : low >> 63;
      if ((low | high) != 0) {
        addCarry(ids[row], high, low);
      }
    }
  }

  /** Appends state column {@code column} of the groups. */
  void appendStateColumn(int column, int startGroup, int count, Int64Vector target) {
    int firstRow = target.extendRows(count);
    long[] values = target.getValues();
    GroupWords source = column < 2 ? words : carries;
    int offset = column == 0 || column == 3 ? 1 : 0;
    boolean present = column < 2 || hasCarries;
    for (int index = 0; index < count; index++) {
      values[firstRow + index] = present ? source.getLong(2 * (startGroup + index) + offset) : 0;
    }
  }

  /** Returns the pairs of word and count, if they are the whole state and are in one array. */
  long @Nullable [] findPlainWords() {
    return hasCarries ? null : words.findFlatArray();
  }

  long getCount(int group) {
    return words.getLong(2 * group + 1);
  }

  /** Returns whether {@link #getWord} is the whole sum. */
  boolean fitsInLong(int group) {
    return !hasCarries || (carries.getLong(2 * group) | carries.getLong(2 * group + 1)) == 0;
  }

  long getWord(int group) {
    return words.getLong(2 * group);
  }

  BigInteger getSum(int group) {
    BigInteger word = BigInteger.valueOf(getWord(group));
    if (fitsInLong(group)) {
      return word;
    }
    MutableInt128 carry = new MutableInt128();
    carry.set(carries.getLong(2 * group + 1), carries.getLong(2 * group));
    return carry.toBigDecimal(0).unscaledValue().shiftLeft(Long.SIZE).add(word);
  }

  private static double findMaxMagnitude(long[] values, int count) {
    return Math.max(
        -(double) ~RowKernels.findGreatest(values, 0, count, -1),
        (double) RowKernels.findGreatest(values, 0, count, 0));
  }

  /** If a total may wrap, the sum of its values' upper halves tells by how much. */
  private void addTotals(Int64Vector vector, GroupTotals totals, boolean mayWrap) {
    partSums = totals.sumValues(vector, partSums);
    upperSums = mayWrap ? totals.sumValues(vector.getValues(), 32, upperSums) : upperSums;
    for (int part = 0; part < totals.getPartCount(); part++) {
      addWord(totals.getGroup(part), partSums[part], totals.getRowCount(part));
      long carry = mayWrap ? (upperSums[part] - (partSums[part] >> 32) + (1L << 31)) >> 32 : 0;
      if (carry != 0) {
        addCarry(totals.getGroup(part), carry >> 63, carry);
      }
    }
  }

  private void addWord(int group, long value, long count) {
    long word = words.getLong(2 * group);
    long sum = word + value;
    words.setLong(2 * group, sum);
    words.addLong(2 * group + 1, count);
    if (hasOverflowed(word, value, sum)) {
      addCarry(group, value >> 63, value >> 63 | 1);
    }
  }

  private void addCarry(int group, long high, long low) {
    hasCarries = true;
    carries.ensureLength(2 * groupCount);
    carries.addLong(2 * group + 1, high + MutableInt128.getCarry(carries.getLong(2 * group), low));
    carries.addLong(2 * group, low);
  }
}
