package io.sluice.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.QueryLimits;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
  @Test
  void allowsTwelveRetriesAfterChangedFiles() {
    RetryPolicy policy = new RetryPolicy(new RetryBudget(), QueryLimits.NO_LIMIT);
    for (int retryCount = 0; retryCount < 12; retryCount++) {
      assertThat(policy.tryChargeRefresh()).isTrue();
    }
    assertThat(policy.tryChargeRefresh()).isFalse();
  }
}
