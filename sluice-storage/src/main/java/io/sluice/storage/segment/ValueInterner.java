package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.ValueOrder;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.Arrays;

/** Assigns consecutive codes to bitwise distinct values of one layout, NULL included. */
final class ValueInterner {
  private static final int INITIAL_SLOT_COUNT = 64;

  private final FlatVector values;
  private final ScopedBudget budget;

  /** Each slot is 0, or the upper half of a hash above a code plus one. */
  private long[] slots = new long[INITIAL_SLOT_COUNT];

  private int slotCount = INITIAL_SLOT_COUNT;
  private int nullCode = -1;

  ValueInterner(Layout layout, MemoryBudget budget) {
    this.values = layout.createVector();
    this.budget = new ScopedBudget(budget);
  }

  /** Removes all values, and sizes the table for {@code expectedCount} of them. */
  void reset(int expectedCount) {
    values.clear();
    nullCode = -1;
    slotCount = Math.max(INITIAL_SLOT_COUNT, 4 * Integer.highestOneBit(expectedCount));
    if (slotCount > slots.length) {
      slots = allocateSlots();
    } else {
      Arrays.fill(slots, 0, slotCount, 0);
    }
  }

  /** Returns the values, by code. */
  FlatVector getValues() {
    return values;
  }

  int internRow(FlatVector source, int row) {
    if (source.isNull(row)) {
      if (nullCode < 0) {
        nullCode = values.getRowCount();
        values.appendNull();
      }
      return nullCode;
    }
    int hash = (int) (VectorHasher.hashRow(source, row) >>> Integer.SIZE);
    int mask = slotCount - 1;
    for (int index = hash & mask; ; index = (index + 1) & mask) {
      long slot = slots[index];
      if (slot == 0) {
        return insertRow(source, row, hash, index);
      } else if ((int) (slot >>> Integer.SIZE) == hash && isEqual(source, row, (int) slot - 1)) {
        return (int) slot - 1;
      }
    }
  }

  private boolean isEqual(FlatVector source, int row, int code) {
    if (source instanceof Int64Vector longs) {
      return longs.getLong(row) == ((Int64Vector) values).getLong(code);
    }
    DataType type = source instanceof BytesVector ? DataType.BYTEA : DataType.UUID;
    return ValueOrder.compareRows(type, source, row, values, code) == 0;
  }

  private int insertRow(FlatVector source, int row, int hash, int index) {
    int code = values.getRowCount();
    slots[index] = ((long) hash << Integer.SIZE) | (code + 1);
    if (source instanceof Int64Vector longs) {
      ((Int64Vector) values).appendLong(longs.getLong(row));
    } else {
      values.appendRow(source, row);
    }
    if (2 * code > slotCount) {
      growTable();
    }
    return code;
  }

  private void growTable() {
    long[] previous = slots;
    int previousCount = slotCount;
    slotCount *= 4;
    slots = allocateSlots();
    for (int index = 0; index < previousCount; index++) {
      if (previous[index] != 0) {
        int target = (int) (previous[index] >>> Integer.SIZE) & (slotCount - 1);
        while (slots[target] != 0) {
          target = (target + 1) & (slotCount - 1);
        }
        slots[target] = previous[index];
      }
    }
  }

  private long[] allocateSlots() {
    budget.reserveAtLeast((long) Long.BYTES * slotCount + 2 * values.getRetainedBytes());
    return new long[slotCount];
  }
}
