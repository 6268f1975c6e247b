package io.sluice.execution.join;

import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Words of bits that start at zero, and that several threads may set. */
final class PagedBits {
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private final PagedLongs words;
  private final boolean concurrent;

  PagedBits(StateArena arena, boolean concurrent) {
    this.words = new PagedLongs(arena, 0);
    this.concurrent = concurrent;
  }

  void scheduleAllocation(BuildSchedule schedule, int wordCount) {
    schedule.addSerialPhase(
        wordCount, WordIndex.ALLOCATION_STEP_SIZE, (_, end) -> words.ensureLength(end));
  }

  /** Returns the words, organized as in {@link PagedLongs}. */
  long[][] getPages() {
    return words.getPages();
  }

  long getWord(int wordIndex) {
    return words.getLong(wordIndex);
  }

  boolean isSet(int bitIndex) {
    return ((getWord(bitIndex >>> 6) >>> bitIndex) & 1) != 0;
  }

  /** Replaces with -1 each of {@code bitIndexes[0, count)} whose bit is not set. */
  void retainSetBits(int[] bitIndexes, int count) {
    long[][] pages = words.getPages();
    if (pages.length == 1) {
      long[] page = pages[0];
      for (int index = 0; index < count; index++) {
        int bit = bitIndexes[index];
        bitIndexes[index] = bit | (((int) (page[bit >>> 6] >>> bit) & 1) - 1);
      }
      return;
    }
    for (int index = 0; index < count; index++) {
      int bit = bitIndexes[index];
      long word = pages[bit >>> (6 + PagedLongs.PAGE_SHIFT)][(bit >>> 6) & PagedLongs.PAGE_MASK];
      bitIndexes[index] = bit | (((int) (word >>> bit) & 1) - 1);
    }
  }

  /** Sets a bit, and returns whether it was already set. */
  boolean testAndSetBit(int bitIndex) {
    long[] page = words.getPages()[bitIndex >>> (6 + PagedLongs.PAGE_SHIFT)];
    int offset = (bitIndex >>> 6) & PagedLongs.PAGE_MASK;
    long bit = 1L << bitIndex;
    long previous = concurrent ? (long) WORDS.getAndBitwiseOr(page, offset, bit) : page[offset];
    if (!concurrent) {
      page[offset] = previous | bit;
    }
    return (previous & bit) != 0;
  }

  void setBit(int bitIndex) {
    setBits(bitIndex >>> 6, 1L << bitIndex);
  }

  void setBits(int wordIndex, long bits) {
    long[] page = words.getPages()[wordIndex >>> PagedLongs.PAGE_SHIFT];
    int offset = wordIndex & PagedLongs.PAGE_MASK;
    if (!concurrent) {
      page[offset] |= bits;
    } else if ((page[offset] & bits) != bits) {
      long _ = (long) WORDS.getAndBitwiseOr(page, offset, bits);
    }
  }
}
