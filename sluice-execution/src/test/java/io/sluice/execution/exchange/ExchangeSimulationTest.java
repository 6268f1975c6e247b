package io.sluice.execution.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.execution.exchange.PlanBuilder.Relation;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.simulation.SeedSweep;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Runs random plans on simulated workers, with no coordinator to clean up after them. */
class ExchangeSimulationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final long MEMORY_BYTES = 256 << 20;

  private enum Fault {
    NONE,
    CANCELLATION,
    CONNECTION_RESET
  }

  private record Query(SimulatedAttempt attempt, List<TestRow> expectedRows, boolean ordered) {}

  @Test
  void randomPlansReturnTheirRowsOrFailAndLeakNothing() {
    SeedSweep.runSeeds(400, ExchangeSimulationTest::runSeed);
  }

  @Test
  void seedReplaysARun() {
    assertThat(runSeed(11)).isEqualTo(runSeed(11));
  }

  /** Returns the virtual time at which the run ended. */
  private static long runSeed(long seed) {
    Simulation simulation = new Simulation(seed);
    RandomGenerator random = simulation.getRandom();
    int bufferBytes = new int[] {1, 1, 4 << 10, 1 << 20}[random.nextInt(4)];
    List<SimulatedWorker> workers =
        SimulatedWorker.startWorkers(
            simulation, 1 + random.nextInt(4), 1 + random.nextInt(2), MEMORY_BYTES, bufferBytes);
    List<Query> queries = new ArrayList<>();
    for (int attemptId = random.nextInt(3); attemptId >= 0; attemptId--) {
      queries.add(startQuery(attemptId, random, workers));
    }
    Fault fault = random.nextBoolean() ? Fault.NONE : Fault.values()[random.nextInt(3)];
    simulation.scheduleAction(
        random.nextLong(80_000_000), () -> injectFault(fault, simulation, workers, queries));

    boolean ended =
        simulation.runUntil(
            () -> queries.stream().allMatch(query -> query.attempt().hasEnded()), TIMEOUT);
    long endNanos = simulation.getNanos();
    assertThat(ended)
        .as(() ->
            queries.stream().map(query -> query.attempt().describeWaits()).toList().toString())
        .isTrue();
    queries.forEach(query -> checkResult(query, fault));
    simulation.runFor(Duration.ofSeconds(2));
    workers.forEach(SimulatedWorker::assertNoLeak);
    return endNanos;
  }

  private static Query startQuery(
      int attemptId, RandomGenerator random, List<SimulatedWorker> workers) {
    PlanBuilder builder = new PlanBuilder();
    Relation input = builder.createRandomRelation(random, random.nextInt(5));
    int resultKind = random.nextInt(3);
    Relation result =
        switch (resultKind) {
          case 0 -> builder.gatherRows(input);
          case 1 -> builder.sortRows(input);
          default -> builder.limitRows(input, random.nextInt(100));
        };
    int batchRowCount = new int[] {7, 100, Batch.MAX_ROW_COUNT}[random.nextInt(3)];
    SimulatedAttempt attempt =
        new SimulatedAttempt(attemptId, builder, builder.buildPlan(result), batchRowCount);
    attempt.start(random, workers, workers.size() + random.nextInt(8));
    return new Query(attempt, result.rows(), resultKind > 0);
  }

  private static void injectFault(
      Fault fault, Simulation simulation, List<SimulatedWorker> workers, List<Query> queries) {
    if (fault == Fault.CANCELLATION) {
      queries.getFirst().attempt().cancel();
    } else if (fault == Fault.CONNECTION_RESET && workers.size() > 1) {
      simulation
          .getNetwork()
          .resetConnection(workers.getFirst().getAddress(), workers.getLast().getAddress());
    }
  }

  private static void checkResult(Query query, Fault fault) {
    SimulatedAttempt attempt = query.attempt();
    QueryException failure = attempt.getFailure();
    if (failure != null
        && (fault != Fault.CONNECTION_RESET
            || failure.getSqlState() != SqlState.CONNECTION_FAILURE)) {
      throw failure;
    }
    assertThat(attempt.isResultComplete() || failure != null || fault == Fault.CANCELLATION)
        .isTrue();
    if (!attempt.isResultComplete()) {
      return;
    }
    if (query.ordered()) {
      assertThat(attempt.getResultRows()).isEqualTo(query.expectedRows());
    } else {
      assertThat(attempt.getResultRows().stream().sorted().toList())
          .isEqualTo(query.expectedRows().stream().sorted().toList());
    }
  }
}
