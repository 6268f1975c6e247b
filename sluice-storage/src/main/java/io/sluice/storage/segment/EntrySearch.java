package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.store.MemoryBudget;

/**
 * Finds a few values in a large dictionary by one sequential pass. A bitmap of the values'
 * fingerprints rejects most entries, so the pass costs far less than a hash table of the entries.
 */
final class EntrySearch {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final int MIN_BIT_COUNT = 1 << 12;
  private static final int BITS_PER_VALUE = 64;

  private final FlatVector values;
  private final EntryIndex index;
  private final long[] bitmap;
  private final int shift;

  private EntrySearch(FlatVector values, int[] codes, int missingCount, MemoryBudget scratch) {
    long bitCount =
        Long.highestOneBit(Math.max(MIN_BIT_COUNT, (long) BITS_PER_VALUE * missingCount));
    scratch.reserve(bitCount / Byte.SIZE);
    this.values = values;
    this.index = new EntryIndex(missingCount, scratch);
    this.bitmap = new long[(int) (bitCount / Long.SIZE)];
    this.shift = Long.numberOfLeadingZeros(bitCount) + 1;
    for (int row = 0; row < values.getRowCount(); row++) {
      if (codes[row] < 0) {
        index.addRow(values, row);
        long bit = computeFingerprint(values, row) >>> shift;
        bitmap[(int) (bit >>> 6)] |= 1L << bit;
      }
    }
  }

  /**
   * Replaces each negative {@code codes[i]} with the row of {@code entries} that equals row i of
   * the distinct {@code values}, if there is one. Returns whether any code was negative.
   */
  static boolean findMissingCodes(
      FlatVector entries, FlatVector values, int[] codes, MemoryBudget scratch) {
    int missingCount = 0;
    for (int row = 0; row < values.getRowCount(); row++) {
      missingCount += codes[row] < 0 ? 1 : 0;
    }
    if (missingCount == 0) {
      return false;
    }
    EntrySearch search = new EntrySearch(values, codes, missingCount, scratch);
    for (int code = search.findCandidate(entries, 0);
        missingCount > 0 && code < entries.getRowCount();
        code = search.findCandidate(entries, code + 1)) {
      int row = search.index.findCode(/* entries= */ search.values, /* values= */ entries, code);
      if (row >= 0) {
        codes[row] = code;
        missingCount--;
      }
    }
    return true;
  }

  /**
   * Returns the first code from {@code startCode} on that passes the bitmap, or the entry count.
   */
  private int findCandidate(FlatVector entries, int startCode) {
    int entryCount = entries.getRowCount();
    int code = startCode;
    if (entries instanceof Int64Vector longs && !entries.mayHaveNulls()) {
      long[] words = longs.getValues();
      while (code < entryCount && !hasFingerprint(words[code] * GOLDEN_RATIO)) {
        code++;
      }
    } else {
      while (code < entryCount && !hasFingerprint(computeFingerprint(entries, code))) {
        code++;
      }
    }
    return code;
  }

  private boolean hasFingerprint(long fingerprint) {
    long bit = fingerprint >>> shift;
    return (bitmap[(int) (bit >>> 6)] & (1L << bit)) != 0;
  }

  /** Of a string, it reads only the length and three words. The high bits are the best mixed. */
  private static long computeFingerprint(FlatVector vector, int row) {
    if (vector.isNull(row)) {
      return 0;
    } else if (vector instanceof Int64Vector longs) {
      return longs.getLong(row) * GOLDEN_RATIO;
    } else if (vector instanceof BytesVector strings && strings.getLength(row) >= Long.BYTES) {
      byte[] data = strings.getData();
      int offset = strings.getOffset(row);
      int lastOffset = strings.getLength(row) - Long.BYTES;
      long mixed =
          LittleEndian.readLong(data, offset)
              + Long.rotateLeft(LittleEndian.readLong(data, offset + lastOffset / 2), 21)
              + Long.rotateLeft(LittleEndian.readLong(data, offset + lastOffset), 42)
              + lastOffset;
      return (mixed ^ (mixed >>> Integer.SIZE)) * GOLDEN_RATIO;
    }
    return VectorHasher.hashRow(vector, row);
  }
}
