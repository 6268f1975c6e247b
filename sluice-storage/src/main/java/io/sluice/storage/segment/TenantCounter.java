package io.sluice.storage.segment;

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
  public void addCodes(int[] sourceRows) {
    addCodes(0, sourceRows.length);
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
