package io.sluice.execution.join;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** Words of bits that start at zero, and that several threads may set. */
final class PagedBits {
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private final StateArena arena;
  private final boolean concurrent;
  private long[][] pages = {};
  private int pageShift = PagedLongs.PAGE_SHIFT;
  private int pageMask = PagedLongs.PAGE_MASK;

  PagedBits(StateArena arena, boolean concurrent) {
    this.arena = arena;
    this.concurrent = concurrent;
  }

  /** Prefers one large page, which halves the cost of a test. */
  void scheduleAllocation(BuildSchedule schedule, int wordCount) {
    long[] onlyPage = arena.tryAcquireLongs(wordCount);
    if (onlyPage != null) {
      pages = new long[][] {onlyPage};
      pageShift = Integer.SIZE - 1;
      pageMask = Integer.MAX_VALUE;
      schedule.addParallelPhase(
          wordCount,
          WordIndex.ALLOCATION_STEP_SIZE,
          (start, end) -> Arrays.fill(onlyPage, start, end, 0));
      return;
    }
    PagedLongs words = PagedLongs.createUninitialized(arena);
    schedule.addSerialPhase(
        wordCount,
        WordIndex.ALLOCATION_STEP_SIZE,
        (_, end) -> {
          words.ensureLength(end);
          pages = words.getPages();
        });
    schedule.addParallelPhase(
        wordCount,
        PagedLongs.PAGE_LENGTH,
        (start, _) -> Arrays.fill(pages[start >>> pageShift], 0));
  }

  long getWord(int wordIndex) {
    // The compiler moves this test out of a loop.
    return pages.length == 1
        ? pages[0][wordIndex]
        : pages[wordIndex >>> pageShift][wordIndex & pageMask];
  }

  /**
   * Replaces a word that was just read as {@code expected}, unless another thread has changed it.
   */
  boolean tryReplaceWord(int wordIndex, long expected, long word) {
    if (!concurrent) {
      setWord(wordIndex, word);
      return true;
    }
    return WORDS.compareAndSet(
        pages[wordIndex >>> pageShift], wordIndex & pageMask, expected, word);
  }

  /** Replaces a word that no other thread uses. */
  void setWord(int wordIndex, long word) {
    pages[wordIndex >>> pageShift][wordIndex & pageMask] = word;
  }

  boolean isSet(int bitIndex) {
    return ((getWord(bitIndex >>> 6) >>> bitIndex) & 1) != 0;
  }

  /** Replaces with -1 each of {@code bitIndexes[0, count)} whose bit is not set. */
  void retainSetBits(int[] bitIndexes, int count) {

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
      long word = getWord(bit >>> 6);
      bitIndexes[index] = bit | (((int) (word >>> bit) & 1) - 1);
    }
  }

  /**
   * Sets the bits {@code bitIndexes[0, count)}, except for bit 0, and returns whether any was set
   * twice. Neighbors often share a word, and then share one atomic write.
   */
  @CanIgnoreReturnValue
  boolean setListedBits(int[] bitIndexes, int count) {
    long repeatedBits = 0;
    for (int index = 0; index < count; ) {
      int wordIndex = bitIndexes[index] >>> 6;
      long bits = 0;
      do {
        long bit = (long) Integer.signum(bitIndexes[index]) << bitIndexes[index];
        repeatedBits |= bits & bit;
        bits |= bit;
      } while (++index < count && bitIndexes[index] >>> 6 == wordIndex);
      repeatedBits |= setBits(wordIndex, bits) & bits;
    }
    return repeatedBits != 0;
  }

  void setBit(int bitIndex) {
    setBits(bitIndex >>> 6, 1L << bitIndex);
  }

  /** Returns the previous word. */
  @CanIgnoreReturnValue
  long setBits(int wordIndex, long bits) {
    long[] page = pages[wordIndex >>> pageShift];
    int offset = wordIndex & pageMask;
    long previous = page[offset];
    if (!concurrent) {
      page[offset] = previous | bits;
    } else if ((previous & bits) != bits) {
      return (long) WORDS.getAndBitwiseOr(page, offset, bits);
    }
    return previous;
  }
}
