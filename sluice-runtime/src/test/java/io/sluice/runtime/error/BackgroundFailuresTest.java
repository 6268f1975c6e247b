package io.sluice.runtime.error;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.io.EventLoop;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;

class BackgroundFailuresTest {
  @Test
  void countsExceptionOfScheduledAction() {
    long initialCount = BackgroundFailures.getFailureCount();
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          EventLoop.wrapExecutor(executor)
              .scheduleAction(
                  0,
                  () -> {
                    throw new IllegalStateException("injected failure");
                  });
    }
    assertThat(BackgroundFailures.getFailureCount()).isGreaterThan(initialCount);
  }

  @Test
  void countsExceptionsThatEndPlatformAndVirtualThreads() throws InterruptedException {
    Thread.UncaughtExceptionHandler previousHandler = Thread.getDefaultUncaughtExceptionHandler();
    BackgroundFailures.installHandler();
    try {
      for (Thread.Builder builder :
          new Thread.Builder[] {Thread.ofPlatform(), Thread.ofVirtual()}) {
        long initialCount = BackgroundFailures.getFailureCount();
        builder
            .start(() -> {
              throw new IllegalStateException("injected failure");
            })
            .join();
        assertThat(BackgroundFailures.getFailureCount()).isGreaterThan(initialCount);
      }
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(previousHandler);
    }
  }
}
