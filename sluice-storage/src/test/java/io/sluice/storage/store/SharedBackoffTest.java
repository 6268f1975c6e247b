package io.sluice.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SharedBackoffTest {
  private final SharedBackoff backoff = new SharedBackoff();

  @Test
  void staysShortWhileSomeRequestsSucceedAndDelaysBackgroundWorkFirst() {
    assertThat(SharedBackoff.runInBackground(backoff::computeInitialDelay)).isZero();
    for (int index = 0; index < 1000; index++) {
      backoff.recordReply(index % 4 != 0);
    }
    assertThat(backoff.computeInitialDelay()).isZero();
    assertThat(backoff.computeRetryDelay()).isLessThan(Duration.ofMillis(300));
    assertThat(SharedBackoff.runInBackground(backoff::computeInitialDelay))
        .isGreaterThan(Duration.ofMillis(500));
  }

  @Test
  void reachesItsLimitWhileAllAreRefused() {
    for (int index = 0; index < 1000; index++) {
      backoff.recordReply(true);
    }
    assertThat(backoff.computeRetryDelay())
        .isBetween(Duration.ofMillis(1500), Duration.ofSeconds(3));
  }
}
