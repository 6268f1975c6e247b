package io.sluice.runtime.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.simulation.BackgroundFailureCheck;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandlerBudgetTest {
  @Test
  void reportsAHandlerWhoseWorkFollowsALargeTable() {
    HandlerBudget.measureHandler(String.class, 100, () -> buildStrings(1_000));
    assertThat(BackgroundFailureCheck.takeFailureCount()).isZero();

    HandlerBudget.measureHandler(String.class, 100, () -> buildStrings(2_000_000));
    assertThat(BackgroundFailureCheck.takeFailureCount()).isOne();
  }

  @Test
  void allowsACopyOfTheMessageAndAnyWait() {
    byte[] message = new byte[64 << 20];

    HandlerBudget.measureHandler(
        Long.class, message.length, () -> assertThat(message.clone().length).isPositive());
    for (int run = 0; run < 2; run++) {
      HandlerBudget.measureHandler(
          Long.class, 0, () -> LockSupport.parkNanos(HandlerBudget.MAX_CPU_NANOS));
    }

    assertThat(BackgroundFailureCheck.takeFailureCount()).isZero();
  }

  @Test
  void reportsRepeatedLoopsWithoutAllocation() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Runnable loop =
        () -> {
          long endNanos = threads.getCurrentThreadCpuTime() + HandlerBudget.MAX_CPU_NANOS * 3 / 2;
          while (threads.getCurrentThreadCpuTime() < endNanos) {
            Thread.onSpinWait();
          }
        };

    HandlerBudget.measureHandler(Integer.class, 0, loop);
    assertThat(BackgroundFailureCheck.takeFailureCount()).isZero();
    HandlerBudget.measureHandler(Integer.class, 0, loop);
    assertThat(BackgroundFailureCheck.takeFailureCount()).isOne();
  }

  private static void buildStrings(int count) {
    assertThat(IntStream.range(0, count).mapToObj(Integer::toString).toList().size())
        .isEqualTo(count);
  }
}
