package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Simulated clients that each repeat one statement, check its rows and record its latency. */
final class ClosedLoop {
  private static final long POLL_INTERVAL_NANOS = 500_000;

  private final class Client {
    final Supplier<RecordedQuery> starter;
    RecordedQuery query;
    long startNanos;

    Client(Supplier<RecordedQuery> starter) {
      this.starter = starter;
      startQuery();
    }

    void startQuery() {
      startNanos = simulation.getNanos();
      query = starter.get();
    }
  }

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final String sql;
  private final List<String> expectedRows;
  private final List<Client> clients = new ArrayList<>();
  private final List<Long> latencyNanos = new ArrayList<>();
  private long measurementStartNanos;

  ClosedLoop(SimulatedCluster cluster, String sql, String... expectedRows) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.sql = sql;
    this.expectedRows = List.of(expectedRows);
    this.measurementStartNanos = simulation.getNanos();
    simulation.scheduleAction(POLL_INTERVAL_NANOS, this::pollClients);
  }

  ClosedLoop addClients(int count, String coordinatorId) {
    for (int index = 0; index < count; index++) {
      clients.add(
          new Client(() ->
              cluster.startQuery(coordinatorId, SimulatedCluster.createSession(null, 0, 0), sql)));
    }
    return this;
  }

  /** Forgets the queries that have ended so far. */
  void resetMeasurement() {
    latencyNanos.clear();
    measurementStartNanos = simulation.getNanos();
  }

  /** Returns the queries a second. */
  double computeRate() {
    return 1e9 * latencyNanos.size() / (simulation.getNanos() - measurementStartNanos);
  }

  Duration computeLatency(double quantile) {
    List<Long> sorted = latencyNanos.stream().sorted().toList();
    return Duration.ofNanos(sorted.get((int) (quantile * (sorted.size() - 1))));
  }

  private void pollClients() {
    for (Client client : clients) {
      if (client.query.hasEnded()) {
        assertThat(client.query.getRows()).isEqualTo(expectedRows);
        latencyNanos.add(simulation.getNanos() - client.startNanos);
        client.startQuery();
      }
    }
    simulation.scheduleAction(POLL_INTERVAL_NANOS, this::pollClients);
  }
}
