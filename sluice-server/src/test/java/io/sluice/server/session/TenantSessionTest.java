package io.sluice.server.session;

import static io.sluice.server.node.TestNode.runStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.server.node.TestNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each way of setting a tenant gives that tenant's rows or an error. */
class TenantSessionTest {
  private static final String VISIBLE_TENANTS =
      "SELECT string_agg(tenant_id::text, ' ' ORDER BY tenant_id) FROM events";

  @TempDir private static Path directory;
  @AutoClose private static TestNode node;

  @BeforeAll
  static void startNode() throws Exception {
    TestNode.writeFile(
        directory, "events/a.parquet", "SELECT range AS tenant_id FROM range(7, 10)");
    TestNode.writeFile(directory, "renamed/a.parquet", "SELECT 8 AS customer_id");
    TestNode.writeFile(directory, "countries/a.parquet", "SELECT 'NO' AS code");
    TestNode.writeFile(directory, "decimals/a.parquet", "SELECT 7::decimal(9, 0) AS tenant_id");
    TestNode.writeFile(directory, "texts/a.parquet", "SELECT unnest(['007', '7']) AS tenant_id");
    node = new TestNode(directory, options -> options.common.sharedTables = List.of("countries"));
  }

  /**
   * Sends the messages of {@code script}, which commas separate; READ lists the visible tenants.
   * {@code expected} has the value or SQLSTATE of each message that returns one.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
              SET sluice.tenant = 7, READ, RESET sluice.tenant, READ | 7, 7 8 9
              SET sluice.tenant = 7, DISCARD ALL, READ | 7 8 9
              SET sluice.tenant = 7, SET sluice.tenant = '', READ | 22023, 7
              SET LOCAL sluice.tenant = 7 | 25P01
              SET LOCAL sluice.tenant = 7; SET jit = off | 25P01
              SET LOCAL sluice.tenant = 7; COMMIT; READ | 25P01
              SET LOCAL sluice.tenant = 7; SET jit = off; READ | 7
              BEGIN, SET LOCAL sluice.tenant = 7, READ, ROLLBACK, READ | 7, 7 8 9
              BEGIN, SET sluice.tenant = 7, COMMIT, BEGIN, ROLLBACK, READ | 7
              BEGIN, SET sluice.tenant = 7, ROLLBACK, READ, SELECT 1, RESET ALL, READ | 55000, 1, 7 8 9
              SET sluice.tenant = 8, BEGIN, SET sluice.tenant = 7, SELECT x, COMMIT, READ | 42703, 55000
              SET sluice.tenant = 7; SELECT x, READ, SET sluice.tenant = 7, READ | 42703, 55000, 7
              SET sluice.tenant = 7; SELECT x, SELECT count(*) FROM system.queries, TABLE renamed | 42703, 0, 42501
              BEGIN, SAVEPOINT s, SET LOCAL sluice.tenant = 7, ROLLBACK TO s, READ, ROLLBACK, READ | 55000, 7 8 9
              BEGIN, SAVEPOINT s, SET sluice.tenant = 7, ROLLBACK TO s, ROLLBACK TO s, ROLLBACK, READ | 55000
              BEGIN, SET LOCAL sluice.tenant = 7, SAVEPOINT s, SELECT x, ROLLBACK TO s, READ | 42703, 7
              SET sluice.tenant = 7, BEGIN, RESET sluice.tenant, ROLLBACK, READ | 7
              SET sluice.tenant = 7, DECLARE c CURSOR WITH HOLD FOR READ, SET sluice.tenant = 8, FETCH c | 42501
              BEGIN, DECLARE c CURSOR FOR READ, SET LOCAL sluice.tenant = 8, FETCH c | 42501
              SET sluice.tenant = 007, READ, TABLE texts | 22023, 007
              SET sluice.tenant = ' 7', READ | 22023
              SET sluice.tenant = '+7', READ | 22023
              SET sluice.tenant = 7.4, TABLE decimals, READ | 22023, 22P02
              TABLE renamed, SET sluice.tenant = 7, TABLE renamed, TABLE countries | 8, 42501, NO
              SET sluice.tenant = 7, SELECT count(*) FROM system.tables | 0
              SET sluice.tenant_id = 7 | 42704
          SELECT set_config('Sluice.Tenant','7',false), READ | 7, 7
          BEGIN, SELECT set_config('sluice.tenant','7',true), READ, COMMIT, READ | 7, 7, 7 8 9
          BEGIN, SELECT set_config('sluice.tenant','7',false), ROLLBACK, READ | 7, 55000
          SELECT set_config('sluice.tenant','7',true) | 25P01
          SELECT set_config('sluice.tenant',NULL,false) | 22023
          SELECT set_config('sluice.tenant','7',false),(READ) | 0A000
          SELECT set_config('sluice.tenant','7',false) WHERE false | 0A000
          SELECT CASE WHEN false THEN set_config('sluice.tenant','7',false) END | 0A000
          SELECT set_config('sluice.tenant',(SELECT '7'),false) | 0A000
          WITH t AS (SELECT set_config('sluice.tenant','7',false)) READ CROSS JOIN t | 0A000
          """)
  void returnsOwnRowsOrError(String script, String expected) throws SQLException {
    List<String> outcomes = new ArrayList<>();
    try (Connection connection = node.openConnection("preferQueryMode=simple")) {
      for (String sql : script.split(", ")) {
        try {
          outcomes.add(runStatement(connection, sql.replace("READ", VISIBLE_TENANTS)));
        } catch (SQLException e) {
          outcomes.add(e.getSQLState());
        }
      }
    }
    outcomes.removeIf(Objects::isNull);
    assertThat(String.join(", ", outcomes)).isEqualTo(expected);
  }

  @Test
  void resetsToStartupTenant() throws SQLException {
    try (Connection connection = node.openConnection("options=-c%20sluice.tenant=7")) {
      for (String reset : List.of("RESET sluice.tenant", "RESET ALL", "DISCARD ALL")) {
        runStatement(connection, "SET sluice.tenant = 8");
        runStatement(connection, reset);
        assertThat(runStatement(connection, VISIBLE_TENANTS)).as(reset).isEqualTo("7");
      }
    }
  }

  @Test
  void refusesEmptyAndConflictingStartupTenants() {
    assertThatThrownBy(() -> node.openConnection("options=-csluice.tenant="))
        .hasMessageContaining("expected a tenant");
    assertThatThrownBy(() -> node.openConnection("options=-csluice.tenant=7%20-cSluice.Tenant=8"))
        .hasMessageContaining("is set to both");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "sluice.tenant": 7 | [["7"]]
          "sluice.tenant": "" | 22023
          "sluice.tenant": null | 08P01
          "sluice.tenant": "07" | 22023
          "sluice.tenant": 7, "SLUICE.TENANT": 8 | 22023
          """)
  void returnsOwnRowsOrErrorOverHttp(String settings, String expected) throws Exception {
    assertThat(postQuery("/v1/query", settings)).contains(expected);
  }

  @Test
  void refusesTenantInUrl() throws Exception {
    assertThat(postQuery("/v1/query?sluice.tenant=7", "")).contains("not in the URL");
  }

  private static String postQuery(String path, String settings) throws Exception {
    String body = "{\"sql\": \"%s\", \"settings\": {%s}}".formatted(VISIBLE_TENANTS, settings);
    URI uri = URI.create("http://127.0.0.1:" + node.getPorts().getHttpPort() + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString(body)).build();
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }
}
