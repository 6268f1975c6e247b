package io.sluice.execution.aggregate.dense;

import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.NE;

import io.sluice.columnar.VectorRows;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The row loops of a {@link DenseTable}. Each is a method of its own, so that all statements share
 * its compiled code. Below 256 bits, only the scalar tails of the explicit vector loops run.
 */
final class DenseKernels {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> HALF_INTS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(Math.max(64, LONGS.vectorBitSize() / 2)));

  private static final boolean IS_ENABLED = LONGS.vectorBitSize() >= 256;
  private static final int LANES = LONGS.length();
  private static final int[] IDENTITY = VectorRows.getIdentity();

  private DenseKernels() {}

  static void addConstant(long[] words, int[] slots, int rowCount, long increment) {
    for (int row = 0; row < rowCount; row++) {
      words[slots[row]] += increment;
    }
  }

  /** Multiplying here costs less than writing and reading an array of increments. */
  static void addCodes(
      long[] words, int[] slots, int rowCount, int[] codes, long factor, long constant) {
    for (int row = 0; row < rowCount; row++) {
      words[slots[row]] += constant + codes[row] * factor;
    }
  }

  static void addIncrements(long[] words, int[] slots, int rowCount, long[] increments) {
    for (int row = 0; row < rowCount; row++) {
      words[slots[row]] += increments[row];
    }
  }

  /**
   * Returns the OR of the updated words, which takes a third longer than {@link #addIncrements}.
   */
  static long addAndCombineWords(long[] words, int[] slots, int rowCount, long[] increments) {
    long bits = 0;
    for (int row = 0; row < rowCount; row++) {
      long word = words[slots[row]] + increments[row];
      words[slots[row]] = word;
      bits |= word;
    }
    return bits;
  }

  /** Returns the OR of the first {@code count} words. */
  static long combineWords(long[] words, int count) {
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits |= words[index];
    }
    return bits;
  }

  /** Sets the int of each listed row's slot to 1. */
  static void markSlots(int[] values, int[] slots, int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      values[slots[rows[index]]] = 1;
    }
  }

  /** Sets the word of each listed row's slot to 1. */
  static void markSlots(long[] words, int[] slots, int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      words[slots[rows[index]]] = 1;
    }
  }

  /** Raises the word of each row's slot to {@code base + code * step}. */
  static void keepGreatest(
      long[] words,
      int[] slots,
      int rowCount,
      int[] codes,
      long base,
      long step,
      boolean isPredictable) {
    for (int row = 0; row < rowCount; row++) {
      raiseWord(words, slots[row], base + codes[row] * step, isPredictable);
    }
  }

  /** Raises the word of each listed row's slot to {@code value ^ complement}. */
  static void keepGreatest(
      long[] words,
      int[] slots,
      int[] rows,
      int count,
      long[] values,
      long complement,
      boolean isPredictable) {
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      raiseWord(words, slots[row], values[row] ^ complement, isPredictable);
    }
  }

  /** Raises the word of each listed row's slot to {@code base + code * step}. */
  static void keepGreatest(
      long[] words,
      int[] slots,
      int[] rows,
      int count,
      int[] codes,
      long base,
      long step,
      boolean isPredictable) {
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      raiseWord(words, slots[row], base + codes[row] * step, isPredictable);
    }
  }

  /** Raises the int of each listed row's slot to the wrapping {@code base + code * step}. */
  static void keepGreatest(
      int[] values, int[] slots, int[] rows, int count, int[] codes, int base, int step) {
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      values[slots[row]] = Math.max(values[slots[row]], base + codes[row] * step);
    }
  }

  /** Returns the least of the words of the slots whose weight word is not 0. */
  static long findLeastUsedWord(long[] words, long[] weightWords, int slotCount) {
    long least = Long.MAX_VALUE;
    int slot = 0;
    if (IS_ENABLED) {
      LongVector minima = LongVector.broadcast(LONGS, Long.MAX_VALUE);
      for (; slot <= slotCount - LANES; slot += LANES) {
        VectorMask<Long> isUnused = LongVector.fromArray(LONGS, weightWords, slot).eq(0);
        minima =
            minima.min(LongVector.fromArray(LONGS, words, slot).blend(Long.MAX_VALUE, isUnused));
      }
      least = minima.reduceLanes(VectorOperators.MIN);
    }
    for (; slot < slotCount; slot++) {
      least = weightWords[slot] == 0 ? least : Math.min(least, words[slot]);
    }
    return least;
  }

  /** Lists the rows whose code is above {@code bound}, or below it if {@code complement} is -1. */
  static int listRowsBeyondCode(int[] codes, int rowCount, int bound, int complement, int[] rows) {
    int limit = bound ^ complement;
    int count = 0;
    int row = 0;
    for (int end = IS_ENABLED ? INTS.loopBound(rowCount) : 0; row < end; row += INTS.length()) {
      VectorMask<Integer> isBeyond =
          IntVector.fromArray(INTS, codes, row)
              .lanewise(VectorOperators.XOR, complement)
              .compare(VectorOperators.GT, limit);
      IntVector.fromArray(INTS, IDENTITY, row).compress(isBeyond).intoArray(rows, count);
      count += isBeyond.trueCount();
    }
    for (; row < rowCount; row++) {
      rows[count] = row;
      count += (codes[row] ^ complement) > limit ? 1 : 0;
    }
    return count;
  }

  static void countRows(int[] counts, int[] slots, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      counts[slots[row]]++;
    }
  }

  /** With a predicted branch, a row does not wait for the previous one of its slot. */
  private static void raiseWord(long[] words, int slot, long value, boolean isPredictable) {
    if (!isPredictable) {
      words[slot] = Math.max(words[slot], value);
    } else if (value > words[slot]) {
      words[slot] = value;
    }
  }

  /**
   * Makes {@code flags[index]} negative unless slot {@code startSlot + index} has {@code
   * emptyWord}.
   */
  static void flagUsedSlots(long[] words, long emptyWord, int startSlot, int count, int[] flags) {
    int index = 0;
    for (; IS_ENABLED && index <= count - LANES; index += LANES) {
      VectorMask<Integer> isUsed =
          LongVector.fromArray(LONGS, words, startSlot + index)
              .compare(NE, emptyWord)
              .cast(HALF_INTS);
      IntVector.fromArray(HALF_INTS, flags, index).blend(-1, isUsed).intoArray(flags, index);
    }
    for (; index < count; index++) {
      flags[index] |= words[startSlot + index] == emptyWord ? 0 : -1;
    }
  }

  /** The same for ints. C2 does not vectorize two arrays of one type at different offsets. */
  static void flagUsedSlots(int[] values, int emptyValue, int startSlot, int count, int[] flags) {
    int index = 0;
    for (int end = IS_ENABLED ? INTS.loopBound(count) : 0; index < end; index += INTS.length()) {
      IntVector.fromArray(INTS, flags, index)
          .blend(-1, IntVector.fromArray(INTS, values, startSlot + index).compare(NE, emptyValue))
          .intoArray(flags, index);
    }
    for (; index < count; index++) {
      flags[index] |= values[startSlot + index] == emptyValue ? 0 : -1;
    }
  }

  /**
   * Appends the slots in {@code [startSlot, endSlot)} whose word is not 0 to the first {@code
   * listedCount} of {@code slots}, which has room for the whole range. Returns the new count.
   */
  static int listUsedSlots(long[] words, int startSlot, int endSlot, int[] slots, int listedCount) {
    int count = listedCount;
    int slot = startSlot;
    for (; IS_ENABLED && slot <= endSlot - LANES; slot += LANES) {
      VectorMask<Integer> isUsed =
          LongVector.fromArray(LONGS, words, slot).compare(NE, 0).cast(HALF_INTS);
      IntVector.fromArray(HALF_INTS, IDENTITY, 0)
          .add(slot)
          .compress(isUsed)
          .intoArray(slots, count);
      count += isUsed.trueCount();
    }
    for (; slot < endSlot; slot++) {
      slots[count] = slot;
      count += (int) ((words[slot] | -words[slot]) >>> 63);
    }
    return count;
  }

  static void gatherWords(long[] words, int[] slots, int count, long[] target) {
    for (int index = 0; index < count; index++) {

      target[index] = words[slots[index]];
    }
  }

  static void extractValues(FieldLayout.Field field, long[] words, int count) {
    for (int index = 0; index < count; index++) {
      words[index] = field.extractValue(words[index]);
    }
  }

  static boolean hasFewRuns(int[] slots, int rowCount, int maxRunCount) {
    int runCount = 1;
    for (int row = 1; row < rowCount && runCount <= maxRunCount; row++) {
      runCount += slots[row] == slots[row - 1] ? 0 : 1;
    }
    return runCount <= maxRunCount;
  }

  static void addProducts(long[] addends, int[] codes, long factor, int rowCount, long[] target) {
    int shift = Long.numberOfTrailingZeros(factor);
    int row = 0;
    for (int end = IS_ENABLED && factor == 1L << shift ? rowCount - LANES : -1;
        row <= end;
        row += LANES) {
      ((LongVector) IntVector.fromArray(HALF_INTS, codes, row).convertShape(I2L, LONGS, 0))
          .lanewise(VectorOperators.LSHL, shift)
          .add(LongVector.fromArray(LONGS, addends, row))
          .intoArray(target, row);
    }
    for (; row < rowCount; row++) {
      target[row] = addends[row] + codes[row] * factor;
    }
  }

  static void addShifted(long[] addends, long[] values, int shift, int rowCount, long[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] = addends[row] + (values[row] << shift);
    }
  }

  static void flipBits(long[] values, long bits, int rowCount, long[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] = values[row] ^ bits;
    }
  }

  static void applyMask(int[] codes, int[] mask, int rowCount, int[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] = codes[row] & mask[row];
    }
  }

  static void applyMask(long[] values, int[] mask, int rowCount, long[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] = values[row] & mask[row];
    }
  }

  static void clearMaskedRows(int[] mask, int rowCount, int[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] &= ~mask[row];
    }
  }

  static void negateFlags(int[] codes, int rowCount, int base, int step, int[] mask) {
    for (int row = 0; row < rowCount; row++) {
      mask[row] = codes[row] * -step - base;
    }
  }

  static void negateFlags(long[] flags, int rowCount, int[] mask) {
    for (int row = 0; row < rowCount; row++) {
      mask[row] = -(int) flags[row];
    }
  }

  static void excludeNulls(boolean[] nullEntries, int[] codes, int rowCount, int[] mask) {
    for (int row = 0; row < rowCount; row++) {
      mask[row] &= nullEntries[codes[row]] ? 0 : -1;
    }
  }
}
