package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.config.QueryLimits;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.MemoryPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class AdmissionTest {
  private static final long SMALL_POOL_BYTES = 16 << 20;
  private static final String WIDE_QUERY =
      "SELECT count(*) FROM (SELECT user_id FROM events GROUP BY user_id) AS users";
  private static final String LIGHT_QUERY = "SELECT count(*) FROM events WHERE tenant_id = ";

  /**
   * Returns about 3 MB for one tenant, so it runs until its client has read that. Its order lets it
   * resume after a failure.
   */
  private static final String LARGE_RESULT =
      "SELECT repeat(label, 100) FROM events ORDER BY event_id";

  /** Scans no table, so its first execution is predicted to be short. */
  private static final String HEAVY_QUERY =
      "SELECT count(*) FROM generate_series(1, 40000000) AS s(n) WHERE n % 4 = 1";

  private static final SessionState SESSION = SimulatedCluster.createSession("1", 0, 0);

  private final SimulatedCluster cluster = new SimulatedCluster(3);

  @Test
  void runsABurstOfWideQueriesFromSeveralCoordinators() {
    cluster.setResources(SMALL_POOL_BYTES, 2, 8 << 10).startNodes(3, 4);
    List<RecordedQuery> queries = new ArrayList<>();
    for (int index = 0; index < 90; index++) {
      queries.add(
          cluster.startQuery(
              "c" + index % 3, SimulatedCluster.createSession(null, 2 + index % 3, 0), WIDE_QUERY));
    }
    queries.forEach(query -> cluster.runUntil(query::hasEnded));

    queries.forEach(query -> assertThat(query.getRows()).containsExactly("1009"));
    assertThat(queries).anyMatch(query -> query.getHandle().takeSnapshot().queuedMillis() > 0);
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  @Test
  void refusesAtOnceWhenTheQueueIsFullAndKeepsRoomForOtherTenants() {
    cluster.setResources(SMALL_POOL_BYTES, 2, 8 << 10).startNodes(1, 2);
    cluster.runQuery(LIGHT_QUERY + 1, 0);
    List<RecordedQuery> queries =
        IntStream.range(0, 1_200).mapToObj(_ -> cluster.startQuery(LIGHT_QUERY + 1, 0)).toList();
    assertThat(queries.getLast().getError().getSqlState())
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);

    assertThat(cluster.runQuery(LIGHT_QUERY + 2, 0).getRows()).containsExactly("1000");
    assertThat(queries).filteredOn(query -> !query.hasEnded()).hasSizeGreaterThan(300);
    queries.forEach(query -> cluster.runUntil(query::hasEnded));
    assertThat(queries)
        .filteredOn(query -> query.getError() == null)
        .hasSizeGreaterThan(500)
        .allSatisfy(query -> assertThat(query.getRows()).containsExactly("1000"));
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  @Test
  void limitsATenantsConcurrencyAcrossCoordinators() {
    cluster.setTenants(new TenantPolicy(Map.of(), Map.of("1", 2L), Map.of())).startNodes(2, 3);
    List<RecordedQuery> queries =
        IntStream.range(0, 6).mapToObj(index -> startStalledQuery("c" + index % 2, "1")).toList();
    RecordedQuery otherTenant = startStalledQuery("c0", "2");
    cluster.getSimulation().runFor(Duration.ofSeconds(5));

    assertThat(queries).filteredOn(query -> query.getChunkCount() > 0).hasSize(2);
    assertThat(queries)
        .filteredOn(query -> query.getHandle().takeSnapshot().state().equals("queued"))
        .hasSize(4);
    assertThat(otherTenant.getChunkCount()).isPositive();
    queries.forEach(query -> query.setReading(true));
    queries.forEach(query -> cluster.runUntil(query::hasEnded));
    queries.forEach(query -> assertThat(query.getRows()).hasSize(1_000));
  }

  @Test
  void failsAtTheQueueTimeoutAndWithdrawsTheReservation() {
    long noLimit = QueryLimits.NO_LIMIT;
    cluster
        .setLimits(new QueryLimits(Duration.ofSeconds(3), noLimit, noLimit, noLimit, noLimit))
        .setTenants(new TenantPolicy(Map.of(), Map.of(TenantPolicy.ANY_TENANT, 1L), Map.of()))
        .startNodes(1, 2);
    RecordedQuery running = startStalledQuery("c0", "1");
    cluster.runUntil(() -> running.getChunkCount() > 0);
    RecordedQuery queued = startStalledQuery("c0", "1");
    cluster.runUntil(queued::hasEnded);

    assertThat(queued.getError()).hasMessageContaining("queue_timeout_millis=3000");
    assertThat(queued.getError().getSqlState().isRetryable()).isTrue();
    running.setReading(true);
    cluster.runUntil(running::hasEnded);
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  @Test
  void limitsTheMemoryOfATenantsQueriesTogether() {
    cluster
        .setTenants(new TenantPolicy(Map.of(), Map.of(), Map.of("1", 12L << 20)))
        .startNodes(2, 1);
    String sql =
        "SELECT repeat(label, 100) FROM events CROSS JOIN generate_series(1, 3) AS copies ORDER BY 1";
    List<RecordedQuery> queries =
        IntStream.range(0, 4)
            .mapToObj(index ->
                cluster.startQuery("c" + index % 2, SimulatedCluster.createSession("1", 0, 0), sql))
            .toList();
    queries.forEach(query -> cluster.runUntil(query::hasEnded));

    assertThat(cluster.getProcess("w0").pool().getPeakBytes()).isLessThan(30 << 20);
    assertThat(queries).anyMatch(query -> query.getError() == null);
    assertThat(queries)
        .filteredOn(query -> query.getError() != null)
        .allSatisfy(
            query -> assertThat(query.getError()).hasMessageContaining("tenant_memory_bytes"));
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"w0", "w1", "w2"})
  void keepsATenantsLimitAndEndsEveryQueryWhenAWorkerPauses(String workerId) {
    cluster.setTenants(new TenantPolicy(Map.of(), Map.of("1", 2L), Map.of())).startNodes(2, 3);
    List<RecordedQuery> queries =
        IntStream.range(0, 100).mapToObj(index -> startStalledQuery("c" + index % 2, "1")).toList();

    cluster.getProcess(workerId).host().pause();
    cluster.getSimulation().runFor(Duration.ofMillis(600));
    cluster.getProcess(workerId).host().resume();
    cluster.getSimulation().runFor(Duration.ofSeconds(5));

    assertThat(queries).filteredOn(query -> query.getChunkCount() > 0).hasSize(2);
    queries.forEach(query -> query.setReading(true));
    queries.forEach(query -> cluster.runUntil(query::hasEnded));
    assertThat(queries).allMatch(query -> query.getError() == null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"w0", "w1", "w2"})
  void keepsATenantsLimitWhenAWorkerRestarts(String workerId) {
    cluster.setTenants(new TenantPolicy(Map.of(), Map.of("1", 2L), Map.of())).startNodes(2, 3);
    List<RecordedQuery> queries =
        IntStream.range(0, 8).mapToObj(index -> startStalledQuery("c" + index % 2, "1")).toList();
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    cluster.getProcess(workerId).host().crash();
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    cluster.startNode(workerId, NodeRole.WORKER);
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    assertThat(queries)
        .filteredOn(query -> query.getChunkCount() > 0 && !query.hasEnded())
        .hasSize(2);
  }

  /** A cold scan's order depends on timing, so the new attempt may find other rows first. */
  @Test
  void resumesAnUnorderedResultExactlyOrRefusesTo() {
    String sql = "SELECT event_id, repeat(label, 100) FROM events";
    SessionState session = SimulatedCluster.createSession("1", 0, 0);
    int resumedCount = 0;
    for (int seed = 0; seed < 8; seed++) {
      SimulatedCluster restarted = new SimulatedCluster(seed).setResources(256 << 20, 1, 64 << 10);
      restarted.setTenants(new TenantPolicy(Map.of(), Map.of("1", 1L), Map.of())).startNodes(2, 1);
      RecordedQuery holder = restarted.startQuery("c0", session, sql);
      holder.setReading(false);
      restarted.runUntil(() -> holder.getChunkCount() > 0);
      RecordedQuery waiter = restarted.startQuery("c1", session, sql);

      restarted.getProcess("w0").host().crash();
      restarted.getSimulation().runFor(Duration.ofSeconds(1));
      restarted.startNode("w0", NodeRole.WORKER);
      restarted.getSimulation().runFor(Duration.ofSeconds(3));

      assertThat(holder.hasEnded() || waiter.getChunkCount() == 0).as("seed=%d", seed).isTrue();
      holder.setReading(true);
      restarted.runUntil(() -> holder.hasEnded() && waiter.hasEnded());
      if (holder.getError() == null) {
        resumedCount++;
        assertThat(holder.getRows().stream().sorted().toList())
            .isEqualTo(waiter.getRows().stream().sorted().toList());
      } else {
        assertThat(holder.getError().getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
      }
      restarted.assertReleasedWithin(Duration.ofSeconds(2));
    }
    assertThat(resumedCount).isPositive();
  }

  @Test
  void keepsATenantsLimitWhenItsOnlyWorkerRestarts() {
    cluster.setResources(256 << 20, 1, 64 << 10);
    cluster.setTenants(new TenantPolicy(Map.of(), Map.of("1", 1L), Map.of())).startNodes(2, 1);
    for (List<String> coordinatorIds : List.of(List.of("c0", "c1"), List.of("c1", "c0"))) {
      RecordedQuery holder = startStalledQuery(coordinatorIds.getFirst(), "1");
      cluster.runUntil(() -> holder.getChunkCount() > 0);
      RecordedQuery waiter = startStalledQuery(coordinatorIds.getLast(), "1");

      cluster.getProcess("w0").host().crash();
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
      cluster.startNode("w0", NodeRole.WORKER);
      cluster.getSimulation().runFor(Duration.ofSeconds(3));

      assertThat(holder.getError()).isNull();
      assertThat(waiter.getChunkCount()).isZero();
      holder.setReading(true);
      waiter.setReading(true);
      cluster.runUntil(waiter::hasEnded);
    }
  }

  @Test
  void keepsABacklogWithoutMemoryAndAdmitsOtherTenantsAtOnce() {
    cluster.setResources(1L << 30, 1, 8 << 10).startNodes(1, 1);
    cluster.runQuery(LIGHT_QUERY + 2, 0);
    List<RecordedQuery> backlog =
        IntStream.range(0, 1_000).mapToObj(_ -> cluster.startQuery(LIGHT_QUERY + 1, 0)).toList();

    RecordedQuery otherTenant = cluster.runQuery(LIGHT_QUERY + 2, 0);
    cluster.runUntil(backlog.get(500)::hasEnded);

    assertThat(otherTenant.getHandle().takeSnapshot().queuedMillis()).isZero();
    assertThat(backlog.subList(0, 100)).allMatch(RecordedQuery::hasEnded);
    // Only a query that found a free slot before the first refusal returned can pass others.
    assertThat(backlog.subList(600, 1_000))
        .filteredOn(RecordedQuery::hasEnded)
        .hasSizeLessThan(40)
        .allMatch(query -> query.getHandle().takeSnapshot().queuedMillis() == 0);
    assertThat(cluster.getProcess("w0").pool().getPeakBytes()).isLessThan(32 << 20);
  }

  @Test
  void partitionedQueriesKeepTheirSlotsWhileTheyWaitForAThread() {
    cluster.setResources(1L << 30, 1, 8 << 10).startNodes(1, 2);
    cluster.runQuery(WIDE_QUERY, 4);
    List<RecordedQuery> queries =
        IntStream.range(0, 150).mapToObj(_ -> cluster.startQuery(WIDE_QUERY, 4)).toList();

    cluster.runUntil(queries.get(60)::hasEnded);

    assertThat(queries)
        .filteredOn(query -> query.getHandle().takeSnapshot().state().equals("running"))
        .hasSizeBetween(1, 2 * 24);
  }

  @Test
  void stalledQueriesReleaseTheirExecutionSlots() {
    cluster.setResources(1L << 30, 1, 8 << 10).startNodes(1, 1);
    List<RecordedQuery> queries =
        IntStream.range(0, 30).mapToObj(_ -> startStalledQuery("c0", "1")).toList();

    cluster.runUntil(() -> queries.stream().allMatch(query -> query.getChunkCount() > 0));
    cluster.getSimulation().runFor(Duration.ofSeconds(5));

    assertThat(cluster.runQuery(LIGHT_QUERY + 1, 0).getHandle().takeSnapshot().queuedMillis())
        .isZero();
  }

  @Test
  void admitsALightQueryWhileOthersHoldThePoolAboveTheAdmissionLimit() {
    List<MemoryAccount> accounts = startWorkerWithFullPool(256 << 20);
    long initialBytes = cluster.getProcess("w0").pool().getQueryBytes();
    List<RecordedQuery> cursors =
        IntStream.range(0, 20).mapToObj(_ -> startStalledQuery("c0", "2")).toList();
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    List<RecordedQuery> queries =
        IntStream.range(0, 50).mapToObj(_ -> cluster.startQuery(LIGHT_QUERY + 1, 0)).toList();
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    assertThat(queries).allMatch(RecordedQuery::hasEnded);
    queries.forEach(query -> assertThat(query.getRows()).containsExactly("1000"));

    // The cursors that still wait for their clients leave over half of the free memory.
    assertThat(cluster.getProcess("w0").pool().getQueryBytes())
        .isLessThanOrEqualTo(initialBytes + (256 << 20) / 16);
    accounts.forEach(MemoryAccount::releaseAll);
    cursors.forEach(query -> query.setReading(true));
    cursors.forEach(query -> cluster.runUntil(query::hasEnded));
    cursors.forEach(query -> assertThat(query.getRows()).hasSize(1_000));
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 500})
  void returnsLargeResultsOfLightQueriesWhileThePoolIsFull(int repetitionCount) {
    startWorkerWithFullPool(256 << 20);
    String sql = "SELECT repeat(label, %d) FROM events".formatted(repetitionCount);
    List<RecordedQuery> queries =
        IntStream.range(0, 6).mapToObj(_ -> cluster.startQuery("c0", SESSION, sql)).toList();
    cluster.getSimulation().runFor(Duration.ofSeconds(10));

    queries.forEach(query -> assertThat(query.getRows()).hasSize(1_000));
  }

  @Test
  void returnsALargeResultBesideTheCursorsOfManyTenants() {
    startWorkerWithFullPool(256 << 20);
    long initialBytes = cluster.getProcess("w0").pool().getQueryBytes();

    for (int tenant = 2; tenant < SimulatedCluster.TENANT_COUNT; tenant++) {
      startStalledQuery("c0", Integer.toString(tenant));
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(5));

    RecordedQuery query = cluster.startQuery("c0", SESSION, "SELECT repeat(label, 20) FROM events");
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    assertThat(query.getRows()).hasSize(1_000);
    assertThat(cluster.getProcess("w0").pool().getQueryBytes())
        .isLessThanOrEqualTo(initialBytes + (256 << 20) / 32);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void idleCursorsKeepAtMostAQuarterOfThePool(int tenantCount) {
    long poolBytes = 32 << 20;
    cluster.setResources(poolBytes, 1, 8 << 10).startNodes(1, 1);
    List<RecordedQuery> cursors =
        IntStream.range(0, 20)
            .mapToObj(index -> startStalledQuery("c0", Integer.toString(index % tenantCount)))
            .toList();
    cluster.runUntil(() -> cursors.stream().allMatch(query -> query.getChunkCount() > 0));
    cluster.getSimulation().runFor(Duration.ofSeconds(10));

    MemoryPool pool = cluster.getProcess("w0").pool();
    assertThat(pool.getPeakBytes()).isGreaterThan(poolBytes / 4);
    assertThat(pool.getQueryBytes()).isLessThanOrEqualTo(poolBytes / 4);
    assertThat(cursors).noneMatch(RecordedQuery::hasEnded);
  }

  @Test
  void startsHeavyQueriesOnlyUpToTheShareOfTheirPriority() {
    cluster.setResources(SMALL_POOL_BYTES, 1, 8 << 10).startNodes(1, 1);
    cluster.runQuery(LIGHT_QUERY + 1, 0);
    List<RecordedQuery> queries =
        IntStream.range(0, 40)
            .mapToObj(_ -> cluster.startQuery("c0", SESSION, HEAVY_QUERY))
            .toList();
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    assertThat(cluster.getProcess("w0").pool().getQueryBytes())
        .isBetween(SMALL_POOL_BYTES / 8, SMALL_POOL_BYTES / 4);
    assertThat(queries)
        .anyMatch(query -> query.getHandle().takeSnapshot().state().equals("queued"));
    assertThat(cluster.runQuery(LIGHT_QUERY + 2, 0).getRows()).containsExactly("1000");
  }

  @Test
  void runsSeveralShortQueriesOfATenantBesideItsIdleCursors() {
    long poolBytes = 128 << 20;
    cluster.setResources(poolBytes, 1, 8 << 10).startNodes(1, 1);
    cluster.runQuery(LIGHT_QUERY + 1, 0);
    MemoryPool pool = cluster.getProcess("w0").pool();
    for (int index = 0; index < 60; index++) {
      cluster.startQuery("c0", SESSION, "SELECT repeat(label, 300) FROM events").setReading(false);
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
    }
    assertThat(pool.getQueryBytes()).isGreaterThan(poolBytes / 4);
    pool.createQueryMemory().createAccount().reserve(poolBytes * 82 / 100 - pool.getQueryBytes());
    cluster.startQuery("c0", SESSION, LARGE_RESULT).setReading(false);
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    cluster.startQuery("c0", SESSION, HEAVY_QUERY);
    cluster.getSimulation().runFor(Duration.ofMillis(200));

    assertThat(cluster.runQuery(LIGHT_QUERY + 1, 0).getHandle().takeSnapshot().queuedMillis())
        .isLessThan(100);
  }

  @Test
  void admitsALightQueryBehindManyHeavyOnesThatArePredictedToBeShort() {
    List<MemoryAccount> accounts = startWorkerWithFullPool(32 << 20);
    List<RecordedQuery> queries =
        IntStream.range(0, 12)
            .mapToObj(_ -> cluster.startQuery("c0", SESSION, HEAVY_QUERY))
            .toList();
    cluster.getSimulation().runFor(Duration.ofMillis(200));

    RecordedQuery light = cluster.runQuery(LIGHT_QUERY + 1, 0);
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    assertThat(light.getHandle().takeSnapshot().queuedMillis()).isLessThan(4_000);
    accounts.forEach(MemoryAccount::releaseAll);
    queries.forEach(
        query -> cluster.getSimulation().runUntil(query::hasEnded, Duration.ofMinutes(30)));
    queries.forEach(query -> assertThat(query.getRows()).containsExactly("10000000"));
  }

  @Test
  void runsALightQueryBesideAHeavyOneThatWasAdmittedAsAShortOne() {
    List<MemoryAccount> accounts = startWorkerWithFullPool(32 << 20);
    RecordedQuery heavy = cluster.startQuery("c0", SESSION, HEAVY_QUERY);
    cluster.getSimulation().runFor(Duration.ofMillis(200));
    assertThat(heavy.getHandle().takeSnapshot().state()).isEqualTo("running");

    assertThat(cluster.runQuery(LIGHT_QUERY + 1, 0).getRows()).containsExactly("1000");

    assertThat(heavy.getHandle().takeSnapshot().state()).isEqualTo("running");
    accounts.forEach(MemoryAccount::releaseAll);
    cluster.runUntil(heavy::hasEnded);
    assertThat(heavy.getRows()).containsExactly("10000000");
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  @Test
  void refusesAtOnceAQueryThatCannotStartBeforeItsTimeout() {
    cluster.setTenants(new TenantPolicy(Map.of(), Map.of("1", 1L), Map.of())).startNodes(1, 1);
    cluster.runQuery(LIGHT_QUERY + 1, 0);
    List<RecordedQuery> backlog =
        IntStream.range(0, 1_000).mapToObj(_ -> cluster.startQuery(LIGHT_QUERY + 1, 0)).toList();
    cluster.runUntil(backlog.get(200)::hasEnded);

    RecordedQuery refused =
        cluster.startQuery("c0", SimulatedCluster.createSession(null, 0, 100), LIGHT_QUERY + 1);
    RecordedQuery accepted =
        cluster.startQuery("c0", SimulatedCluster.createSession(null, 0, 60_000), LIGHT_QUERY + 1);

    assertThat(refused.getError())
        .hasMessageContaining("cannot be admitted within statement_timeout");
    assertThat(refused.getError().getSqlState().isRetryable()).isTrue();
    cluster.runUntil(accepted::hasEnded);
    assertThat(accepted.getRows()).containsExactly("1000");
  }

  /** Returns accounts that hold 87% of the pool, each too little to count as a large query. */
  private List<MemoryAccount> startWorkerWithFullPool(long poolBytes) {
    cluster.setResources(poolBytes, 1, 8 << 10).startNodes(1, 1);
    cluster.runQuery(LIGHT_QUERY + 1, 0);
    List<MemoryAccount> accounts =
        IntStream.range(0, 29)
            .mapToObj(_ -> cluster.getProcess("w0").pool().createQueryMemory().createAccount())
            .toList();
    accounts.forEach(account -> account.reserve(poolBytes * 3 / 100 - (64 << 10)));
    return accounts;
  }

  private RecordedQuery startStalledQuery(String coordinatorId, String tenant) {
    RecordedQuery query =
        cluster.startQuery(
            coordinatorId, SimulatedCluster.createSession(tenant, 0, 0), LARGE_RESULT);
    query.setReading(false);
    return query;
  }
}
