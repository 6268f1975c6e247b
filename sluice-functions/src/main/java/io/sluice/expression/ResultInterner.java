package io.sluice.expression;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.order.ValueOrder;

/**
 * Numbers the values that differ in their bits. It only appends, so dictionaries share its arrays.
 */
final class ResultInterner {
  private final DataType type;
  private final FlatVector values;

  /** A hash table of {@link #values}, as their codes plus one. */
  private int[] slots = {};

  private Dictionary dictionary;

  ResultInterner(DataType type) {
    this.type = type;
    this.values = type.createVector();
    this.dictionary = new Dictionary(type.createVector(), true);
  }

  /** Returns the code of one row of {@code source}. */
  int internValue(FlatVector source, int row) {
    if (2 * values.getRowCount() >= slots.length) {
      slots = new int[Math.max(16, 2 * slots.length)];
      for (int code = 0; code < values.getRowCount(); code++) {
        slots[findSlot(values, code)] = code + 1;
      }
    }
    int slot = findSlot(source, row);
    if (slots[slot] == 0) {
      values.appendRow(source, row);
      slots[slot] = values.getRowCount();
    }
    return slots[slot] - 1;
  }

  /** Returns all values, in the same instance until there are more. */
  Dictionary shareDictionary() {
    if (dictionary.getEntryCount() < values.getRowCount()) {
      dictionary = new Dictionary(values.shareRows(), type.hasBitwiseEquality());
    }
    return dictionary;
  }

  long getRetainedBytes() {
    return values.getRetainedBytes() + (long) Integer.BYTES * slots.length;
  }

  private int findSlot(FlatVector source, int row) {
    int slot = (int) VectorHasher.hashRow(source, row) & (slots.length - 1);
    while (slots[slot] != 0 && !matchesValue(slots[slot] - 1, source, row)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private boolean matchesValue(int code, FlatVector source, int row) {
    return (values.isNull(code) || source.isNull(row))
        ? values.isNull(code) == source.isNull(row)
        : ValueOrder.compareRows(type.getLayout().getRawType(), values, code, source, row) == 0;
  }
}
