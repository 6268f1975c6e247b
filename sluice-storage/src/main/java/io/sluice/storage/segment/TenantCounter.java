package io.sluice.storage.segment;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Int64Vector;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.MemoryBudget;
import java.util.Arrays;

/** Counts the rows of each tenant. */
final class TenantCounter implements TenantConsumer {
  private final TenantCoder coder;
  private int[] rowCounts = {};

  TenantCounter(TableLayout layout, MemoryBudget budget) {
    this.coder = new TenantCoder(layout, budget);
  }

  @Override
  public TenantCoder getCoder() {
    return coder;
  }

  /** Counts runs rather than rows, because repeated increments of one counter are serialized. */
  @Override
  public void addCodes(int firstRow, int count) {
    coverTenants();
    int[] codes = coder.getCodes();
    for (int start = 0, end = 1; start < count; start = end++) {
      while (end < count && codes[end] == codes[start]) {
        end++;
      }
      rowCounts[codes[start]] += end - start;
    }
  }

  @Override
  public void addSlice(Batch slice) {
    coder.encodeTenants(slice.getColumn(0));
    coverTenants();
    long[] counts = ((Int64Vector) slice.getColumn(1)).getValues();
    for (int row = 0; row < slice.getRowCount(); row++) {
      rowCounts[coder.getCodes()[row]] += (int) counts[row];
    }
  }

  /** Returns the row count of each of the coder's tenants. */
  int[] getRowCounts() {
    return rowCounts;
  }

  private void coverTenants() {
    if (coder.getTenants().getRowCount() > rowCounts.length) {
      rowCounts = Arrays.copyOf(rowCounts, 2 * coder.getTenants().getRowCount());
    }
  }
}
