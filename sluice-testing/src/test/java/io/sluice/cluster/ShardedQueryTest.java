package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.NodeRole;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.execution.operator.FastPath;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.MemoryCatalog;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries on a cluster whose tenants 1 and 2 are divided, compared with those on one node. */
class ShardedQueryTest {
  private static final Catalog CATALOG = createCatalog(54_000);
  private static final String TENANT_COUNT = "SELECT count(*) FROM events WHERE tenant_id = 1";
  private static final List<String> FILTERS =
      List.of("tenant_id = 1", "tenant_id = 2", "tenant_id IN (1, 7)", "true");
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT * FROM e",
          "SELECT count(*), count(DISTINCT user_id), sum(amount) FROM e",
          "SELECT amount, count(DISTINCT user_id), count(DISTINCT event_id % 100) FROM e GROUP BY 1",
          "SELECT user_id, count(*) FROM e GROUP BY 1",
          "SELECT amount, count(DISTINCT user_id), sum(DISTINCT user_id) FILTER (WHERE event_id % 3 = 0), max(event_id) FROM e GROUP BY 1",
          "SELECT event_id, rank() OVER (PARTITION BY user_id ORDER BY amount) FROM e",
          "SELECT u.plan_id, count(*) FROM e JOIN u ON u.id = e.user_id GROUP BY 1",
          "SELECT u.id, count(*) FROM e LEFT JOIN u ON u.id = e.user_id GROUP BY 1",
          "SELECT u.id, e.user_id, count(*) FROM e FULL JOIN u ON u.id = e.user_id GROUP BY 1, 2",
          "SELECT id FROM u WHERE NOT EXISTS (SELECT FROM e WHERE user_id = id)",
          "SELECT id FROM u WHERE id NOT IN (SELECT user_id FROM e)",
          "SELECT id, id IN (SELECT user_id FROM e) FROM u",
          "SELECT count(*) FROM e JOIN u ON u.id = e.amount",
          "SELECT p.price, count(DISTINCT user_id) FROM e JOIN plans p ON p.plan_id = amount GROUP BY 1",
          "SELECT count(*) FROM e JOIN users u ON u.id = e.user_id AND u.tenant_id = 2",
          "SELECT user_id FROM e UNION SELECT id FROM u");
  private static final List<String> TOP_N_STATEMENTS =
      List.of(
          "SELECT page, count(*), avg(amount) FROM e GROUP BY page, section ORDER BY 2 DESC, 1 LIMIT 20",
          "SELECT page, count(*) FROM e GROUP BY page, section ORDER BY 2 DESC LIMIT 5 OFFSET 400",
          "SELECT page, count(*) FROM e GROUP BY page, section ORDER BY 2 DESC LIMIT 3000",
          "SELECT page, amount, count(*) FILTER (WHERE amount > 5) FROM e GROUP BY page, amount ORDER BY 3 DESC LIMIT 9",
          "SELECT page, min(user_id), sum(amount) FROM e GROUP BY page, section ORDER BY 3 DESC LIMIT 10",
          "SELECT page, sum(nullif(amount, 0)) FROM e GROUP BY page, section ORDER BY 2 DESC LIMIT 10",
          "SELECT page, sum(nullif(amount, 0)::numeric(30, 2)) FROM e GROUP BY page, section ORDER BY 2 DESC NULLS LAST LIMIT 10",
          "SELECT page, sum(nullif(3, amount) * (event_id % 5 - 2)) FROM e GROUP BY page, section ORDER BY 2 DESC NULLS LAST LIMIT 10",
          "SELECT page, count(DISTINCT user_id) FROM e GROUP BY page, section ORDER BY 2 DESC LIMIT 10",
          "SELECT page, count(*), max(event_id) FROM e GROUP BY page, section ORDER BY 3 DESC LIMIT 10",
          "SELECT page, count(*), min(event_id - 9) FILTER (WHERE amount > 0) FROM e GROUP BY page, section ORDER BY 3 LIMIT 10 OFFSET 5",
          "SELECT page, sum(amount) FROM e GROUP BY page, section ORDER BY page DESC LIMIT 30",
          "SELECT DISTINCT page, amount FROM e ORDER BY page, amount DESC LIMIT 30",
          "SELECT page, count(*) FROM e WHERE event_id < 0 OR amount > 9 GROUP BY page, section ORDER BY 2 DESC LIMIT 10",
          "SELECT page, count(*) FROM e JOIN u ON u.id = e.user_id GROUP BY page, section ORDER BY 2 DESC LIMIT 10",
          "SELECT count(*) FROM e WHERE page IN (SELECT page FROM e GROUP BY page, section ORDER BY count(*) DESC, 1 LIMIT 3)");
  private static final List<String> SESSION_STATEMENTS =
      List.of(
          "SELECT session_id, count(*), sum(amount), avg(event_id), max(user_id) FROM e GROUP BY 1",
          "SELECT n, count(*), avg(s) FROM (SELECT count(*) FILTER (WHERE amount > 2) n, sum(amount) s FROM e GROUP BY session_id) s GROUP BY 1",
          "SELECT DISTINCT session_id, amount > 3 FROM e",
          "SELECT session_id, stddev(amount), min_by(event_id, amount), count(DISTINCT user_id) FROM e GROUP BY 1 HAVING count(*) <> 3",
          "SELECT session_id, avg(event_id) FROM e GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 7",
          "SELECT count(*) FROM (SELECT session_id FROM e GROUP BY 1 LIMIT 5) s",
          "SELECT session_id, count(*) OVER (PARTITION BY session_id) FROM (SELECT session_id FROM e GROUP BY session_id, amount) s");

  private static final ReferenceCache<Long> CHECKSUMS = new ReferenceCache<>();

  private final SimulatedCluster reference =
      new SimulatedCluster(0).setCatalog(CATALOG).startNodes(1, 0);

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 16})
  void matchesOneNode(int partitionCount) {
    SimulatedCluster cluster = startCluster(partitionCount);
    for (String filter : FILTERS) {
      for (String statement : STATEMENTS) {
        String sql = restrictStatement(statement, filter);
        assertCorrectResult(sql, cluster.runQuery(sql, partitionCount));
      }
    }
  }

  @Test
  void matchesOneNodeWithOnePartitionOnEachWorker() {
    SimulatedCluster cluster =
        new SimulatedCluster(0).setCatalog(CATALOG).setResources(64 << 20, 1, 256 << 10);
    cluster.startNodes(1, 5).getSimulation().runFor(Duration.ofSeconds(3));
    String explain = "EXPLAIN " + restrictStatement(STATEMENTS.get(3), FILTERS.getFirst());
    assertThat(cluster.runQuery(explain, 0).getRows().toString())
        .contains("Aggregate single", "workers=3");

    for (String filter : FILTERS) {
      for (String statement : STATEMENTS) {
        String sql = restrictStatement(statement, filter);
        assertCorrectResult(sql, cluster.runQuery(sql, 0));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), count(DISTINCT user_id) FILTER (WHERE user_id < 200), sum(amount) FROM e",
        "SELECT amount % 2, count(DISTINCT user_id), sum(DISTINCT user_id), max(event_id) FROM e WHERE user_id % 16 = 0 GROUP BY 1"
      })
  void reusesStatesOfDistinctShardKeys(String statement) {
    SimulatedCluster cluster =
        new SimulatedCluster(0).setCatalog(CATALOG).setResources(64 << 20, 1, 256 << 10);
    cluster.startNodes(1, 5).getSimulation().runFor(Duration.ofSeconds(3));
    String sql = restrictStatement(statement, FILTERS.getFirst());

    for (int execution = 0; execution < 20; execution++) {
      assertCorrectResult(sql, cluster.runQuery(sql, 0));
    }

    assertThat(cluster.runQuery("EXPLAIN ANALYZE " + sql, 0).getRows())
        .anyMatch(line -> line.contains("disjoint_partial") && line.contains("reuse=hit"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void exchangesOnlyCandidatesOfATopN(int threadCount) {
    // The planner must expect thousands of groups for a large tenant.
    Catalog catalog = createCatalog(120_000);
    SimulatedCluster node = new SimulatedCluster(0).setCatalog(catalog).startNodes(1, 0);
    SimulatedCluster cluster =
        new SimulatedCluster(0).setCatalog(catalog).setResources(64 << 20, threadCount, 256 << 10);
    cluster.startNodes(1, 5).getSimulation().runFor(Duration.ofSeconds(3));
    long discardCount = FastPath.DISCARDED_PARTIAL_STATES.getUseCount();

    for (String statement : TOP_N_STATEMENTS) {
      String sql = restrictStatement(statement, FILTERS.getFirst());
      assertThat(cluster.runQuery("EXPLAIN " + sql, 0).getRows().toString())
          .as(sql)
          .contains("CandidateFilter");
      assertThat(cluster.runQuery(sql, 0).getChecksum())
          .as(sql)
          .isEqualTo(node.runQuery(sql, 0).getChecksum());
    }
    assertThat(FastPath.DISCARDED_PARTIAL_STATES.getUseCount()).isGreaterThan(discardCount);
  }

  /**
   * A session has one user, except every {@code sharingInterval}-th. With 1, most sessions span
   * shards.
   */
  @ParameterizedTest
  @ValueSource(ints = {300, 1})
  void exchangesOnlyTheGroupsThatSpanPartitions(int sharingInterval) {
    MemoryCatalog catalog = createCatalog(54_000);
    putTable(
        catalog,
        "events",
        List.of("tenant_id", "event_id", "user_id", "amount", "session_id"),
        120_000,
        row -> {
          int session = row * 7 % 110_000 / 3;
          int user = session % sharingInterval == 0 ? row : session;
          return LongStream.of(
              row < 110_000 ? 1 : 2 + row % 500,
              row,
              user % 1_009,
              row % 7,
              session % 9_000 == 1 ? -1 : session * 1_000_003L);
        });
    SimulatedCluster node = new SimulatedCluster(0).setCatalog(catalog).startNodes(1, 0);
    SimulatedCluster cluster =
        new SimulatedCluster(sharingInterval)
            .setCatalog(catalog)
            .setResources(64 << 20, 1, 256 << 10);
    cluster.startNodes(1, 5).getSimulation().runFor(Duration.ofSeconds(3));
    long uniqueCount = FastPath.UNIQUE_STATES.getUseCount();
    long gatheredCount = FastPath.GATHERED_EXCHANGES.getUseCount();

    for (String statement : SESSION_STATEMENTS) {
      String sql = restrictStatement(statement, FILTERS.getFirst());
      assertThat(cluster.runQuery("EXPLAIN " + sql, 0).getRows().toString())
          .as(sql)
          .contains("UniqueStates");
      assertThat(cluster.runQuery(sql, 0).getChecksum())
          .as(sql)
          .isEqualTo(node.runQuery(sql, 0).getChecksum());
    }

    if (sharingInterval > 1) {
      assertThat(FastPath.UNIQUE_STATES.getUseCount()).isGreaterThan(uniqueCount);
      assertThat(FastPath.GATHERED_EXCHANGES.getUseCount()).isGreaterThan(gatheredCount);
    }
    cluster.assertReleasedWithin(Duration.ofSeconds(5));
  }

  @Test
  void dividesOnlyLargeTenants() {
    SimulatedCluster cluster = startCluster(0);
    assertThat(countWorkers(cluster, TENANT_COUNT)).isEqualTo(3);
    assertThat(countWorkers(cluster, "SELECT count(*) FROM events WHERE tenant_id = 7")).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesOneNodeWhileNodesJoinAndRestart(long seed) {
    SimulatedCluster cluster = startCluster(seed);
    Random random = new Random(seed);
    for (int step = 0; step < 12; step++) {
      String sql =
          restrictStatement(
              STATEMENTS.get(random.nextInt(STATEMENTS.size())),
              FILTERS.get(random.nextInt(FILTERS.size())));
      RecordedQuery query =
          cluster.startQuery("c1", SimulatedCluster.createSession(null, 0, 0), sql);
      cluster.getSimulation().runFor(Duration.ofMillis(random.nextInt(5)));
      String nodeId = random.nextInt(4) == 0 ? "c0" : "w" + random.nextInt(8);
      if (cluster.getProcess(nodeId) != null) {
        cluster.getProcess(nodeId).host().crash();
      }
      cluster.getSimulation().runFor(Duration.ofSeconds(random.nextInt(6) == 0 ? 400 : 0));
      cluster.startNode(nodeId, nodeId.equals("c0") ? NodeRole.COORDINATOR : NodeRole.WORKER);
      cluster.runUntil(query::hasEnded);
      assertCorrectResult(sql, query);
    }
  }

  private static SimulatedCluster startCluster(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed).setCatalog(CATALOG).startNodes(2, 5);
    cluster.getSimulation().runFor(Duration.ofSeconds(3));
    return cluster;
  }

  private static int countWorkers(SimulatedCluster cluster, String sql) {
    Matcher matcher =
        Pattern.compile("workers=(\\d+)")
            .matcher(cluster.runQuery("EXPLAIN " + sql, 0).getRows().toString());
    assertThat(matcher.find()).isTrue();
    return Integer.parseInt(matcher.group(1));
  }

  private void assertCorrectResult(String sql, RecordedQuery query) {
    assertThat(query.getChecksum())
        .as(sql)
        .isEqualTo(CHECKSUMS.getResult(sql, _ -> reference.runQuery(sql, 0).getChecksum()));
  }

  private static String restrictStatement(String statement, String filter) {
    return "WITH e AS (SELECT * FROM events WHERE %s), u AS (SELECT * FROM users WHERE %s) %s"
        .formatted(filter, filter, statement);
  }

  private static MemoryCatalog createCatalog(int eventCount) {
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    putTable(
        catalog,
        "events",
        List.of("tenant_id", "event_id", "user_id", "amount", "page", "section"),
        eventCount,
        row ->
            LongStream.of(
                row < 33_000 ? 1 : row < 50_000 ? 2 : 3 + row % 1_000,
                row,
                row % 97 == 0 ? -1 : row * 31L % 1_009,
                row % 7,
                getPage(row),
                getPage(row) % 10));
    putTable(
        catalog,
        "users",
        List.of("tenant_id", "id", "plan_id"),
        3_000,
        row -> LongStream.of(1 + row / 1_000, 300 + row % 1_000, row % 5));
    putTable(catalog, "plans", List.of("plan_id", "price"), 5, row -> LongStream.of(row, row / 2));
    return catalog;
  }

  /** Half of the rows have uniform pages, and half skewed ones. */
  private static long getPage(int row) {
    return row % 2 == 0 ? row % 22_000 : 9_000 / (1 + row * 37L % 9_001) - 2;
  }

  /** Adds a table of BIGINT columns, in which -1 stands for NULL. */
  private static void putTable(
      MemoryCatalog catalog,
      String name,
      List<String> columnNames,
      int rowCount,
      IntFunction<LongStream> rowGenerator) {
    catalog.putTable(
        name,
        columnNames.stream().map(column -> new Column(column, DataType.BIGINT)).toList(),
        IntStream.range(0, rowCount)
            .mapToObj(rowGenerator)
            .map(row ->
                row.mapToObj(value -> value < 0 ? Values.NULL : Value.fromLong(value)).toList())
            .toList(),
        1_000);
  }
}
