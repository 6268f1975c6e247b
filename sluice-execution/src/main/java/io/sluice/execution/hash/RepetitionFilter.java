package io.sluice.execution.hash;

import io.sluice.columnar.Batch;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;

/**
 * Proves for most keys of a sequence that they occur only once, in two bytes of randomly accessed
 * memory for each. A word holds two Bloom filters: its low half has the hashes that were seen, and
 * its high half those that were seen again.
 */
public final class RepetitionFilter {
  private static final int KEYS_PER_WORD = 4;
  private static final int ALLOCATION_STEP_WORD_COUNT = 1 << 16;

  /** The keys whose hashes have none of these bits are the sample. */
  private static final long SAMPLE_MASK = 0xFF << 10;

  private static final int MIN_SAMPLE_COUNT = 128;

  private final PagedLongs hashes;
  private final GroupWords words;
  private final LongSet sample;
  private final long[] batchHashes;
  private final int[] scratch;
  private int keyCount;
  private int wordCount;
  private int markedCount;

  public RepetitionFilter(StateArena arena) {
    this.hashes = PagedLongs.createUninitialized(arena);
    this.words = new GroupWords(arena, 0);
    this.sample = new LongSet(arena);
    this.batchHashes = arena.ensureBuffer(new long[0], Batch.MAX_ROW_COUNT);
    this.scratch = arena.ensureBuffer(new int[0], Batch.MAX_ROW_COUNT);
  }

  public int getKeyCount() {
    return keyCount;
  }

  /** Appends the keys of {@code batch} to the sequence, before {@link #markRepetitions}. */
  public void appendKeys(Batch batch, int[] keyIndexes) {
    int rowCount = batch.getRowCount();
    VectorHasher.hashRows(batch, keyIndexes, batchHashes);
    for (int row = 0; row < rowCount; row++) {
      // An exchange has selected the rows by some bits of these hashes.
      batchHashes[row] = VectorHasher.hashLong(batchHashes[row]);
    }
    hashes.ensureLength(keyCount + rowCount);
    hashes.writeRange(keyCount, rowCount, batchHashes);
    keyCount += rowCount;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      if ((batchHashes[row] & SAMPLE_MASK) == 0) {
        batchHashes[count++] = batchHashes[row];
      }
    }
    sample.addValues(batchHashes, count, scratch);
  }

  /** Returns about the number of distinct keys divided by that of all keys. */
  public double estimateDistinctShare() {
    double expectedCount = (double) keyCount / (1 << Long.bitCount(SAMPLE_MASK));
    return expectedCount < MIN_SAMPLE_COUNT ? 1 : sample.getValueCount() / expectedCount;
  }

  /** Does a bounded part of building the filter, and returns whether it is complete. */
  public boolean markRepetitions() {
    if (wordCount <= keyCount / KEYS_PER_WORD) {
      wordCount = Math.min(wordCount + ALLOCATION_STEP_WORD_COUNT, keyCount / KEYS_PER_WORD + 1);
      words.ensureLength(wordCount);
      return false;
    }
    int count = Math.min(keyCount - markedCount, batchHashes.length);
    hashes.copyRange(markedCount, count, batchHashes, 0);
    for (int index = 0; index < count; index++) {
      long hash = batchHashes[index];
      long bits = getBits(hash);
      long word = words.getLong(getWordIndex(hash));
      long seenMask = ((bits & ~word) - 1) >> 63;
      words.setLong(getWordIndex(hash), word | bits | (bits & seenMask) << Integer.SIZE);
    }
    markedCount += count;
    return count == 0;
  }

  /** Writes a negative flag for each key from {@code startIndex} on that may be repeated. */
  public void findRepetitions(int startIndex, int count, int[] flags) {
    hashes.copyRange(startIndex, count, batchHashes, 0);
    for (int index = 0; index < count; index++) {
      long hash = batchHashes[index];
      long repeatedBits = words.getLong(getWordIndex(hash)) >>> Integer.SIZE;
      flags[index] = (int) (((getBits(hash) & ~repeatedBits) - 1) >> 63);
    }
  }

  private int getWordIndex(long hash) {
    return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  private static long getBits(long hash) {
    return (1L << (hash & 31)) | (1L << ((hash >>> 5) & 31));
  }
}
