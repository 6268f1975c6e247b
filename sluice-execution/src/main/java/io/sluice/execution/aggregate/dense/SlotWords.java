package io.sluice.execution.aggregate.dense;

import io.sluice.columnar.RowKernels;
import io.sluice.execution.aggregate.dense.FieldLayout.Field;
import io.sluice.execution.hash.SlotLayout;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The arrays of a {@link DenseTable} in one pair of layouts. They are built one at a time. Each
 * word has an array of longs or {@link NarrowWords}.
 */
final class SlotWords {
  private static final long[] NO_WORDS = {};

  final SlotLayout slots;
  final FieldLayout fields;

  /** The arrays have room for this many slots. */
  final int capacity;

  private final int measureCount;
  private final StateArena arena;
  private final long[][] arrays;
  private final @Nullable NarrowWords[] narrowArrays;
  private int builtCount;

  SlotWords(
      SlotLayout slots, int capacity, FieldLayout fields, int measureCount, StateArena arena) {
    this.slots = slots;
    this.capacity = capacity;
    this.fields = fields;
    this.measureCount = measureCount;
    this.arena = arena;
    this.arrays = new long[fields.getWordCount()][];
    this.narrowArrays = new NarrowWords[arrays.length];
    Arrays.fill(arrays, NO_WORDS);
  }

  /** Returns the array of a word that is not narrow. */
  long[] getArray(int wordIndex) {
    return arrays[wordIndex];
  }

  @Nullable NarrowWords findNarrowWords(int wordIndex) {
    return narrowArrays[wordIndex];
  }

  /** Writes one word of the {@code listedSlots} to the start of {@code target}. */
  void gatherWords(int wordIndex, int[] listedSlots, int count, long[] target) {
    if (narrowArrays[wordIndex] instanceof NarrowWords narrow) {
      narrow.gatherWords(listedSlots, count, target);
    } else {
      DenseKernels.gatherWords(arrays[wordIndex], listedSlots, count, target);
    }
  }

  /** Makes {@code flags[index]} negative if a word of slot {@code startSlot + index} has rows. */
  void flagUsedSlots(int wordIndex, int startSlot, int count, int[] flags) {
    if (narrowArrays[wordIndex] instanceof NarrowWords narrow) {
      narrow.flagUsedSlots(startSlot, count, flags);
    } else {
      DenseKernels.flagUsedSlots(
          arrays[wordIndex], getEmptyWord(wordIndex), startSlot, count, flags);
    }
  }

  /** Returns a bound on the weight of any slot, which is below twice the greatest. */
  long measureWeights() {
    int wordIndex = fields.getWeightWordIndex();
    return narrowArrays[wordIndex] instanceof NarrowWords narrow
        ? RowKernels.combineBits(narrow.values, slots.getSlotCount())
        : fields
            .getField(DensePlan.WEIGHT)
            .extractValue(DenseKernels.combineWords(arrays[wordIndex], slots.getSlotCount()));
  }

  /**
   * Returns these arrays with the further slots of {@link SlotLayout#tryExtend}, which it clears.
   */
  SlotWords extendSlots(SlotLayout extendedSlots) {
    SlotWords extended = new SlotWords(extendedSlots, capacity, fields, measureCount, arena);
    for (int wordIndex = 0; wordIndex < arrays.length; wordIndex++) {
      extended.arrays[wordIndex] = arrays[wordIndex];
      extended.narrowArrays[wordIndex] = narrowArrays[wordIndex];
      extended.clearSlots(wordIndex, slots.getSlotCount());
    }
    extended.builtCount = builtCount;
    return extended;
  }

  /** Converts narrow words to longs, if there is memory for them. */
  boolean tryWidenWords(int wordIndex, NarrowWords narrow) {
    long[] words = arena.tryAcquireLongs(capacity);
    if (words == null) {
      return false;
    }
    for (int slot = 0, slotCount = slots.getSlotCount(); slot < slotCount; slot++) {
      words[slot] = narrow.getWord(slot);
    }
    arrays[wordIndex] = words;
    narrowArrays[wordIndex] = null;
    arena.releaseArray(narrow.values);
    FastPath.DENSE_WIDENED_WORDS.recordUse();
    return true;
  }

  /** Returns the index of the word that {@link #tryBuildNextArray} builds. */
  int getBuiltCount() {
    return builtCount;
  }

  boolean isComplete() {
    return builtCount == arrays.length;
  }

  /** Makes {@code narrow} the next array of a table without content. */
  void addNarrowWords(NarrowWords narrow) {
    narrowArrays[builtCount] = narrow;
    clearSlots(builtCount++, 0);
    FastPath.DENSE_NARROW_WORDS.recordUse();
  }

  /**
   * Builds an array with the content of {@code source}, if there is memory for it. The source stays
   * valid until the last array is built, and is then released.
   */
  boolean tryBuildNextArray(@Nullable SlotWords source) {
    int wordIndex = builtCount;
    boolean isCopy =
        source != null && (wordIndex < fields.getWeightWordIndex() || source.fields == fields);
    if (source != null && isCopy && source.narrowArrays[wordIndex] instanceof NarrowWords narrow) {
      NarrowWords copy = narrow.tryCreateSibling(capacity, arena);
      if (copy == null) {
        return false;
      }
      narrowArrays[wordIndex] = copy;
      clearSlots(wordIndex, 0);
      source.slots.copyWords(narrow.values, slots, copy.values);
    } else {
      long[] words = arena.tryAcquireLongs(capacity);
      if (words == null) {
        return false;
      }
      arrays[wordIndex] = words;
      clearSlots(wordIndex, 0);
      if (source != null && isCopy) {
        source.slots.copyWords(source.arrays[wordIndex], slots, words);
      } else if (source != null && !tryRepackFields(source, wordIndex, words)) {
        return false;
      }
    }
    builtCount++;
    if (source != null && isComplete()) {
      (source.fields == fields ? FastPath.DENSE_WIDENED_KEYS : FastPath.DENSE_WIDENED_FIELDS)
          .recordUse();
      source.releaseArrays();
    }
    return true;
  }

  private void releaseArrays() {
    for (int wordIndex = 0; wordIndex < arrays.length; wordIndex++) {
      if (narrowArrays[wordIndex] instanceof NarrowWords narrow) {
        arena.releaseArray(narrow.values);
      } else {
        arena.releaseArray(arrays[wordIndex]);
      }
    }
  }

  private void clearSlots(int wordIndex, int startSlot) {
    if (narrowArrays[wordIndex] instanceof NarrowWords narrow) {
      narrow.clearSlots(startSlot, slots.getSlotCount());
    } else {
      Arrays.fill(arrays[wordIndex], startSlot, slots.getSlotCount(), getEmptyWord(wordIndex));
    }
  }

  private long getEmptyWord(int wordIndex) {
    return wordIndex < fields.getWeightWordIndex() ? DenseTable.NO_EXTREMUM : 0;
  }

  /** The weight is narrow only as the sole field, which is never repacked. */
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
