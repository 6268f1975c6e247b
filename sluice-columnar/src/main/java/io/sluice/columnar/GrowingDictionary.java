package io.sluice.columnar;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Distinct strings that get consecutive codes as they first occur, and the {@link Dictionary}
 * versions of them. NULL has code 0. Thread-safe: any thread looks up without a lock while one
 * adds.
 *
 * <p>Invariant: a code is returned only after a version that has it is the latest.
 */
public final class GrowingDictionary {
  public static final int NULL_CODE = 0;
  public static final int NO_CODE = -1;

  private static final int INITIAL_CAPACITY = 64;
  private static final int SLOTS_PER_ENTRY = 2;

  /** An offset, a NULL flag, a hash and slots. */
  private static final int BYTES_PER_ENTRY =
      Integer.BYTES + 1 + Long.BYTES + SLOTS_PER_ENTRY * Integer.BYTES;

  /**
   * An open-addressing table of the codes of {@code version}, in which 0 is an empty slot. Later
   * codes may appear in {@code slots}, but only in those that were empty.
   */
  private record Table(Dictionary version, BytesVector strings, long[] hashes, int[] slots) {}

  private static final ThreadLocal<long[]> ROW_HASHES =
      ThreadLocal.withInitial(() -> new long[Batch.MAX_ROW_COUNT]);

  private volatile Table table;

  @GuardedBy("this")
  private final BytesVector entries = new BytesVector();

  @GuardedBy("this")
  private long[] hashes = {VectorHasher.NULL_HASH};

  @GuardedBy("this")
  private int[] slots = new int[SLOTS_PER_ENTRY];

  @GuardedBy("this")
  private int maxStringBytes;

  public GrowingDictionary() {
    entries.appendNull();
    table = createTable();
  }

  public Dictionary getLatestVersion() {
    return table.version();
  }

  /**
   * Writes the code of each of at most a batch of listed rows of {@code strings} to {@code codes}.
   * Returns false if new strings needed memory that {@code reserver} has refused.
   *
   * @param reserver gets the size of each new array, under this object's lock. Older versions keep
   *     their arrays, so none is released
   */
  public boolean tryEncodeRows(
      BytesVector strings, int[] rows, int count, int[] codes, LongPredicate reserver) {
    long[] rowHashes = ROW_HASHES.get();
    byte[] data = strings.getData();
    int[] offsets = strings.getOffsets();
    VectorHasher.prefetchStrings(strings, rows, count, rowHashes);
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      rowHashes[index] =
          VectorHasher.hashBytes(data, offsets[row], offsets[row + 1] - offsets[row]);
    }
    Table current = table;
    prefetchEntries(current, rowHashes, count, codes);
    int firstMissingIndex = count;
    for (int index = count - 1; index >= 0; index--) {
      codes[index] =
          findCode(
              strings,
              rows[index],
              rowHashes[index],
              current.strings(),
              current.hashes(),
              current.slots());
      firstMissingIndex = codes[index] == NO_CODE ? index : firstMissingIndex;
    }
    return firstMissingIndex == count
        || tryAddRows(strings, rows, rowHashes, firstMissingIndex, count, codes, reserver);
  }

  /** Loads what the first probe of each hash reads, in loops whose cache misses overlap. */
  private static void prefetchEntries(Table table, long[] rowHashes, int count, int[] scratch) {
    int[] slots = table.slots();
    int lastCode = table.strings().getRowCount() - 1;
    for (int index = 0; index < count; index++) {
      scratch[index] = Math.min(lastCode, slots[(int) rowHashes[index] & (slots.length - 1)]);
    }
    int[] offsets = table.strings().getOffsets();
    long[] hashes = table.hashes();
    for (int index = 0; index < count; index++) {
      scratch[index] = offsets[scratch[index]] - (int) (hashes[scratch[index]] & 1);
    }
    byte[] data = table.strings().getData();
    for (int index = 0; index < count && data.length > 0; index++) {
      scratch[index] = data[Math.min(Math.max(scratch[index], 0), data.length - 1)];
    }
  }

  private synchronized boolean tryAddRows(
      BytesVector strings,
      int[] rows,
      long[] rowHashes,
      int startIndex,
      int count,
      int[] codes,
      LongPredicate reserver) {
    try {
      for (int index = startIndex; index < count; index++) {
        int row = rows[index];
        if (codes[index] == NO_CODE) {
          codes[index] = findCode(strings, row, rowHashes[index], entries, hashes, slots);
        }
        if (codes[index] == NO_CODE) {
          if (!tryGrowArrays(strings.getLength(row), reserver)) {
            return false;
          }
          codes[index] = addEntry(strings, row, rowHashes[index]);
        }
      }
      return true;
    } finally {
      if (entries.getRowCount() > table.version().getEntryCount()) {
        table = createTable();
      }
    }
  }

  private static int findCode(
      BytesVector strings, int row, long hash, BytesVector entries, long[] hashes, int[] slots) {
    if (strings.isNull(row)) {
      return NULL_CODE;
    }
    for (int slot = (int) hash; ; slot++) {
      int code = slots[slot & (slots.length - 1)];
      if (code == 0 || code >= entries.getRowCount()) {
        return NO_CODE;
      }
      if (hashes[code] == hash
          && Arrays.equals(
              strings.getData(),
              strings.getOffset(row),
              strings.getOffset(row + 1),
              entries.getData(),
              entries.getOffset(code),
              entries.getOffset(code + 1))) {
        return code;
      }
    }
  }

  @GuardedBy("this")
  private int addEntry(BytesVector strings, int row, long hash) {
    int code = entries.getRowCount();
    entries.appendBytes(strings.getData(), strings.getOffset(row), strings.getLength(row));
    maxStringBytes = Math.max(maxStringBytes, strings.getLength(row));
    hashes[code] = hash;
    storeSlot(code);
    return code;
  }

  @GuardedBy("this")
  private void storeSlot(int code) {
    int slot = (int) hashes[code] & (slots.length - 1);
    while (slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = code;
  }

  @GuardedBy("this")
  private boolean tryGrowArrays(int length, LongPredicate reserver) {
    long requiredBytes = (long) entries.getDataLength() + length;
    if (requiredBytes > entries.getData().length) {
      long capacity = Math.max(INITIAL_CAPACITY, 2 * requiredBytes);
      if (!reserver.test(capacity)) {
        return false;
      }
      entries.ensureDataCapacity(capacity);
    }
    int entryCount = entries.getRowCount();
    if (entryCount == hashes.length) {
      int capacity = Math.max(INITIAL_CAPACITY, 2 * entryCount);
      if (!reserver.test((long) BYTES_PER_ENTRY * capacity)) {
        return false;
      }
      entries.ensureCapacity(capacity);
      hashes = Arrays.copyOf(hashes, capacity);
      slots = new int[SLOTS_PER_ENTRY * capacity];
      for (int code = NULL_CODE + 1; code < entryCount; code++) {
        storeSlot(code);
      }
    }
    return true;
  }

  @GuardedBy("this")
  private Table createTable() {
    BytesVector strings = (BytesVector) entries.shareRows();
    return new Table(new Dictionary(strings, this, hashes, maxStringBytes), strings, hashes, slots);
  }
}
