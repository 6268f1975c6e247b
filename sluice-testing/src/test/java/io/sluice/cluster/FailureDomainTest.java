package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.balance.UpgradeHalves;
import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.membership.WorkerRing;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailureDomainTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void separatesTheOwnersOfEachUnit(int domainCount) {
    SimulatedCluster cluster = new SimulatedCluster(1).setDomainCount(domainCount).startNodes(1, 6);
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    WorkerRing ring = cluster.getProcess("c0").node().getClusterView().workers();
    assertThat(ring.getMap().getEntries())
        .isNotEmpty()
        .extracting(entry -> ring.findOwners(entry.unit().getKey()))
        .allMatch(owners -> owners.hasStandby() && owners.firstIndex() != owners.secondIndex())
        .allMatch(owners ->
            getDomain(ring, owners.firstIndex()).equals(getDomain(ring, owners.secondIndex()))
                == (domainCount == 1));
    assertThat(
            cluster
                .runQuery("SELECT count(DISTINCT failure_domain) FROM system.nodes", 0)
                .getRows())
        .containsExactly(Integer.toString(domainCount));
  }

  @Test
  void keepsAnOwnerInEachHalfDuringAnUpgrade() {
    SimulatedCluster cluster = new SimulatedCluster(1).setDomainCount(3).startNodes(1, 6);
    cluster.runQuery("SELECT count(amount) FROM events WHERE tenant_id = 1", 0);
    Node coordinator = cluster.getProcess("c0").node();
    List<String> firstIds = List.of("w0", "w3", "w1");

    coordinator.setUpgradeHalves(UpgradeHalves.fromFirstHalf(firstIds));
    cluster.getSimulation().runFor(Duration.ofMinutes(2));
    WorkerRing ring = coordinator.getClusterView().workers();
    assertThat(ring.getMap().getEntries())
        .extracting(entry -> ring.findOwners(entry.unit().getKey()))
        .allMatch(owners ->
            firstIds.contains(ring.getWorker(owners.firstIndex()).getNodeId())
                != firstIds.contains(ring.getWorker(owners.secondIndex()).getNodeId()));

    firstIds.forEach(nodeId -> cluster.getProcess(nodeId).host().crash());
    cluster.getSimulation().runFor(Duration.ofMinutes(6));
    assertThat(coordinator.getClusterView().workers().getMap()).isSameAs(ring.getMap());
  }

  @Test
  void retriesAQueryThatLosesAWholeDomain() {
    SimulatedCluster cluster = new SimulatedCluster(1).setDomainCount(3).startNodes(1, 6);
    List<String> lostIds = List.of("w0", "w3");
    lostIds.forEach(nodeId -> cluster.getProcess(nodeId).host().setIoDelay(Duration.ofSeconds(1)));
    RecordedQuery query = cluster.startQuery("SELECT count(DISTINCT user_id) FROM events", 12);
    cluster.getSimulation().runFor(Duration.ofMillis(200));

    // Queued failures reach the attempt together, as those of one power failure do.
    cluster.getProcess("c0").host().pause();
    lostIds.forEach(nodeId -> cluster.getProcess(nodeId).host().crash());
    cluster.getSimulation().runFor(Duration.ofMillis(50));
    cluster.getProcess("c0").host().resume();

    cluster.runUntil(query::hasEnded);
    assertThat(query.getRows()).containsExactly("1009");
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isGreaterThan(1);
  }

  @Test
  void retriesAQueryWhoseDomainFailsOneWorkerAtATime() {
    int workerCount = 20;
    SimulatedCluster cluster = new SimulatedCluster(1).setDomainCount(2).startNodes(1, workerCount);
    cluster.listProcesses().forEach(process -> process.host().setIoDelay(Duration.ofSeconds(1)));
    RecordedQuery query =
        cluster.startQuery("SELECT count(DISTINCT user_id) FROM events", 2 * workerCount);
    for (int index = 0; index < workerCount; index += 2) {
      cluster.getSimulation().runFor(Duration.ofMillis(index < 8 ? 200 : 1000));
      cluster.getProcess("w" + index).host().crash();
    }

    cluster.runUntil(query::hasEnded);

    assertThat(query.getRows()).containsExactly("1009");
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isBetween(3, 4);
  }

  @Test
  void rebalancesOnlyWhileNoWorkerIsAbsent() {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 4);
    String sql = "SELECT count(amount) FROM events WHERE tenant_id = 1";
    cluster.runQuery(sql, 0);
    cluster.getSimulation().runFor(Duration.ofSeconds(30));
    Node coordinator = cluster.getProcess("c0").node();
    long version = coordinator.getClusterView().workers().getMap().getVersion();

    cluster.getProcess("w0").host().crash();
    for (int queryCount = 0; queryCount < 10_000; queryCount++) {
      cluster.runQuery(sql, 0);
    }
    cluster.getSimulation().runFor(Duration.ofMinutes(1));
    assertThat(coordinator.getClusterView().workers().getMap().getVersion()).isEqualTo(version);

    cluster.startNode("w0", NodeRole.WORKER);
    cluster.runUntil(() -> coordinator.getClusterView().workers().getMap().getVersion() > version);
  }

  private static String getDomain(WorkerRing ring, int workerIndex) {
    return ring.getWorker(workerIndex).getDescription().failureDomain();
  }
}
