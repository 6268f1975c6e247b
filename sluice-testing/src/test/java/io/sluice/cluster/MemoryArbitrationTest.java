package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.api.NodeMonitor;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.simulation.SeedSweep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Light queries beside stalled clients and heavy queries that need several times the pool. */
class MemoryArbitrationTest {
  private static final long POOL_BYTES = 32 << 20;
  private static final Duration LIGHT_QUERY_BOUND = Duration.ofSeconds(8);
  private static final int MAX_QUERY_COUNT = 40;

  /** Joins 1,000 strings of 1 kB, which needs several times its minimum of memory. */
  private static final String LIGHT_QUERY =
      """
      SELECT count(*) FROM events a JOIN events b
      ON a.event_id || repeat(a.label, 40) = b.event_id || repeat(b.label, 40)\
      """;

  /** Returns 1 MB, and cannot spill its table of 3 MB while it waits for its client. */
  private static final String JOIN_CURSOR =
      """
      SELECT a.event_id, repeat(b.label, 40) FROM events a JOIN events b
      ON a.event_id || repeat(a.label, 100) = b.event_id || repeat(b.label, 100)\
      """;

  /** Keeps a batch of 1.5 MB, and returns its rows in the same order in every attempt. */
  private static final String REPEATABLE_CURSOR =
      """
      SELECT rpad(n::text, 500), lpad(n::text, 500), repeat(md5(n::text), 15)
      FROM generate_series(1, 1000) AS s (n)\
      """;

  /** Reserves several times its value of 1 MB in one step. */
  private static final String LARGE_VALUE_CURSOR =
      """
      SELECT n || left(text, 1000 + n % 2)
      FROM (SELECT repeat(max(label), 40000), count(*) FROM events) AS t (text, row_count),
        generate_series(1, row_count::int) AS s (n)\
      """;

  private static final String ORDERED_CURSOR =
      "SELECT event_id || repeat(label, 60) FROM events ORDER BY 1";

  private static final List<String> CURSOR_QUERIES =
      List.of(
          JOIN_CURSOR,
          REPEATABLE_CURSOR,
          LARGE_VALUE_CURSOR,
          "SELECT event_id || repeat(label, 60) FROM events",
          ORDERED_CURSOR);

  /** Keeps a table of 3 MB, and ends only when it is cancelled. */
  private static final String HEAVY_QUERY =
      """
      SELECT count(*) FROM (%s) AS j (id, label), generate_series(1, 1000000000 + id) AS s (n)
      WHERE n %% 4 = id\
      """
          .formatted(JOIN_CURSOR);

  private record Cursor(String sql, int tenant, RecordedQuery query) {}

  private final SimulatedCluster reference = new SimulatedCluster(0).startNodes(1, 0);
  private final ReferenceCache<Long> expectedChecksums = new ReferenceCache<>();

  @Test
  void lightQueryCompletesBesideAnyStalledClientsAndHeavyQueries() {
    SeedSweep.runSeeds(8, this::runScenario);
  }

  @Test
  void spoolsNoResultWhileMemoryIsPlentiful() {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 1);
    openCursor(cluster, JOIN_CURSOR, 0, 0);
    cluster.getSimulation().runFor(Duration.ofSeconds(10));

