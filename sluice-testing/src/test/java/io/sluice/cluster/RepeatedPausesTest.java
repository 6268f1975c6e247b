package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With two workers, none is judged slow, so only the sum of its pauses moves work from one. */
class RepeatedPausesTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 2);
  private final Simulation simulation = cluster.getSimulation();

  @ParameterizedTest
  @ValueSource(ints = {500, 1_000, 1_500, 3_000})
  void replacesAHeavyAttemptWhateverTheLengthOfThePauses(int pauseMillis) {
    cluster.listProcesses().forEach(process -> process.host().setCpuSlowdown(2_000));
    RecordedQuery query =
        cluster.startQuery(
            "SELECT count(*) FROM events, generate_series(1, 100000000) n WHERE amount + n > 0", 0);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(query.getHandle().takeSnapshot().workerIds()).hasSize(2);

    pauseWorkerUntil(pauseMillis, () -> query.getHandle().takeSnapshot().attemptCount() > 1);

    assertThat(query.getHandle().takeSnapshot().workerIds()).containsExactly("w0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesOrFailsAResultWhoseFirstRowsHaveLeft(boolean isOrdered) {
    RecordedQuery query =
        cluster.startQuery(
            "SELECT event_id, repeat(label, 40) FROM events" + (isOrdered ? " ORDER BY 2, 1" : ""),
            2);
    query.setReading(false);
    cluster.runUntil(() -> query.getChunkCount() > 0);
    cluster.getProcess("w1").host().setCpuSlowdown(2_000);
    query.setReading(true);

    pauseWorkerUntil(5_000, query::hasEnded);

    if (isOrdered) {
      assertThat(query.getRows()).hasSize(SimulatedCluster.ROW_COUNT);
      assertThat(query.getHandle().takeSnapshot().attemptCount()).isEqualTo(2);
    } else {
      assertThat(query.getError().getSqlState()).isEqualTo(SqlState.CONNECTION_FAILURE);
    }
  }

  @Test
  void retriesAnInteractiveAttemptThatIsTooCostlyForAHedge() {
    RecordedQuery query =
        IntStream.range(0, SimulatedCluster.TENANT_COUNT)
            .mapToObj(tenant ->
                cluster.startQuery(
                    "SELECT count(*) FROM events, generate_series(1, 100000000 + amount) n WHERE tenant_id = "
                        + tenant,
                    1))
            .filter(this::keepIfOnPausingWorker)
            .findFirst()
            .orElseThrow();
    cluster.runUntil(() -> query.getHandle().takeSnapshot().cpuMillis() > 2_500);
    cluster.listProcesses().forEach(process -> process.host().setCpuSlowdown(2_000));

    pauseWorkerUntil(3_000, () -> query.getHandle().takeSnapshot().attemptCount() > 1);

    assertThat(query.getHandle().takeSnapshot().workerIds()).containsExactly("w0");
  }

  private boolean keepIfOnPausingWorker(RecordedQuery query) {
    cluster.runUntil(() -> !query.getHandle().takeSnapshot().workerIds().isEmpty());
    if (query.getHandle().takeSnapshot().workerIds().equals(List.of("w1"))) {
      return true;
    }
    query.getHandle().cancelQuery(new QueryException(SqlState.QUERY_CANCELED, "another worker"));
    return false;
  }

  private void pauseWorkerUntil(int pauseMillis, BooleanSupplier condition) {
    SimulatedNode worker = cluster.getProcess("w1").host();
    long endNanos = simulation.getNanos() + Duration.ofSeconds(25).toNanos();
    while (!condition.getAsBoolean() && simulation.getNanos() < endNanos) {
      worker.pause();
      simulation.runFor(Duration.ofMillis(pauseMillis));
      worker.resume();
      simulation.runFor(Duration.ofMillis(20));
    }
    assertThat(condition.getAsBoolean()).isTrue();
  }
}
