package io.sluice.execution.hash;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.RowRuns;
import org.jspecify.annotations.Nullable;

/**
 * An inclusive range of the codes of {@code dictionary}, or of plain integers if that is null. Each
 * member has an offset from 0 to {@code getSize() - 1}.
 *
 * @param step plain integers, such as time buckets, are {@code phase + code * step}
 * @param nullable whether the last offset stands for a plain NULL
 */
record CodeRange(
    @Nullable Dictionary dictionary, long min, long max, long step, long phase, boolean nullable) {
  /** A range up to this size is taken as declared, so that later batches fit in it too. */
  private static final int SMALL_SIZE = 256;

  private static final int MAX_FAST_GROWTH_SIZE = 1 << 15;

  /** Integers beyond this magnitude have no range, which keeps all arithmetic from overflowing. */
  private static final long MAX_MAGNITUDE = 1L << 60;

  /** A larger step is ignored, for the same reason. */
  private static final long MAX_STEP = 1L << 40;

  CodeRange(Dictionary dictionary, long min, long max) {
    this(dictionary, min, max, 1, 0, false);
  }

  static CodeRange coverDictionary(Dictionary dictionary) {
    return new CodeRange(dictionary, 0, dictionary.getEntryCount() - 1);
  }

  /** Returns a range that contains the rows of {@code vector}, or null if there is none. */
  static @Nullable CodeRange computeRange(ColumnVector vector, int rowCount) {
    if (vector instanceof DictionaryVector encoded) {
      Dictionary dictionary = encoded.getDictionary();
      return dictionary.getEntryCount() <= SMALL_SIZE
          ? coverDictionary(dictionary)
          : new CodeRange(dictionary, encoded.getMinCode(), encoded.getMaxCode());
    }
    if (!(vector instanceof Int64Vector longs)) {
      return null;
    }
    long min = longs.getLowerBound();
    long max = longs.getUpperBound();
    long step = longs.getStep() <= MAX_STEP ? longs.getStep() : 1;
    if (!(longs.findDeferredRows() instanceof RowRuns)
        && (step > 1 || Long.compareUnsigned(max - min, SMALL_SIZE) >= 0)) {

      long[] values = longs.getValues();
      if (longs.mayHaveNulls()) {
        boolean[] nulls = longs.getNulls();
        min = ~RowKernels.findGreatestUnflagged(values, nulls, rowCount, -1);
        max = RowKernels.findGreatestUnflagged(values, nulls, rowCount, 0);
      } else {
        min = ~RowKernels.findGreatest(values, 0, rowCount, -1);
        max = RowKernels.findGreatest(values, 0, rowCount, 0);
      }
    }
    return min > max || min < -MAX_MAGNITUDE || max > MAX_MAGNITUDE
        ? null
        : new CodeRange(
            null,
            Math.floorDiv(min, step),
            Math.floorDiv(max, step),
            step,
            Math.floorMod(min, step),
            longs.mayHaveNulls());
  }

  long getSize() {
    return max - min + (nullable ? 2 : 1);
  }

  /** Returns whether a code has the same meaning in both ranges. */
  boolean sharesCodes(CodeRange other) {
    return (dictionary == null
            ? other.dictionary == null
            : dictionary.sharesCodes(other.dictionary))
        && step == other.step
        && phase == other.phase;
  }

  boolean containsRange(CodeRange other) {
    return sharesCodes(other)
        && min <= other.min
        && max >= other.max
        && (nullable || !other.nullable);
  }

  /** Returns by how much a side should move, so that repeated widening is amortized. */
  long getGrowthMargin() {
    return getSize() * (getSize() < MAX_FAST_GROWTH_SIZE ? 3 : 1);
  }

  /**
   * Returns a range that contains this one and {@code other}, which shares its codes. A side that
   * moves does so by {@code margin} or more.
   */
  CodeRange widenRange(CodeRange other, long margin) {
    long lowest = dictionary == null ? -MAX_MAGNITUDE : 0;
    long highest =
        dictionary == null || dictionary.isGrowing()
            ? MAX_MAGNITUDE
            : dictionary.getEntryCount() - 1;
    return new CodeRange(
        dictionary,
        other.min < min ? Math.max(lowest, Math.min(other.min, min - margin)) : min,
        other.max > max ? Math.min(highest, Math.max(other.max, max + margin)) : max,
        step,
        phase,
        nullable || other.nullable);
  }

  /** Writes each row's entry in {@code outerSlots} times the size, plus its offset. */
  void combineOffsets(ColumnVector vector, int rowCount, int[] outerSlots, int[] slots) {
    int size = (int) getSize();
    if (vector instanceof DictionaryVector encoded) {
      int base = (int) min;
      int[] codes = encoded.getCodes();
      for (int row = 0; row < rowCount; row++) {
        slots[row] = outerSlots[row] * size + codes[row] - base;
      }
      return;
    }
    Int64Vector longs = (Int64Vector) vector;
    long firstValue = phase + min * step;
    if (longs.findDeferredRows() instanceof RowRuns runs) {
      for (int start = 0; start < rowCount; start = runs.getRunEnd(start)) {
        int offset = (int) ((runs.readRow(start) - firstValue) / step);
        for (int row = start, end = runs.getRunEnd(start); row < end; row++) {
          slots[row] = outerSlots[row] * size + offset;
        }
      }
      return;
    }
    long[] values = longs.getValues();
    int shift = Long.numberOfTrailingZeros(step);
    int inverse = invertOddNumber((int) (step >> shift));
    if (longs.mayHaveNulls()) {
      boolean[] nulls = longs.getNulls();
      for (int row = 0; row < rowCount; row++) {
        int offset = (int) ((values[row] - firstValue) >> shift) * inverse;
        slots[row] = outerSlots[row] * size + offset + (nulls[row] ? 1 : 0) * (size - 1 - offset);
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        slots[row] = outerSlots[row] * size + (int) ((values[row] - firstValue) >> shift) * inverse;
      }
    }
  }

  /** Replaces the content of {@code target} with the members that have {@code offsets}. */
  void decodeOffsets(int[] offsets, int count, ColumnVector target) {
    if (dictionary != null) {
      DictionaryVector encoded = (DictionaryVector) target;
      int[] codes = encoded.resetRows(dictionary.getLatestVersion(), count);
      for (int index = 0; index < count; index++) {
        codes[index] = offsets[index] + (int) min;
      }
      encoded.setCodeBounds((int) min, (int) Math.min(max, encoded.getMaxCode()));
      return;
    }
    Int64Vector longs = (Int64Vector) target;
    long[] values = longs.resetRows(count);
    for (int index = 0; index < count; index++) {
      values[index] = phase + (offsets[index] + min) * step;
    }
    for (int index = 0; nullable && index < count; index++) {
      if (offsets[index] + min > max) {
        longs.setNull(index);
      }
    }
    longs.setBounds(phase + min * step, phase + max * step);
    longs.setStep(step);
  }

  /** Returns the inverse modulo 2^32, by which exact division is a multiplication. */
  private static int invertOddNumber(int number) {
    int inverse = number;
    // Each Newton step doubles the correct bits, of which there are three at first.
    for (int bitCount = 3; bitCount < Integer.SIZE; bitCount *= 2) {
      inverse *= 2 - number * inverse;
    }
    return inverse;
  }
}