    assertThat(sumMetric(cluster, "sluice_memory_revocations_total")).isZero();
    assertThat(sumMetric(cluster, "sluice_live_instances")).isPositive();
  }

  @Test
  void spoolsResultsInsteadOfAbortingTheirAttempts() {
    SimulatedCluster cluster = startCluster(1, 1);
    List<Cursor> cursors = openCursors(cluster, JOIN_CURSOR, 2);

    assertThat(sumMetric(cluster, "sluice_spooled_result_bytes")).isPositive();
    assertThat(sumMetric(cluster, "sluice_memory_aborts_total")).isZero();
    assertResults(cluster, cursors);
  }

  @Test
  void abortedCursorsResumeWhenTheSpoolDiskIsFull() {
    SimulatedCluster cluster = startCluster(1, 1);
    cluster.getProcess("c0").host().getDisk().setFull(true);
    List<Cursor> cursors = openCursors(cluster, REPEATABLE_CURSOR, 0);

    assertLightQueryCompletes(cluster, 0);
    assertThat(sumMetric(cluster, "sluice_memory_aborts_total")).isPositive();
    assertResults(cluster, cursors);
  }

  @Test
  void abortedCursorThatCannotResumeGetsARetryableError() {
    SimulatedCluster cluster = startCluster(1, 1);
    cluster.getProcess("c0").host().getDisk().setFull(true);
    List<Cursor> cursors = openCursors(cluster, JOIN_CURSOR, 2);

    assertThat(cursors)
        .filteredOn(cursor -> cursor.query().hasEnded())
        .isNotEmpty()
        .allMatch(
            cursor -> cursor.query().getError().getSqlState() == SqlState.INSUFFICIENT_RESOURCES);
  }

  @Test
  void damagedSpoolCostsARetry() {
    SimulatedCluster cluster = startCluster(1, 1);
    List<Cursor> cursors = openCursors(cluster, REPEATABLE_CURSOR, 0);
    cluster.getProcess("c0").host().getDisk().setCorrupting(true);

    assertResults(cluster, cursors);
    assertThat(sumMetric(cluster, "sluice_retries_total")).isPositive();
  }

  private void runScenario(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedCluster cluster = startCluster(seed, random.nextInt(3));
    List<Cursor> cursors = new ArrayList<>();
    List<RecordedQuery> heavyQueries = new ArrayList<>();
    Duration interval = Duration.ofMillis(random.nextBoolean() ? 0 : 200);
    int heavyPercent = 25 * random.nextInt(3);
    for (int count = random.nextInt(MAX_QUERY_COUNT / 2, MAX_QUERY_COUNT); count > 0; count--) {
      int tenant = random.nextInt(4);
      int partitionCount = 2 * random.nextInt(2);
      if (random.nextInt(100) < heavyPercent) {
        heavyQueries.add(startQuery(cluster, HEAVY_QUERY, tenant, partitionCount));
      } else {
        String sql = CURSOR_QUERIES.get(random.nextInt(CURSOR_QUERIES.size()));
        cursors.add(openCursor(cluster, sql, tenant, partitionCount));
      }
      cluster.getSimulation().runFor(interval);
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(3));

    // The last tenant has no other query.
    for (int tenant = 2; tenant <= 4; tenant++) {
      assertLightQueryCompletes(cluster, tenant);
    }
    for (RecordedQuery query : heavyQueries) {
      assertThat(query.getError()).isNull();
      query.getHandle().cancelQuery(new QueryException(SqlState.QUERY_CANCELED, "test has ended"));
    }
    // After a spool has exceeded its timeout, an unordered result may be unable to resume.
    cursors.forEach(cursor -> readCursor(cluster, cursor));
    List<Cursor> failedCursors =
        cursors.stream().filter(cursor -> cursor.query().getError() != null).toList();
    assertThat(failedCursors)
        .hasSizeLessThanOrEqualTo((int) sumMetric(cluster, "sluice_memory_aborts_total"))
        .allSatisfy(cursor -> {
          assertThat(cursor.sql()).isNotIn(REPEATABLE_CURSOR, ORDERED_CURSOR);
          assertThat(cursor.query().getError().getSqlState())
              .isIn(SqlState.SERIALIZATION_FAILURE, SqlState.INSUFFICIENT_RESOURCES);
        });
    cursors.removeAll(failedCursors);
    assertResults(cluster, cursors);
  }

  private static SimulatedCluster startCluster(long seed, int workerCount) {
    return new SimulatedCluster(seed)
        .setResources(POOL_BYTES, 1, 8 << 10)
        .startNodes(1, workerCount);
  }

  private static RecordedQuery startQuery(
      SimulatedCluster cluster, String sql, int tenant, int partitionCount) {
    return cluster.startQuery(
        "c0", SimulatedCluster.createSession(Integer.toString(tenant), partitionCount, 0), sql);
  }

  private static Cursor openCursor(
      SimulatedCluster cluster, String sql, int tenant, int partitionCount) {
    RecordedQuery query = startQuery(cluster, sql, tenant, partitionCount);
    query.setReading(false);
    return new Cursor(sql, tenant, query);
  }

  /** Opens each cursor once the previous one has its first rows. */
  private static List<Cursor> openCursors(
      SimulatedCluster cluster, String sql, int partitionCount) {
    List<Cursor> cursors = new ArrayList<>();
    while (cursors.size() < MAX_QUERY_COUNT) {
      cursors.add(openCursor(cluster, sql, cursors.size() % 4, partitionCount));
      RecordedQuery query = cursors.getLast().query();
      cluster.runUntil(() -> query.getChunkCount() > 0 || query.hasEnded());
      assertThat(query.getError()).isNull();
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(3));
    return cursors;
  }

  private static void assertLightQueryCompletes(SimulatedCluster cluster, int tenant) {
    RecordedQuery query = startQuery(cluster, LIGHT_QUERY, tenant, 0);

    assertThat(cluster.getSimulation().runUntil(query::hasEnded, LIGHT_QUERY_BOUND))
        .as("the light query of tenant=%d ends within %s", tenant, LIGHT_QUERY_BOUND)
        .isTrue();
    assertThat(query.getRows()).containsExactly("1000");
  }

  /** Reads the cursors one after the other, so none may wait for the client of another. */
  private void assertResults(SimulatedCluster cluster, List<Cursor> cursors) {
    for (Cursor cursor : cursors) {
      readCursor(cluster, cursor);
      assertThat(cursor.query().getChecksum()).isEqualTo(computeExpectedChecksum(cursor));
    }
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  private static void readCursor(SimulatedCluster cluster, Cursor cursor) {
    cursor.query().setReading(true);
    cluster.runUntil(cursor.query()::hasEnded);
  }

  private long computeExpectedChecksum(Cursor cursor) {
    return expectedChecksums.getResult(
        cursor.tenant() + cursor.sql(),
        _ -> {
          RecordedQuery query = startQuery(reference, cursor.sql(), cursor.tenant(), 0);
          reference.runUntil(query::hasEnded);
          return query.getChecksum();
        });
  }

  private static double sumMetric(SimulatedCluster cluster, String name) {
    return cluster.listProcesses().stream()
        .flatMap(process -> process.node().collectMetrics().stream())
        .filter(metric -> metric.name().equals(name))
        .mapToDouble(NodeMonitor.Metric::value)
        .sum();
  }
}
