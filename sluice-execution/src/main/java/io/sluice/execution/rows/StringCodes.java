package io.sluice.execution.rows;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.hash.CodeCache;
import io.sluice.execution.state.StateArena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** The code of each string of an {@link InternedColumn}. Any thread may look up while one adds. */
final class StringCodes {
  static final int NO_CODE = -1;

  /** The memory of an entry besides twice the string's bytes. */
  static final int ENTRY_BYTES = 80;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

  private volatile Table table = new Table(new long[64], new byte[256]);
  private volatile int nullCode = NO_CODE;
  private int entryCount;
  private int dataLength;

  /**
   * An open-addressing table. A slot is 0, or a hash followed by the offset in {@code data} after
   * the entry's code and length. A reader of a replaced table misses only the newer entries.
   */
  private record Table(long[] slots, byte[] data) {}

  /** The lookups of one thread, which are cached by dictionary code. */
  final class Lookup {
    private final StateArena arena;
    private final CodeCache cache;
    private int[] rowCodes = {};

    Lookup(StateArena arena) {
      this.arena = arena;
      this.cache = new CodeCache(1, arena);
    }

    /** Returns each row's code or {@link #NO_CODE}, in an array that the next call reuses. */
    int[] findCodes(ColumnVector source, int count) {
      rowCodes = arena.ensureBuffer(rowCodes, count);
      BytesVector values = (BytesVector) VectorRows.getValues(source);
      int[] indexes = VectorRows.getIndexes(source);
      ColumnVector[] columns = {source};
      if (source instanceof DictionaryVector
          && (cache.coverBatch(columns, count) || cache.resetForBatch())) {
        int[] slots = cache.computeSlots(columns, count);
        int[] entries = cache.getEntries();
        int bias = cache.getSlotBias();
        for (int row = 0; row < count; row++) {
          int slot = slots[row] - bias;
          if (entries[slot] == 0) {
            entries[slot] = findCode(values, indexes[row]) + 1;
          }
          rowCodes[row] = entries[slot] - 1;
        }
      } else {
        for (int row = 0; row < count; row++) {
          rowCodes[row] = findCode(values, indexes[row]);
        }
      }
      return rowCodes;
    }
  }

  int findCode(BytesVector values, int row) {
    if (values.isNull(row)) {
      return nullCode;
    }
    Table current = table;
    long[] slots = current.slots();
    byte[] data = current.data();
    int hash = (int) VectorHasher.hashRow(values, row);
    for (int index = hash; ; index++) {
      long slot = (long) SLOTS.getAcquire(slots, index & (slots.length - 1));
      if (slot == 0) {
        return NO_CODE;
      }
      int start = (int) slot;
      if ((int) (slot >>> 32) == hash
          && Arrays.equals(
              data,
              start,
              start + LittleEndian.readInt(data, start - Integer.BYTES),
              values.getData(),
              values.getOffset(row),
              values.getOffset(row + 1))) {
        return LittleEndian.readInt(data, start - HEADER_BYTES);
      }
    }
  }

  void addCode(BytesVector values, int row, int code) {
    if (values.isNull(row)) {
      nullCode = code;
      return;
    }
    int length = values.getLength(row);
    int start = dataLength + HEADER_BYTES;
    dataLength = start + length;
    entryCount++;
    Table current = growTable();
    LittleEndian.writeInt(current.data(), start - HEADER_BYTES, code);
    LittleEndian.writeInt(current.data(), start - Integer.BYTES, length);
    System.arraycopy(values.getData(), values.getOffset(row), current.data(), start, length);
    storeSlot(current.slots(), VectorHasher.hashRow(values, row) << 32 | start);
  }

  /** Returns a table with room for {@code entryCount} entries and {@code dataLength} bytes. */
  private Table growTable() {
    Table current = table;
    boolean needsSlots = 2 * entryCount > current.slots().length;
    if (!needsSlots && dataLength <= current.data().length) {
      return current;
    }
    // The slots are never shared, because those of newer entries point beyond the older data.
    long[] slots = new long[current.slots().length * (needsSlots ? 4 : 1)];
    for (long slot : current.slots()) {
      if (slot != 0) {
        storeSlot(slots, slot);
      }
    }
    byte[] data =
        dataLength <= current.data().length
            ? current.data()
            : Arrays.copyOf(current.data(), 2 * dataLength);
    current = new Table(slots, data);
    table = current;
    return current;
  }

  private static void storeSlot(long[] slots, long slot) {
    int index = (int) (slot >>> 32) & (slots.length - 1);
    while (slots[index] != 0) {
      index = (index + 1) & (slots.length - 1);
    }
    SLOTS.setRelease(slots, index, slot);
  }
}
