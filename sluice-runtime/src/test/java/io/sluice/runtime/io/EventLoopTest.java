package io.sluice.runtime.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.transport.EventLoops;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  @Test
  void dropsActionsAfterItsThreadHasStopped() {
    AtomicInteger runCount = new AtomicInteger();
    EventLoop eventLoop;
    try (EventLoops eventLoops = new EventLoops(1, 0)) {
      eventLoop = eventLoops.chooseEventLoop();
    }

    eventLoop.execute(runCount::incrementAndGet);
    eventLoop.scheduleAction(0, runCount::incrementAndGet).cancel();

    assertThat(runCount).hasValue(0);
  }
}
