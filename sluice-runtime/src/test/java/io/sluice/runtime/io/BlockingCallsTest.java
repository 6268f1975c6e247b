package io.sluice.runtime.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.BackgroundFailures;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BlockingCallsTest {
  @Test
  void reportsOnlyTheCallThatHoldsAMonitor() {
    BlockingCalls.checkMonitors();
    assertThat(String.valueOf(BackgroundFailures.findLastFailure())).doesNotContain("monitors");

    awaitUnderLock();
    assertThat(BackgroundFailures.findLastFailure()).hasMessageContaining("awaitUnderLock");
  }

  private synchronized void awaitUnderLock() {
    var _ = BlockingCalls.awaitResult(CompletableFuture.completedFuture(1));
  }
}
