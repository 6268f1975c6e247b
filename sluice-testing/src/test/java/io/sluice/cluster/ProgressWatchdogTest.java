package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.MemoryOwner;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.MemoryPriority;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What becomes of a query that waits after a worker has failed. */
class ProgressWatchdogTest {
  private static final String SCAN_SQL = "SELECT count(DISTINCT user_id) FROM events";

  private final SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 2);
  private final Simulation simulation = cluster.getSimulation();

  @Test
  void countsTheWaitForAPausedWorkerAndThatForAnyOtherWorkerTogether() {
    cluster.getProcess("w1").host().setIoDelay(Duration.ofHours(1));
    cluster.getProcess("w0").host().setIoDelay(Duration.ofHours(1));
    RecordedQuery query = cluster.startQuery(SCAN_SQL, 2);
    simulation.runFor(Duration.ofMillis(200));
    cluster.getProcess("w0").host().pause();
    simulation.runFor(Duration.ofSeconds(16));
    cluster.getProcess("w1").host().pause();

    assertThat(simulation.runUntil(query::hasEnded, Duration.ofSeconds(14))).isTrue();

    assertThat(query.getError().getSqlState()).isEqualTo(SqlState.CONNECTION_FAILURE);
    assertThat(query.getError()).hasMessageContainingAll("no progress", "worker w1");
  }

  @Test
  void failsNoQueryThatComputes() {
    cluster.listProcesses().forEach(process -> process.host().setCpuSlowdown(2_000));
    RecordedQuery query =
        cluster.startQuery(
            "SELECT count(*) FROM events, generate_series(1, 100000000) n WHERE amount + n > 0", 2);
    crashWorkerSoon();

    assertThat(simulation.runUntil(query::hasEnded, Duration.ofMinutes(2))).isFalse();
  }

  @Test
  void failsNoQueryWhoseClientDoesNotRead() {
    RecordedQuery query = cluster.startQuery("SELECT repeat(label, 40) FROM events ORDER BY 1", 2);
    query.setReading(false);
    cluster.runUntil(() -> query.getChunkCount() > 0);
    crashWorkerSoon();
    assertThat(simulation.runUntil(query::hasEnded, Duration.ofMinutes(2))).isFalse();

    query.setReading(true);
    cluster.runUntil(query::hasEnded);

    assertThat(query.getRows()).hasSize(SimulatedCluster.ROW_COUNT);
  }

  @Test
  void failsNoQueryThatIsQueuedForAdmission() {
    MemoryPool pool = cluster.getProcess("w1").pool();
    MemoryAccount otherQuery = pool.createQueryMemory().createAccount();
    otherQuery.reserve(pool.getCapacityBytes() - pool.getUsedBytes());
    RecordedQuery query = cluster.startQuery(SCAN_SQL, 2);
    crashWorkerSoon();
    assertThat(simulation.runUntil(query::hasEnded, Duration.ofSeconds(40))).isFalse();

    otherQuery.releaseAll();
    cluster.runUntil(query::hasEnded);

    assertThat(query.getRows()).containsExactly("1009");
  }

  @Test
  void countsNoPauseOfTheCoordinator() {
    cluster.listProcesses().forEach(process -> process.host().setIoDelay(Duration.ofSeconds(4)));
    RecordedQuery query = cluster.startQuery(SCAN_SQL, 2);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(query.hasEnded()).isFalse();
    cluster.getProcess("c0").host().pause();
    simulation.runFor(Duration.ofMinutes(1));
    cluster.getProcess("c0").host().resume();

    cluster.runUntil(query::hasEnded);

    assertThat(query.getRows()).containsExactly("1009");
  }

  @Test
  void failsNoQueryWhoseScanIsQueuedForMemory() {
    cluster.getProcess("w0").host().setIoDelay(Duration.ofHours(1));
    cluster.getProcess("w1").host().setIoDelay(Duration.ofSeconds(1));
    MemoryPool pool = cluster.getProcess("w1").pool();
    QueryMemory olderQuery = pool.createAttemptMemory(new OldestAttempt(), Long.MAX_VALUE, null);
    assertThat(olderQuery.tryAdmit(0)).isTrue();
    RecordedQuery query =
        cluster.startQuery(
            "SELECT count(*), max(label), min(user_id), max(event_id), max(amount) FROM events", 2);
    simulation.runFor(Duration.ofMillis(200));
    cluster.getProcess("w0").host().crash();
    simulation.runFor(Duration.ofMillis(500));
    olderQuery.createAccount().reserve(pool.getCapacityBytes() / 2);
    MemoryAccount account = pool.createQueryMemory().createAccount();
    account.reserve(pool.getCapacityBytes() - pool.getUsedBytes());

    assertThat(simulation.runUntil(query::hasEnded, Duration.ofSeconds(40))).isFalse();

    account.releaseAll();
    olderQuery.close();
    cluster.runUntil(query::hasEnded);
    assertThat(query.getRows()).hasSize(1);
  }

  /** Keeps its memory, as an attempt with state that cannot spill does. */
  private static final class OldestAttempt implements MemoryOwner {
    @Override
    public String getTenant() {
      return "other";
    }

    @Override
    public long getArrivalOrder() {
      return Long.MIN_VALUE;
    }

    @Override
    public MemoryPriority getPriority() {
      return MemoryPriority.LIGHT;
    }

    @Override
    public boolean isDelivering() {
      return false;
    }

    @Override
    public boolean isIdle() {
      return false;
    }

    @Override
    public void requestRevocation() {}

    @Override
    public void abortAttempt() {}
  }

  private void crashWorkerSoon() {
    simulation.runFor(Duration.ofSeconds(1));
    cluster.getProcess("w0").host().crash();
  }
}
