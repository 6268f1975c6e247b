package io.sluice.runtime.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.scheduler.SteppedScheduler;
import io.sluice.runtime.scheduler.TaskGroup;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ThreadPoolIoExecutorTest {
  private final TaskGroup lightGroup = new SteppedScheduler(1, Runnable::run).createGroup("light");

  @Test
  void continuesDiskReadsOnTheSameThreadAlsoAfterAFailure() throws Exception {
    CompletableFuture<Boolean> hasSameThread = new CompletableFuture<>();
    try (ThreadPoolIoExecutor executor = new ThreadPoolIoExecutor(2)) {
      executor.executeDiskRead(
          lightGroup,
          () -> {
            Thread firstThread = Thread.currentThread();
            executor.executeDiskRead(
                lightGroup,
                () -> hasSameThread.complete(Thread.currentThread().equals(firstThread)));
            throw new IllegalStateException("expected by the test");
          });
      assertThat(hasSameThread.get(2, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void runsOperationsOfALongQueryBeforeOlderOnesWithoutAQuery() throws InterruptedException {
    TaskGroup longGroup = new SteppedScheduler(1, Runnable::run).createGroup("long");
    longGroup.addCpuNanos(TimeUnit.MINUTES.toNanos(1));
    BlockingQueue<String> starts = new LinkedBlockingQueue<>();
    try (ThreadPoolIoExecutor executor = new ThreadPoolIoExecutor(1)) {
      executor.execute(
          longGroup,
          () -> {
            executor.execute(null, () -> starts.add("merge"));
            executor.execute(longGroup, () -> starts.add("scan"));
          });

      assertThat(List.of(starts.take(), starts.take())).containsExactly("scan", "merge");
    }
  }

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
  void runsOperationsOfLightQueriesWhileTheOrdinaryThreadsMakeNoProgress()
      throws InterruptedException {
    Semaphore gate = new Semaphore(0);
    CountDownLatch started = new CountDownLatch(2);
    CountDownLatch finished = new CountDownLatch(20);
    TaskGroup coldGroup = new SteppedScheduler(1, Runnable::run).createGroup("cold");
    coldGroup.markLight();
    coldGroup.addCpuNanos(PriorityLevels.BACKGROUND_CPU_NANOS);
    try (ThreadPoolIoExecutor executor = new ThreadPoolIoExecutor(2)) {
      for (int index = 0; index < 2; index++) {
        executor.execute(
            lightGroup,
            () -> {
              started.countDown();
              gate.acquireUninterruptibly();
            });
      }
      started.await();
      for (int index = 0; index < 20; index++) {
        executor.execute(index % 2 == 0 ? lightGroup : coldGroup, finished::countDown);
      }

      assertThat(finished.await(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      gate.release(2);
    }
  }

  @Test
  void idleForegroundThreadRetainsNoFinishedOperation() throws InterruptedException {
    Semaphore ordinaryGate = new Semaphore(0);
    Semaphore foregroundGate = new Semaphore(0);
    try (ThreadPoolIoExecutor executor = new ThreadPoolIoExecutor(2)) {
      for (Semaphore gate : List.of(ordinaryGate, ordinaryGate, foregroundGate)) {
        CountDownLatch started = new CountDownLatch(1);
        executor.execute(
            lightGroup,
            () -> {
              started.countDown();
              gate.acquireUninterruptibly();
            });
        started.await();
      }
      // The first foreground thread becomes idle while the second awaits the operation's deadline.
      WeakReference<Runnable> operation = executeNewOperation(executor);
      foregroundGate.release();
      Thread.sleep(30);
      ordinaryGate.release(2);

      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
      while (!operation.refersTo(null)) {
        assertThat(System.nanoTime() - deadlineNanos).as("the operation is reachable").isNegative();
        Thread.sleep(100);
        System.gc();
      }
    }
  }

  private WeakReference<Runnable> executeNewOperation(IoExecutor executor) {
    Runnable operation = new CountDownLatch(1)::countDown;
    executor.execute(lightGroup, operation);
    return new WeakReference<>(operation);
  }

  @Test
  void runsBackgroundOperationsBehindThoseThatStayBlocked() throws InterruptedException {
    Semaphore gate = new Semaphore(0);
    CountDownLatch finished = new CountDownLatch(1);
    try (ThreadPoolIoExecutor executor = new ThreadPoolIoExecutor(2)) {
      executor.execute(null, gate::acquireUninterruptibly);
      executor.execute(null, gate::acquireUninterruptibly);
      executor.execute(null, finished::countDown);

      assertThat(finished.await(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      gate.release(2);
    }
  }

  @Test
  void failureOfAStepIsThrownAfterAllStepsHaveEnded() throws InterruptedException {
    CountDownLatch finished = new CountDownLatch(1);
    AtomicInteger stepCount = new AtomicInteger();
    try (ThreadPoolIoExecutor executor = new ThreadPoolIoExecutor(3)) {
      IoFuture<String> future =
          executor.submit(
              lightGroup,
              () -> {
                executor.runSteps(
                    100,
                    index -> {
                      stepCount.incrementAndGet();
                      if (index == 0) {
                        throw new QueryException(SqlState.OUT_OF_MEMORY, "step refused");
                      }
                    });
                return "done";
              },
              finished::countDown);

      assertThat(finished.await(2, TimeUnit.MINUTES)).isTrue();
      assertThatThrownBy(future::getResult).hasMessage("step refused");
      assertThat(stepCount).hasValue(100);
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

  @Test
  void readsForLongQueriesOnForegroundThreadsOnlyDuringStarvation() throws InterruptedException {
    TaskGroup longGroup = new SteppedScheduler(1, Runnable::run).createGroup("long");
    longGroup.addCpuNanos(TimeUnit.MINUTES.toNanos(1));
    BlockingQueue<String> threadNames = new LinkedBlockingQueue<>();
    Runnable operation = () -> threadNames.add(Thread.currentThread().getName());

    try (ThreadPoolIoExecutor executor = new ThreadPoolIoExecutor(2)) {
      for (boolean isStarved : List.of(false, true, false, true)) {
        executor.setStarvationProbe(() -> isStarved);
        for (int index = 0; index < 20; index++) {
          executor.execute(longGroup, operation);
          assertThat(threadNames.take()).startsWith(isStarved ? "sluice-light-io-" : "sluice-io-");
          executor.executeDiskRead(longGroup, operation);
          assertThat(threadNames.take()).startsWith(isStarved ? "sluice-disk-" : "sluice-heavy-");
          executor.execute(null, operation);
          assertThat(threadNames.take()).startsWith("sluice-io-");
        }
      }
    }
  }
}
