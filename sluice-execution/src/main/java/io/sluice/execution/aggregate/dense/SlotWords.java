package io.sluice.execution.aggregate.dense;

import io.sluice.execution.aggregate.dense.FieldLayout.Field;
import io.sluice.execution.hash.SlotLayout;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The arrays of a {@link DenseTable} in one pair of layouts. They are built one at a time. */
final class SlotWords {
  final SlotLayout slots;
  final FieldLayout fields;
  private final int measureCount;
  private final StateArena arena;
  private final long[][] arrays;
  private int builtCount;

  SlotWords(SlotLayout slots, FieldLayout fields, int measureCount, StateArena arena) {
    this.slots = slots;
    this.fields = fields;
    this.measureCount = measureCount;
    this.arena = arena;
    this.arrays = new long[fields.getWordCount()][];
  }

  long[] getArray(int wordIndex) {
    return arrays[wordIndex];
  }

  /** Returns a bound on the weight of any slot, which is below twice the greatest. */
  long measureWeights() {
    return fields
        .getField(DensePlan.WEIGHT)
        .extractValue(
            DenseKernels.combineWords(arrays[fields.getWeightWordIndex()], slots.getSlotCount()));
  }

  boolean isComplete() {
    return builtCount == arrays.length;
  }

  /**
   * Builds an array with the content of {@code source}, if there is memory for it. The source stays
   * valid until the last array is built, and is then released.
   */
  boolean tryBuildNextArray(@Nullable SlotWords source) {
    int wordIndex = builtCount;
    long[] words = arena.tryAcquireLongs(slots.getSlotCount());
    if (words == null) {
      return false;
    }
    boolean isExtremum = wordIndex < fields.getWeightWordIndex();
    Arrays.fill(words, 0, slots.getSlotCount(), isExtremum ? DenseTable.NO_EXTREMUM : 0);
    if (source != null && (isExtremum || source.fields == fields)) {
      source.slots.copyWords(source.arrays[wordIndex], slots, words);
    } else if (source != null && !tryRepackFields(source, wordIndex, words)) {
      return false;
    }
    arrays[builtCount++] = words;
    if (source != null && isComplete()) {
      (source.fields == fields ? FastPath.DENSE_WIDENED_KEYS : FastPath.DENSE_WIDENED_FIELDS)
          .recordUse();
      for (long[] array : source.arrays) {
        arena.releaseArray(array);
      }
    }
    return true;
  }

  private boolean tryRepackFields(SlotWords source, int wordIndex, long[] target) {
    int slotCount = source.slots.getSlotCount();
    long[] words = arena.tryAcquireLongs(slotCount);
    if (words == null) {
      return false;
    }
    Arrays.fill(words, 0, slotCount, 0);
    for (int index = 0; index < measureCount; index++) {
      if (fields.isStoredIn(index, wordIndex)) {
        Field sourceField = source.fields.getField(index);
        long[] sourceWords = source.arrays[sourceField.wordIndex()];
        int shift = fields.getField(index).shift();
        for (int slot = 0; slot < slotCount; slot++) {
          words[slot] += sourceField.extractValue(sourceWords[slot]) << shift;
        }
      }
    }
    source.slots.copyWords(words, slots, target);
    arena.releaseArray(words);
    return true;
  }
}
