package io.sluice.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreadPoolSchedulerTest {
  private static final Duration LONG_QUERY_CPU_TIME = Duration.ofSeconds(10);

  /** Within a group, wake-ups are queued together and a turn takes several tasks. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8, 64})
  void tokensCirculateWithoutALostWakeUp(int tasksPerGroup) throws InterruptedException {
    int taskCount = 64;
    int tokenCount = 8;
    AtomicIntegerArray tokens = new AtomicIntegerArray(taskCount);
    AtomicInteger remainingHops = new AtomicInteger(200_000);
    CountDownLatch retiredTokens = new CountDownLatch(tokenCount);
    TaskHandle[] handles = new TaskHandle[taskCount];
    try (ThreadPoolScheduler scheduler = new ThreadPoolScheduler(4)) {
      TaskGroup group = null;
      for (int index = 0; index < taskCount; index++) {
        if (index % tasksPerGroup == 0) {
          group = scheduler.createGroup("tenant" + index % 5);
        }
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
        handles[index] = group.createTask(task);
      }
      for (int token = 0; token < tokenCount; token++) {
        tokens.incrementAndGet(token * tokenCount);
        handles[token * tokenCount].wake();
      }
      assertThat(retiredTokens.await(2, TimeUnit.MINUTES)).isTrue();
    }
  }

  /** The tasks that a turn took along with a long one must reach the other threads. */
  @Test
  void longTasksRunInParallelAfterShortOnes() throws InterruptedException {
    int threadCount = 4;
    CountDownLatch shortRuns = new CountDownLatch(10_000);
    CountDownLatch finished = new CountDownLatch(threadCount);
    AtomicInteger runningCount = new AtomicInteger();
    AtomicBoolean allRunning = new AtomicBoolean();
    try (var scheduler = new ThreadPoolScheduler(threadCount, TimeUnit.HOURS.toNanos(1))) {
      TaskGroup group = scheduler.createGroup("tenant");
      group.expediteTasks();
      for (int index = 0; index < threadCount; index++) {
        Task task =
            quantum -> {
              shortRuns.countDown();
              if (shortRuns.getCount() > 0) {
                return TaskStatus.YIELDED;
              }
              if (runningCount.incrementAndGet() == threadCount) {
                allRunning.set(true);
              }
              while (!allRunning.get()) {
                if (quantum.shouldYield()) {
                  runningCount.decrementAndGet();
                  return TaskStatus.YIELDED;
                }
              }
              finished.countDown();
              return TaskStatus.FINISHED;
            };
        group.createTask(task).wake();
      }
      assertThat(finished.await(2, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void taskOfAHigherLevelEndsTheQuantumOfALowerOne() throws Exception {
    try (ThreadPoolScheduler scheduler = new ThreadPoolScheduler(1, TimeUnit.HOURS.toNanos(1))) {
      CountDownLatch started = new CountDownLatch(1);
      createGroup(scheduler, Duration.ofMillis(10))
          .createTask(quantum -> {
            started.countDown();
            while (!quantum.shouldYield()) {
              Thread.onSpinWait();
            }
            return TaskStatus.FINISHED;
          })
          .wake();
      started.await();
      assertThat(runTask(createGroup(scheduler, Duration.ZERO))).isEqualTo("sluice-compute-0");
    }
  }

  @Test
  void shortQueryRunsDuringAStepOfALongQuery() throws Exception {
    try (ThreadPoolScheduler scheduler = new ThreadPoolScheduler(1)) {
      var stepEnd = new CompletableFuture<Void>();
      var stepThread = new CompletableFuture<String>();
      createGroup(scheduler, LONG_QUERY_CPU_TIME)
          .createTask(_ -> {
            stepThread.complete(Thread.currentThread().getName());
            stepEnd.join();
            return TaskStatus.FINISHED;
          })
          .wake();
      assertThat(stepThread.get(2, TimeUnit.MINUTES)).isEqualTo("sluice-background-0");
      assertThat(runTask(createGroup(scheduler, Duration.ZERO))).isEqualTo("sluice-compute-0");
      stepEnd.complete(null);
    }
  }

  @Test
  void longQueriesMoveToTheForegroundWhileBackgroundThreadsStarve() throws Exception {
    AtomicLong clockMillis = new AtomicLong();
    try (var scheduler = new ThreadPoolScheduler(1, 1_000_000, clockMillis::get)) {
      TaskGroup group = createGroup(scheduler, LONG_QUERY_CPU_TIME);
      var stepStart = new CountDownLatch(1);
      var stepEnd = new CompletableFuture<Void>();
      group
          .createTask(_ -> {
            stepStart.countDown();
            stepEnd.join();
            return TaskStatus.FINISHED;
          })
          .wake();
      stepStart.await();
      // A run that takes no CPU time for this long looks like one that the kernel has preempted.
      Thread.sleep(600);
      stepEnd.complete(null);
      assertThat(runTask(group)).isEqualTo("sluice-compute-0");
      clockMillis.set(10_000);
      assertThat(runTask(group)).isEqualTo("sluice-background-0");
    }
  }

  @Test
  void onlyLightGroupsMoveToTheForegroundBesideHeavyOnes() throws Exception {
    try (var scheduler = new ThreadPoolScheduler(1)) {
      TaskGroup lightGroup = createGroup(scheduler, Duration.ofMillis(600));
      lightGroup.markLight();
      // The second run begins after the first has been charged.
      runTask(lightGroup);
      assertThat(runTask(lightGroup)).isEqualTo("sluice-background-0");

      TaskGroup heavyGroup = createGroup(scheduler, Duration.ofSeconds(3));
      runTask(heavyGroup);
      runTask(heavyGroup);
      assertThat(runTask(lightGroup)).isEqualTo("sluice-compute-0");
      assertThat(runTask(createGroup(scheduler, Duration.ofMillis(200))))
          .isEqualTo("sluice-background-0");

      lightGroup.setRemoteCpuNanos(PriorityLevels.MAX_LIGHT_CPU_NANOS);
      assertThat(runTask(lightGroup)).isEqualTo("sluice-background-0");
    }
  }

  private static TaskGroup createGroup(Scheduler scheduler, Duration cpuTime) {
    TaskGroup group = scheduler.createGroup("tenant");
    group.setRemoteCpuNanos(cpuTime.toNanos());
    return group;
  }

  @Test
  void longStepsOccupyNoComputeThread() throws Exception {
    var started = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    var cancelled = new CompletableFuture<Void>();
    var requested = new CompletableFuture<Void>();
    try (var scheduler = new ThreadPoolScheduler(1)) {
      TaskGroup running = scheduler.createGroup("large");
      running
          .createTask(_ -> {
            if (!running.tryStartLongStep()) {
              return TaskStatus.YIELDED;
            }
            started.complete(null);
            released.join();
            return TaskStatus.FINISHED;
          })
          .wake();
      started.get(2, TimeUnit.MINUTES);
      assertThat(runTask(scheduler.createGroup("light"))).isEqualTo("sluice-compute-0");

      // A task that waits behind the long step runs again as soon as its group is expedited.
      TaskGroup waiting = scheduler.createGroup("large");
      waiting
          .createTask(_ -> {
            if (requested.complete(null) && !waiting.tryStartLongStep()) {
              return TaskStatus.YIELDED;
            }
            cancelled.complete(null);
            return TaskStatus.FINISHED;
          })
          .wake();
      requested.get(2, TimeUnit.MINUTES);
      waiting.expediteTasks();
      cancelled.get(2, TimeUnit.MINUTES);
      released.complete(null);
    }
  }

  /** Runs one task of {@code group} and returns the name of its thread. */
  private static String runTask(TaskGroup group) throws Exception {
    var threadName = new CompletableFuture<String>();
    group
        .createTask(_ -> {
          threadName.complete(Thread.currentThread().getName());
          return TaskStatus.FINISHED;
        })
        .wake();
    return threadName.get(2, TimeUnit.MINUTES);
  }
}
