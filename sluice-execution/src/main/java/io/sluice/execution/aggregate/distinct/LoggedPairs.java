package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.Batch;
import io.sluice.execution.state.StateArena;
import org.jspecify.annotations.Nullable;

/** Pairs in lists, whose size does not depend on the number of groups. */
abstract sealed class LoggedPairs extends CodePairs permits RunPairs, StampedPairs {
  /**
   * No spill can interrupt the move to a hash table, so it must start while the lists are short.
   */
  private static final int MAX_ARRAY_BYTES_PER_PAIR = 4;

  final StateArena arena;

  /** Pairs that occur once in both lists together. */
  final PairLog uniquePairs;

  /** Pairs that may repeat. */
  final PairLog otherPairs;

  private int[] groupIds = {};
  private int cursor;

  LoggedPairs(StateArena arena) {
    this.arena = arena;
    this.uniquePairs = new PairLog(arena);
    this.otherPairs = new PairLog(arena);
  }

  final boolean isFull() {
    return uniquePairs.getPairCount() + otherPairs.getPairCount()
        > arena.getMaxArrayBytes() / MAX_ARRAY_BYTES_PER_PAIR;
  }

  @Override
  final boolean readNextCodes(int maxCount) {
    return readNextCodes(otherPairs, maxCount);
  }

  /** Iterates over the unique pairs, and then over {@code nextPairs}. */
  final boolean readNextCodes(PairLog nextPairs, int maxCount) {
    PairLog log = hasUnreadUniquePairs() ? uniquePairs : nextPairs;
    int startIndex = hasUnreadUniquePairs() ? cursor : cursor - uniquePairs.getPairCount();
    int count = Math.min(maxCount, log.getPairCount() - startIndex);
    groupIds = arena.ensureBuffer(groupIds, count);
    log.readPairs(startIndex, count, groupIds, codes.resetRows(codes.getDictionary(), count));
    codeGroups.setGroupIds(groupIds, count);
    cursor += count;
    return count > 0;
  }

  final boolean hasUnreadUniquePairs() {
    return cursor < uniquePairs.getPairCount();
  }

  @Override
  final void rewindCursor() {
    cursor = 0;
  }

  @Override
  boolean finishInput(
      int groupCount, DistinctSet.Sink sink, DistinctSet.@Nullable CountSink countSink) {
    if (!hasUnreadUniquePairs()) {
      return true;
    }
    readNextCodes(Batch.MAX_ROW_COUNT);
    sink.addValues(codeColumns, codeGroups);
    return false;
  }
}
