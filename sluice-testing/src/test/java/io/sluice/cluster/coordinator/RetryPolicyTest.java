package io.sluice.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.QueryLimits;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryPolicyTest {
  @ParameterizedTest
  @CsvSource({"0, 13", "2, 13", "7, 6", "27, 3", "3600, 3"})
  void boundsTheTimeOfRetriesAfterChangedFiles(long attemptSeconds, int expectedAttemptCount) {
    RetryPolicy policy = new RetryPolicy(new RetryBudget(), QueryLimits.NO_LIMIT);
    int attemptCount = 1;
    while (policy.tryChargeRefresh(TimeUnit.SECONDS.toNanos(attemptCount * attemptSeconds))) {
      attemptCount++;
    }
    assertThat(attemptCount).isEqualTo(expectedAttemptCount);
  }
}
