package io.sluice.runtime.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.scheduler.SteppedScheduler;
import io.sluice.runtime.scheduler.TaskGroup;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ThreadPoolIoExecutorTest {
  private final TaskGroup lightGroup = new SteppedScheduler(1, Runnable::run).createGroup("light");

  @Test
  void backgroundOperationsLeaveAThreadForShortQueries() throws InterruptedException {
    Semaphore backgroundGate = new Semaphore(0);
    CountDownLatch lightFinished = new CountDownLatch(1);
    try (ThreadPoolIoExecutor executor = new ThreadPoolIoExecutor(2)) {
      for (int index = 0; index < 4; index++) {
        executor.execute(null, backgroundGate::acquireUninterruptibly);
      }
      IoFuture<String> future = executor.submit(lightGroup, () -> "done", lightFinished::countDown);
      assertThat(lightFinished.await(2, TimeUnit.MINUTES)).isTrue();
      assertThat(future.getResult()).isEqualTo("done");
      backgroundGate.release(4);
    }
  }

  @Test
  void ioExceptionBecomesAQueryError() {
    IoFuture<String> future =
        IoExecutor.DIRECT.submit(
            lightGroup,
            () -> {
              throw new IOException("device error");
            },
            () -> {});
    assertThatThrownBy(future::getResult)
        .isInstanceOf(QueryException.class)
        .hasMessageContaining("device error");
  }
}
