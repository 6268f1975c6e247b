package io.sluice.server.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares rewritten plans with those of {@code sluice.optimizer_rewrites = off}, in several
 * partition counts, and asserts from EXPLAIN that each statement reaches its rewrite.
 */
@Tag("slow")
class RewriteEquivalenceTest {
  private static final String MEMORY_FLAG = "--max-query-memory=32MB";
  private static final String TABLES_SQL =
      """
      CREATE TABLE samples AS SELECT i id, i % 100000 device_id, i % 61 AS t, md5(i::text) visitor FROM range(400000) r(i);
      CREATE TABLE payloads AS FROM (VALUES
        (1, 1, ' { "k2" : [1, {"x": 2}], "k1": "a", "k2": null } '), (2, 1, '{}'), (3, NULL, NULL),
        (4, 2, '{"k0":1,"inner":{"b":1,"a":2},"\\u00e9\\"":3}'), (5, 2, '{"k1":1}'),
        (6, 1, '["k1"]'), (7, NULL, 'null'), (8, 2, '"k2"'), (9, 3, '{"k1":1'), (10, 3, '')) t(id, priority, body)
      """;

  private static LogicTestNode node;
  private static Connection connection;

  @BeforeAll
  static void startNode(@TempDir Path temporaryDirectory) throws IOException, SQLException {
    node = new LogicTestNode(temporaryDirectory, 1, TABLES_SQL, MEMORY_FLAG);
    connection = node.openConnection("simple");
  }

  @AfterAll
  static void stopNode() throws SQLException {
    connection.close();
    node.close();
  }

  @Test
  void hashesListsOfRowsInThreeValuedLogic() throws SQLException {
    List<List<String>> fieldsAndFormats =
        List.of(
            List.of("nullif(remainder, 3)", "%d"),
            List.of("label", "'label %d'"),
            List.of("nullif(n % 11, 0)::bigint", "%d"),
            List.of("-(n % 4)::float8", "'-%d'"),
            List.of("(n % 13) / 2::numeric", "'%d.50'"),
            List.of("(n % 3) * interval '24 hours'", "'%d days'"));
    Random random = new Random(1);
    for (int run = 0; run < 30; run++) {
      List<List<String>> shuffled = new ArrayList<>(fieldsAndFormats);
      Collections.shuffle(shuffled, random);
      List<List<String>> fields = shuffled.subList(0, 2 + run % 3);
      int nullPercent = run % 2 * 15;
      List<String> items = new ArrayList<>();
      while (items.size() < 40) {
        items.add(
            fields.stream()
                .map(field ->
                    random.nextInt(100) < nullPercent
                        ? "NULL"
                        : field.getLast().formatted(random.nextInt(7)))
                .collect(Collectors.joining(", ", "(", ")")));
      }
      String row = fields.stream().map(List::getFirst).collect(Collectors.joining(", ", "(", ")"));
      String list = String.join(", ", items);
      assertRewrite(
          "row.in", "SELECT %s IN (%s), sum(n) FROM numbers GROUP BY 1".formatted(row, list));
      assertRewrite(
          "row.in", "SELECT sum(n) FROM numbers WHERE %s NOT IN (%s)".formatted(row, list));
    }
  }

