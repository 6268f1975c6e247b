package io.sluice.server.http;

import static io.sluice.server.node.TestNode.runStatement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.server.node.TestNode;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The monitoring endpoints of a real node. */
class StatusApiTest {
  @TempDir private static Path directory;
  @AutoClose private static TestNode node;

  @BeforeAll
  static void startNode() throws Exception {
    TestNode.writeFile(
        directory, "events/a.parquet", "SELECT 7 AS tenant_id, range AS id FROM range(1000)");
    TestNode.writeFile(directory, "damaged/a.parquet", "SELECT 1 AS id");
    Files.writeString(directory.resolve("data/damaged/b.parquet"), "PAR1 not a footer PAR1");
    node = new TestNode(directory, _ -> {});
  }

  @Test
  void listsStatementThatFailsWhenPrepared() throws Exception {
    try (Connection connection = node.openConnection("")) {
      assertThatThrownBy(() -> runStatement(connection, "SELECT dropped_column FROM events"));
    }
    JsonNode queries =
        JsonMapper.shared()
            .readTree(fetchPath("/v1/status?state=failed&search=DROPPED").body())
            .get("queries");
    assertThat(queries.findValuesAsString("sqlstate")).containsExactly("42703");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SHOW unknown_setting                    | {}                         | 42704
          SET application_name = refused_name     | {}                         | 0A000
          SELECT 1 AS first_statement; SELECT 2   | {}                         | 42601
          SELECT 1 AS invalid_setting             | {"statement_timeout": "x"} | 22023
          SELEKT syntax_error                     | {}                         | 42601
          """)
  void listsRefusedHttpStatementOnce(String sql, String settings, String expectedSqlState)
      throws Exception {
    String body = "{\"sql\": \"%s\", \"settings\": %s}".formatted(sql, settings);
    assertThat(
            sendRequest(createRequest("/v1/query").POST(HttpRequest.BodyPublishers.ofString(body)))
                .body())
        .contains(expectedSqlState);
    JsonNode queries =
        JsonMapper.shared()
            .readTree(fetchPath("/v1/status?search=" + URLEncoder.encode(sql, UTF_8)).body())
            .get("queries");
    assertThat(queries.findValuesAsString("sqlstate")).containsExactly(expectedSqlState);
  }

  @Test
  void countsCacheLoadsAndHitsOfTenant() throws Exception {
    String scan = "SELECT sum(id * random()) FROM events";
    try (Connection connection = node.openConnection("options=-csluice.tenant=7")) {
      runStatement(connection, scan);
      String loadCount = runStatement(connection, "SELECT cache_load_count FROM system.tenants");
      assertThat(loadCount).isNotEqualTo("0");
      runStatement(connection, scan);
      assertThat(
              runStatement(
                  connection,
                  "SELECT cache_load_count FROM system.tenants WHERE cache_hit_count > 0"))
          .isEqualTo(loadCount);
    }
  }

  @Test
  void reportsTableErrors() throws Exception {
    assertThat(fetchPath("/v1/status").body()).contains("\"table_errors\":{\"damaged\":");
    assertThat(fetchPath("/metrics").body())
        .contains(
            "sluice_table_unreadable_files{table=\"damaged\"} 1\n",
            "sluice_table_has_error{table=\"events\"} 0\n");
  }

  @Test
  void escapesTenantInMetrics() throws Exception {
    try (Connection connection = node.openConnection("")) {
      runStatement(connection, "SET sluice.tenant = 'a\"\\\n'; SELECT 1");
    }
    assertThat(fetchPath("/metrics").body())
        .contains("sluice_tenant_queries_total{tenant=\"a\\\"\\\\\\n\"} 1\n")
        .containsOnlyOnce("# TYPE sluice_tenant_queries_total counter");
  }

  @ParameterizedTest
  @ValueSource(strings = {"state=slow", "limit=1001", "min_elapsed_millis=-1", "tennant=7"})
  void refusesInvalidFilter(String parameter) throws Exception {
    HttpResponse<String> response = fetchPath("/v1/status?" + parameter);
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains(parameter.substring(0, parameter.indexOf('=')));
  }

  private static HttpResponse<String> fetchPath(String path) throws Exception {
    return sendRequest(createRequest(path));
  }

  private static HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(
        URI.create("http://127.0.0.1:" + node.getPorts().getHttpPort() + path));
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
