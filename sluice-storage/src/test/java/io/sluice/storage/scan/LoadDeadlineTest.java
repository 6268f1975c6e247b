package io.sluice.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.io.Clock;
import org.junit.jupiter.api.Test;

class LoadDeadlineTest {
  @Test
  void chargesFilesOnceForAllTheirShards() {
    LoadDeadline deadline = new LoadDeadline(Clock.SYSTEM, 0);

    for (int shardIndex = 0; shardIndex < 6; shardIndex++) {
      assertThat(deadline.tryChargeRows(1, 10_000_000, 10_000_000)).isTrue();
    }

    assertThat(deadline.tryChargeRows(2, 10_000_000, 6_000_000)).isTrue();
    assertThat(deadline.tryChargeRows(2, 10_000_000, 4_000_000)).isFalse();
  }
}
