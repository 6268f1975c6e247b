package io.sluice.columnar;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/**
 * 64-bit hashes of values that are the same on every node and in every encoding. Hashes are
 * bitwise: the planner normalizes keys whose type lacks {@link DataType#hasBitwiseEquality}.
 */
public final class VectorHasher {
  public static final long NULL_HASH = 0x6A09E667F3BCC908L;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final Hasher64 BYTES_HASHER = Hashing.komihash5_0();

  private VectorHasher() {}

  /** Returns a bijective mix of {@code value} in which every bit depends on every input bit. */
  public static long hashLong(long value) {
    long mixed = (value ^ (value >>> 32)) * GOLDEN_RATIO;
    mixed = (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L;
    return mixed ^ (mixed >>> 32);
  }

  public static long hashWords(long high, long low) {
    return combineHashes(hashLong(high), hashLong(low));
  }

  public static long hashBytes(byte[] data, int offset, int length) {
    return BYTES_HASHER.hashBytesToLong(data, offset, length);
  }

  /**
   * Returns a hash that stands in for the bytes, which nobody compares afterwards. {@link
   * #hashBytes} cannot: it is 0 for some long runs of set bits (journal/partial-results.md).
   */
  public static long computeFingerprint(byte[] data, int offset, int length) {
    return Hashing.xxh3_64().hashBytesToLong(data, offset, length);
  }

  /** Combines the hash of the preceding columns with that of the next one. */
  public static long combineHashes(long previous, long next) {
    return Long.rotateLeft(previous * GOLDEN_RATIO, 31) + next;
  }

  public static long hashValue(Value value) {
    return switch (value) {
      case Value.Null _ -> NULL_HASH;
      case Value.Int64(long word) -> hashLong(word);
      case Value.Int128(long high, long low) -> hashWords(high, low);
      case Value.Bytes(byte[] bytes) -> hashBytes(bytes, 0, bytes.length);
    };
  }

  public static long hashRow(FlatVector vector, int row) {
    if (vector.isNull(row)) {
      return NULL_HASH;
    }
    if (vector instanceof Int64Vector longs) {
      return hashLong(longs.getLong(row));
    }
    if (vector instanceof BytesVector strings) {
      return hashBytes(strings.getData(), strings.getOffset(row), strings.getLength(row));
    }
    Int128Vector words = (Int128Vector) vector;
    return hashWords(words.getHighWords()[row], words.getLowWords()[row]);
  }

  /** Writes to {@code hashes} the hash of each row's values in the columns {@code keyIndexes}. */
  public static void hashRows(Batch batch, int[] keyIndexes, long[] hashes) {
    int rowCount = batch.getRowCount();
    if (keyIndexes.length == 1
        && batch.getColumn(keyIndexes[0]) instanceof DictionaryVector encoded
        && encoded.getDictionary().getValues() instanceof Int64Vector entries
        && !entries.mayHaveNulls()) {
      // A loop that only loads has more cache misses in flight than one that also hashes.
      Int64Vector.gatherWords(entries.getValues(), encoded.getCodes(), 0, rowCount, hashes, 0);
      for (int row = 0; row < rowCount; row++) {
        hashes[row] = hashLong(hashes[row]);
      }
      return;
    }
    for (int keyIndex : keyIndexes) {
      if (batch.getColumn(keyIndex) instanceof DictionaryVector encoded
          && encoded.getDictionary().findHashes() == null
          && encoded.getDictionary().getValues() instanceof BytesVector entries) {
        prefetchStrings(entries, encoded.getCodes(), rowCount, hashes);
      }
    }
    Arrays.fill(hashes, 0, rowCount, 0);
    for (int keyIndex : keyIndexes) {
      combineColumn(batch.getColumn(keyIndex), rowCount, hashes);
    }
  }

  /** Loads the last byte of each string, in loops without branches, whose cache misses overlap. */
  static void prefetchStrings(BytesVector entries, int[] codes, int count, long[] scratch) {
    int[] offsets = entries.getOffsets();
    byte[] data = entries.getData();
    for (int row = 0; row < count; row++) {
      scratch[row] = Math.max(0, offsets[codes[row] + 1] - 1);
    }
    for (int row = 0; row < count && data.length > 0; row++) {
      scratch[row] = data[(int) scratch[row]];
    }
  }

  private static void combineColumn(ColumnVector column, int rowCount, long[] hashes) {
    switch (column) {
      case DictionaryVector encoded
          when encoded.getDictionary().findHashes() instanceof long[] entryHashes -> {
        int[] codes = encoded.getCodes();
        for (int row = 0; row < rowCount; row++) {
          hashes[row] = combineHashes(hashes[row], entryHashes[codes[row]]);
        }
      }
      case DictionaryVector encoded
          when encoded.getDictionary().getValues() instanceof Int64Vector entries
              && !entries.mayHaveNulls() -> {
        long[] values = entries.getValues();
        int[] codes = encoded.getCodes();
        for (int row = 0; row < rowCount; row++) {
          hashes[row] = combineHashes(hashes[row], hashLong(values[codes[row]]));
        }
      }
      case DictionaryVector encoded -> {
        FlatVector entries = encoded.getDictionary().getValues();
        int[] codes = encoded.getCodes();

        for (int row = 0; row < rowCount; row++) {
          hashes[row] = combineHashes(hashes[row], hashRow(entries, codes[row]));
        }
      }
      case Int64Vector longs when !longs.mayHaveNulls() -> {
        long[] values = longs.getValues();
        for (int row = 0; row < rowCount; row++) {
          hashes[row] = combineHashes(hashes[row], hashLong(values[row]));
        }
      }
      case Int64Vector longs -> {
        long[] values = longs.getValues();
        boolean[] nulls = longs.getNulls();
        for (int row = 0; row < rowCount; row++) {
          long hash = hashLong(values[row]);
          hashes[row] = combineHashes(hashes[row], nulls[row] ? NULL_HASH : hash);
        }
      }
      case Int128Vector words when !words.mayHaveNulls() -> {
        long[] highWords = words.getHighWords();
        long[] lowWords = words.getLowWords();
        for (int row = 0; row < rowCount; row++) {
          hashes[row] = combineHashes(hashes[row], hashWords(highWords[row], lowWords[row]));
        }
      }
      case FlatVector flat -> {
        for (int row = 0; row < rowCount; row++) {
          hashes[row] = combineHashes(hashes[row], hashRow(flat, row));
        }
      }
    }
  }
}
