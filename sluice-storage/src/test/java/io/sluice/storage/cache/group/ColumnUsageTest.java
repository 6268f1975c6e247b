package io.sluice.storage.cache.group;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ColumnUsageTest {
  @Test
  void valuesLargeColumnsByDecodedRowsAndSmallOnesByScans() {
    ColumnUsage decoded = new ColumnUsage();
    ColumnUsage searched = new ColumnUsage();
    for (int scan = 0; scan < 4000; scan++) {
      boolean hasColumn = scan % 4 == 0;
      decoded.sampleScan(hasColumn, hasColumn ? 100_000 : 0, 100_000);
      searched.sampleScan(true, 0, 100_000);
    }
    assertThat(decoded.estimateWeight(4 << 20)).isBetween(0.24, 0.26);
    assertThat(searched.estimateWeight(4 << 20)).isLessThan(0.01);
    assertThat(searched.estimateWeight(1 << 10)).isGreaterThan(3 * decoded.estimateWeight(1 << 10));
  }
}
