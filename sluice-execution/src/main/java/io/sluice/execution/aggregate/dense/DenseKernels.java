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
  private static final int SLOTS_PER_MASKED_PASS = 4;

  /** Up to this many slots, {@link #addMaskedIncrements} is faster than one scalar pass. */
  static final int MAX_MASKED_SLOT_COUNT = IS_ENABLED ? LANES : 0;

  private DenseKernels() {}

  /** Returns the OR of the updated words. */
  static long addConstant(long[] words, int[] slots, int rowCount, long increment) {
    long bits = 0;
    for (int row = 0; row < rowCount; row++) {
      long word = words[slots[row]] + increment;
      words[slots[row]] = word;
      bits |= word;
    }
    return bits;
  }

  /** Returns the OR of the updated words. */
  static long addIncrements(
      long[] words, int[] slots, int startRow, int endRow, long[] increments) {
    long bits = 0;
    for (int row = startRow; row < endRow; row++) {
      long word = words[slots[row]] + increments[row];
      words[slots[row]] = word;
      bits |= word;
    }
    return bits;
  }

  /** Sums each slot's increments in a vector register, under a mask of its rows. */
  static void addMaskedIncrements(
      long[] words, int slotCount, int[] slots, int rowCount, long[] increments) {
    int endRow = LONGS.loopBound(rowCount);
    for (int slot = 0; slot < slotCount; slot += SLOTS_PER_MASKED_PASS) {
      addToFourSlots(words, slot, slotCount - 1, slots, endRow, increments);
    }
    addIncrements(words, slots, endRow, rowCount, increments);
  }

  /** A slot after {@code lastSlot} has no rows, so its sum of 0 may go anywhere. */
  private static void addToFourSlots(
      long[] words, int firstSlot, int lastSlot, int[] slots, int endRow, long[] increments) {
    LongVector first = LongVector.zero(LONGS);
    LongVector second = first;
    LongVector third = first;
    LongVector fourth = first;
    for (int row = 0; row < endRow; row += LANES) {
      LongVector keys =
          (LongVector) IntVector.fromArray(HALF_INTS, slots, row).convertShape(I2L, LONGS, 0);
      LongVector addends = LongVector.fromArray(LONGS, increments, row);
      first = first.add(addends, keys.eq(firstSlot));
      second = second.add(addends, keys.eq(firstSlot + 1L));
      third = third.add(addends, keys.eq(firstSlot + 2L));
      fourth = fourth.add(addends, keys.eq(firstSlot + 3L));
    }
    long firstSum = first.reduceLanes(VectorOperators.ADD);
    long secondSum = second.reduceLanes(VectorOperators.ADD);
    long thirdSum = third.reduceLanes(VectorOperators.ADD);
    long fourthSum = fourth.reduceLanes(VectorOperators.ADD);
    words[firstSlot] += firstSum;
    words[Math.min(firstSlot + 1, lastSlot)] += secondSum;
    words[Math.min(firstSlot + 2, lastSlot)] += thirdSum;
    words[Math.min(firstSlot + 3, lastSlot)] += fourthSum;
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

  /** With a predicted branch, a row does not wait for the previous one of its slot. */
  private static void raiseWord(long[] words, int slot, long value, boolean isPredictable) {
    if (!isPredictable) {
      words[slot] = Math.max(words[slot], value);
    } else if (value > words[slot]) {
      words[slot] = value;
    }
  }

  /**
   * Lists the rows whose {@code base + code * step} exceeds their slot's word, and returns their
   * number.
   */
  static int listGreaterRows(
      long[] words, int[] slots, int rowCount, int[] rows, int[] codes, long base, long step) {
    int count = 0;
    int row = 0;
    for (; IS_ENABLED && row <= rowCount - LANES; row += LANES) {
      LongVector wideCodes =
          (LongVector) IntVector.fromArray(HALF_INTS, codes, row).convertShape(I2L, LONGS, 0);
      VectorMask<Integer> isGreater =
          LongVector.fromArray(LONGS, words, 0, slots, row)
              .lt(wideCodes.mul(step).add(base))
              .cast(HALF_INTS);
      IntVector.fromArray(HALF_INTS, IDENTITY, row).compress(isGreater).intoArray(rows, count);
      count += isGreater.trueCount();
    }
    for (; row < rowCount; row++) {
      if (base + codes[row] * step > words[slots[row]]) {
        rows[count++] = row;
      }
    }
    return count;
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
    int index = 0;
    for (; IS_ENABLED && index <= count - LANES; index += LANES) {
      LongVector.fromArray(LONGS, words, 0, slots, index).intoArray(target, index);
    }
    for (; index < count; index++) {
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

  /** Returns the OR of the codes. */
  static int combineBits(int[] codes, int rowCount) {
    IntVector lanes = IntVector.zero(INTS);
    int row = 0;
    for (; IS_ENABLED && row <= rowCount - INTS.length(); row += INTS.length()) {
      lanes = lanes.or(IntVector.fromArray(INTS, codes, row));
    }
    int bits = lanes.reduceLanes(VectorOperators.OR);
    for (; row < rowCount; row++) {
      bits |= codes[row];
    }
    return bits;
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
