package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Assigns consecutive codes to bitwise distinct values of one layout, NULL included. */
final class ValueInterner {
  private static final int INITIAL_SLOT_COUNT = 64;

  private static final int HASH_BATCH_SIZE = 256;

  /** The table and the values fit in the CPU's cache up to this size. */
  private static final int MAX_CACHED_VALUE_COUNT = 16 * 1024;

  /** Strings of one to four words are hashed and compared without a branch on their length. */
  private static final int MAX_SHORT_BYTES = 4 * Long.BYTES;

  private static final int VALUES_PER_RESERVATION = 1024;

  private static final long[] HASH_KEYS = new SplittableRandom().longs(4).toArray();

  private final ScopedBudget budget;
  private final int[] batchHashes = new int[HASH_BATCH_SIZE];
  private final int[] candidates = new int[HASH_BATCH_SIZE];

  /** Keeps the compiler from removing loads whose only purpose is to fill the CPU cache. */
  private final int[] prefetched = new int[HASH_BATCH_SIZE];

  private final MemoryBudget scratch;
  private final FlatVector values;

  /** Each slot is 0, or the upper half of a hash above a code plus one. */
  private long[] slots = new long[INITIAL_SLOT_COUNT];

  private long[] spareSlots = {};
  private int slotCount = INITIAL_SLOT_COUNT;
  private int usedSlotCount;
  private boolean reservesFixedWidthValues;

  /** Creates an interner with a vector of its own, whose growth it reserves in advance. */
  ValueInterner(Layout layout, MemoryBudget budget) {
    this(layout.createVector(), budget);
    if (values instanceof BytesVector strings) {
      // A growth needs the old array and the new one.
      strings.setGrowthListener((_, addedBytes) ->
          this.budget.reserveAtLeast(2 * strings.getRetainedBytes() + addedBytes));
    } else {
      reservesFixedWidthValues = true;
    }
  }

  /**
   * Creates an interner that appends to {@code values}. It does not know the rows that others add.
   * The caller reserves the growth of {@code values}.
   */
  ValueInterner(FlatVector values, MemoryBudget budget) {
    this.values = values;
    this.scratch = budget;
    this.budget = new ScopedBudget(budget);
  }

  /** Removes all values, and sizes the table for {@code expectedCount} of them. */
  void reset(int expectedCount) {
    values.clear();
    usedSlotCount = 0;
    slotCount = Math.max(INITIAL_SLOT_COUNT, 4 * Integer.highestOneBit(expectedCount));
    clearSlots();
  }

  /** Returns the values, by code. */
  FlatVector getValues() {
    return values;
  }

  int internRow(FlatVector source, int row) {
    return internRow(source, row, hashRow(source, row));
  }

  /**
   * Sets {@code codes[i]} to the code of row {@code rows[i]}, for {@code i} in {@code [start,
   * end)}.
   */
  void internRows(FlatVector source, int[] rows, int start, int end, int[] codes) {
    for (int first = start; first < end; first += batchHashes.length) {
      internBatch(source, rows, first, Math.min(batchHashes.length, end - first), codes);
    }
  }

  /** Hashes first and probes afterwards, so that the probes' cache misses overlap. */
  private void internBatch(FlatVector source, int[] rows, int first, int count, int[] codes) {
    prefetchValues(source, rows, first, count);
    for (int index = 0; index < count; index++) {
      batchHashes[index] = hashRow(source, rows[first + index]);
    }
    if (values.getRowCount() > MAX_CACHED_VALUE_COUNT) {
      for (int index = 0; index < count; index++) {
        candidates[index] = Math.max(0, (int) slots[batchHashes[index] & (slotCount - 1)] - 1);
      }
      prefetchValues(values, candidates, 0, count);
    }
    for (int index = 0; index < count; index++) {
      codes[first + index] = internRow(source, rows[first + index], batchHashes[index]);
    }
  }

  private void prefetchValues(FlatVector source, int[] rows, int first, int count) {
    if (source instanceof BytesVector strings && strings.getDataLength() > 0) {
      prefetchStrings(strings, rows, first, count);
    } else if (source instanceof Int64Vector longs) {
      prefetchWords(longs.getValues(), rows, first, count);
    }
  }

  /**
   * Loads the first and the last byte of each string in a loop without branches, whose cache misses
   * overlap. A tenant's strings are scattered if the files are in arrival order.
   */
  private void prefetchStrings(BytesVector strings, int[] rows, int first, int count) {
    int[] offsets = strings.getOffsets();
    byte[] data = strings.getData();
    int lastOffset = strings.getDataLength() - 1;
    for (int index = 0; index < count; index++) {
      prefetched[index] = offsets[rows[first + index]];
    }
    for (int index = 0; index < count; index++) {
      int end = offsets[rows[first + index] + 1];
      prefetched[index] =
          data[Math.min(prefetched[index], lastOffset)] + data[Math.max(end - 1, 0)];
    }
  }

  private void prefetchWords(long[] words, int[] rows, int first, int count) {
    for (int index = 0; index < count; index++) {
      prefetched[index] = (int) words[rows[first + index]];
    }
  }

