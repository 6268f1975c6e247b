package io.sluice.execution.aggregate.holistic;

import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.UsedPaths;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * A quicksort that can stop after any comparison. Given ranks, it is a quickselect: it skips the
 * ranges that contain none of them.
 *
 * <p>Rows move together with a copy of their prefixes, so that partitioning reads memory in
 * sequence. The pass that copies them also detects rows that are already in order.
 */
final class ElementSorter {
  private static final int MAX_INSERTION_SORT_LENGTH = 12;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final int MIN_BLOCK_LENGTH = 128;
  private static final int MAX_BLOCK_LENGTH = 512;

  /** The cost of comparing two rows, in comparisons of words. */
  private static final int ROW_COMPARISON_COST = 16;

  /** The bytes of two rows that are compared at the cost of one comparison of words. */
  private static final int BYTES_PER_COST = 8;

  private final ElementStore store;
  private final boolean comparesWords;
  private final StateArena arena;
  private final UsedPaths usedPaths = new UsedPaths();
  private long[] elements = {};
  private long[] block = {};

  /** The prefix of each element, unless those are words. */
  private long[] prefixes = {};

  private int elementCount;
  private int copiedCount;
  private boolean isOrdered;
  private long @Nullable [] ranks;

  /** Pairs of start and end of the ranges that wait to be partitioned. */
  private int[] stack = new int[16];

  private int stackSize;
  private long pivotCount;

  /** In the current range, {@code [start, boundary)} precedes {@code [boundary, cursor)}. */
  private int start;

  private int boundary;
  private int cursor;
  private int end;
  private long pivot;

  /** Whether the pivot is the range's minimum, so that this pass separates its duplicates. */
  private boolean collectingDuplicates;

  ElementSorter(ElementStore store, StateArena arena) {
    this.arena = arena;
    this.store = store;
    this.comparesWords = store instanceof WordElements;
  }

  /**
   * Starts on the first {@code count} of {@code newElements}.
   *
   * @param newRanks the ascending positions that must become final, or null for all
   */
  void startSort(long[] newElements, int count, long @Nullable [] newRanks) {
    elements = newElements;
    ranks = newRanks;
    stackSize = 0;
    cursor = end;
    pushRange(0, count);
    elementCount = count;
    copiedCount = comparesWords ? count : 0;
    isOrdered = true;
    prefixes = comparesWords ? prefixes : arena.ensureBuffer(prefixes, count);
  }

  boolean isFinished() {
    return stackSize == 0 && cursor == end;
  }

  /** Works for about {@code budget} word comparisons, and returns the budget that is left. */
  long advanceSort(long budget) {
    long cost = comparesWords ? 1 : ROW_COMPARISON_COST + store.getMeanRowBytes() / BYTES_PER_COST;
    long remainingBudget = budget;
    while (remainingBudget > 0 && !isFinished()) {
      if (copiedCount < elementCount) {
        int count = (int) Math.min(elementCount - copiedCount, remainingBudget / cost + 1);
        copyPrefixes(copiedCount + count);
        remainingBudget -= count * cost;
        continue;
      }
      if (cursor == end) {
        popRange();
      }
      if (end - start <= MAX_INSERTION_SORT_LENGTH) {
        sortByInsertion();
        remainingBudget -= 4L * cost * (end - start);
        continue;
      }
      int count = (int) Math.min(end - cursor, remainingBudget / cost + 1);
      partitionElements(cursor + count);
      remainingBudget -= count * cost;
      if (cursor == end) {
        finishPartition();
      }
    }
    return remainingBudget;
  }

  private void copyPrefixes(int limit) {
    // Without the comparisons in this loop, its cache misses overlap.
    for (int index = copiedCount; index < limit; index++) {
      prefixes[index] = store.getPrefix(elements[index]);
    }
    for (int index = Math.max(1, copiedCount); isOrdered && index < limit; index++) {
      isOrdered = !precedes(elements[index], elements[index - 1]);
    }
    copiedCount = limit;
    if (isOrdered && limit == elementCount) {
      stackSize = 0;
    }
  }

  private void pushRange(int from, int to) {
    if (to - from < 2) {
      return;
    }
    if (ranks != null) {
      int index = Arrays.binarySearch(ranks, from);
      if (index < 0 && (~index == ranks.length || ranks[~index] >= to)) {
        return;
      }
    }
    if (stackSize == stack.length) {
      stack = Arrays.copyOf(stack, 2 * stackSize);
    }
    stack[stackSize++] = from;
    stack[stackSize++] = to;
  }

