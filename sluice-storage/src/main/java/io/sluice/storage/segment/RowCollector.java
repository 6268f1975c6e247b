package io.sluice.storage.segment;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceReader;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.ToIntFunction;

/** Collects the source rows of selected tenants, each with the slot assigned to its tenant. */
final class RowCollector {
  private final TenantCursor cursor;
  private final ToIntFunction<Value> slotFinder;
  private final ScopedBudget budget;
  private int[] slotsByCode = new int[16];
  private int knownCodeCount;
  private int[] rows = {};
  private int[] slots = {};
  private int rowCount;

  /** Creates a collector that skips the tenants for which {@code slotFinder} returns -1. */
  RowCollector(
      SourceReader reader,
      RowGroupIndex index,
      ToIntFunction<Value> slotFinder,
      MemoryBudget budget) {
    this.cursor = new TenantCursor(reader, index, budget);
    this.slotFinder = slotFinder;
    this.budget = new ScopedBudget(budget);
  }

  /** Adds the selected rows among {@code [firstRow, endRow)}, which lie in one row group. */
  void collectRows(int firstRow, int endRow) {
    for (int row = firstRow; row < endRow; ) {
      int count = cursor.readCodes(row, endRow - row);
      assignSlots();
      ensureCapacity(rowCount + count);
      int[] codes = cursor.getCodes();
      int end = rowCount;
      for (int index = 0; index < count; index++) {
        int slot = slotsByCode[codes[index]];
        rows[end] = row + index;
        slots[end] = slot;
        end += ~slot >>> 31;
      }
      rowCount = end;
      row += count;
    }
  }

  void announceRowGroups(BitSet rowGroups) {
    cursor.announceRowGroups(rowGroups);
  }

  void clear() {
    rowCount = 0;
  }

  int getRowCount() {
    return rowCount;
  }

  int[] getRows() {
    return rows;
  }

  int[] getSlots() {
    return slots;
  }

  /** Makes room for {@code capacity} rows in all. */
  void ensureCapacity(int capacity) {
    if (capacity > rows.length) {
      int length = Math.max(capacity, rows.length + rows.length / 2);
      budget.reserveAtLeast(2L * Integer.BYTES * length);
      rows = Arrays.copyOf(rows, length);
      slots = Arrays.copyOf(slots, length);
    }
  }

  private void assignSlots() {
    FlatVector tenants = cursor.getTenants();
    if (tenants.getRowCount() > slotsByCode.length) {
      slotsByCode = Arrays.copyOf(slotsByCode, 2 * tenants.getRowCount());
    }
    for (; knownCodeCount < tenants.getRowCount(); knownCodeCount++) {
      slotsByCode[knownCodeCount] = slotFinder.applyAsInt(tenants.getValue(knownCodeCount));
    }
  }
}
