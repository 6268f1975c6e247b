package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.Batch;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import org.jspecify.annotations.Nullable;

/** An append-only list of pairs of a group and a code, with a counting sort by group. */
final class PairLog {
  private static final int SORTED_BATCHES_PER_STEP = 8;

  private final StateArena arena;

  private final PagedLongs pairs;

  private long[] buffer = {};
  private int pairCount;
  private @Nullable PairLog sorted;

  /** Each group's pair count, and once all are counted, the index of its next sorted pair. */
  private int[] positions = {};

  private int countedCount;
  private int scatteredCount;

  PairLog(StateArena arena) {
    this.arena = arena;
    this.pairs = new PagedLongs(arena, 0);
  }

  int getPairCount() {
    return pairCount;
  }

  static long packPair(int group, int code) {
    return (long) group << 32 | code;
  }

  /** Appends the pairs of the rows whose flag is negative, and overwrites the flags. */
  void appendFlaggedPairs(int[] groupIds, int[] codes, int[] flags, int candidateCount) {
    int count = RowKernels.listNegativeRows(flags, candidateCount, flags);
    buffer = arena.ensureBuffer(buffer, count);
    long[] words = buffer;
    for (int index = 0; index < count; index++) {
      words[index] = packPair(groupIds[flags[index]], codes[flags[index]]);
    }
    pairs.ensureLength(pairCount + count);
    pairs.writeRange(pairCount, count, words);
    pairCount += count;
  }

  void readPairs(int startIndex, int count, int[] groupIds, int[] codes) {
    long[] words = readWords(startIndex, count);
    for (int index = 0; index < count; index++) {
      groupIds[index] = (int) (words[index] >>> 32);
      codes[index] = (int) words[index];
    }
  }

  /**
   * Does a bounded part of sorting, and returns the sorted copy once it is complete. No pair may be
   * appended after the first call.
   */
  @Nullable PairLog sortByGroup(int groupCount) {
    if (sorted == null) {
      sorted = new PairLog(arena);
      positions = arena.ensureBuffer(positions, groupCount);
    }
    for (int step = 0; step < SORTED_BATCHES_PER_STEP && scatteredCount < pairCount; step++) {
      if (countedCount < pairCount) {
        countPairs(sorted);
      } else {
        scatterPairs(sorted.pairs);
      }
    }
    return scatteredCount == pairCount ? sorted : null;
  }

  private void countPairs(PairLog target) {
    int count = Math.min(Batch.MAX_ROW_COUNT, pairCount - countedCount);
    long[] words = readWords(countedCount, count);
    int[] counts = positions;
    for (int index = 0; index < count; index++) {
      counts[(int) (words[index] >>> 32)]++;
    }
    countedCount += count;
    target.pairs.ensureLength(countedCount);
    target.pairCount = countedCount;
    for (int group = 0, start = 0; countedCount == pairCount && group < counts.length; group++) {
      int groupPairCount = counts[group];
      counts[group] = start;
      start += groupPairCount;
    }
  }

  private void scatterPairs(PagedLongs target) {
    int count = Math.min(Batch.MAX_ROW_COUNT, pairCount - scatteredCount);
    long[] words = readWords(scatteredCount, count);
    int[] nextIndexes = positions;
    for (int index = 0; index < count; index++) {
      target.setLong(nextIndexes[(int) (words[index] >>> 32)]++, words[index]);
    }
    scatteredCount += count;
  }

  private long[] readWords(int startIndex, int count) {
    buffer = arena.ensureBuffer(buffer, count);
    pairs.copyRange(startIndex, count, buffer, 0);
    return buffer;
  }
}