  private void popRange() {
    end = stack[--stackSize];
    start = stack[--stackSize];
    startPass(false);
    if (end - start > MAX_INSERTION_SORT_LENGTH) {
      long first = drawElement();
      long second = drawElement();
      long third = drawElement();
      boolean firstPrecedes = precedes(first, second);
      if (firstPrecedes == precedes(second, third)) {
        pivot = second;
      } else {
        pivot = firstPrecedes == precedes(first, third) ? third : first;
      }
    }
  }

  private void startPass(boolean collectDuplicates) {
    boundary = start;
    cursor = start;
    collectingDuplicates = collectDuplicates;
  }

  private long drawElement() {
    long random = VectorHasher.hashLong(++pivotCount) >>> 32;
    return elements[start + (int) ((random * (end - start)) >>> 32)];
  }

  /** Lomuto's scheme with an unconditional swap, which has no branch to mispredict. */
  private void partitionElements(int limit) {
    long[] values = elements;
    int next = boundary;
    if (comparesWords && !collectingDuplicates) {
      long threshold = pivot;
      partitionBlocks(limit);
      next = boundary;
      for (int index = cursor; index < limit; index++) {
        long value = values[index];
        values[index] = values[next];
        values[next] = value;
        next -= (int) RowKernels.getLessMask(value, threshold);
      }
    } else {
      int threshold = collectingDuplicates ? 1 : 0;
      long[] words = comparesWords ? values : prefixes;
      long pivotWord = store.getPrefix(pivot);
      for (int index = cursor; index < limit; index++) {
        long value = values[index];
        long word = words[index];
        long displacedWord = words[next];
        values[index] = values[next];
        values[next] = value;
        words[index] = displacedWord;
        words[next] = word;
        int order =
            word == pivotWord ? store.compareElements(value, pivot) : Long.compare(word, pivotWord);
        next += (Integer.signum(order) - threshold) >>> 31;
      }
    }
    boundary = next;
    cursor = limit;
  }

  /** Partitions whole vectors of the words before {@code limit}, a block at a time. */
  private void partitionBlocks(int limit) {
    while (LONGS.vectorBitSize() >= 256 && limit - cursor >= MIN_BLOCK_LENGTH) {
      usedPaths.recordUse(FastPath.VECTOR_PARTITIONS);
      block = arena.ensureBuffer(block, 2 * MAX_BLOCK_LENGTH);
      int count = LONGS.loopBound(Math.min(MAX_BLOCK_LENGTH, limit - cursor));
      int lesserCount = splitWords(elements, cursor, count, pivot, block);
      int movedCount = Math.min(lesserCount, cursor - boundary);
      System.arraycopy(elements, boundary, elements, cursor + lesserCount - movedCount, movedCount);
      System.arraycopy(block, 0, elements, boundary, lesserCount);
      System.arraycopy(
          block, MAX_BLOCK_LENGTH, elements, cursor + lesserCount, count - lesserCount);
      boundary += lesserCount;
      cursor += count;
    }
  }

  /**
   * Copies the words below {@code threshold} to the first half of {@code target} and the others to
   * the second. Returns the number of the former.
   */
  private static int splitWords(long[] words, int start, int count, long threshold, long[] target) {
    int lesserCount = 0;
    for (int index = 0; index < count; index += LONGS.length()) {
      LongVector values = LongVector.fromArray(LONGS, words, start + index);
      VectorMask<Long> isLesser = values.lt(threshold);
      values.compress(isLesser).intoArray(target, lesserCount);
      values.compress(isLesser.not()).intoArray(target, MAX_BLOCK_LENGTH + index - lesserCount);
      lesserCount += isLesser.trueCount();
    }
    return lesserCount;
  }

  private void finishPartition() {
    if (boundary == start) {
      startPass(true);
      return;
    }
    pushRange(boundary, end);
    if (!collectingDuplicates) {
      pushRange(start, boundary);
    }
  }

  private void sortByInsertion() {
    for (int index = start + 1; index < end; index++) {
      long value = elements[index];
      int position = index;
      for (; position > start && precedes(value, elements[position - 1]); position--) {
        elements[position] = elements[position - 1];
      }
      elements[position] = value;
    }
    cursor = end;
  }

  private boolean precedes(long left, long right) {
    return comparesWords ? left < right : store.compareElements(left, right) < 0;
  }
}
