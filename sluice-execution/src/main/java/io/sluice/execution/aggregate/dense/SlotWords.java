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
  /** The arrays have room for this many slots. */
 final int capacity;

 private final int measureCount;
  private final StateArena arena;
  private final long[][] arrays;
  private int builtCount;

  SlotWords(SlotLayout slots, int capacity, FieldLayout fields, int measureCount, StateArena arena) {
 this.capacity = capacity;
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

  /** Returns these arrays with the further slots of {@link SlotLayout#tryExtend}, which it clears. */
  SlotWords extendSlots(SlotLayout extendedSlots) {
    SlotWords extended = new SlotWords(extendedSlots, capacity, fields, measureCount, arena);
    for (long[] words : arrays) {
      Arrays.fill(
          words, slots.getSlotCount(), extendedSlots.getSlotCount(), getEmptyWord(extended.builtCount));
      extended.arrays[extended.builtCount++] = words;
    }
    return extended;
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
    long[] words = arena.tryAcquireLongs(capacity);
    if (words == null) {
      return false;
    }
    boolean isExtremum = wordIndex < fields.getWeightWordIndex();
    
    Arrays.fill(words, 0, slots.getSlotCount(), getEmptyWord(wordIndex));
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

  private long getEmptyWord(int wordIndex) {
    return wordIndex < fields.getWeightWordIndex() ? DenseTable.NO_EXTREMUM : 0;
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
