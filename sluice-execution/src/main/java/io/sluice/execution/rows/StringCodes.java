package io.sluice.execution.rows;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.hash.CodeCache;
import io.sluice.execution.hash.VectorRows;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The code of each string of an {@link InternedColumn}. Any thread may look up while one adds. */
final class StringCodes {
  static final int NO_CODE = -1;

  /** The memory of an entry besides the string's bytes. */
  static final int ENTRY_BYTES = 96;

  private final Map<Key, Integer> codes = new ConcurrentHashMap<>();
  private volatile int nullCode = NO_CODE;

  private record Key(byte[] data, int start, int end) {
    static Key viewRow(BytesVector values, int row) {
      return new Key(values.getData(), values.getOffset(row), values.getOffset(row + 1));
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key
          && Arrays.equals(data, start, end, key.data, key.start, key.end);
    }

    @Override
    public int hashCode() {
      return (int) VectorHasher.hashBytes(data, start, end - start);
    }
  }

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
    return values.isNull(row) ? nullCode : codes.getOrDefault(Key.viewRow(values, row), NO_CODE);
  }

  void addCode(BytesVector values, int row, int code) {
    if (values.isNull(row)) {
      nullCode = code;
    } else {
      byte[] bytes = values.getValue(row).toBytes();
      codes.put(new Key(bytes, 0, bytes.length), code);
    }
  }
}
