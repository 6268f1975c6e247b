package io.sluice.execution.aggregate.dense;

import io.sluice.columnar.RowKernels;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The slots whose extremum no later row can change, as when a minimum's values ascend. Their bitmap
 * stays in the cache, unlike the words of a large table.
 *
 * <p>Invariant: the word of a marked slot is at least {@link #leastWord}.
 */
final class SettledSlots {
  private final long[] bits;
  private long leastWord = Long.MAX_VALUE;

  private SettledSlots(long[] bits) {
    this.bits = bits;
  }

  /** Returns an empty set, or null without memory. */
  static @Nullable SettledSlots tryCreate(int slotCount, StateArena arena) {
    int length = Math.ceilDiv(slotCount, Long.SIZE);
    long[] bits = arena.tryAcquireLongs(length);
    if (bits == null) {
      return null;
    }
    Arrays.fill(bits, 0, length, 0);
    return new SettledSlots(bits);
  }

  /** Returns whether words up to {@code greatestWord} leave every marked slot unchanged. */
  boolean coversWords(long greatestWord) {
    return greatestWord <= leastWord;
  }

  /**
   * Writes those of the listed {@code rows} whose slot is unmarked to {@code target}, marks their
   * slots and returns their number. The caller then raises those to {@code leastRowWord} or more.
   */
  int listUnsettledRows(int[] slots, int[] rows, int count, long leastRowWord, int[] target) {
    long[] marks = bits;
    for (int index = 0; index < count; index++) {
      int slot = slots[rows[index]];
      target[index] = (int) (marks[slot >>> 6] >>> slot) << (Integer.SIZE - 1);
    }
    int listedCount = RowKernels.listNonNegativeRows(target, count, target);
    for (int index = 0; index < listedCount; index++) {
      int row = rows[target[index]];
      target[index] = row;
      marks[slots[row] >>> 6] |= 1L << slots[row];
    }
    leastWord = Math.min(leastWord, leastRowWord);
    return listedCount;
  }

  void releaseBits(StateArena arena) {
    arena.releaseArray(bits);
  }
}
