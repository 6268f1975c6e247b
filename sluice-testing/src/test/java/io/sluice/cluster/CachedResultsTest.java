package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.config.QueryLimits;
import io.sluice.execution.operator.FastPath;
import io.sluice.runtime.memory.CacheMemory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares queries that use cached states and join tables with equivalent ones that cannot. */
@Tag("slow")
class CachedResultsTest {
  private static final String TABLES =
      """
      WITH e AS (SELECT * FROM events WHERE %1$s AND %2$s), o AS (SELECT * FROM orders WHERE %1$s AND %2$s),
           u AS (SELECT * FROM users WHERE %1$s %3$s)
      """;
  private static final String LIMIT = " LIMIT 7";

  private static final List<String> STATEMENTS =
      List.of(
          "SELECT plan, count(*), avg(amount) FROM e JOIN u USING (user_id) GROUP BY 1 ORDER BY 1",
          "SELECT plan, sum(version) FROM o JOIN u USING (user_id) GROUP BY 1 ORDER BY 1",
          "SELECT page, plan, version FROM o LEFT JOIN u USING (user_id) ORDER BY 1",
          "SELECT u.user_id, amount FROM o JOIN u ON u.user_id IS NOT DISTINCT FROM o.user_id ORDER BY 1 DESC"
              + LIMIT,
          "SELECT count(*) FROM e WHERE user_id NOT IN (SELECT user_id FROM u WHERE plan = 'plan-1')",
          "SELECT count(*) FROM e WHERE EXISTS (SELECT FROM u WHERE u.user_id = e.user_id AND version < amount)",
          "SELECT a.plan, count(*), sum(a.version) FROM u a JOIN users b USING (tenant_id, user_id) GROUP BY 1 ORDER BY 1",
          "SELECT user_id, count(*), count(amount) FROM e GROUP BY 1 ORDER BY 1",
          "SELECT page, sum(amount), avg(amount), max(kind) FROM e GROUP BY 1 ORDER BY 1",
          "SELECT page, sum(weight) FROM e GROUP BY 1 ORDER BY 1",
          "SELECT kind, page, min(event_time) FILTER (WHERE amount > 90), bit_xor(amount) FROM e GROUP BY 1, 2 ORDER BY 1",
          "SELECT DISTINCT page FROM e ORDER BY 1 DESC" + LIMIT,
          "SELECT page, count(*), avg(amount) FROM e GROUP BY 1 ORDER BY 2 DESC" + LIMIT,
          "SELECT page, count(*), avg(amount) FROM e GROUP BY 1 HAVING max(amount) > 50 ORDER BY 2, 3"
              + LIMIT,
          "SELECT page, sum(weight) FROM e GROUP BY 1 ORDER BY 2" + LIMIT,
          "SELECT weight % 500, avg(amount) FROM e GROUP BY 1 ORDER BY 2 DESC NULLS LAST" + LIMIT,
          "SELECT plan, a.* FROM (SELECT user_id, sum(amount) FROM e GROUP BY 1) a JOIN u USING (user_id) ORDER BY 3 DESC"
              + LIMIT,
          "SELECT page, count(*) FROM e WHERE page LIKE '%1%' GROUP BY 1 ORDER BY 2 DESC" + LIMIT,
          "SELECT page, count(*) FROM e WHERE page NOT LIKE '%2' GROUP BY 1 ORDER BY 1",
          "SELECT count(DISTINCT user_id), count(*) FROM e",
          "SELECT date_trunc('hour', event_time), count(DISTINCT user_id) FROM e GROUP BY 1 ORDER BY 1",
          "SELECT coalesce(kind, ''), count(DISTINCT user_id) FILTER (WHERE amount > 0), sum(amount) FROM e GROUP BY 1 ORDER BY 2 DESC"
              + LIMIT);

