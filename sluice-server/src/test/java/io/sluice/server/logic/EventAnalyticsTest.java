package io.sluice.server.logic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.execution.operator.FastPath;
import io.sluice.server.node.TestNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares ASOF JOIN, funnels and approximate percentiles with DuckDB, in memory and spilled. */
class EventAnalyticsTest {
  /** Owners are skewed, times repeat among events, and a marker's owner and time are unique. */
  private static final String TABLES_SQL =
      """
      CREATE TABLE events AS SELECT range AS id, nullif((hash(range, 1) % 100000) ** 3 // 3e10, 1)::int AS owner,
        nullif(hash(range, 2) % 3000, 7)::bigint AS t, (hash(range, 3) % 5)::int AS kind,
        (hash(range, 4) % 1000000)::double ** 2 / 7 - 1e9 AS amount FROM range(200000);
      CREATE TABLE markers AS SELECT owner, t, min(id) AS id, nullif('label ' || min(id) % 50, 'label 3') AS label
      FROM events WHERE id % 97 = 0 GROUP BY ALL;
      CREATE TABLE revisions AS FROM (VALUES (1, '{"b":1,"a":2}'::json), (2, '{"a":2, "b":1}'::json)) v (t, content);
      """;

  private static final String FUNNEL_SQL =
      "SELECT owner, window_funnel(90, t, kind = 0, kind IN (1, 2), kind = 2) FROM events GROUP BY 1";

  private static final String FUNNEL_ORACLE_SQL =
      """
      WITH e AS (SELECT DISTINCT coalesce(owner, -1) AS o, t, kind FROM events WHERE t IS NOT NULL),
      steps AS (SELECT a.o, a.t, (SELECT min(t) FROM e WHERE o = a.o AND kind IN (1, 2) AND t BETWEEN a.t AND a.t + 90) AS next_t
        FROM e a WHERE kind = 0),
      levels AS (SELECT o, CASE WHEN next_t IS NULL THEN 1
        WHEN EXISTS (FROM e WHERE o = s.o AND kind = 2 AND t BETWEEN s.next_t AND s.t + 90) THEN 3 ELSE 2 END AS reached FROM steps s
        UNION ALL SELECT owner, 0 FROM events)
      SELECT nullif(o, -1), max(reached) FROM levels GROUP BY 1
      """;

  private static final String PERCENTILE_SQL =
      "SELECT owner, approx_percentile(amount, 0.75) FROM events GROUP BY 1";
  private static final String PERCENTILE_ORACLE_SQL =
      """
      SELECT owner, round(x / unit) * unit FROM (
        SELECT owner, quantile_disc(amount, 0.75) AS x, 2 ** (floor(log2(abs(x))) - 7) AS unit FROM events GROUP BY 1)
      """;

  private static final String MEMORY_FLAG = "--max-query-memory=8MB";

  @AutoClose private static LogicTestNode node;
  @AutoClose private static LogicTestNode spillingNode;
  @AutoClose private static Connection duckDb;

  @BeforeAll
  static void startNodes(@TempDir Path directory) throws IOException, SQLException {
    node = new LogicTestNode(directory.resolve("default"), 1, TABLES_SQL);
    spillingNode = new LogicTestNode(directory.resolve("spilling"), 1, TABLES_SQL, MEMORY_FLAG);
    duckDb = DriverManager.getConnection("jdbc:duckdb:");
    duckDb.createStatement().execute(TABLES_SQL);
  }

  @ParameterizedTest
  @CsvSource({"INNER, >=, =", "LEFT, >, =", "LEFT, <=, IS NOT DISTINCT FROM", "INNER, <, ="})
  void joinsNearestRow(String type, String inequality, String equality) throws SQLException {
    String sql = createJoin(type, inequality, equality);
    compareResults(sql, sql);
  }

  @Test
  void findsLongestFunnel() throws SQLException {
    compareResults(FUNNEL_SQL, FUNNEL_ORACLE_SQL);
  }

  @Test
  void roundsExactPercentile() throws SQLException {
    compareResults(PERCENTILE_SQL, PERCENTILE_ORACLE_SQL);
  }

