package io.sluice.execution.hash;

import io.sluice.columnar.Batch;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;

/**
 * Proves for most keys of a sequence that they occur only once.
 *
 * <p>The hashes are logged in buckets, and each bucket is checked by itself, in two bytes for each
 * key, which fit in the cache. A word holds two Bloom filters: its low half has the hashes that
 * were seen, and its high half those that were seen again.
 */
public final class RepetitionFilter {
  private static final int BUCKET_BITS = 4;
  private static final int BUCKET_COUNT = 1 << BUCKET_BITS;
  private static final int KEYS_PER_WORD = 4;
  private static final int CLEARED_WORDS_PER_STEP = 1 << 16;

  /** An entry is a hash whose low bits are replaced with the key's index in the sequence. */
  private static final int INDEX_BITS = 29;

  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

  /** The keys whose hashes have none of these bits are the sample. */
  private static final long SAMPLE_MASK = 0xFF << BUCKET_BITS;

  private static final int MIN_SAMPLE_COUNT = 128;

  private final PagedLongs[] buckets = new PagedLongs[BUCKET_COUNT];
  private final int[] bucketSizes = new int[BUCKET_COUNT];
  private final GroupWords words;
  private final PagedLongs repeatedBits;
  private final LongSet sample;
  private final long[] buffer;
  private final int[] newSampleRows;
  private int keyCount;

  // The progress of markRepetitions.
  private int bucket;
  private int clearedCount;
  private int addedCount;
  private int testedCount;

  public RepetitionFilter(StateArena arena) {
    Arrays.setAll(buckets, _ -> PagedLongs.createUninitialized(arena));
    this.words = new GroupWords(arena, 0);
    this.repeatedBits = new PagedLongs(arena, 0);
    this.sample = new LongSet(arena);
    this.buffer = arena.ensureBuffer(new long[0], Batch.MAX_ROW_COUNT);
    this.newSampleRows = arena.ensureBuffer(new int[0], Batch.MAX_ROW_COUNT);
  }

  public int getKeyCount() {
    return keyCount;
  }

  /** Appends the keys of {@code batch} to the sequence, before {@link #markRepetitions}. */
  public void appendKeys(Batch batch, int[] keyIndexes) {
    int rowCount = batch.getRowCount();
    VectorHasher.hashRows(batch, keyIndexes, buffer);
    for (int row = 0; row < rowCount; row++) {
      // An exchange has selected the rows by some bits of these hashes.
      buffer[row] = VectorHasher.hashLong(buffer[row]);
    }
    int sampledCount = 0;
    for (int row = 0; row < rowCount; row++) {
      long hash = buffer[row];
      int index = (int) hash & (BUCKET_COUNT - 1);
      int position = bucketSizes[index]++;
      buckets[index].ensureLength(position + 1);
      buckets[index].setLong(position, (hash & ~INDEX_MASK) | (keyCount + row));
      if ((hash & SAMPLE_MASK) == 0) {
        buffer[sampledCount++] = hash;
      }
    }
    sample.addValues(buffer, sampledCount, newSampleRows);
    keyCount += rowCount;
    repeatedBits.ensureLength(keyCount / Long.SIZE + 1);
  }

  /** Returns about the number of distinct keys divided by that of all keys. */
  public double estimateDistinctShare() {
    double expectedCount = (double) keyCount / (1 << Long.bitCount(SAMPLE_MASK));
    return expectedCount < MIN_SAMPLE_COUNT ? 1 : sample.getValueCount() / expectedCount;
  }

  /** Does a bounded part of the check, and returns whether it is complete. */
  public boolean markRepetitions() {
    if (bucket == BUCKET_COUNT) {
      return true;
    }
    int size = bucketSizes[bucket];
    int wordCount = size / KEYS_PER_WORD + 1;
    if (clearedCount < wordCount) {
      int end = Math.min(clearedCount + CLEARED_WORDS_PER_STEP, wordCount);
      words.ensureLength(end);
      for (; clearedCount < end; clearedCount++) {
        words.setLong(clearedCount, 0);
      }
    } else if (addedCount < size) {
      addedCount += addEntries(loadEntries(addedCount), wordCount);
    } else if (testedCount < size) {
      testedCount += testEntries(loadEntries(testedCount), wordCount);
    } else {
      bucket++;
      clearedCount = 0;
      addedCount = 0;
      testedCount = 0;
    }
    return false;
  }

  /** Writes a negative flag for each key from {@code startIndex} on that may be repeated. */
  public void findRepetitions(int startIndex, int count, int[] flags) {
    for (int offset = 0; offset < count; offset++) {
      int index = startIndex + offset;
      flags[offset] = -((int) (repeatedBits.getLong(index >>> 6) >>> index) & 1);
    }
  }

  private int loadEntries(int start) {
    int count = Math.min(bucketSizes[bucket] - start, buffer.length);
    buckets[bucket].copyRange(start, count, buffer, 0);
    return count;
  }

  private int addEntries(int count, int wordCount) {
    for (int index = 0; index < count; index++) {
      long bits = getBits(buffer[index]);
      int wordIndex = getWordIndex(buffer[index], wordCount);
      long word = words.getLong(wordIndex);
      long seenMask = ((bits & ~word) - 1) >> 63;
      words.setLong(wordIndex, word | bits | (bits & seenMask) << Integer.SIZE);
    }
    return count;
  }

  private int testEntries(int count, int wordCount) {
    for (int index = 0; index < count; index++) {
      long entry = buffer[index];
      if ((getBits(entry) << Integer.SIZE & ~words.getLong(getWordIndex(entry, wordCount))) == 0) {
        repeatedBits.addLong(((int) entry & INDEX_MASK) >>> 6, 1L << entry);
      }
    }
    return count;
  }

  private static int getWordIndex(long entry, int wordCount) {
    return (int) (((entry >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  private static long getBits(long entry) {
    return (1L << ((entry >>> INDEX_BITS) & 31)) | (1L << ((entry >>> (INDEX_BITS + 5)) & 31));
  }
}
