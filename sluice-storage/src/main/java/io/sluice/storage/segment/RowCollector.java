package io.sluice.storage.segment;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.Arrays;
import java.util.function.ToIntFunction;

/** Collects the source rows of selected tenants, each with the slot assigned to its tenant. */
final class RowCollector implements TenantConsumer {
  private final TenantCoder coder;
  private final ToIntFunction<Value> slotFinder;
  private final ScopedBudget budget;
  private int[] slotsByCode = new int[16];
  private int knownCodeCount;
  private int[] rows = {};
  private int[] slots = {};
  private int rowCount;

  /** Creates a collector that skips the tenants for which {@code slotFinder} returns -1. */
  RowCollector(TableLayout layout, ToIntFunction<Value> slotFinder, MemoryBudget budget) {
    this.coder = new TenantCoder(layout, budget);
    this.slotFinder = slotFinder;
    this.budget = new ScopedBudget(budget);
  }

  @Override
  public TenantCoder getCoder() {
    return coder;
  }

  @Override
  public void addCodes(int firstRow, int count) {
    assignSlots();
    ensureCapacity(rowCount + count);
    int[] codes = coder.getCodes();
    if (count < 2 || !Arrays.equals(codes, 0, count - 1, codes, 1, count)) {
      selectRows(codes, firstRow, count);
    } else if (slotsByCode[codes[0]] >= 0) {
      RowPlacement.fillAscending(rows, rowCount, firstRow, count);
      Arrays.fill(slots, rowCount, rowCount + count, slotsByCode[codes[0]]);
      rowCount += count;
    }
  }

  @Override
  public void addCodes(int[] sourceRows) {
    int start = rowCount;
    addCodes(0, sourceRows.length);
    for (int position = start; position < rowCount; position++) {
      rows[position] = sourceRows[rows[position]];
    }
  }

  /** Gives the empty collector room for {@code expectedRowCount} rows. */
  void allocateRows(int expectedRowCount, MemoryBudget scratch) {
    rows = scratch.allocateInts(expectedRowCount + ColumnCursor.MAX_ROW_COUNT);
    slots = scratch.allocateInts(rows.length);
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

  private void selectRows(int[] codes, int firstRow, int count) {
    int end = rowCount;
    for (int index = 0; index < count; index++) {
      int slot = slotsByCode[codes[index]];
      rows[end] = firstRow + index;
      slots[end] = slot;
      end += ~slot >>> 31;
    }
    rowCount = end;
  }

  private void assignSlots() {
    FlatVector tenants = coder.getTenants();
    if (tenants.getRowCount() > slotsByCode.length) {
      slotsByCode = Arrays.copyOf(slotsByCode, 2 * tenants.getRowCount());
    }
    for (; knownCodeCount < tenants.getRowCount(); knownCodeCount++) {
      slotsByCode[knownCodeCount] = slotFinder.applyAsInt(tenants.getValue(knownCodeCount));
    }
  }
}
