package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.SimulatedCluster.Incarnation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares, between the steps of a query, the nodes' live objects with their reservations. */
@Tag("slow")
class HeapAccountingTest {
  /** Plans, streams and small buffers, of which a query has a bounded number. */
  private static final long SLACK_BYTES = 3 << 20;

  /** A heap of many objects is measured less often. */
  private static final int OBJECTS_PER_EVENT = 500;

  private static final String WIDE_ROWS =
      """
      WITH wide AS (
        SELECT event_id AS id, amount, repeat(md5(event_id::text), 31250) AS a,
          repeat(md5((event_id % 9)::text), 31251) AS b
        FROM events WHERE event_id % 400 = 0)
      """;

  /** The pool makes most of the wide queries spill. */
  private final SimulatedCluster cluster =
      new SimulatedCluster(1).setResources(128 << 20, 1, 64 << 10).startNodes(1, 2);

  static Stream<String> listWideQueries() {
    return Stream.of(
            "SELECT count(*) FROM (SELECT DISTINCT a, b FROM wide) t",
            "SELECT count(DISTINCT a), count(DISTINCT b), count(*) FROM wide",
            "SELECT amount, count(DISTINCT a), count(DISTINCT b) FILTER (WHERE id > 7) FROM wide GROUP BY 1",
            "SELECT length(b), length(min(a)), length(max(a)) FROM wide GROUP BY b",
            "SELECT length(mode() WITHIN GROUP (ORDER BY b)), length(percentile_disc(0.5) WITHIN GROUP (ORDER BY a)) FROM wide GROUP BY amount",
            "SELECT length(string_agg(a, ',' ORDER BY b)), cardinality(array_agg(b)) FROM wide GROUP BY id",
            "SELECT length(max_by(a, b)), approx_count_distinct(a) FROM wide GROUP BY amount",
            "SELECT length(a || b) FROM (SELECT a, b FROM wide ORDER BY a OFFSET 1) t",
            "SELECT length(a || b) FROM (SELECT a, b FROM wide ORDER BY b, a LIMIT 5) t",
            "SELECT length(a || b) FROM (SELECT DISTINCT ON (b) a, b FROM wide ORDER BY b, a) t",
            "SELECT max(length(x.b || y.b)) FROM wide x JOIN wide y ON x.a = y.a",
            "SELECT max(length(x.a || y.a)) FROM wide x FULL JOIN wide y ON x.id = y.id AND x.b <= y.a",
            "SELECT count(*) FROM wide x JOIN wide y ON x.a = y.a OR x.b = y.a",
            "SELECT count(*) FROM (SELECT a FROM wide EXCEPT SELECT b FROM wide) t",
            "SELECT length(lag(a) OVER w || first_value(b) OVER w) FROM wide WINDOW w AS (PARTITION BY b ORDER BY a)",
            "SELECT length(max(a) OVER w), length(string_agg(b, '') OVER w) FROM wide WINDOW w AS (ORDER BY id ROWS 1 PRECEDING)",
            "SELECT length(min(a) OVER (ORDER BY id ROWS 3 PRECEDING EXCLUDE CURRENT ROW)) FROM wide",
            "SELECT length(a) FROM (SELECT a, rank() OVER (PARTITION BY b ORDER BY a) AS r FROM wide) t WHERE r <= 2",
            "SELECT max(length(a || e)) FROM wide, unnest(ARRAY[a, b]) AS u (e)",
            "SELECT length(a), length(b), count(*) FROM wide GROUP BY ROLLUP (a, b)")
        .map(sql -> WIDE_ROWS + sql);
  }

  static Stream<String> listNarrowQueries() {
    String calls =
        IntStream.range(0, 100)
            .mapToObj("count(DISTINCT event_id + %d)"::formatted)
            .collect(Collectors.joining(", "));
    return Stream.of(
        "SELECT user_id % 200, " + calls + " FROM events WHERE event_id < 6000 GROUP BY 1",
        """
        SELECT count(*), max(tile), max(length(message)) FROM (
          SELECT message, ntile(9) OVER (ORDER BY event_id) AS tile FROM (
            SELECT event_id, CASE event_id WHEN 0 THEN repeat(label, 20000) ELSE '' END AS message
            FROM events) e) t\
        """);
  }

  @ParameterizedTest
  @MethodSource({"listWideQueries", "listNarrowQueries"})
  void reservationsCoverLiveObjects(String sql) {
    RecordedQuery warmUp =
        cluster.runQuery("SELECT max(event_id + user_id + amount), max(label) FROM events", 4);
    assertThat(warmUp.getError()).isNull();
    long idleBytes = measureHeap().getByteCount() - sumReservedBytes();

    RecordedQuery query = cluster.startQuery(sql, 4);
    while (!query.hasEnded()) {
      LiveHeap heap = measureHeap();
      assertThat(heap.getByteCount() - idleBytes - sumReservedBytes())
          .as(() -> "unreserved bytes; the large arrays are " + heap.describeLargeArrays())
          .isLessThan(SLACK_BYTES);
      AtomicInteger eventCount = new AtomicInteger(heap.getObjectCount() / OBJECTS_PER_EVENT);
      cluster.runUntil(() -> eventCount.getAndDecrement() < 0 || query.hasEnded());
    }

    assertThat(query.getError()).isNull();
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  /** The simulator passes messages by reference, so the nodes are measured together. */
  private LiveHeap measureHeap() {
    return new LiveHeap(cluster.listProcesses().stream().map(Incarnation::node).toList());
  }

  private long sumReservedBytes() {
    return cluster.listProcesses().stream().mapToLong(each -> each.pool().getUsedBytes()).sum();
  }
}
