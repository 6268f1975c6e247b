package io.sluice.execution.hash;

import static io.sluice.execution.state.PagedLongs.PAGE_LENGTH;
import static io.sluice.execution.state.PagedLongs.PAGE_MASK;
import static io.sluice.execution.state.PagedLongs.PAGE_SHIFT;

import io.sluice.columnar.Batch;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Nonzero 64-bit slots, placed by extendible hashing. The upper half of a slot is its hash.
 *
 * <p>The high bits of a hash select a page through the directory, and the low bits select a
 * position there, from which probing is linear. A full page splits by itself and without reading
 * keys, so no insertion moves more than one page.
 */
abstract sealed class SlotTable permits HashIndex, LongSet {
  private static final int MAX_PAGE_ENTRY_COUNT = PAGE_LENGTH * 5 / 8;
  private static final int MAX_DEPTH = Integer.SIZE - PAGE_SHIFT;

  /**
   * Four slots usually hold the end of a probe, and lie in one cache line more often than eight.
   */
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_256;

  private static final boolean PROBES_VECTORS =
      LongVector.SPECIES_PREFERRED.length() >= LONGS.length();

  /** The directory depth from which the pages exceed the L2 cache. */
  private static final int MIN_PREFETCH_DEPTH = 4;

  final StateArena arena;
  private long[][] directory = {{}};
  private int depth;

  /** The page number of each directory entry, which indexes the two arrays below. */
  private int[] pageNumbers = {0};

  private int[] pageDepths = {0};
  private int[] freeSlotCounts = {0};
  private int pageCount = 1;
  private int entryCount;
  private long[] movedSlots = {};

  private int[] probeStarts = {};

  /** The hashes of the current batch that were added to full pages. */
  private int[] overflowHashes = {};

  private int overflowCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching loads.
  private long prefetchedBits;

  SlotTable(StateArena arena) {
    this.arena = arena;
  }

  final int getEntryCount() {
    return entryCount;
  }

  /**
   * Returns for each row where to start probing, before it is reduced to the page's length. Rows
   * are added until {@link #finishBatch}.
   *
   * <p>In a table of several pages, the start is the first slot that is empty or has the row's
   * hash. That search has no unpredictable branch, and the probe loop then usually ends at once.
   */
  final int[] prepareBatch(int[] hashes, int rowCount) {
    if (directory[0].length == 0) {
      resizeOnlyPage(Integer.highestOneBit(Math.clamp(6L * rowCount, 16, PAGE_LENGTH)));
    }
    if (depth == 0) {
      return hashes;
    }
    probeStarts = arena.ensureBuffer(probeStarts, rowCount);
    int[] starts = probeStarts;
    long[][] pages = directory;
    int shift = Integer.SIZE - depth;
    if (depth >= MIN_PREFETCH_DEPTH) {
      // This short loop has more cache misses in flight than the next one could.
      long bits = 0;
      for (int row = 0; row < rowCount; row++) {
        long[] page = pages[hashes[row] >>> shift];
        bits ^=
            page[hashes[row] & PAGE_MASK] ^ page[(hashes[row] + LONGS.length() - 1) & PAGE_MASK];
      }
      prefetchedBits = bits;
    }
    for (int row = 0; row < rowCount; row++) {
      starts[row] = skipOtherSlots(pages[hashes[row] >>> shift], hashes[row]);
    }
    return starts;
  }

  /** Splits the pages that the batch has filled. A full page has room for one more batch. */
  final void finishBatch() {
    for (int index = 0; index < overflowCount; index++) {
      int hash = overflowHashes[index];
      while (freeSlotCounts[pageNumbers[getDirectoryEntry(hash)]] <= 0) {
        splitPage(hash);
      }
    }
    overflowCount = 0;
  }

  /** Returns an index in the probe sequence of {@code hash} that is not beyond its slot. */
  private static int skipOtherSlots(long[] page, int hash) {
    int index = hash & PAGE_MASK;
    if (!PROBES_VECTORS || index > PAGE_LENGTH - LONGS.length()) {
      long slot = page[index];
      return index
          + (int)
              Math.min(1, Math.min(slot >>> 32, ((slot >>> 32) ^ Integer.toUnsignedLong(hash))));
    }
    LongVector slots = LongVector.fromArray(LONGS, page, index);
    return index + slots.lanewise(VectorOperators.ASHR, 32).eq(hash).or(slots.eq(0)).firstTrue();
  }

  /** Returns the page of {@code hash}, whose length is a power of two. */
  final long[] getPage(int hash) {
    return directory[getDirectoryEntry(hash)];
  }

  /** Returns the number of consecutive hashes that share the page of {@code hash}. */
  final long getPageHashCount(int hash) {
    return 1L << (Integer.SIZE - pageDepths[pageNumbers[getDirectoryEntry(hash)]]);
  }

