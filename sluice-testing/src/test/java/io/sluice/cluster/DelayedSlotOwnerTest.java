package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.TenantPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of the workers counts the tenant's concurrency slots, and each is delayed in one run. */
class DelayedSlotOwnerTest {
  private static final Duration MAX_LINK_DELAY = Duration.ofMillis(250);

  private final SimulatedCluster cluster =
      new SimulatedCluster(1)
          .setTenants(new TenantPolicy(Map.of(), Map.of("1", 1L), Map.of()))
          .startNodes(2, 3);

  @ParameterizedTest
  @ValueSource(strings = {"w0", "w1", "w2"})
  void movesTheSlotsAwayFromADelayedWorker(String workerId) {
    setLinkDelay(workerId, MAX_LINK_DELAY);
    cluster.getSimulation().runFor(Duration.ofSeconds(40));

    long startNanos = cluster.getSimulation().getNanos();
    for (int index = 0; index < 20; index++) {
      RecordedQuery query =
          startQuery(index, "SELECT count(amount) FROM events WHERE tenant_id = 1");
      cluster.runUntil(query::hasEnded);
      assertThat(query.getRows()).containsExactly("1000");
    }
    assertThat(Duration.ofNanos(cluster.getSimulation().getNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"w0", "w1", "w2"})
  void keepsTheLimitWhileTheSlotsMoveAwayAndBack(String workerId) {
    List<RecordedQuery> queries = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      queries.add(startQuery(index, "SELECT repeat(label, 400) FROM events WHERE tenant_id = 1"));
      queries.getLast().setReading(false);
    }

    for (Duration delay : List.of(MAX_LINK_DELAY, Duration.ZERO)) {
      setLinkDelay(workerId, delay);
      cluster.getSimulation().runFor(Duration.ofSeconds(25));
      assertThat(queries).filteredOn(query -> query.getChunkCount() > 0).hasSize(1);
    }
  }

  private RecordedQuery startQuery(int index, String sql) {
    return cluster.startQuery("c" + index % 2, SimulatedCluster.createSession(null, 0, 0), sql);
  }

  private void setLinkDelay(String workerId, Duration delay) {
    cluster
        .getSimulation()
        .getNetwork()
        .setDelay(SimulatedCluster.getAddress(workerId), delay.toNanos());
  }
}
