package io.sluice.execution.aggregate.dense;

import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One word of each slot in 32 bits, which halves the cache misses of a large table. The int {@code
 * n} stands for the word {@code origin + n * step}. The word is an extremum, or a weight that is
 * its only field.
 */
final class NarrowWords {
  /** Smaller tables stay in the L2 cache as longs. */
  static final int MIN_SLOT_COUNT = 1 << 15;

  /** These limits keep the arithmetic on words from overflowing. */
  private static final long MAX_MAGNITUDE = 1L << 61;

  private static final long MAX_STEP = 1L << 28;

  /** Ascending values start this far below the middle of the range, which leaves them 15/16. */
  private static final long ASCENDING_START_DISTANCE = 7L << 28;

  final int[] values;
  private final long origin;
  private final long step;
  private final boolean isExtremum;

  private NarrowWords(int[] values, long origin, long step, boolean isExtremum) {
    this.values = values;
    this.origin = origin;
    this.step = step;
    this.isExtremum = isExtremum;
  }

  /** Returns uncleared words for the weight, or null without memory. */
  static @Nullable NarrowWords tryCreateWeights(int capacity, StateArena arena) {
    return arena.tryAcquireInts(capacity) instanceof int[] values
        ? new NarrowWords(values, 0, 1, false)
        : null;
  }

  /** Returns uncleared words that accept {@code input}, or null if there are none. */
  static @Nullable NarrowWords tryCreateExtrema(
      MeasureInput input, long complement, int capacity, StateArena arena) {
    if (!hasModerateCodes(input)) {
      return null;
    }
    long middleCode =
        (input.lowerBound - input.base) / input.step
            + (input.isSorted ? ASCENDING_START_DISTANCE : 0);
    NarrowWords encoding =
        new NarrowWords(
            new int[0], (input.base + middleCode * input.step) ^ complement, input.step, true);
    return encoding.acceptsExtrema(input, complement)
        ? encoding.tryCreateSibling(capacity, arena)
        : null;
  }

  /** Returns uncleared words with the same encoding, or null without memory. */
  @Nullable NarrowWords tryCreateSibling(int capacity, StateArena arena) {
    return arena.tryAcquireInts(capacity) instanceof int[] ints
        ? new NarrowWords(ints, origin, step, isExtremum)
        : null;
  }

  boolean acceptsExtrema(MeasureInput input, long complement) {
    return hasModerateCodes(input)
        && input.step % step == 0
        && ((input.base ^ complement) - origin) % step == 0
        && Math.abs((input.lowerBound ^ complement) - origin) <= Integer.MAX_VALUE * step
        && Math.abs((input.upperBound ^ complement) - origin) <= Integer.MAX_VALUE * step;
  }

  /** Returns the wrapping int of a word that an accepted input's code 0 would have. */
  int encodeBase(long word) {
    return (int) ((word - origin) / step);
  }

  /** Returns the difference between the ints of two words that differ by {@code wordStep}. */
  int encodeStep(long wordStep) {
    return (int) (wordStep / step);
  }

  void clearSlots(int startSlot, int endSlot) {
    Arrays.fill(values, startSlot, endSlot, getEmptyValue());
  }

  /** Makes {@code flags[index]} negative if slot {@code startSlot + index} is not empty. */
  void flagUsedSlots(int startSlot, int count, int[] flags) {
    DenseKernels.flagUsedSlots(values, getEmptyValue(), startSlot, count, flags);
  }

  /** Writes the words of the listed {@code slots} to the start of {@code target}. */
  void gatherWords(int[] slots, int count, long[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = getWord(slots[index]);
    }
  }

  /** Whether a slot is empty is unpredictable, so no branch tests it. */
  long getWord(int slot) {
    long value = values[slot];
    long word = origin + value * step;
    long emptyMask = (value - Integer.MIN_VALUE - 1) >> 63;
    return word ^ ((word ^ DenseTable.NO_EXTREMUM) & emptyMask);
  }

  private int getEmptyValue() {
    return isExtremum ? Integer.MIN_VALUE : 0;
  }

  private static boolean hasModerateCodes(MeasureInput input) {
    return input.codes != null
        && input.step > 0
        && input.step <= MAX_STEP
        && isModerate(input.base)
        && isModerate(input.lowerBound)
        && isModerate(input.upperBound);
  }

  private static boolean isModerate(long value) {
    return -MAX_MAGNITUDE < value && value < MAX_MAGNITUDE;
  }
}
