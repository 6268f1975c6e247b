package io.sluice.runtime.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RequestThreadsTest {
  private static final int REQUEST_COUNT = 100;

  @Test
  void startsAllRequestsOnFewPlatformThreadsOfSmallNode() throws InterruptedException {
    Executor executor = LongQueryIo.createRequestThreads(128 << 20);
    CountDownLatch started = new CountDownLatch(REQUEST_COUNT);
    Semaphore replies = new Semaphore(0);
    AtomicInteger platformThreadCount = new AtomicInteger();
    try {
      for (int index = 0; index < REQUEST_COUNT; index++) {
        executor.execute(() -> {
          platformThreadCount.addAndGet(Thread.currentThread().isVirtual() ? 0 : 1);
          started.countDown();
          replies.acquireUninterruptibly();
        });
      }
      assertThat(started.await(2, TimeUnit.MINUTES)).isTrue();
      assertThat(platformThreadCount).hasValue(32);
    } finally {
      replies.release(REQUEST_COUNT);
    }
  }
}