  private int getDirectoryEntry(int hash) {
    return (int) (Integer.toUnsignedLong(hash) << depth >>> Integer.SIZE);
  }

  /** Stores {@code slot} at the empty {@code index} of its page, which may then be replaced. */
  final void fillSlot(long[] page, int index, long slot) {
    int hash = (int) (slot >>> 32);
    page[index] = slot;
    entryCount++;
    if (--freeSlotCounts[pageNumbers[getDirectoryEntry(hash)]] <= 0) {
      if (page.length < PAGE_LENGTH) {
        resizeOnlyPage(Math.min(8 * page.length, PAGE_LENGTH));
      } else {
        overflowHashes = arena.ensureBuffer(overflowHashes, Batch.MAX_ROW_COUNT);
        overflowHashes[overflowCount++] = hash;
      }
    }
  }

  /** Small pages stay at most 3/8 full, which avoids most mispredicted probes. */
  private void resizeOnlyPage(int length) {
    long[] oldPage = directory[0];
    long[] page;
    if (length == PAGE_LENGTH) {
      page = acquireEmptyPage();
    } else {
      arena.reserveBytes((long) length * Long.BYTES);
      page = new long[length];
    }
    int movedCount = collectSlots(oldPage, oldPage);
    for (int index = 0; index < movedCount; index++) {
      storeSlot(page, oldPage[index]);
    }
    arena.reserveBytes((long) -oldPage.length * Long.BYTES);
    directory[0] = page;
    freeSlotCounts[0] =
        (length == PAGE_LENGTH ? MAX_PAGE_ENTRY_COUNT : length * 3 / 8) - entryCount;
  }

  private void splitPage(int hash) {
    int lowerNumber = pageNumbers[getDirectoryEntry(hash)];
    if (pageDepths[lowerNumber] == depth) {
      doubleDirectory();
    }
    int pageDepth = ++pageDepths[lowerNumber];
    int upperNumber = pageCount++;
    pageDepths[upperNumber] = pageDepth;
    int span = 1 << (depth - pageDepth);
    int upperEntry = (getDirectoryEntry(hash) & -span) | span;
    long[][] halves = {directory[upperEntry], acquireEmptyPage()};
    Arrays.fill(directory, upperEntry, upperEntry + span, halves[1]);
    Arrays.fill(pageNumbers, upperEntry, upperEntry + span, upperNumber);

    movedSlots = arena.ensureBuffer(movedSlots, PAGE_LENGTH);
    int movedCount = collectSlots(halves[0], movedSlots);
    Arrays.fill(halves[0], 0);
    int upperCount = 0;
    for (int index = 0; index < movedCount; index++) {
      long slot = movedSlots[index];
      int half = (int) (slot >>> (Long.SIZE - pageDepth)) & 1;
      storeSlot(halves[half], slot);
      upperCount += half;
    }
    freeSlotCounts[lowerNumber] = MAX_PAGE_ENTRY_COUNT - (movedCount - upperCount);
    freeSlotCounts[upperNumber] = MAX_PAGE_ENTRY_COUNT - upperCount;
  }

  private void doubleDirectory() {
    if (depth == MAX_DEPTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "hash table with key_count=%d exceeds max_directory_depth=%d"
              .formatted(entryCount, MAX_DEPTH));
    }
    int length = 2 * directory.length;
    arena.reserveBytes((long) directory.length * (Long.BYTES + 3 * Integer.BYTES));
    long[][] newDirectory = new long[length][];
    int[] newPageNumbers = new int[length];
    for (int entry = 0; entry < length; entry++) {
      newDirectory[entry] = directory[entry / 2];
      newPageNumbers[entry] = pageNumbers[entry / 2];
    }
    directory = newDirectory;
    pageNumbers = newPageNumbers;
    pageDepths = Arrays.copyOf(pageDepths, length);
    freeSlotCounts = Arrays.copyOf(freeSlotCounts, length);
    depth++;
  }

  private long[] acquireEmptyPage() {
    long[] page = arena.acquireLongPage();
    Arrays.fill(page, 0);
    return page;
  }

  /** Copies the occupied slots to the start of {@code target}, and returns their number. */
  private static int collectSlots(long[] page, long[] target) {
    int count = 0;
    for (long slot : page) {
      target[count] = slot;
      count += (int) ((slot | -slot) >>> 63);
    }
    return count;
  }

  private static void storeSlot(long[] page, long slot) {
    int mask = page.length - 1;
    int index = (int) (slot >>> 32) & mask;
    while (page[index] != 0) {
      index = (index + 1) & mask;
    }
    page[index] = slot;
  }
}
