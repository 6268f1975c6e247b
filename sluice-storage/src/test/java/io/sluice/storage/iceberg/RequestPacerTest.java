package io.sluice.storage.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestPacerTest {
  private long nowNanos;
  private final RequestPacer pacer =
      new RequestPacer(() -> nowNanos, delayNanos -> nowNanos += delayNanos);

  private record RequestCounts(int acceptedCount, int throttledCount) {}

  @Test
  void delaysNothingBeforeThrottling() {
    assertThat(sendRequests(1, Integer.MAX_VALUE)).isEqualTo(new RequestCounts(1000, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30, 200})
  void approachesLimitOfServer(int rateLimit) {
    RequestCounts counts = sendRequests(100, rateLimit);
    assertThat(counts.acceptedCount()).isGreaterThan(70 * rateLimit);
    assertThat(counts.throttledCount()).isLessThan(counts.acceptedCount() / 10);
  }

  @Test
  void recoversQuicklyAfterOutage() {
    sendRequests(10, 30);
    assertThat(sendRequests(20, 0).throttledCount()).isLessThan(60);
    assertThat(sendRequests(4, Integer.MAX_VALUE).acceptedCount()).isGreaterThan(300);
  }

  /** The last two successes may be those of concurrent requests, and follow a refusal. */
  @ParameterizedTest
  @CsvSource({"1, 0, 4", "2, 0, 4", "2, 2, 11"})
  void recoversFromOutageThatInterruptsBurst(
      int outageSeconds, int lateCount, int recoverySeconds) {
    nowNanos += TimeUnit.SECONDS.toNanos(5);
    for (int count = 0; count < 4; count++) {
      pacer.recordSuccess();
    }
    pacer.recordThrottling(pacer.awaitFirstAttempt());
    for (int count = 0; count < lateCount; count++) {
      nowNanos++;
      pacer.recordSuccess();
    }
    sendRequests(outageSeconds, 0);
    assertThat(sendRequests(recoverySeconds, Integer.MAX_VALUE).acceptedCount()).isGreaterThan(300);
  }

  /** Sends requests that take 1 ms each, of which the server accepts {@code rateLimit} a second. */
  private RequestCounts sendRequests(int durationSeconds, int rateLimit) {
    Map<Long, Integer> countsBySecond = new HashMap<>();
    int acceptedCount = 0;
    int throttledCount = 0;
    long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(durationSeconds);
    while (nowNanos < endNanos) {
      long startNanos = pacer.awaitFirstAttempt();
      nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
      if (countsBySecond.merge(TimeUnit.NANOSECONDS.toSeconds(startNanos), 1, Integer::sum)
          <= rateLimit) {
        pacer.recordSuccess();
        acceptedCount++;
      } else {
        pacer.recordThrottling(startNanos);
        throttledCount++;
      }
    }
    return new RequestCounts(acceptedCount, throttledCount);
  }
}
