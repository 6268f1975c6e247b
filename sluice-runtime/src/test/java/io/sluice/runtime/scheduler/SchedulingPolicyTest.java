package io.sluice.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchedulingPolicyTest {
  private static final long TURN_NANOS = 1_000_000;

  private final SteppedScheduler scheduler = new SteppedScheduler(1, Runnable::run);

  @Test
  void newQueryRunsBeforeLongQueries() {
    for (int index = 0; index < 32; index++) {
      startLongQuery("tenant" + index);
    }
    runTurns(100);
    TaskHandle light = scheduler.createGroup("tenant0").createTask(_ -> TaskStatus.FINISHED);
    light.wake();
    runTurns(1);
    assertThat(light.isFinished()).isTrue();
  }

  @Test
  void longQueriesKeepTheirFloorUnderSaturation() {
    TaskGroup heavy = startLongQuery("heavy");
    for (int index = 0; index < 8; index++) {
      startClient("light" + index, 1 + 3 * index, new AtomicInteger());
    }
    runTurns(10_000);
    assertThat(heavy.getCpuNanos() / TURN_NANOS).isBetween(1_620L, 1_720L);
  }

  @Test
  void longQueriesKeepTheirFloorBesideLargeLightOnes() {
    TaskGroup heavy = startLongQuery("heavy");
    runTurns(1);
    for (int index = 0; index < 8; index++) {
      TaskGroup light = scheduler.createGroup("light");
      light.markLight();
      light.setInitialCpuNanos(PriorityLevels.BACKGROUND_CPU_NANOS);
      light.createTask(_ -> TaskStatus.YIELDED).wake();
    }
    runTurns(5_000);
    assertThat(heavy.getCpuNanos() / TURN_NANOS).isBetween(750L, 900L);
  }

  @Test
  void wideLightQueryStaysInTheForegroundWithoutHeavyOnes() {
    TaskGroup local = scheduler.createGroup("local");
    TaskGroup wide = scheduler.createGroup("wide");
    wide.markWide();
    for (TaskGroup group : List.of(local, wide)) {
      group.markLight();
      group.setInitialCpuNanos(PriorityLevels.BACKGROUND_CPU_NANOS);
      group.createTask(_ -> TaskStatus.YIELDED).wake();
    }
    runTurns(200);
    assertThat(wide.getCpuNanos()).isGreaterThan(3 * local.getCpuNanos());
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "24, 1", "24, 24"})
  void wronglyMarkedQueriesLeaveAThirdToALightOne(int joinCount, int tenantCount) {
    startLongQuery("heavy");
    runTurns(1);
    for (int index = 0; index < joinCount; index++) {
      TaskGroup join = scheduler.createGroup("tenant" + index % tenantCount);
      join.markLight();
      join.setRemoteCpuNanos(PriorityLevels.BACKGROUND_CPU_NANOS);
      join.createTask(_ -> TaskStatus.YIELDED).wake();
    }
    runTurns(80 * joinCount);

    TaskGroup light = scheduler.createGroup("tenant0");
    light.setInitialCpuNanos(40 * TURN_NANOS);
    light.createTask(_ -> TaskStatus.YIELDED).wake();
    runTurns(150);

    assertThat(light.getCpuNanos() / TURN_NANOS).isGreaterThanOrEqualTo(150 / 3);
  }

  @Test
  void turnIsNoLongerThanTheSmallestQueryThatWaitsForIt() {
    TaskGroup large = scheduler.createGroup("large");
    large.setInitialCpuNanos(40 * TURN_NANOS);
    large.createTask(_ -> TaskStatus.YIELDED).wake();
    runTurns(1);
    assertThat(scheduler.countTurnQuanta()).isEqualTo(8);

    startClient("tiny", 1, new AtomicInteger());
    long previousCpuNanos = large.getCpuNanos();
    for (int turn = 0; turn < 40; turn++) {
      runTurns(1);
      assertThat(scheduler.countTurnQuanta()).isEqualTo(1);
    }
    assertThat(large.getCpuNanos()).as("turns of the floor").isGreaterThan(previousCpuNanos);
  }

  @Test
  void queriesOfOneTenantAndPredictedCostRunOneAfterAnother() {
    TaskGroup first = scheduler.createGroup("tenant");
    TaskGroup second = scheduler.createGroup("tenant");
    for (TaskGroup group : List.of(first, second)) {
      group.setInitialCpuNanos(30 * TURN_NANOS);
      group.createTask(_ -> TaskStatus.YIELDED).wake();
    }
    runTurns(30);
    assertThat(second.getCpuNanos()).isZero();
  }

  @Test
  void middleLevelsDoNotStarve() {
    startLongQuery("heavy");
    startClient("light", 1, new AtomicInteger());
    AtomicInteger completedCount = new AtomicInteger();
    startClient("medium", 50, completedCount);
    runTurns(10_000);
    assertThat(completedCount).hasPositiveValue();
  }

  @Test
  void tenantsShareALevelByWeightWhateverTheirQueryCount() {
    scheduler.setTenantWeights(Map.of("double", 2.0));
    TaskGroup weighted = startLongQuery("double");
    TaskGroup single = startLongQuery("single");
    for (int index = 0; index < 20; index++) {
      startLongQuery("many");
    }
    runTurns(4_000);
    assertThat(weighted.getCpuNanos() / TURN_NANOS).isBetween(1_950L, 2_050L);
    assertThat(single.getCpuNanos() / TURN_NANOS).isBetween(950L, 1_050L);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "30, 1", "4, 20", "30, 100"})
  void tenantOfGreaterWeightKeepsItsShareBesideShortQueries(int clientCount, int turnCount) {
    scheduler.setTenantWeights(Map.of("triple", 3.0));
    TaskGroup weighted = startLongQuery("triple");
    for (int index = 0; index < clientCount; index++) {
      startClient("single", turnCount, new AtomicInteger());
    }
    runTurns(2_000);
    long initialNanos = weighted.getCpuNanos();
    runTurns(10_000);
    assertThat((weighted.getCpuNanos() - initialNanos) / TURN_NANOS).isBetween(7_300L, 7_700L);
  }

  @Test
  void tenantWithinItsShareKeepsItsPriorityBesideGreaterWeight() {
    scheduler.setTenantWeights(Map.of("triple", 3.0));
    startLongQuery("triple");
    for (int index = 0; index < 500; index++) {
      TaskHandle light = scheduler.createGroup("single").createTask(_ -> TaskStatus.FINISHED);
      light.wake();
      runTurns(1);
      assertThat(light.isFinished()).isTrue();
      runTurns(4);
    }
  }

  @Test
  void tenantWithinItsShareKeepsItsPriorityBesideMoreTenantsThanAPeriodHasTurns() {
    Map<String, Double> weights = new HashMap<>();
    for (int index = 0; index < 40; index++) {
      weights.put("double" + index, 2.0);
    }
    scheduler.setTenantWeights(weights);
    weights.keySet().forEach(this::startLongQuery);
    runTurns(2_000);
    for (int index = 0; index < 1_000; index++) {
      TaskHandle light = scheduler.createGroup("single").createTask(_ -> TaskStatus.FINISHED);
      light.wake();
      runTurns(1);
      assertThat(light.isFinished()).as("index=%d", index).isTrue();
      runTurns(120);
    }
  }

  @Test
  void tenantRegainsItsPriorityAfterItsExcess() {
    scheduler.setTenantWeights(Map.of("triple", 3.0));
    startLongQuery("triple");
    AtomicInteger completedCount = new AtomicInteger();
    for (int index = 0; index < 1_000; index++) {
      startBurstQuery(completedCount);
      while (completedCount.get() <= index) {
        runTurns(1);
      }
    }
    runTurns(2_000);

    completedCount.set(0);
    for (int index = 0; index < 10; index++) {
      startBurstQuery(completedCount);
    }
    runTurns(10);
    assertThat(completedCount).hasValue(10);
  }

  private void startBurstQuery(AtomicInteger completedCount) {
    Task query =
        _ -> {
          completedCount.incrementAndGet();
          return TaskStatus.FINISHED;
        };
    scheduler.createGroup("single").createTask(query).wake();
  }

  @Test
  void tenantWithAThousandShortQueriesDoesNotDelayLongerOnes() {
    for (int index = 0; index < 1_000; index++) {
      startClient("noisy", 1, new AtomicInteger());
    }
    AtomicInteger completedCount = new AtomicInteger();
    startClient("quiet", 20, completedCount);
    runTurns(4_000);
    assertThat(completedCount).hasValueGreaterThan(150);
  }

  @Test
  void newQueriesOfABacklogDoNotStarveAnOlderOne() {
    for (int index = 0; index < 24; index++) {
      startClient("tenant", 12, new AtomicInteger());
    }
    AtomicInteger completedCount = new AtomicInteger();
    startClient("tenant", 134, completedCount);

    runTurns(2_000);

    assertThat(completedCount).hasPositiveValue();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {PriorityLevels.BACKGROUND_CPU_NANOS / 2, PriorityLevels.BACKGROUND_CPU_NANOS})
  void newQueryRunsBeforeTheLongerQueriesOfItsTenant(long cpuNanos) {
    for (int index = 0; index < 64; index++) {
      TaskGroup group = scheduler.createGroup("tenant");
      group.setRemoteCpuNanos(cpuNanos);
      group.createTask(_ -> TaskStatus.YIELDED).wake();
    }
    runTurns(2_000);
    TaskHandle light = scheduler.createGroup("tenant").createTask(_ -> TaskStatus.FINISHED);
    light.wake();

    runTurns(1);

    assertThat(light.isFinished()).isTrue();
  }

  @Test
  void burstOfShortQueriesGivesALongQueryNoTurn() {
    TaskGroup heavy = startLongQuery("heavy");
    startClient("light", 5, new AtomicInteger());

    runTurns(100);

    assertThat(heavy.getCpuNanos()).isZero();
  }

  @Test
  void expeditedGroupRunsNext() {
    startClient("light", 5, new AtomicInteger());
    TaskGroup cancelled = startLongQuery("heavy");
    runTurns(2);
    cancelled.expediteTasks();
    runTurns(1);
    assertThat(cancelled.getCpuNanos()).isEqualTo(TURN_NANOS);
    assertThat(cancelled.getPriority()).isEqualTo(PriorityLevels.LOWEST);
  }

  @Test
  void wakeDuringARunCausesExactlyOneMoreRun() {
    AtomicInteger runCount = new AtomicInteger();
    AtomicReference<TaskHandle> handle = new AtomicReference<>();
    handle.set(
        scheduler
            .createGroup("tenant")
            .createTask(_ -> {
              if (runCount.incrementAndGet() == 1) {
                handle.get().wake();
                handle.get().wake();
              }
              return TaskStatus.BLOCKED;
            }));
    runTurns(5);
    assertThat(runCount).hasValue(0);
    handle.get().wake();
    runTurns(5);
    assertThat(runCount).hasValue(2);
  }

  private TaskGroup startLongQuery(String tenant) {
    TaskGroup group = scheduler.createGroup(tenant);
    group.setRemoteCpuNanos(TimeUnit.SECONDS.toNanos(10));
    group.createTask(_ -> TaskStatus.YIELDED).wake();
    return group;
  }

  /** Starts a closed-loop client whose queries each take {@code turnCount} turns. */
  private void startClient(String tenant, int turnCount, AtomicInteger completedCount) {
    AtomicInteger remainingCount = new AtomicInteger(turnCount);
    Task query =
        _ -> {
          if (remainingCount.decrementAndGet() > 0) {
            return TaskStatus.YIELDED;
          }
          completedCount.incrementAndGet();
          startClient(tenant, turnCount, completedCount);
          return TaskStatus.FINISHED;
        };
    scheduler.createGroup(tenant).createTask(query).wake();
  }

  private void runTurns(int turnCount) {
    for (int turn = 0; turn < turnCount; turn++) {
      scheduler.runNextTask(Quantum.UNLIMITED, TURN_NANOS);
    }
  }
}
