package io.sluice.function.comparison;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.function.kernel.Row;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A set over the rows of a vector, for IN lists and {@code = ANY}. It is a hash table, or a sorted
 * list if equal values can have different bytes.
 */
public final class ValueSet {
  private static final int MAX_LINEAR_COUNT = 24;

  private final DataType type;
  private final FlatVector values;
  private final boolean hashed;
  private final boolean hasNull;

  /** Open addressing: a row of {@link #values} plus one, or 0 for an empty slot. */
  private final int[] slots;

  /** The rows in ascending order, if there are no slots. */
  private final int[] sortedRows;

  ValueSet(DataType type, FlatVector values) {
    this.type = type;
    this.values = values;
    this.hashed = canHash(type) && !type.isFloatingPoint();
    int rowCount = values.getRowCount();
    this.hasNull = values.mayHaveNulls() && IntStream.range(0, rowCount).anyMatch(values::isNull);
    if (!canHash(type)) {
      this.slots = new int[0];
      this.sortedRows =
          IntStream.range(0, rowCount)
              .boxed()
              .sorted((left, right) -> ValueOrder.compareRows(type, values, left, values, right))
              .mapToInt(Integer::intValue)
              .toArray();
      return;
    }
    this.slots = new int[8 * Integer.highestOneBit(rowCount + 1)];
    this.sortedRows = new int[0];
    for (int row = 0; row < rowCount; row++) {
      if (!values.isNull(row)) {
        slots[findSlot(values, row)] = row + 1;
      }
    }
  }

  /** Returns the set of the elements of a non-NULL array argument. */
  public static ValueSet getArraySet(Row row, int index) {
    return row.getPrepared(
        index,
        index,
        ValueSet.class,
        current ->
            new ValueSet(current.getType(index).getElementType(), current.getElements(index)));
  }

  /** Returns whether the value in {@code row} is not NULL and is in the set. */
  public boolean containsRow(FlatVector column, int row) {
    return !column.isNull(row)
        && (slots.length > 0 ? slots[findSlot(column, row)] != 0 : searchSortedRows(column, row));
  }

  /** Sets each row of {@code result} to the three-valued membership of that row of a column. */
  void testRows(FlatVector column, Int64Vector result) {
    int count = result.getRowCount();
    long[] target = result.getValues();
    if (values.getRowCount() > 0) {
      result.addNullsFrom(column);
    }
    if (hashed
        && !hasNull
        && values.getRowCount() <= MAX_LINEAR_COUNT
        && column instanceof Int64Vector longs) {
      Arrays.fill(target, 0, count, 0);
      for (int index = 0; index < values.getRowCount(); index++) {
        markEqualRows(longs.getValues(), ((Int64Vector) values).getLong(index), target, count);
      }
      return;
    }
    for (int row = 0; row < count; row++) {
      boolean found = containsRow(column, row);
      target[row] = found ? 1 : 0;
      if (hasNull && !found) {
        result.setNull(row);
      }
    }
  }

  private static void markEqualRows(long[] column, long candidate, long[] target, int count) {
    for (int row = 0; row < count; row++) {
      long difference = column[row] ^ candidate;
      target[row] |= ~(difference | -difference) >>> 63;
    }
  }

  private boolean searchSortedRows(FlatVector column, int row) {
    for (int low = 0, high = sortedRows.length; low < high; ) {
      int middle = (low + high) >>> 1;
      int order = ValueOrder.compareRows(type, column, row, values, sortedRows[middle]);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return false;
  }

  /** Returns the slot that holds the value, or the empty slot where it belongs. */
  private int findSlot(FlatVector column, int row) {
    int mask = slots.length - 1;
    int slot = (int) hashRow(type, column, row) & mask;
    while (slots[slot] != 0
        && ValueOrder.compareRows(type, column, row, values, slots[slot] - 1) != 0) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** Returns whether {@link #hashRow} is equal for all equal values of {@code type}. */
  static boolean canHash(DataType type) {
    return type.isFloatingPoint() || (type.hasBitwiseEquality() && type.kind() != TypeKind.ARRAY);
  }

  static long hashRow(DataType type, FlatVector column, int row) {
    if (type.isFloatingPoint()) {
      return VectorHasher.hashLong(
          ValueOrder.getDoubleSortKey(((Int64Vector) column).getLong(row)));
    }
    return VectorHasher.hashRow(column, row);
  }
}
