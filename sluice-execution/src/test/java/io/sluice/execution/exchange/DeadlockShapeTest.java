package io.sluice.execution.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.execution.exchange.PlanBuilder.Relation;
import io.sluice.plan.JoinType;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The shapes of docs/deadlocks.md, with one thread per node and buffers of one batch. */
class DeadlockShapeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final int BATCH_ROW_COUNT = 100;
  private static final int PARTITION_COUNT = 6;

  private final Simulation simulation = new Simulation(1);
  private final List<SimulatedWorker> workers =
      SimulatedWorker.startWorkers(simulation, 3, 1, 256 << 20, 1);
  private final PlanBuilder builder = new PlanBuilder();

  /** Shape 1. The build side passes two more exchanges, so the probe rows arrive first. */
  @Test
  void probeRowsCannotTakeTheBuildSidesBuffers() {
    Relation build = builder.shuffleBatches(builder.gatherRows(scanDistinctKeys(5_000)));
    assertSortedResult(builder.joinRows(JoinType.SEMI, scanDistinctKeys(20_000), build, false));
  }

  /** Shape 2. Most instances have an empty build side and reach their probe input at once. */
  @Test
  void instancesInDifferentPhasesDoNotBlockEachOthersProducers() {
    List<TestRow> oneKey =
        LongStream.range(0, 10_000).mapToObj(value -> new TestRow(1, value)).toList();
    assertSortedResult(
        builder.joinRows(JoinType.ANTI, scanDistinctKeys(10_000), builder.scanRows(oneKey), false));
  }

  /** Shapes 4 and 5. One run holds nearly all rows, and the least row arrives last. */
  @Test
  void mergeAboveASkewedRepartitionCompletes() {
    List<TestRow> rows =
        new ArrayList<>(
            LongStream.range(0, 20_000).mapToObj(value -> new TestRow(9, value)).toList());
    LongStream.range(0, 9).forEach(key -> rows.add(new TestRow(key, 0)));
    assertSortedResult(builder.shuffleByKey(builder.scanRows(rows)));
  }

  /**
   * Shapes 11 and 12. Twelve stages wait on three threads, and the workers start at different
   * times.
   */
  @Test
  void blockedInstancesHoldNoThread() {
    Relation relation = scanDistinctKeys(3_000);
    for (int index = 0; index < 5; index++) {
      relation =
          builder.joinRows(
              JoinType.SEMI, builder.shuffleByKey(relation), scanDistinctKeys(2_000), true);
    }
    assertSortedResult(relation);
  }

  /**
   * Shape 14. An empty build side closes the probe input, which stops the scan two stages below.
   */
  @Test
  void finishedConsumerStopsItsProducers() {
    Relation probe = builder.shuffleBatches(scanDistinctKeys(200_000));
    SimulatedAttempt attempt =
        assertSortedResult(builder.joinRows(JoinType.SEMI, probe, scanDistinctKeys(0), false));
    assertThat(attempt.getScannedRowCount()).isLessThan(20_000);
  }

  /** Shape 14. Only one partition gets rows, so the others are parked when the limit is reached. */
  @Test
  void satisfiedLimitStopsTheScansBehindParkedPartitions() {
    List<TestRow> oneKey = Collections.nCopies(200_000, new TestRow(1, 1));
    Relation gathered = builder.gatherRows(builder.shuffleByKey(builder.scanRows(oneKey)));
    SimulatedAttempt attempt = startAttempt(builder.keepFirstRows(gathered, 1_000));
    waitForEnd(attempt);

    assertThat(attempt.getResultRows()).hasSize(1_000);
    assertThat(attempt.getScannedRowCount()).isLessThan(20_000);
  }

  /** Shape 18, and backpressure from the client to the scans. */
  @Test
  void stalledClientStopsTheScans() {
    Relation result =
        builder.gatherRows(builder.shuffleByKey(builder.shuffleBatches(scanDistinctKeys(200_000))));
    SimulatedAttempt attempt = startAttempt(result);
    attempt.setClientReading(false);
    simulation.runFor(Duration.ofMinutes(1));
    long messageCount = simulation.getNetwork().getMessageCount();
    assertThat(attempt.getScannedRowCount()).isLessThan(20_000);
    assertThat(workers).allMatch(worker -> worker.pool().getPeakBytes() < (1 << 20));
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(simulation.getNetwork().getMessageCount()).isEqualTo(messageCount);

    attempt.setClientReading(true);
    waitForEnd(attempt);
    assertThat(attempt.getResultRows().stream().sorted().toList()).isEqualTo(result.rows());
  }

  private Relation scanDistinctKeys(int rowCount) {
    return builder.scanRows(
        LongStream.range(0, rowCount).mapToObj(key -> new TestRow(key, key)).toList());
  }

  private SimulatedAttempt assertSortedResult(Relation relation) {
    Relation result = builder.sortRows(relation);
    SimulatedAttempt attempt = startAttempt(result);
    waitForEnd(attempt);
    assertThat(attempt.getResultRows()).isEqualTo(result.rows());
    return attempt;
  }

  private SimulatedAttempt startAttempt(Relation result) {
    SimulatedAttempt attempt =
        new SimulatedAttempt(1, builder, builder.buildPlan(result), BATCH_ROW_COUNT);
    attempt.start(simulation.getRandom(), workers, PARTITION_COUNT);
    return attempt;
  }

  private void waitForEnd(SimulatedAttempt attempt) {
    assertThat(simulation.runUntil(attempt::hasEnded, TIMEOUT)).as(attempt::describeWaits).isTrue();
    assertThat(attempt.getFailure()).isNull();
    assertThat(attempt.isResultComplete()).isTrue();
    workers.forEach(SimulatedWorker::assertNoLeak);
  }
}
