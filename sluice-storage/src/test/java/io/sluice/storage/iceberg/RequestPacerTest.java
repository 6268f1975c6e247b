package io.sluice.storage.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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

  /** The server accepts 1,000 requests a second, apart from the random refusals. */
  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.1, 0.3})
  void keepsRateDespiteSteadyShareOfRefusals(double refusalShare) {
    Random random = new Random(1);
    BooleanSupplier isRefused = () -> random.nextDouble() < refusalShare;
    sendRequests(60, Integer.MAX_VALUE, isRefused);
    assertThat(sendRequests(60, Integer.MAX_VALUE, isRefused).acceptedCount())
        .isGreaterThan(60 * 300);
  }

  @Test
  void followsLimitThatFalls() {
    sendRequests(30, 60);
    RequestCounts counts = sendRequests(100, 30);
    assertThat(counts.acceptedCount()).isGreaterThan(70 * 30);
    assertThat(counts.throttledCount()).isLessThan(counts.acceptedCount() / 4);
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
    return sendRequests(durationSeconds, rateLimit, () -> false);
  }

  private RequestCounts sendRequests(
      int durationSeconds, int rateLimit, BooleanSupplier isRefused) {
    Map<Long, Integer> countsBySecond = new HashMap<>();
    int acceptedCount = 0;
    int throttledCount = 0;
    long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(durationSeconds);
    while (nowNanos < endNanos) {
      long startNanos = pacer.awaitFirstAttempt();
      nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
      if (countsBySecond.merge(TimeUnit.NANOSECONDS.toSeconds(startNanos), 1, Integer::sum)
              <= rateLimit
          && !isRefused.getAsBoolean()) {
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
