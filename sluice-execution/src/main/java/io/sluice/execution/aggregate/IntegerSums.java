package io.sluice.execution.aggregate;

import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.execution.hash.RowKernels;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.StateArena;
import java.math.BigInteger;

/**
 * An exact integer sum and a row count per group.
 *
 * <p>A sum is {@code carry * 2^64 + word}, with a signed 64-bit word and a signed 128-bit carry, so
 * no intermediate sum overflows. Carries take memory only once a word overflows.
 */
final class IntegerSums {
  /** The columns of a state: the count, the word, and the carry's low and high halves. */
  static final int WIDE_STATE_COLUMN_COUNT = 4;

  /** The carry of 64-bit inputs fits in its low half. */
  static final int NARROW_STATE_COLUMN_COUNT = 3;

  /** Pairs of word and count. */
  private final GroupWords words;

  /** Pairs of low and high half. */
  private final GroupWords carries;

  private int groupCount;
  private boolean hasCarries;

  IntegerSums(StateArena arena) {
    this.words = new GroupWords(arena, 0);
    this.carries = new GroupWords(arena, 0);
  }

  void ensureGroupCount(int count) {
    groupCount = Math.max(groupCount, count);
    words.ensureLength(2 * count);
    carries.ensureLength(hasCarries ? 2 * count : 0);
  }

  void clearGroups(int count) {
    words.resetPrefix(2 * count);
    carries.resetPrefix(2 * count);
  }

  void addValues(long[] values, GroupAssignment groups) {
    if (groups.hasRuns()) {
      for (int run = 0; run < groups.getRunCount(); run++) {
        addRange(values, groups.getRunStart(run), groups.getRunEnd(run), groups.getRunGroup(run));
      }
      return;
    }
    int[] ids = groups.getGroupIds();
    int rowCount = groups.getRowCount();
    long[] flat = words.findFlatArray();
    int row = flat == null ? 0 : addUntilOverflow(flat, values, ids, rowCount);
    for (; row < rowCount; row++) {
      addWord(ids[row], values[row], 1);
    }
  }

  /** Adds the carries of 128-bit values, whose low words went to {@link #addValues}. */
  void addHighWords(long[] highWords, long[] lowWords, GroupAssignment groups) {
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
    for (int row = 0, rowCount = groups.getRowCount(); row < rowCount; row++) {
      addWord(ids[row], sums[row], counts[row]);
      long low = lowCarries[row];
      long high = columnCount == WIDE_STATE_COLUMN_COUNT ? states[firstColumn + 3][row] : low >> 63;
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

  /** Returns the first row that was not added. The loop has no call, which keeps it tight. */
  private static int addUntilOverflow(long[] flat, long[] values, int[] ids, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int index = 2 * ids[row];
      long word = flat[index];
      long sum = word + values[row];
      if (((word ^ sum) & (values[row] ^ sum)) < 0) {
        return row;
      }
      flat[index] = sum;
      flat[index + 1]++;
    }
    return rowCount;
  }

  /** Sums the upper halves beside the wrapping total, from which the exact total follows. */
  private void addRange(long[] values, int startRow, int endRow, int group) {
    long wrappedSum = RowKernels.sumValues(values, startRow, endRow, 0);
    long upperSum = RowKernels.sumValues(values, startRow, endRow, 32);
    addWord(group, wrappedSum, endRow - startRow);
    long carry = (upperSum - (wrappedSum >> 32) + (1L << 31)) >> 32;
    if (carry != 0) {
      addCarry(group, carry >> 63, carry);
    }
  }

  private void addWord(int group, long value, long count) {
    long word = words.getLong(2 * group);
    long sum = word + value;
    words.setLong(2 * group, sum);
    words.addLong(2 * group + 1, count);
    if (((word ^ sum) & (value ^ sum)) < 0) {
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
