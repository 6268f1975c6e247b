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