  private int internRow(FlatVector source, int row, int hash) {
    int index = findSlotIndex(source, row, hash);
    return slots[index] != 0 ? (int) slots[index] - 1 : insertRow(source, row, hash, index);
  }

  /** Returns the slot that holds a row's value, or the empty one at which it belongs. */
  private int findSlotIndex(FlatVector source, int row, int hash) {
    int mask = slotCount - 1;
    for (int index = hash & mask; ; index = (index + 1) & mask) {
      long slot = slots[index];
      if (slot == 0
          || ((int) (slot >>> Integer.SIZE) == hash
              && areEqual(source, row, values, (int) slot - 1))) {
        return index;
      }
    }
  }

  /** Returns whether two rows are bitwise equal, or both NULL. */
  static boolean areEqual(FlatVector source, int row, FlatVector values, int code) {
    if (source.isNull(row) || values.isNull(code)) {
      return source.isNull(row) == values.isNull(code);
    } else if (source instanceof Int64Vector longs) {
      return longs.getLong(row) == ((Int64Vector) values).getLong(code);
    } else if (source instanceof BytesVector strings) {
      BytesVector known = (BytesVector) values;
      int length = strings.getLength(row);
      return length == known.getLength(code)
          && areBytesEqual(
              strings.getData(),
              strings.getOffset(row),
              known.getData(),
              known.getOffset(code),
              length);
    }
    return ValueOrder.compareRows(DataType.UUID, source, row, values, code) == 0;
  }

  /** Compares overlapping words, which is faster than the intrinsic for short, equal strings. */
  private static boolean areBytesEqual(
      byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
    if (!isShort(length)) {
      return Arrays.equals(
          left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
    }
    int last = length - Long.BYTES;
    int second = Math.min(last, Long.BYTES);
    long difference =
        (LittleEndian.readLong(left, leftOffset) ^ LittleEndian.readLong(right, rightOffset))
            | (LittleEndian.readLong(left, leftOffset + second)
                ^ LittleEndian.readLong(right, rightOffset + second))
            | (LittleEndian.readLong(left, leftOffset + last - second)
                ^ LittleEndian.readLong(right, rightOffset + last - second))
            | (LittleEndian.readLong(left, leftOffset + last)
                ^ LittleEndian.readLong(right, rightOffset + last));
    return difference == 0;
  }

  private int insertRow(FlatVector source, int row, int hash, int index) {
    int code = values.getRowCount();
    if (reservesFixedWidthValues && code % VALUES_PER_RESERVATION == 0) {
      // A full array is copied to one of twice its size.
      budget.reserveAtLeast(3 * values.getUsedBytes());
    }
    slots[index] = createSlot(hash, code);
    if (source.isNull(row)) {
      values.appendNull();
    } else if (source instanceof Int64Vector longs) {
      ((Int64Vector) values).appendLong(longs.getLong(row));
    } else if (source instanceof BytesVector strings) {
      ((BytesVector) values)
          .appendBytes(strings.getData(), strings.getOffset(row), strings.getLength(row));
    } else {
      values.appendRow(source, row);
    }
    if (2 * ++usedSlotCount > slotCount) {
      growTable();
    }
    return code;
  }

  private void growTable() {
    long[] previous = slots;
    int previousCount = slotCount;
    slotCount *= 4;
    slots = spareSlots;
    spareSlots = previous;
    clearSlots();
    for (int index = 0; index < previousCount; index++) {
      if (previous[index] != 0) {
        placeSlot(previous[index]);
      }
    }
  }

  private void placeSlot(long slot) {
    int index = (int) (slot >>> Integer.SIZE) & (slotCount - 1);
    while (slots[index] != 0) {
      index = (index + 1) & (slotCount - 1);
    }
    slots[index] = slot;
  }

  private void clearSlots() {
    budget.reserveAtLeast(2 * values.getUsedBytes());
    if (slotCount > slots.length) {
      slots = scratch.allocateLongs(slotCount);
    }
    Arrays.fill(slots, 0, slotCount, 0);
  }

  private static long createSlot(int hash, int code) {
    return ((long) hash << Integer.SIZE) | (code + 1);
  }

  private static boolean isShort(int length) {
    return length >= Long.BYTES && length <= MAX_SHORT_BYTES;
  }

  private static int hashRow(FlatVector source, int row) {
    long hash =
        source instanceof BytesVector strings
                && isShort(strings.getLength(row))
                && !source.isNull(row)
            ? hashShortString(strings.getData(), strings.getOffset(row), strings.getLength(row))
            : VectorHasher.hashRow(source, row);
    return (int) (hash >>> Integer.SIZE);
  }

  private static long hashShortString(byte[] data, int offset, int length) {
    int last = length - Long.BYTES;
    int second = Math.min(last, Long.BYTES);
    return foldProduct(
            LittleEndian.readLong(data, offset) ^ HASH_KEYS[0],
            LittleEndian.readLong(data, offset + second) ^ HASH_KEYS[1])
        + foldProduct(
            LittleEndian.readLong(data, offset + last - second) ^ HASH_KEYS[2],
            LittleEndian.readLong(data, offset + last) ^ (HASH_KEYS[3] + length));
  }

  private static long foldProduct(long left, long right) {
    return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
  }
}
