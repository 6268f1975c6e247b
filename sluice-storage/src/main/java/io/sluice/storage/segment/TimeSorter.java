package io.sluice.storage.segment;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.Arrays;

/** Sorts the rows of a segment by time, stably, so that equal times keep their source order. */
final class TimeSorter {
  private static final int DIGIT_BITS = 8;
  private static final int DIGIT_COUNT = 1 << DIGIT_BITS;

  private static final int MAX_INSERTION_SORT_ROW_COUNT = 64;

  private TimeSorter() {}

  /** Returns the words of {@code times}, after giving NULL rows the one that sorts last. */
  static long[] getSortKeys(FlatVector times) {
    long[] keys = ((Int64Vector) times).getValues();
    for (int row = 0; times.mayHaveNulls() && row < times.getRowCount(); row++) {
      keys[row] = times.isNull(row) ? Long.MAX_VALUE : keys[row];
    }
    return keys;
  }

  /** Sorts {@code times[start, end)}, and {@code rows[start, end)} with them. */
  static void sortRows(long[] times, int[] rows, int start, int end, MemoryBudget parentBudget) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    boolean isSorted = true;
    for (int index = start; index < end; index++) {
      isSorted &= times[index] >= max;
      min = Math.min(min, times[index]);
      max = Math.max(max, times[index]);
    }
    if (isSorted) {
      return;
    } else if (end - start <= MAX_INSERTION_SORT_ROW_COUNT) {
      sortByInsertion(times, rows, start, end);
      return;
    }
    try (ScopedBudget budget = new ScopedBudget(parentBudget)) {
      int count = end - start;
      budget.reserve(2L * (Long.BYTES + Integer.BYTES) * count);
      long[] keys = Arrays.copyOfRange(times, start, end);
      int[] values = Arrays.copyOfRange(rows, start, end);
      long[] nextKeys = new long[count];
      int[] nextValues = new int[count];
      int bitCount = Long.SIZE - Long.numberOfLeadingZeros(max - min);
      for (int shift = 0; shift < bitCount; shift += DIGIT_BITS) {
        distributeByDigit(keys, values, min, shift, nextKeys, nextValues);
        long[] spareKeys = keys;
        int[] spareValues = values;
        keys = nextKeys;
        values = nextValues;
        nextKeys = spareKeys;
        nextValues = spareValues;
      }
      System.arraycopy(keys, 0, times, start, count);
      System.arraycopy(values, 0, rows, start, count);
    }
  }

  private static void sortByInsertion(long[] times, int[] rows, int start, int end) {
    for (int next = start + 1; next < end; next++) {
      long time = times[next];
      int row = rows[next];
      int index = next;
      for (; index > start && times[index - 1] > time; index--) {
        times[index] = times[index - 1];
        rows[index] = rows[index - 1];
      }
      times[index] = time;
      rows[index] = row;
    }
  }

  /** One pass of a least-significant-digit radix sort on the unsigned {@code key - min}. */
  private static void distributeByDigit(
      long[] keys, int[] values, long min, int shift, long[] targetKeys, int[] targetValues) {
    int[] offsets = new int[DIGIT_COUNT + 1];
    for (long key : keys) {
      offsets[getDigit(key - min, shift) + 1]++;
    }
    for (int digit = 1; digit < DIGIT_COUNT; digit++) {
      offsets[digit] += offsets[digit - 1];
    }
    for (int index = 0; index < keys.length; index++) {
      int target = offsets[getDigit(keys[index] - min, shift)]++;
      targetKeys[target] = keys[index];
      targetValues[target] = values[index];
    }
  }

  private static int getDigit(long key, int shift) {
    return (int) (key >>> shift) & (DIGIT_COUNT - 1);
  }
}
