package io.sluice.server.node;

import static io.sluice.server.node.TestNode.runStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.server.config.ViewFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ViewTest {
  private static final Map<String, String> VIEWS =
      Map.of(
          "large_events", "-- A comment\nSELECT tenant_id, amount FROM events WHERE amount >= 6;\n",
          "totals", "SELECT sum(amount) * 1.50 AS total FROM large_events",
          "buckets",
              "SELECT amount / 5 AS bucket, count(*) FROM events GROUP BY amount / 5 ORDER BY 1 DESC LIMIT 1",
          "times", "SELECT timestamptz '2026-01-01' AS new_year, 'events'::regclass AS table_oid",
          "hidden", "TABLE secrets",
          "cyclic", "SELECT * FROM cyclic",
          "countries", "SELECT 1");

  @TempDir private static Path directory;
  @AutoClose private static TestNode node;

  @BeforeAll
  static void startNode() throws Exception {
    TestNode.writeFile(
        directory,
        "events/a.parquet",
        "SELECT range % 2 AS tenant_id, range AS amount FROM range(10)");
    TestNode.writeFile(directory, "secrets/a.parquet", "SELECT 'secret' AS name");
    TestNode.writeFile(directory, "countries/a.parquet", "SELECT 'NO' AS code");
    Path viewDirectory = Files.createDirectory(directory.resolve("views"));
    for (Map.Entry<String, String> view : VIEWS.entrySet()) {
      Files.writeString(viewDirectory.resolve(view.getKey() + ".sql"), view.getValue());
    }
    node =
        new TestNode(
            directory,
            options -> {
              options.common.viewDirectory = viewDirectory;
              options.common.sharedTables = List.of("countries");
            });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          TABLE totals | 45.00
          SET sluice.tenant = 0; TABLE totals | 21.00
          SET sluice.tenant = 1; TABLE totals | 24.00
          SELECT count(*) FROM public.large_events WHERE amount > 6 | 3
          SELECT count(*) FROM public.large_events WHERE amount > 2 | 4
          WITH events AS (SELECT 100 AS amount) SELECT max(y) FROM large_events v (x, y) | 9
          WITH totals AS (SELECT 1) TABLE totals | 1
          SELECT count(*) FROM large_events a JOIN large_events b USING (tenant_id) | 8
          TABLE buckets | 1
          SET TimeZone = 'Asia/Tokyo'; SELECT new_year::text FROM times | 2026-01-01 00:00:00+09
          SELECT string_agg(viewname, ' ' ORDER BY viewname) FROM pg_views | buckets hidden large_events times totals
          SET sluice.tenant = 1; SELECT concat(count(*), ' ', count(definition)) FROM pg_views | 4 0
          SELECT table_type FROM information_schema.tables WHERE table_name = 'totals' | VIEW
          SELECT attname FROM pg_attribute WHERE attrelid = 'totals'::regclass | total
          SELECT count(*) FROM pg_tables | 3
          SELECT pg_get_viewdef('hidden'::regclass, true) | TABLE secrets
          """)
  void expandsViewsWithinSessionRestrictions(String sql, String expected) throws SQLException {
    try (Connection connection = node.openConnection("")) {
      assertThat(runStatement(connection, sql)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SET sluice.tenant = 1; TABLE hidden | in view "hidden": sluice.tenant is set
          TABLE cyclic | refers to itself
          TABLE countries | both a table and a view
          TABLE system.totals | does not exist
          """)
  void refusesUnreadableView(String sql, String message) throws SQLException {
    try (Connection connection = node.openConnection("")) {
      assertThatThrownBy(() -> runStatement(connection, sql)).hasMessageContaining(message);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1,\n  FROM events", "SELECT\n$1"})
  void namesFileAndLineOfInvalidDefinition(String sql) {
    assertThatThrownBy(() -> ViewFiles.parseViews(Map.of("views/invalid.sql", sql)))
        .hasMessageContaining("invalid.sql:2: ");
  }
}
