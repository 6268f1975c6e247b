package io.sluice.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.memory.MemoryPool;
import io.sluice.sql.budget.PlanningBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanningSchedulerTest {
  private static final long POOL_BYTES = 256 << 20;

  /** The tasks that hold a thread. */
  private final ArrayDeque<Runnable> startedTasks = new ArrayDeque<>();

  private final MemoryPool pool = new MemoryPool(POOL_BYTES);
  private long nanos;
  private long pausedNanos;
  private final PlanningScheduler scheduler =
      new PlanningScheduler(
          startedTasks::add, startedTasks::add, () -> nanos + pausedNanos, () -> nanos, pool);

  @Test
  void startsAnotherTenantBesideABacklog() {
    IntStream.range(0, 100).forEach(_ -> submitEndlessTask("noisy"));
    CompletableFuture<Integer> other = scheduler.submitTask("other", () -> 1);
    startedTasks.removeLast().run();
    assertThat(other).isCompletedWithValue(1);
  }

  @Test
  void isolatesShortTasksFromLongTasksOfManyTenants() {
    IntStream.range(0, 10).forEach(tenant -> submitEndlessTask("tenant " + tenant));
    List<Runnable> longTasks = new ArrayList<>();
    while (!startedTasks.isEmpty()) {
      int earlierCount = startedTasks.size() - 1;
      startedTasks.remove().run();
      if (longTasks.size() < 2) {
        // An expired task restarts before its thread passes to the next one.
        longTasks.add(List.copyOf(startedTasks).get(earlierCount));
        startedTasks.remove(longTasks.getLast());
      }
    }
    assertThat(nanos).isLessThan(20 * PlanningScheduler.SHORT_TIME_LIMIT.toNanos());
    CompletableFuture<Integer> ordinary = scheduler.submitTask("tenant 0", () -> 1);
    startedTasks.remove().run();
    assertThat(ordinary).isCompletedWithValue(1);
  }

  @Test
  void failsATaskAtTheTimeLimit() {
    CompletableFuture<Integer> result =
        scheduler.submitTask("a", () -> runInfiniteTask(0, () -> {}));
    runAllTasks();
    assertThat(result.exceptionNow()).hasMessageContaining("longer than the limit");
    assertThat(Duration.ofNanos(nanos))
        .isBetween(PlanningScheduler.TIME_LIMIT, PlanningScheduler.TIME_LIMIT.plusSeconds(1));
  }

  @Test
  void countsNoPauseTowardTheTimeLimit() {
    CompletableFuture<Integer> result =
        scheduler.submitTask(
            "a",
            () -> {
              pausedNanos += 2 * PlanningScheduler.TIME_LIMIT.toNanos();
              PlanningBudget.chargeMemory(1);
              return 1;
            });
    runAllTasks();
    assertThat(result).isCompletedWithValue(1);
  }

  @Test
  void reservesMemoryUpToTheLimitAndReleasesIt() {
    CompletableFuture<Integer> result =
        scheduler.submitTask("a", () -> runInfiniteTask(1 << 20, () -> {}));
    runAllTasks();
    assertThat(result.exceptionNow()).hasMessageContaining("more memory");
    assertThat(pool.getPeakBytes()).isBetween(POOL_BYTES / 9, POOL_BYTES / 7);
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void stopsARunningTaskThatIsCancelled() {
    List<CompletableFuture<Integer>> results = new ArrayList<>();
    results.add(
        scheduler.submitTask(
            "a", () -> runInfiniteTask(0, () -> results.getFirst().cancel(false))));
    runAllTasks();
    assertThat(nanos).isLessThan(PlanningScheduler.SHORT_TIME_LIMIT.toNanos());
  }

  private void submitEndlessTask(String tenant) {
    var _ = scheduler.submitTask(tenant, () -> runInfiniteTask(0, () -> {}));
  }

  private int runInfiniteTask(long bytesPerStep, Runnable step) {
    while (true) {
      nanos += 1_000_000;
      step.run();
      PlanningBudget.chargeMemory(bytesPerStep);
    }
  }

  private void runAllTasks() {
    while (!startedTasks.isEmpty()) {
      startedTasks.remove().run();
    }
  }
}