  @Test
  void derivesScanPredicatesFromAListOfRowsAndKeepsItsGuards() throws SQLException {
    String sql =
        "SELECT n FROM numbers WHERE (n, 6 / remainder) IN ((1, 6), (2, 3), (3, 0), (4, 1), (5, 1), (6, 1), (8, 6), (%d, 1))";
    assertRewrite("predicates=[n in", sql.formatted(9));
    assertRewrite("row.in", sql.formatted(5_000_000_000L));
    assertThat(compareResults(sql.formatted(7))).containsExactly("error 22012");
    assertRewrite(
        "predicates=[n in",
        "SELECT n FROM numbers WHERE n = 1 OR n = 2 OR 3 = n OR n = 4 OR n = 5 OR n = 6 OR n = 7 OR n = 8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"IN", "NOT IN"})
  void hashesRowsWithDaysAndNegativeNumbers(String operator) throws SQLException {
    String list =
        IntStream.rangeClosed(1, 9)
            .mapToObj("('2026-01-0%1$d', -%1$d)"::formatted)
            .collect(Collectors.joining(", "));
    assertRewrite(
        "row.in",
        "SELECT purchase_id FROM purchases WHERE (purchase_time::date, -person_id) %s (%s)"
            .formatted(operator, list));
  }

  @Test
  void joinsEachRowWithOnlyItsNearestMatches() throws SQLException {
    List<String> statements =
        List.of(
            "SELECT * FROM o LEFT JOIN LATERAL (SELECT r.n - o.n, r.t FROM r WHERE %s ORDER BY r.t %s LIMIT 1) l ON true",
            "SELECT * FROM o, LATERAL (SELECT * FROM r WHERE %s ORDER BY r.t %s NULLS FIRST, r.n DESC LIMIT 1) l WHERE l.n > 50",
            "SELECT n, (SELECT r.label FROM r WHERE %s ORDER BY r.t %s LIMIT 1) FROM o",
            "SELECT DISTINCT ON (o.n / 2) o.n, r.n FROM o JOIN r ON %s ORDER BY o.n / 2, r.t %s",
            "SELECT n, (SELECT %3$s(r.t) FROM r WHERE %1$s) FROM o");
    List<String> keys =
        List.of("", "r.k = o.k AND ", "r.k IS NOT DISTINCT FROM o.k AND o.label = r.label AND ");
    List<String> bounds = List.of("r.t < o.t", "r.t <= o.t", "r.t < o.t + 1 AND o.k * 4 <= r.t");
    Random random = new Random(1);
    for (int run = 0; run < 60; run++) {
      boolean isLatest = random.nextBoolean();
      String condition =
          chooseElement(keys, random)
              + chooseElement(bounds, random).replace('<', isLatest ? '<' : '>');
      String statement =
          statements
              .get(run % statements.size())
              .formatted(condition, isLatest ? "DESC" : "ASC", isLatest ? "max" : "min");
      String type = chooseElement(List.of("int", "float8", "numeric"), random);
      assertRewrite("Union", defineAsOfInputs(type, 400, 150) + statement);
      compareResults(defineAsOfInputs(type, run % 2 * 400, (1 - run % 2) * 150) + statement);
    }
    assertRewrite(
        "Union",
        defineAsOfInputs("text", 400, 150)
            + "SELECT DISTINCT ON (o.n) o.n, r.n FROM o LEFT JOIN r ON r.k = o.k AND r.t < o.t ORDER BY o.n, r.t DESC");
  }

  @Test
  void sortsForSmallOuterTableUnlessItsKeyIsLeading() throws SQLException {
    String sql =
        "SELECT o.product, (SELECT r.label FROM numbers r WHERE r.n = o.%s AND r.remainder <= o.tenant_id ORDER BY r.remainder DESC LIMIT 1) FROM purchases o";
    assertRewrite("Union", sql.formatted("person_id"));
    assertThat(explainQuery(sql.formatted("purchase_id"))).doesNotContain("Union");
  }

  @Test
  void convertsOnlyDocumentsOfFirstRanks() throws SQLException {
    String sql =
        "WITH w AS (TABLE documents) SELECT * FROM (TABLE w) d WHERE body IS NOT NULL %s LIMIT 1";
    assertThat(explainQuery(sql.formatted("")))
        .containsOnlyOnce("::jsonb")
        .containsSubsequence("::jsonb", "Limit");
    // Ties are broken by the jsonb value, which adds one conversion of the first ranks.
    String tieBreaker = "try(#1::jsonb)";
    String plan = explainQuery(sql.formatted("ORDER BY id"));
    assertThat(plan)
        .containsOnlyOnce(tieBreaker)
        .containsSubsequence("Limit", tieBreaker, "RankFilter");
    assertThat(plan.replace(tieBreaker, ""))
        .containsOnlyOnce("::jsonb")
        .containsSubsequence("::jsonb", "Limit");
    assertRewrite(
        "body->'plan'", "SELECT copy ->> 'plan' FROM (SELECT body, body AS copy FROM documents) d");
  }

  private static String defineAsOfInputs(String type, int innerRowCount, int outerRowCount) {
    return """
    WITH r AS (SELECT n, nullif(remainder, 2) k, label, nullif(n %% 31, 5)::%1$s t FROM numbers WHERE n <= %2$d),
      o AS (SELECT n, nullif(n %% 9, 3)::bigint k, label, nullif(n %% 37, 7)::%1$s t FROM numbers WHERE n <= %3$d)
    """
        .formatted(type, innerRowCount, outerRowCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "r.n < o.n ORDER BY r.n LIMIT 1",
        "r.n < o.n ORDER BY r.n DESC LIMIT 2",
        "r.n < o.n ORDER BY r.n DESC LIMIT 0",
        "r.n < o.n ORDER BY r.n DESC LIMIT -1",
        "r.n < o.n ORDER BY r.n DESC LIMIT 1 OFFSET 1",
        "r.n < o.n AND r.n < o.remainder ORDER BY r.n DESC LIMIT 1",
        "r.n < o.n AND r.label <> o.label ORDER BY r.n DESC LIMIT 1",
        "r.n < o.n ORDER BY r.label, r.n DESC LIMIT 1",
        "r.n < 99 / o.remainder ORDER BY r.n DESC LIMIT 1"
      })
  void keepsAllMatchesIfOthersThanTheNearestAreUsed(String clauses) throws SQLException {
    assertNoRewrite(
        "Union",
        "SELECT o.n, l.n FROM numbers o LEFT JOIN LATERAL (SELECT n FROM numbers r WHERE %s) l ON true WHERE o.n < 99"
            .formatted(clauses));
  }

  @Test
  void computesTheBoundOnlyForRowsWithAKeyMatch() throws SQLException {
    assertRewrite(
        "Union",
        """
        SELECT n, (SELECT max(r.n) FROM numbers r WHERE r.remainder + 0 = 0 AND r.remainder = o.remainder
          AND r.n < o.remainder * 2147483647 + o.n) FROM numbers o WHERE n < 99
        """);
  }

  @Test
  void aggregatesOverlappingPeriodsByCells() throws SQLException {
    List<String> conditions =
        List.of(
            "t > d - 30 AND t <= d",
            "t BETWEEN e AND d",
            "d > t AND t >= e",
            "t > e AND t < d",
            "t <= d",
            "t > d");
    List<String> keyLists =
        List.of("d", "id, e", "id % 5", "d, label", "v, id / 70", "label", "()");
    List<String> callLists =
        List.of(
            "count(DISTINCT v)",
            "count(DISTINCT label), count(DISTINCT v::float8)",
            "count(DISTINCT v) FILTER (WHERE n < 30)",
            "count(DISTINCT CASE WHEN n > 250 THEN v END), count(v)",
            "sum(n), avg(v), sum(n / 7::float8), max(label), min(t)");
    Random random = new Random(1);
    for (int run = 0; run < 70; run++) {
      String keys = keyLists.get(run % keyLists.size());
      // The periods repeat, are empty or NULL, extend past the facts, and need three words.
      assertRewrite(
          "bit_xor",
          """
          WITH f AS (SELECT n, label, nullif(n * 7 %% 53, 1) v, %1$s + nullif(n %% 120, 9) t FROM numbers WHERE n + 0 <= %2$d),
            p AS (SELECT i %% 150 id, %1$s + nullif(i %% 150, 20) d, %1$s + (i %% 150 - i %% 13 + 2) e FROM generate_series(1, %3$d) i)
          SELECT %4$s FROM p %5$s JOIN f ON %6$s GROUP BY %7$s
          """
              .formatted(
                  random.nextBoolean() ? "0" : "date '2026-01-01'",
                  run % 11 == 0 ? 0 : 300,
                  run % 13 == 6 ? 0 : 170,
                  (keys.equals("()") ? "" : keys + ", ") + callLists.get(run % callLists.size()),
                  random.nextBoolean() ? "LEFT" : "INNER",
                  chooseElement(conditions, random),
                  keys));
    }
  }

  @Test
  void aggregatesByCellsOnlyWhatTheJoinWouldCompute() throws SQLException {
    assertRewrite(
        "bit_xor",
        createRollingQuery("count(*), count(DISTINCT label), sum(99 / (n - 41))", "", "d"));
    assertThat(compareResults(createRollingQuery("sum(99 / (n - 40))", "", "d")))
        .containsExactly("error 22012");
    assertNoRewrite("bit_xor", createRollingQuery("count(*)", "LEFT", "d"));
    assertNoRewrite("bit_xor", createRollingQuery("count(n)", "LEFT", "d, coalesce(label, '')"));
    assertNoRewrite("bit_xor", createRollingQuery("count(DISTINCT n - d)", "", "d"));
    assertRewrite(
        "bit_xor",
        """
        SELECT p.end_time, count(DISTINCT n), count(*) FROM validities p JOIN (
          SELECT n, (ARRAY['-infinity', 'infinity', '2026-01-01'])[n % 4]::timestamp t FROM numbers) f ON t <= p.end_time GROUP BY 1
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t = d",
        "t > d - 3",
        "t >= d - 9 AND t < d",
        "t BETWEEN d - i % 14 * interval '18 hours' AND d + 2 - i % 5",
        "t < d - nullif(i % 4, 1)"
      })
  void shortensThePeriodsOfAFilteredDistinctCount(String filter) throws SQLException {
    assertRewrite(
        "bit_xor",
        """
        SELECT i / 2, count(DISTINCT v), count(DISTINCT v) FILTER (WHERE %1$s), count(DISTINCT CASE WHEN %1$s THEN label END)
        FROM (SELECT i, date '2026-01-01' + i d FROM generate_series(-3, 70) i) p
        LEFT JOIN (SELECT label, n %% 997 v, date '2026-01-01' + n %% 50 t FROM numbers WHERE n < 2000) f
          ON t > d - 9 AND t <= d GROUP BY 1
        """
            .formatted(filter));
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum(n)", "count(DISTINCT label)"})
  void raisesTheOverflowOfAPeriodOnlyIfAFactReachesIt(String call) throws SQLException {
    String template =
        "SELECT %s, "
            + call
            + " FROM (VALUES (1), (5), (9), (20), (NULL), (2147483640)) p (d) %s JOIN numbers ON %s GROUP BY 1";
    for (String joinType : List.of("", "LEFT")) {
      String sql = template.formatted("d", joinType, "n >= d AND n < d + 9");
      assertRewrite("bit_xor", sql);
      assertThat(compareResults(sql)).hasSize(joinType.isEmpty() ? 4 : 6);
      assertThat(compareResults(template.formatted("d", joinType, "n <= d AND n > d + 9 - 18")))
          .containsExactly("error 22003");
    }
    String condition = "n > d - 9 AND n <= d";
    assertThat(compareResults(template.formatted("d * 2", "", condition))).hasSize(4);
    assertThat(compareResults(template.formatted("d * 2", "LEFT", condition)))
        .containsExactly("error 22003");
    assertThat(compareResults(template.formatted("d * 200000000", "", condition)))
        .containsExactly("error 22003");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "LEFT"})
  void aggregatesIntervalsByCells(String joinType) throws SQLException {
    String template =
        "SELECT d / 2, count(n), avg(n) FROM (VALUES (1), (5), (5), (9), (20), (NULL), (2147483640)) p (d) %s JOIN (SELECT n, nullif(n %% 23, 4) low, nullif(n %% 29, 7) high FROM numbers) f ON %s GROUP BY 1";
    for (String condition :
        List.of(
            "low <= d AND (high IS NULL OR high > d)",
            "high >= d AND low < d + 9",
            "low > d OR nullif(high, 9) < d OR high IS NULL")) {
      assertRewrite("lead(", template.formatted(joinType, condition));
    }
    assertThat(compareResults(template.formatted(joinType, "high <= d AND low < d + 9")))
        .containsExactly("error 22003");
  }

  @Test
  void computesNoValueOfAFactWithoutPeriods() throws SQLException {
    assertRewrite(
        "bit_xor",
        "SELECT d, sum(n) FROM (SELECT d FROM generate_series(1, 40) d WHERE d::text NOT LIKE '%') p JOIN numbers ON n * 2000000000 > d - 9 AND n * 2000000000 <= d GROUP BY 1");
  }

  /**
   * The later runs read the cached results of the expression, in which 1.0 and 1.00 have two codes.
   */
  @Test
  void partitionsByEqualNumbersOfDifferentScales() throws SQLException {
    String sql =
        "SELECT DISTINCT count(*) OVER (PARTITION BY (ascii(right(label, 1)) % 2 || '.' || repeat('0', ascii(right(label, 1)) % 3))::numeric) FROM numbers";
    assertThat(compareResults(sql)).containsExactly("2000", "2667", "5333");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a IS NULL OR a < b",
        "a IS NULL OR a > b",
        "b IS NULL OR a <= b",
        "b IS NULL OR a >= b",
        "a IS NULL OR b IS NULL OR a < b"
      })
  void matchesANullValueWithAnOpenEnd(String condition) throws SQLException {
    for (String type : List.of("integer", "float8")) {
      String template =
          "SELECT a, b FROM (VALUES (1::%1$s), (3), (NULL)) l (a) JOIN (VALUES (2::%1$s), (3), (NULL)) r (b) ON %2$s";
      // No index serves the second condition.
      assertThat(compareResults(template.formatted(type, condition)))
          .hasSizeGreaterThan(3)
          .isEqualTo(
              compareResults(template.formatted(type, "(" + condition + ")::text = 'true'")));
    }
  }

  @Test
  void spillsAsOfJoinsAndRollingCounts(@TempDir Path temporaryDirectory)
      throws IOException, SQLException {
    String asOfSql =
        """
        SELECT count(*), sum(l.id) FROM samples o LEFT JOIN LATERAL (
          SELECT id FROM samples r WHERE r.device_id = o.device_id AND r.t < o.t ORDER BY r.t DESC LIMIT 1) l ON true
        """;
    String rollingSql =
        "SELECT d, count(DISTINCT visitor) FROM generate_series(0, 60, 10) d JOIN samples ON t > d - 15 AND t <= d GROUP BY 1";
    // Without rewrites, this subquery would be a cross product.
    assertThat(runQuery(asOfSql, "on", 0))
        .isEqualTo(
            readLines(
                "SELECT count(*), sum(p) FROM (SELECT lag(id) OVER (PARTITION BY device_id ORDER BY t) p FROM samples) s"));
    assertThat(explainQuery(asOfSql)).contains("Union");
    assertRewrite("bit_xor", rollingSql);
    // Both statements have spilled, since they fail without spill space.
    try (LogicTestNode limitedNode =
            new LogicTestNode(
                temporaryDirectory, 1, TABLES_SQL, MEMORY_FLAG, "--max-spill-size=1KB");
        Connection limitedConnection = limitedNode.openConnection("simple")) {
      for (String sql : List.of(asOfSql, rollingSql)) {
        LogicRecord failure =
            new LogicRecord("", List.of("statement", "error", "53100"), sql, List.of());
        assertThat(failure.findMismatch(limitedConnection)).isEmpty();
      }
    }
  }

  private static String createRollingQuery(String calls, String joinType, String keys) {
    return "SELECT d, %s FROM generate_series(-3, 40) d %s JOIN numbers ON n > d - 9 AND n <= d GROUP BY %s"
        .formatted(calls, joinType, keys);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, count(*), sum(shipment_id) FROM shipments, json_object_keys(weights) k GROUP BY 1",
        "SELECT shipment_id, k.* FROM shipments LEFT JOIN json_object_keys(address) WITH ORDINALITY k ON true",
        "SELECT shipment_id, weights::jsonb ? 'gross', weights::jsonb ?& '{net,gross}' FROM shipments",
        "SELECT id, k.* FROM (SELECT * FROM payloads WHERE id <= 5) p, json_object_keys(body::json) WITH ORDINALITY k",
        "SELECT id, k.* FROM (SELECT * FROM payloads WHERE id <= 5) p, jsonb_object_keys(body::jsonb) WITH ORDINALITY k",
        "SELECT DISTINCT json_object_keys(body::json -> 'inner') FROM payloads WHERE id <= 8",
        "SELECT id, body::jsonb ? 'k1', body::jsonb ?| '{k2,x}' FROM payloads WHERE id <= 8"
      })
  void derivesTheKeysOfObjects(String sql) throws SQLException {
    assertRewrite(".keys()", sql);
  }

  @Test
  void raisesTheErrorsOfKeysOnlyForTheirRows() throws SQLException {
    for (int id = 6; id <= 10; id++) {
      assertThat(
              compareResults("SELECT json_object_keys(body::json) FROM payloads WHERE id = " + id))
          .containsExactly(id <= 8 ? "error 22023" : "error 22P02");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ORDER BY priority DESC LIMIT 3",
        "ORDER BY priority LIMIT 2 OFFSET 1",
        "ORDER BY priority DESC NULLS LAST, id LIMIT 1",
        "ORDER BY priority NULLS FIRST LIMIT 99",
        "ORDER BY id LIMIT 0",
        "AND id < 0 ORDER BY id LIMIT 1"
      })
  void extractsManyPathsOnlyFromTheFirstRanks(String clauses) throws SQLException {
    String paths =
        IntStream.range(0, 8)
            .mapToObj("body::json ->> 'k%d'"::formatted)
            .collect(Collectors.joining(", "));
    String sql = "SELECT %s, id FROM payloads WHERE id <= 8 %s".formatted(paths, clauses);
    assertRewrite("RankFilter", sql);
    assertThat(explainQuery(sql)).doesNotContain("body->");
  }

  @ParameterizedTest
  @ValueSource(strings = {"n", "n DESC", "remainder", "remainder DESC, n"})
  void boundsTheScanBelowARankFilter(String order) throws SQLException {
    String ranks =
        "SELECT * FROM (SELECT n, rank() OVER (ORDER BY %s) r FROM numbers) s".formatted(order);
    assertThat(compareResults(ranks + " WHERE r <= 5"))
        .isEqualTo(compareResults(ranks + " WHERE r + 0 <= 5"));
  }

  @Test
  void computesDependentKeysForEachGroup() throws SQLException {
    assertRewrite(
        "keys=[#0] ",
        "SELECT upper(label), label, label IS NULL, max(upper(label)) FROM numbers GROUP BY 1, 2, 3");
    assertRewrite(
        "keys=[#0] ",
        "SELECT n / 100 - 1, n / 100, count(*) FROM numbers GROUP BY 1, 2 ORDER BY 3 LIMIT 5");
    assertRewrite(
        "keys=[#0, #1] ",
        "SELECT x, x::text FROM (SELECT (n - 9) * 0::float8 x FROM numbers) s GROUP BY 1, 2");
    assertThat(compareResults("SELECT remainder, 1 / remainder FROM numbers GROUP BY 1, 2"))
        .containsExactly("error 22012");
  }

  @Test
  void computesLinearSumsFromOneSum() throws SQLException {
    String sums =
        "SELECT sum(x + 1), sum(x - 2), sum(3 - x), sum(x * -4), sum(x + NULL), sum(5 * x), sum(x + 2147474000)";
    for (String type : List.of("smallint", "int", "bigint")) {
      String sql =
          "%s FROM (SELECT n, remainder, (n * sign(nullif(remainder, 0)))::%s x FROM numbers OFFSET 0) s"
              .formatted(sums, type);
      assertRewrite("greatest", sql + " WHERE n < 9000");
      assertRewrite("greatest", sql + " WHERE n < 9000 GROUP BY remainder");
      assertThat(compareResults(sql + " WHERE n + 0 < 0"))
          .containsExactly("NULL" + "|NULL".repeat(6));
      assertThat(compareResults(sql).contains("error 22003")).isEqualTo(!type.equals("bigint"));
    }
  }

  private static String chooseElement(List<String> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static void assertNoRewrite(String planText, String sql) throws SQLException {
    compareResults(sql);
    assertThat(explainQuery(sql)).as(sql).doesNotContain(planText);
  }

  private static void assertRewrite(String expectedPlanText, String sql) throws SQLException {
    assertThat(compareResults(sql)).as(sql).noneMatch(line -> line.startsWith("error"));
    assertThat(explainQuery(sql)).as(sql).contains(expectedPlanText);
  }

  private static String explainQuery(String sql) throws SQLException {
    return String.join("\n", readLines("EXPLAIN " + sql));
  }

  /** Returns the sorted rows or the error of {@code sql}, after asserting that all plans agree. */
  private static List<String> compareResults(String sql) throws SQLException {
    List<String> expected = runQuery(sql, "off", 1);
    for (int partitionCount : List.of(0, 3, 1)) {
      assertThat(runQuery(sql, "on", partitionCount))
          .as("partition_count=%d sql=%s", partitionCount, sql)
          .isEqualTo(expected);
    }
    return expected;
  }

  private static List<String> runQuery(String sql, String rewrites, int partitionCount)
      throws SQLException {
    readLines("SET sluice.optimizer_rewrites = " + rewrites);
    readLines("SET sluice.partition_count = " + partitionCount);
    try {
      return readLines(sql).stream().sorted().toList();
    } catch (SQLException failure) {
      return List.of("error " + failure.getSQLState());
    }
  }

  private static List<String> readLines(String sql) throws SQLException {
    return new LogicRecord("", List.of("query"), sql, List.of()).runStatement(connection);
  }
}
