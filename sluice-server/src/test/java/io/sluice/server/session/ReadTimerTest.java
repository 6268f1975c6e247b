package io.sluice.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.sluice.server.net.ClientWaits;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReadTimerTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();

  private void advanceSeconds(int stepCount, int stepSeconds) {
    for (int step = 0; step < stepCount; step++) {
      channel.advanceTimeBy(stepSeconds, TimeUnit.SECONDS);
      channel.runScheduledPendingTasks();
    }
  }

  @Test
  void countsNeitherPauseOfProcessNorTimeBeforeProgress() {
    AtomicBoolean hasExpired = new AtomicBoolean();
    AtomicLong progress = new AtomicLong();
    channel.freezeTime();
    new ReadTimer(
            channel.eventLoop(),
            Duration.ofSeconds(10),
            new ClientWaits(),
            () -> hasExpired.set(true))
        .startTimer(progress::get);
    advanceSeconds(1, 3600);
    advanceSeconds(8, 1);
    progress.incrementAndGet();
    advanceSeconds(10, 1);
    assertThat(hasExpired).isFalse();
    advanceSeconds(1, 1);
    assertThat(hasExpired).isTrue();
  }
}
