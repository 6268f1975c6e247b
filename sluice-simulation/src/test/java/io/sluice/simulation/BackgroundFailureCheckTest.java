package io.sluice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.transport.EventLoops;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BackgroundFailureCheckTest {
  private static void throwFailure() {
    throw new IllegalStateException("injected failure");
  }

  /** Only the registered extension installs the handler that counts this exception. */
  @Test
  void failsAfterAnExceptionHasEndedAThread() throws InterruptedException {
    Thread.startVirtualThread(BackgroundFailureCheckTest::throwFailure).join();

    assertThatThrownBy(BackgroundFailureCheck::checkFailureCount)
        .hasRootCauseMessage("injected failure");
  }

  @Test
  void countsExceptionOfNetworkTimer() {
    try (EventLoops loops = new EventLoops(1, 0)) {
      loops
          .getGroup()
          .schedule(BackgroundFailureCheckTest::throwFailure, 1, TimeUnit.MILLISECONDS)
          .awaitUninterruptibly();
    }

    assertThat(BackgroundFailureCheck.takeFailureCount()).isOne();
  }
}
