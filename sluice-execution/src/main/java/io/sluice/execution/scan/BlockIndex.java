package io.sluice.execution.scan;

import io.sluice.columnar.Column;
import io.sluice.storage.scan.RowRun;
import io.sluice.storage.segment.EncodedColumn;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the values in each block of one column of a segment. Scans add the blocks that
 * they pass. The filters' words are interleaved, so a lookup of one value reads memory in sequence.
 * Thread-safe: threads that add the same block write the same words.
 */
public final class BlockIndex {
  /**
   * 16 bits for each row. A value sets four bits of one word, so 0.5% of the blocks pass in vain.
   */
  static final int WORDS_PER_BLOCK = EncodedColumn.BLOCK_ROW_COUNT / 4;

  /** A worker's indexes. A query service. */
  public interface Cache {
    /** Returns null unless the column is searched often enough, and there is memory. */
    @Nullable BlockIndex findIndex(RowRun run, Column column);
  }

  private final int blockCount;
  private final long[] words;
  private final AtomicIntegerArray completeFlags;

  public BlockIndex(int rowCount) {
    this.blockCount = Math.ceilDiv(rowCount, EncodedColumn.BLOCK_ROW_COUNT);
    this.words = new long[WORDS_PER_BLOCK * blockCount];
    this.completeFlags = new AtomicIntegerArray(blockCount);
  }

  public static long estimateBytes(int rowCount) {
    return (long) Math.ceilDiv(rowCount, EncodedColumn.BLOCK_ROW_COUNT)
        * (Long.BYTES * WORDS_PER_BLOCK + Integer.BYTES);
  }

  boolean hasBlock(int block) {
    return completeFlags.get(block) != 0;
  }

  /** Adds {@code block}, whose rows have the first {@code count} of {@code hashes}. */
  void addBlock(int block, long[] hashes, int count) {
    long[] filter = new long[WORDS_PER_BLOCK];
    for (int row = 0; row < count; row++) {
      filter[getWordIndex(hashes[row])] |= getBits(hashes[row]);
    }
    for (int index = 0; index < WORDS_PER_BLOCK; index++) {
      words[index * blockCount + block] = filter[index];
    }
    completeFlags.set(block, 1);
  }

  /** Returns false only if no row of the added {@code block} has one of {@code hashes}. */
  boolean mayContainAny(int block, long[] hashes) {
    for (long hash : hashes) {
      if ((getBits(hash) & ~words[getWordIndex(hash) * blockCount + block]) == 0) {
        return true;
      }
    }
    return false;
  }

  private static int getWordIndex(long hash) {
    return (int) (hash >>> Integer.SIZE) & (WORDS_PER_BLOCK - 1);
  }

  private static long getBits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
