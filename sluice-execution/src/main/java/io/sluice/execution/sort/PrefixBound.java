package io.sluice.execution.sort;

import io.sluice.execution.operator.ScanFilter;
import io.sluice.plan.SortKey;

/**
 * Asks a scan for the rows whose key prefix is at most {@code threshold}, and for the first rows in
 * the key's order first, which lowers the threshold at once.
 */
class PrefixBound implements ScanFilter {
  final SortKey firstKey;
  private final int sourceColumnIndex;

  /** At its initial value, all rows pass. */
  long threshold = Long.MAX_VALUE;

  PrefixBound(SortKey firstKey, int sourceColumnIndex) {
    this.firstKey = firstKey;
    this.sourceColumnIndex = sourceColumnIndex;
  }

  @Override
  public int getColumnIndex() {
    return sourceColumnIndex;
  }

  @Override
  public long getLowerBound() {
    return firstKey.descending() ? ~threshold : Long.MIN_VALUE;
  }

  @Override
  public long getUpperBound() {
    return firstKey.descending() ? Long.MAX_VALUE : threshold;
  }

  @Override
  public boolean acceptsNulls() {
    return firstKey.nullsFirst() || threshold == Long.MAX_VALUE;
  }

  @Override
  public PreferredOrder getPreferredOrder() {
    return firstKey.descending() ? PreferredOrder.DESCENDING : PreferredOrder.ASCENDING;
  }
}
