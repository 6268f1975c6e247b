package io.sluice.storage.segment;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.Arrays;

/** Sorts the rows of a segment by time, stably, so that equal times keep their source order. */
final class TimeSorter {
  private static final int MAX_DIGIT_BITS = 11;
  private static final int MAX_INSERTION_SORT_ROW_COUNT = 48;

  /** Times and their row numbers, from {@code start} on. */
  private record Rows(long[] times, int[] numbers, int start) {}

  /** Some bits of the unsigned difference of a time and {@code min}. */
  private record Digit(long min, int shift, int bitCount) {
    int extractDigit(long time) {
      return (int) ((time - min) >>> shift) & ((1 << bitCount) - 1);
    }
  }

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
    // Two passes order the rows by their leading bits, which leaves few of them tied.
    int count = end - start;
    int digitBits =
        Math.min(MAX_DIGIT_BITS, (Integer.SIZE - Integer.numberOfLeadingZeros(count)) / 2 + 2);
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(max - min) - 2 * digitBits);
    try (ScratchBudget budget = new ScratchBudget(parentBudget)) {
      Rows original = new Rows(times, rows, start);
      Rows spare = new Rows(budget.allocateLongs(count), budget.allocateInts(count), 0);
      distributeByDigit(original, count, new Digit(min, shift, digitBits), spare);
      distributeByDigit(spare, count, new Digit(min, shift + digitBits, digitBits), original);
    }
    for (int tieStart = start, next = start + 1; shift > 0 && tieStart < end; next++) {
      if (next == end || (times[next] - min) >>> shift != (times[tieStart] - min) >>> shift) {
        if (next - tieStart > 1) {
          sortRows(times, rows, tieStart, next, parentBudget);
        }
        tieStart = next;
      }
    }
  }

  /** Sorts the {@code rows} that have equal sorted {@code times}, for a source in any order. */
  static void sortTies(long[] times, int[] rows, int start, int end) {
    for (int tieStart = start, next = start + 1; tieStart < end; next++) {
      if (next == end || times[next] != times[tieStart]) {
        if (next - tieStart > 1) {
          Arrays.sort(rows, tieStart, next);
        }
        tieStart = next;
      }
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

  /** One pass of a least-significant-digit radix sort. */
  private static void distributeByDigit(Rows source, int count, Digit digit, Rows target) {
    long[] times = source.times();
    int end = source.start() + count;
    int[] offsets = new int[(1 << digit.bitCount()) + 1];
    offsets[0] = target.start();
    for (int index = source.start(); index < end; index++) {
      offsets[digit.extractDigit(times[index]) + 1]++;
    }
    for (int value = 1; value < offsets.length; value++) {
      offsets[value] += offsets[value - 1];
    }
    for (int index = source.start(); index < end; index++) {
      int position = offsets[digit.extractDigit(times[index])]++;
      target.times()[position] = times[index];
      target.numbers()[position] = source.numbers()[index];
    }
  }
}
