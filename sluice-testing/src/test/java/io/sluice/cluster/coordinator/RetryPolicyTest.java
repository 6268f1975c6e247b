package io.sluice.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.QueryLimits;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryPolicyTest {
  @Test
  void keepsRetriesAfterWideHedgesHaveTakenAllTheyMay() {
    RetryBudget budget = new RetryBudget();
    assertThat(IntStream.range(0, 100).filter(_ -> budget.tryChargeHedge(60)).count())
        .isEqualTo(34);
    assertThat(IntStream.range(0, 2000).filter(_ -> budget.tryChargeRetry()).count())
        .isBetween(1024L, 1100L);
  }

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