  @ParameterizedTest
  @CsvSource({"1, 256, false", "2, 256, true", "3, 16, false"})
  void matchesUncachedExecution(long seed, long poolMegabytes, boolean isParallel) {
    Random random = new Random(seed);
    ChangingCatalog tables = new ChangingCatalog(random);
    SimulatedCluster cluster =
        new SimulatedCluster(seed)
            .setCatalog(tables.getCatalog())
            .setResources(poolMegabytes << 20, 2, 64 << 10)
            .setRowsPerPartition(isParallel ? 1_000 : 100_000)
            .startNodes(1, 0);
    Map<FastPath, Long> initialCounts =
        Stream.of(
                FastPath.JOIN_TABLE_HITS,
                FastPath.SWAPPED_JOINS,
                FastPath.TOP_N_SKIPPED_GROUPS,
                FastPath.JOINED_STATES,
                FastPath.EXTENDED_STATES,
                FastPath.DENSE_BUILT_STATES,
                FastPath.BASE_STATE_GROUPS,
                FastPath.BASE_STATE_PAIRS)
            .collect(Collectors.toMap(counter -> counter, FastPath::getUseCount));

    for (int round = 0; round < 3; round++) {
      for (String statement : STATEMENTS) {
        for (int step = 0; step < 10; step++) {
          checkStatement(cluster, statement, step % 4 / 3, random, () -> {});
        }
      }
      tables.changeEvents();
      if (round != 1) {
        tables.replaceUsers();
      }
    }

    cluster.assertReleasedWithin(Duration.ofSeconds(5));
    if (!isParallel) {
      initialCounts.forEach((counter, initialCount) ->
          assertThat(counter.getUseCount()).as(counter.name()).isGreaterThan(initialCount));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          BASE_STATE_KEY_RANGES | SELECT date_trunc('hour', event_time), count(DISTINCT user_id) FILTER (WHERE amount > 30) FROM e GROUP BY 1 ORDER BY 1
          SUBTRACTED_STATES | SELECT count(*), count(*) FILTER (WHERE low < high), sum(low) FROM (SELECT min(amount) AS low, max(amount) AS high FROM e GROUP BY page) g
          SUBTRACTED_STATES | SELECT row_count, count(*), avg(total), sum(total) FILTER (WHERE total > 900) FROM (SELECT count(*) AS row_count, sum(amount) AS total FROM e GROUP BY page) g WHERE row_count % 3 = 1 GROUP BY 1 ORDER BY 1
          SUBTRACTED_STATES | SELECT left(page, 6), count(*), sum(high / 1000) FROM (SELECT page, max(weight) AS high FROM e GROUP BY page) g GROUP BY 1 ORDER BY 1
          BASE_STATE_GROUPS | SELECT count(*), sum(high) FROM (SELECT max(weight) AS high FROM e GROUP BY page) g
          """)
  void matchesUncachedExecutionOfAWindowWithOneEdge(FastPath path, String statement) {
    Random random = new Random(7);
    ChangingCatalog tables = new ChangingCatalog(random);
    SimulatedCluster cluster =
        new SimulatedCluster(7)
            .setCatalog(tables.getCatalog())
            .setRowsPerPartition(100_000)
            .startNodes(1, 0);
    long initialCount = path.getUseCount();
    for (int step = 0; step < 24; step++) {
      String window = "event_time >= '1970-01-01T00:%02d'".formatted(1 + random.nextInt(10));
      checkStatement(cluster, statement, "tenant_id = 1", window, () -> {});
      if (step > 20) {
        tables.changeEvents();
      }
    }
    assertThat(path.getUseCount()).isGreaterThan(initialCount);
    cluster.assertReleasedWithin(Duration.ofSeconds(5));
  }

  @Test
  void matchesUncachedExecutionOfPartialSteps() {
    Random random = new Random(9);
    ChangingCatalog tables = new ChangingCatalog(random);
    SimulatedCluster cluster =
        new SimulatedCluster(9)
            .setCatalog(tables.getCatalog())
            .setResources(64 << 20, 1, 64 << 10)
            .setRowsPerPartition(700)
            .startNodes(1, 3);
    cluster.getSimulation().runFor(Duration.ofSeconds(3));
    long initialCount = FastPath.BASE_STATE_PARTIAL_GROUPS.getUseCount();

    for (String statement : STATEMENTS.subList(7, STATEMENTS.size())) {
      for (int step = 0; step < 10; step++) {
        String window = "event_time >= '1970-01-01T00:%02d'".formatted(1 + random.nextInt(10));
        checkStatement(cluster, statement, "tenant_id = 1", window, () -> {});
      }
    }

    assertThat(FastPath.BASE_STATE_PARTIAL_GROUPS.getUseCount()).isGreaterThan(initialCount);
    cluster.assertReleasedWithin(Duration.ofSeconds(5));
  }

  /** No two executions have the same middle, and rows pass from one period to the other. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT kind, count(*) FILTER (WHERE event_time >= '%1$s'), count(*) FROM e GROUP BY 1 ORDER BY 1",
        "SELECT TIMESTAMP '%1$s' > event_time, count(DISTINCT page) FROM e GROUP BY 1 ORDER BY 1",
        "SELECT kind, sum(amount) FROM e WHERE event_time > TIMESTAMPTZ '%1$s' - INTERVAL '1 hour' GROUP BY 1 ORDER BY 1",
        "SELECT plan, sum(CASE WHEN event_time <= '%1$s' THEN amount ELSE -1 END) FROM e JOIN u USING (user_id) GROUP BY 1 ORDER BY 1"
      })
  void reusesStatesOnBothSidesOfAMovingTime(String statement, @TempDir Path directory) {
    Random random = new Random(8);
    SimulatedCluster cluster = startStoringCluster(new ChangingCatalog(random), directory);
    long initialCount = FastPath.TIME_CONDITIONS.getUseCount();
    for (int step = 0; step < 24; step++) {
      LocalDateTime middle = LocalDate.EPOCH.atStartOfDay().plusMinutes(200 + 25 * step);
      if (step == 16) {
        restartNode(cluster);
      }
      checkStatement(
          cluster,
          statement.formatted(middle),
          "tenant_id = 1",
          "true",
          () -> cluster.getSimulation().runFor(Duration.ofSeconds(1)));
    }
    assertThat(FastPath.TIME_CONDITIONS.getUseCount()).isGreaterThan(initialCount);
    assertThat(readMetric(cluster, "sluice_reused_rows_total")).isGreaterThan(10_000);
    cluster.assertReleasedWithin(Duration.ofSeconds(5));
  }

  @Test
  void reusesStatesOfEvictedSegments(@TempDir Path directory) {
    Random random = new Random(4);
    ChangingCatalog tables = new ChangingCatalog(random);
    SimulatedCluster cluster = startStoringCluster(tables, directory);
    CacheMemory evictor = cluster.getProcess("c0").pool().registerCache((_, _) -> 0);
    String statement = "SELECT page, count(*) FROM e GROUP BY 1 ORDER BY 1";
    Runnable eviction = () -> evictSegments(cluster, evictor);
    long initialSpanCount = FastPath.STORED_SPANS.getUseCount();

    for (int step = 0; step < 6 * STATEMENTS.size(); step++) {
      checkStatement(cluster, STATEMENTS.get(step / 6), 1, random, eviction);
      if (step % 40 == 39) {
        tables.changeEvents();
        tables.replaceUsers();
      }
    }
    long reusedRowCount = 0;
    for (int step = 0; step < 12; step++) {
      reusedRowCount = readMetric(cluster, "sluice_reused_rows_total");
      checkStatement(cluster, statement, 1, random, eviction);
    }

    assertThat(FastPath.STORED_SPANS.getUseCount()).isGreaterThan(initialSpanCount);
    assertThat(readMetric(cluster, "sluice_reused_rows_total") - reusedRowCount)
        .isGreaterThan(5_000);
    cluster.assertReleasedWithin(Duration.ofSeconds(5));
  }

  @Test
  void restoresStatesAfterRestart(@TempDir Path directory) {
    Random random = new Random(5);
    SimulatedCluster cluster = startStoringCluster(new ChangingCatalog(random), directory);
    for (int step = 0; step < 5 * STATEMENTS.size(); step++) {
      checkStatement(
          cluster,
          STATEMENTS.get(step / 5),
          1,
          random,
          () -> cluster.getSimulation().runFor(Duration.ofSeconds(1)));
    }
    restartNode(cluster);

    int restoringCount = 0;
    for (String statement : STATEMENTS) {
      long initialCount = FastPath.RESTORED_STATES.getUseCount();
      checkStatement(cluster, statement, 1, random, () -> {});
      restoringCount += FastPath.RESTORED_STATES.getUseCount() > initialCount ? 1 : 0;

      checkStatement(cluster, statement, 0, random, () -> {});
    }
    assertThat(restoringCount).isGreaterThan(STATEMENTS.size() / 2);
    cluster.assertReleasedWithin(Duration.ofSeconds(5));
  }

  @Test
  void precomputesStatesOutsideTheWindow(@TempDir Path directory) {
    Random random = new Random(6);
    SimulatedCluster cluster = startStoringCluster(new ChangingCatalog(random), directory);
    String statement = "SELECT kind, count(*), sum(weight) FROM e GROUP BY 1 ORDER BY 1";
    String window = "event_time >= '1970-01-01T00:00' AND event_time < '1970-01-01T05:00'";
    for (int step = 0; step < 100; step++) {
      cluster.runQuery(TABLES.formatted("tenant_id = 1", window, "") + statement, 0);
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
    }
    assertThat(readMetric(cluster, "sluice_precomputed_rows_total")).isEqualTo(12_000);
    restartNode(cluster);
    String storedFragments =
        "SELECT tenant FROM system.partial_results WHERE fragment LIKE 'Aggregate [count, sum] of events%' AND stored_state_count > 10 AND stored_bytes > 0 AND ";
    assertThat(cluster.runQuery(storedFragments + "size_bytes = 0 AND hit_count = 0", 0).getRows())
        .hasSize(1);
    checkStatement(cluster, statement, 1, random, () -> {});
    assertThat(
            cluster
                .runQuery(storedFragments + "disk_hit_count > 0 AND reused_row_count > 10000", 0)
                .getRows())
        .containsExactly("\"1\"");

    assertThat(readMetric(cluster, "sluice_reused_rows_total")).isGreaterThan(10_000);
    cluster.assertReleasedWithin(Duration.ofSeconds(5));
  }

  private static SimulatedCluster startStoringCluster(ChangingCatalog tables, Path directory) {
    return new SimulatedCluster(4)
        .setCatalog(tables.getCatalog())
        .setResources(44 << 20, 2, 64 << 10)
        .setRowsPerPartition(100_000)
        .setDiskTier(directory)
        .startNodes(1, 0);
  }

  private static void restartNode(SimulatedCluster cluster) {
    cluster.getProcess("c0").host().crash();
    cluster.startNode("c0", NodeRole.BOTH);
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
  }

  private static void evictSegments(SimulatedCluster cluster, CacheMemory evictor) {
    cluster.getSimulation().runFor(Duration.ofMinutes(1));
    while (readMetric(cluster, "sluice_cache_file_groups") > 0) {
      assertThat(evictor.evictCaches(1)).isTrue();
    }
    // Another tenant restores the metadata, which real pressure evicts last.
    cluster.runQuery("SELECT sum(amount) FROM events WHERE tenant_id = 0", 0);
  }

  private static long readMetric(SimulatedCluster cluster, String name) {
    return cluster.getProcess("c0").node().collectMetrics().stream()
        .filter(metric -> metric.name().equals(name))
        .mapToLong(metric -> (long) metric.value())
        .findFirst()
        .orElseThrow();
  }

  @Test
  void reportsFragmentsAndOutcomes() {
    SimulatedCluster cluster =
        new SimulatedCluster(1)
            .setCatalog(new ChangingCatalog(new Random(1)).getCatalog())
            .setRowsPerPartition(100_000)
            .startNodes(1, 1);

    Map.of(
            "count(amount)", List.of("too_few_requests", "computed", "hit"),
            "count(DISTINCT weight)", List.of("state_too_large"),
            "array_agg(kind)", List.of("unmergeable_call"),
            "sum(random())", List.of("volatile_or_large_plan"))
        .forEach((call, expectedOutcomes) ->
            assertThat(
                    Stream.generate(() ->
                            cluster
                                .runQuery(
                                    "EXPLAIN ANALYZE SELECT "
                                        + call
                                        + " FROM events WHERE tenant_id = 1",
                                    0)
                                .getRows())
                        .limit(8)
                        .toList()
                        .toString())
                .contains(expectedOutcomes));

    assertThat(
            cluster
                .runQuery(
                    "SELECT node_id, tenant FROM system.partial_results WHERE fragment LIKE 'Aggregate [count] of events [amount%' AND size_bytes > 0 AND hit_count > 0 AND reused_row_count > 10000",
                    0)
                .getRows())
        .containsExactly("\"w0\",\"1\"");
    RecordedQuery restricted =
        cluster.startQuery(
            "c0", SimulatedCluster.createSession("0", 0, 0), "TABLE system.partial_results");
    cluster.runUntil(restricted::hasEnded);
    assertThat(restricted.getRows()).isEmpty();
  }

  /** Tenant 1 has 12,000 events, and there are at most 3,000 users. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          12000 | SELECT count(DISTINCT weight) FROM e
          15000 | SELECT sum(amount + version) FROM e JOIN users USING (user_id)
          """)
  void countsNoRowTwiceAgainstTheScanLimit(long maxRowCount, String statement) {
    long noLimit = QueryLimits.NO_LIMIT;
    SimulatedCluster cluster =
        new SimulatedCluster(1)
            .setCatalog(new ChangingCatalog(new Random(1)).getCatalog())
            .setLimits(
                new QueryLimits(Duration.ofMinutes(1), noLimit, maxRowCount, noLimit, noLimit))
            .setRowsPerPartition(100_000)
            .startNodes(1, 0);
    for (int execution = 0; execution < 12; execution++) {
      checkStatement(
          cluster, statement, "tenant_id = 1", "event_time >= '1970-01-01T00:09'", () -> {});
    }
  }

  @Test
  void computesNoStatesWhileQueriesDisplaceThem() {
    SimulatedCluster cluster =
        new SimulatedCluster(1).setRowsPerPartition(100_000).startNodes(1, 0);
    String sql = "EXPLAIN ANALYZE SELECT sum(amount) FROM events WHERE tenant_id = 1";
    CacheMemory evictor = cluster.getProcess("c0").pool().registerCache((_, _) -> 0);
    for (int execution = 0; execution < 5; execution++) {
      cluster.runQuery(sql, 0);
    }
    while (readMetric(cluster, "sluice_partial_result_bytes") > 0) {
      assertThat(evictor.evictCaches(1)).isTrue();
    }

    for (int execution = 0; execution < 5; execution++) {
      assertThat(cluster.runQuery(sql, 0).getRows().toString()).contains("reuse=memory_shortage");
    }
    assertThat(readMetric(cluster, "sluice_partial_result_bytes")).isZero();

    // The requests before the shortage are still recent. The third execution adds a larger state.
    cluster.getSimulation().runFor(Duration.ofSeconds(6));
    assertThat(
            Stream.generate(() -> cluster.runQuery(sql, 0).getRows().toString())
                .limit(3)
                .map(plan -> plan.replaceAll(".*reuse=([a-z_,]+).*", "$1")))
        .containsExactly("computed", "hit", "hit,computed");
  }

  /** The reference has no reuse, no limit, and a range predicate that prevents a cached table. */
  private static void checkStatement(
      SimulatedCluster cluster,
      String statement,
      int tenantId,
      Random random,
      Runnable preparation) {
    LocalDateTime epoch = LocalDate.EPOCH.atStartOfDay();
    String window =
        "event_time >= '%s' AND event_time < '%s'"
            .formatted(
                epoch.plusMinutes(random.nextInt(40)),
                epoch.plusMinutes(ChangingCatalog.MINUTE_COUNT - random.nextInt(40)));
    checkStatement(cluster, statement, "tenant_id = " + tenantId, window, preparation);
  }

  private static void checkStatement(
      SimulatedCluster cluster,
      String statement,
      String tenant,
      String window,
      Runnable preparation) {
    var session =
        new SessionState(
            "sluice",
            null,
            false,
            ZoneOffset.UTC,
            0,
            0,
            0,
            Map.of(SessionState.REUSE_SETTING, "off"));
    RecordedQuery reference =
        cluster.startQuery(
            "c0",
            session,
            TABLES.formatted(tenant, window, "AND version > 0") + statement.replace(LIMIT, ""));
    cluster.runUntil(reference::hasEnded);
    List<String> expectedRows =
        reference.getRows().stream().limit(statement.endsWith(LIMIT) ? 7 : Long.MAX_VALUE).toList();

    preparation.run();
    String sql = TABLES.formatted(tenant, window, "") + statement;
    assertThat(cluster.runQuery(sql, 0).getRows()).as(sql).isNotEmpty().isEqualTo(expectedRows);
  }
}