  /** Buckets of both signs and of many powers of two collide in a large group's table. */
  @ParameterizedTest
  @CsvSource({"kind, amount", "kind, amount * 2 ^ (id % 40)", "id / 60000, 1e7 + abs(amount)"})
  void roundsExactPercentilesOfLargeGroups(String key, String value) throws SQLException {
    String input =
        "(SELECT floor(%s) AS k, %s AS x FROM events) e GROUP BY 1".formatted(key, value);
    long useCount = FastPath.MAPPED_SKETCH.getUseCount();
    compareResults(
        "SELECT k, f, p FROM (SELECT k, approx_percentile(x, ARRAY[0.125, 0.5, 0.875]) AS a FROM %s) g, unnest(a) WITH ORDINALITY u (p, f)"
            .formatted(input),
        """
        SELECT k, f, round(x / unit) * unit FROM (SELECT k, f, a[f] AS x, 2 ** (floor(log2(abs(x))) - 7) AS unit
          FROM (SELECT k, quantile_disc(x, [0.125, 0.5, 0.875]) AS a FROM %s), range(1, 4) r (f))
        """
            .formatted(input));
    assertThat(FastPath.MAPPED_SKETCH.getUseCount()).isGreaterThan(useCount);
  }

  @Test
  void convertsStoredDocumentsOfBothInputs() throws SQLException {
    try (Connection connection = node.openConnection("simple")) {
      assertThat(
              TestNode.runStatement(
                  connection,
                  "SELECT concat(a.content, b.content, b.t) FROM revisions a ASOF JOIN (TABLE revisions LIMIT 2) b USING (content, t) WHERE a.t = 1"))
          .isEqualTo("{\"a\": 2, \"b\": 1}".repeat(2) + "1");
    }
  }

  @Test
  void filtersScansBelowJoin() throws SQLException {
    try (Connection connection = node.openConnection("simple");
        ResultSet rows =
            connection
                .createStatement()
                .executeQuery(
                    "EXPLAIN SELECT m.id FROM events e ASOF JOIN markers m USING (owner, t) WHERE owner = 5 AND kind = 2")) {
      List<String> lines = new ArrayList<>();
      while (rows.next()) {
        lines.add(rows.getString(1));
      }
      assertThat(lines)
          .anyMatch(line -> line.matches(".*Scan events.*kind equal.*owner equal.*"))
          .anyMatch(line -> line.matches(".*Scan markers.*owner equal.*"));
    }
  }

  /** Shows that the statements of the other tests do spill. */
  @Test
  void failsWithoutSpillSpace(@TempDir Path directory) throws IOException, SQLException {
    try (LogicTestNode limitedNode =
        new LogicTestNode(directory, 1, TABLES_SQL, MEMORY_FLAG, "--max-spill-size=1KB")) {
      for (String sql : List.of(createJoin("INNER", ">=", "="), FUNNEL_SQL, PERCENTILE_SQL)) {
        assertThatThrownBy(() -> runQuery(limitedNode, 1, sql), sql)
            .hasFieldOrPropertyWithValue("SQLState", "53100");
      }
    }
  }

  private static String createJoin(String type, String inequality, String equality) {
    return """
    SELECT length(m.label), count(*), count(m.id), sum(e.id * m.id % 1009), sum(e.t - m.t), sum(e.kind * substr(m.label, 7)::int)
    FROM events e ASOF {type} JOIN markers m ON e.owner {equality} m.owner AND e.t {inequality} m.t WHERE e.t <> 100 OR e.kind = 1 GROUP BY 1
    """
        .replace("{type}", type)
        .replace("{equality}", equality)
        .replace("{inequality}", inequality);
  }

  private static void compareResults(String sql, String oracleSql) throws SQLException {
    Set<List<@Nullable Double>> expected = readRows(duckDb, oracleSql);
    assertThat(expected).hasSizeGreaterThan(2);
    assertThat(runQuery(node, 1, sql)).isEqualTo(expected);
    assertThat(runQuery(node, 5, sql)).isEqualTo(expected);
    assertThat(runQuery(spillingNode, 1, sql)).isEqualTo(expected);
  }

  private static Set<List<@Nullable Double>> runQuery(
      LogicTestNode target, int partitionCount, String sql) throws SQLException {
    try (Connection connection = target.openConnection("simple")) {
      connection.createStatement().execute("SET sluice.partition_count = " + partitionCount);
      return readRows(connection, sql);
    }
  }

  private static Set<List<@Nullable Double>> readRows(Connection connection, String sql)
      throws SQLException {
    Set<List<@Nullable Double>> result = new HashSet<>();
    try (ResultSet rows = connection.createStatement().executeQuery(sql)) {
      while (rows.next()) {
        List<@Nullable Double> row = new ArrayList<>();
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          row.add(
              rows.getObject(column) instanceof Number number
                  ? Double.valueOf(number.doubleValue())
                  : null);
        }
        assertThat(result.add(row)).isTrue();
      }
    }
    return result;
  }
}
