package io.sluice.server.node;

import static io.sluice.server.node.TestNode.runStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares derived columns with the evaluation of the same paths on whole values. */
@Tag("slow")
class DerivedColumnTest {
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException, SQLException {
    String rows =
        """
        SELECT i %% 7 AS tenant_id, i AS id, i %% 9000 * 100003 AS owner,
          if(i %% 11 > 0, {'n': nullif(i %% 5, 0)::%s, 'inner': {'text': 'a"' || i %% 3, 'list': [i]} %s}, NULL) AS s,
          CASE i %% 5 WHEN 0 THEN NULL WHEN 1 THEN MAP {} WHEN 2 THEN MAP {'k': NULL, 'o': 'x'}
            ELSE MAP {'o' || i: 'y', 'k': 'v' || i %% %d} END AS m,
          MAP {'k': (i %% 100)::%1$s} AS counts, MAP {'k': {'day': DATE '2026-01-01' + i::INTEGER %% 9}} AS days,
          CASE WHEN i = 3 THEN '{invalid' WHEN i %% 6 = 0 THEN NULL WHEN i %% 6 = 1 THEN '[1]' WHEN i %% 6 = 2 THEN '{"a": null}'
            ELSE '{"a": 0, "a": {"b": 1e2,  "c": "\\u00e9' || i %% 4 || '"}}' END AS j
        FROM range(%d, %d) t (i)
        """;
    TestNode.writeFile(directory, "t/a.parquet", rows.formatted("INTEGER", "", 3, 0, 20_000));
    TestNode.writeFile(
        directory,
        "t/b.parquet",
        rows.formatted("BIGINT", ", 'added': i / 4", 99_999, 20_000, 40_000));
    TestNode.writeFile(
        directory,
        "owners/a.parquet",
        "SELECT i % 7 AS tenant_id, i * 100003 AS id FROM range(9000) t (i)");
    node = new TestNode(directory, _ -> {});
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s.n",
        "s.added",
        "(s).inner.text",
        "(s).inner.list",
        "s->>'n'",
        "s->'inner'",
        "m['k']",
        "m['absent']",
        "m->'k'",
        "counts['k']",
        "(days['k']).day",
        "j::json->>'a'",
        "j::jsonb->'a'",
        "j::json->'a'->>'b'",
        "j::jsonb->'a'->>'b'",
        "j::jsonb #>> '{a,c}'",
        "json_extract_path(j::json, 'a')",
        "jsonb_extract_path(j::jsonb, 'a', 'c')",
        "(j::jsonb)['a']['c']"
      })
  void readsTheSameValuesAsAnEvaluatedPath(String path) throws SQLException {
    String sql =
        "SELECT md5(string_agg(concat(id, ':', (%1$s) IS NULL, %1$s), ',' ORDER BY id)) FROM t WHERE %2$s";
    assertSameResult(sql.formatted(path, "tenant_id = 2"), "(\\['|->')");
    assertSameResult(sql.formatted(path, "id > 3 AND (" + path + ") IS NOT NULL"), "(\\['|->')");
  }

  /** Such a path has no derived column, because it may continue in any member of a repeated key. */
  @Test
  void readsAJsonPathOfSeveralKeysLikeNestedOperators() throws SQLException {
    String sql =
        "SELECT count(%1$s) || md5(string_agg(concat(id, ':', %1$s), ',' ORDER BY id)) FROM t WHERE id > 3";
    try (Connection connection = node.openConnection("")) {
      assertThat(runStatement(connection, sql.formatted("json_extract_path(j::json, 'a', 'c')")))
          .startsWith("19998")
          .isEqualTo(runStatement(connection, sql.formatted("j::json->'a'->'c'")));
    }
  }

  @Test
  void readsAJoinKeyUnderTheNameOfItsPartner() throws SQLException {
    assertSameResult(
        "SELECT sum(o.id) FROM t JOIN owners o ON o.id = t.owner AND o.tenant_id = t.tenant_id WHERE t.tenant_id = 2 AND o.id > 5",
        "owners.*owner");
  }

  @Test
  void failsOnlyTheQueriesThatReachAnInvalidDocument() throws SQLException {
    try (Connection connection = node.openConnection("")) {
      String sql = "SELECT count(j::json->>'a') FROM t WHERE tenant_id = 3 AND id IN (%d, 10)";
      assertThat(runStatement(connection, sql.formatted(17))).isEqualTo("2");
      assertThatThrownBy(() -> runStatement(connection, sql.formatted(3)))
          .hasFieldOrPropertyWithValue("SQLState", "22P02");
    }
  }

  private static void assertSameResult(String sql, String planPattern) throws SQLException {
    try (Connection connection = node.openConnection("");
        ResultSet plan = connection.createStatement().executeQuery("EXPLAIN " + sql)) {
      StringBuilder lines = new StringBuilder();
      while (plan.next()) {
        lines.append(plan.getString(1)).append('\n');
      }
      assertThat(lines).containsPattern("Scan.*" + planPattern);
      assertThat(runStatement(connection, sql))
          .isEqualTo(runStatement(connection, "SET sluice.optimizer_rewrites = off; " + sql));
    }
  }
}
