package io.sluice.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.junit.jupiter.api.Test;

class ThreadPoolSchedulerTest {
  @Test
  void tokensCirculateWithoutALostWakeUp() throws InterruptedException {
    int taskCount = 64;
    int tokenCount = 8;
    AtomicIntegerArray tokens = new AtomicIntegerArray(taskCount);
    AtomicInteger remainingHops = new AtomicInteger(200_000);
    CountDownLatch retiredTokens = new CountDownLatch(tokenCount);
    TaskHandle[] handles = new TaskHandle[taskCount];
    try (ThreadPoolScheduler scheduler = new ThreadPoolScheduler(4)) {
      for (int index = 0; index < taskCount; index++) {
        int ownIndex = index;
        int nextIndex = (index + 1) % taskCount;
        Task task =
            _ -> {
              for (int count = tokens.getAndSet(ownIndex, 0); count > 0; count--) {
                if (remainingHops.decrementAndGet() < 0) {
                  retiredTokens.countDown();
                } else {
                  tokens.incrementAndGet(nextIndex);
                  handles[nextIndex].wake();
                }
              }
              return TaskStatus.BLOCKED;
            };
        handles[index] = scheduler.createGroup("tenant" + index % 5).createTask(task);
      }
      for (int token = 0; token < tokenCount; token++) {
        tokens.incrementAndGet(token * tokenCount);
        handles[token * tokenCount].wake();
      }
      assertThat(retiredTokens.await(2, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void urgentTaskEndsTheSliceOfALongQuery() throws InterruptedException {
    CountDownLatch heavyStarted = new CountDownLatch(1);
    CountDownLatch lightFinished = new CountDownLatch(1);
    try (ThreadPoolScheduler scheduler = new ThreadPoolScheduler(1, TimeUnit.HOURS.toNanos(1))) {
      TaskGroup heavy = scheduler.createGroup("heavy");
      heavy.setRemoteCpuNanos(TimeUnit.SECONDS.toNanos(10));
      heavy
          .createTask(slice -> {
            heavyStarted.countDown();
            while (!slice.shouldYield()) {
              Thread.onSpinWait();
            }
            return TaskStatus.FINISHED;
          })
          .wake();
      heavyStarted.await();
      scheduler
          .createGroup("light")
          .createTask(_ -> {
            lightFinished.countDown();
            return TaskStatus.FINISHED;
          })
          .wake();
      assertThat(lightFinished.await(2, TimeUnit.MINUTES)).isTrue();
    }
  }
}
