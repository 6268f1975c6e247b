package io.sluice.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.QueryLimits;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryPolicyTest {
  @ParameterizedTest
  @CsvSource({"60, 0, 12", "2, 2, 12", "7, 7, 4", "60, 60, 2"})
  void boundsRetriesAfterChangedFiles(int attemptSeconds, int cpuSeconds, int expectedCount) {
    RetryPolicy policy = new RetryPolicy(new RetryBudget(), QueryLimits.NO_LIMIT);
    long attemptCount = 1;
    while (policy.tryChargeRefresh(
        TimeUnit.SECONDS.toNanos(attemptCount * attemptSeconds),
        TimeUnit.SECONDS.toNanos(attemptCount * cpuSeconds))) {
      attemptCount++;
    }
    assertThat(attemptCount - 1).isEqualTo(expectedCount);
  }
}
