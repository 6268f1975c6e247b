package io.sluice.execution.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sluice.columnar.VectorHasher;
import org.junit.jupiter.api.Test;

class HashSharesTest {
  @Test
  void dividesKeysBySpeed() {
    double[] slowdowns = {1, 5, 0.9, 2};
    HashShares shares = HashShares.createForSlowdowns(slowdowns);
    int[] keyCounts = new int[3 * slowdowns.length];
    for (int key = 0; key < 810_000; key++) {
      keyCounts[shares.choosePartition(VectorHasher.hashLong(key), keyCounts.length)]++;
    }

    for (int partition = 0; partition < keyCounts.length; partition++) {
      double slowdown = Math.max(1, slowdowns[partition % slowdowns.length]);
      assertThat(keyCounts[partition]).isCloseTo((int) (100_000 / slowdown), withinPercentage(3));
    }
  }

  @Test
  void ignoresSmallAndCommonSlowdowns() {
    assertThat(HashShares.createForSlowdowns(new double[] {0.5, 1, 1.2}))
        .isEqualTo(HashShares.EQUAL);
    assertThat(HashShares.createForSlowdowns(new double[] {3, 3.3})).isEqualTo(HashShares.EQUAL);
  }
}
