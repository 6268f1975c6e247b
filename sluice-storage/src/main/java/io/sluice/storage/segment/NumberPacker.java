package io.sluice.storage.segment;

import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.PackedRows;
import org.jspecify.annotations.Nullable;

/** Encodes 64-bit values as a {@link PackedColumn} where their range allows it. */
final class NumberPacker {
  /** One code above the largest stays free for NULL. */
  private static final long MAX_VALUE_CODE = Integer.MAX_VALUE - 1;

  /** Up to this magnitude, arithmetic on doubles that hold integers is exact. */
  static final long MAX_EXACT_INTEGER = 1L << 51;

  private static final int SAMPLE_ROW_COUNT = 64;

  private final long[] values;
  private final boolean @Nullable [] nulls;
  private final int start;
  private final int end;
  private final int[] codes;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;

  /** Prepares rows {@code [start, end)} of {@code source}, with {@code codes} as scratch space. */
  NumberPacker(Int64Vector source, int start, int end, int[] codes) {
    this.values = source.getValues();
    this.start = start;
    this.end = end;
    this.codes = codes;
    this.nulls =
        source.mayHaveNulls() && fillNullRows(source.getNulls()) ? source.getNulls() : null;
    measureRange();
  }

  /**
   * Returns the greatest common divisor, with one division if that is the positive {@code divisor}.
   */
  static long computeCommonDivisor(long value, long divisor) {
    long result = divisor;
    for (long remainder = value % divisor; remainder != 0; ) {
      long next = result % remainder;
      result = remainder;
      remainder = next;
    }
    return result;
  }

  boolean isSorted() {
    int row = start + 1;
    while (row < end && values[row - 1] <= values[row]) {
      row++;
    }
    return row >= end && nulls == null;
  }

  /** Packs integers as multiples of their common step, or returns null if they are too wide. */
  @Nullable PackedColumn packIntegers() {
    long range = max - min < 0 ? Long.MAX_VALUE : max - min;
    long step = range > 0xFF && range < MAX_EXACT_INTEGER ? findSampleStep() : 1;
    if (step > 1 && range / step <= MAX_VALUE_CODE && computeStepCodes(step)) {
      return createColumn(min, step, (int) (range / step), false);
    } else if (range > MAX_VALUE_CODE) {
      return null;
    }
    for (int row = start; row < end; row++) {
      codes[row - start] = (int) (values[row] - min);
    }
    return createColumn(min, 1, (int) range, false);
  }

  /** Packs doubles that are short decimal numbers, or returns null if any is not. */
  @Nullable PackedColumn packDoubles() {
    for (long divisor = 1; divisor <= PackedRows.MAX_DIVISOR; divisor *= 10) {
      if (measureDigits((double) divisor)) {
        if (max - min > MAX_VALUE_CODE) {
          return null;
        }
        for (int row = start; row < end; row++) {
          codes[row - start] = (int) (getDigits(row, (double) divisor) - min);
        }
        return createColumn(min, divisor, (int) (max - min), true);
      }
    }
    return null;
  }

  /** Gives NULL rows a neighbor's value, so that no loop need test them; false if there is none. */
  private boolean fillNullRows(boolean[] nullFlags) {
    int firstValueRow = start;
    while (firstValueRow < end && nullFlags[firstValueRow]) {
      firstValueRow++;
    }
    long previous = firstValueRow < end ? values[firstValueRow] : 0;
    boolean hasNulls = false;
    for (int row = start; row < end; row++) {
      hasNulls |= nullFlags[row];
      previous = nullFlags[row] ? previous : values[row];
      values[row] = previous;
    }
    return hasNulls;
  }

  private void measureRange() {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int row = start; row < end; row++) {
      low = Math.min(low, values[row]);
      high = Math.max(high, values[row]);
    }
    min = low;
    max = high;
  }

  /** Returns whether all doubles are integers over {@code divisor}, and measures those if so. */
  private boolean measureDigits(double divisor) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int row = start; row < end; row++) {
      long digits = getDigits(row, divisor);
      if (Double.doubleToRawLongBits((double) digits / divisor) != values[row]) {
        return false;
      }
      low = Math.min(low, digits);
      high = Math.max(high, digits);
    }
    min = low;
    max = high;
    return low > -MAX_EXACT_INTEGER && high < MAX_EXACT_INTEGER;
  }

  private long getDigits(int row, double divisor) {
    return (long) Math.rint(Double.longBitsToDouble(values[row]) * divisor);
  }

  private long findSampleStep() {
    long step = max - min;
    int stride = Math.max(1, (end - start) / SAMPLE_ROW_COUNT);
    for (int row = start; row < end && step > 1; row += stride) {
      step = computeCommonDivisor(values[row] - min, step);
    }
    return step;
  }

  /** Divides by {@code step} through its reciprocal, and returns whether every row is exact. */
  private boolean computeStepCodes(long step) {
    double reciprocal = 1 / (double) step;
    long errors = 0;
    for (int row = start; row < end; row++) {
      long offset = values[row] - min;
      int code = (int) ((double) offset * reciprocal + 0.5);
      codes[row - start] = code;
      errors |= offset - code * step;
    }
    return errors == 0;
  }

  private PackedColumn createColumn(long base, long step, int maxValueCode, boolean isDouble) {
    int maxCode = maxValueCode + (nulls == null ? 0 : 1);
    for (int row = start; nulls != null && row < end; row++) {
      codes[row - start] = nulls[row] ? maxCode : codes[row - start];
    }
    CodeArray packed = new CodeArray(codes, end - start, maxCode);
    long[] blockSums = SummedCodes.sumBlocks(codes, end - start, base, step, isDouble);
    return new PackedColumn(
        packed, blockSums, base, step, maxValueCode, isDouble, !isDouble && isSorted());
  }
}
