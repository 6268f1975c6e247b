package io.sluice.server.logic;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** CSV, compression and the {@code traceparent} header. */
class HttpFormatsTest {
  @AutoClose private static LogicTestNode node;

  @AutoClose
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    node = new LogicTestNode(directory);
  }

  @Test
  void quotesCsvLikeCopy() throws Exception {
    HttpResponse<byte[]> response =
        sendQuery(
            Map.of(
                "sql", "SELECT $1 AS \"a,b\", $2 AS c, '' AS d, NULL AS e",
                "format", "csv",
                "parameters", List.of(1, "a,\"b\"\n")),
            "");
    assertThat(response.headers().firstValue("Content-Type")).hasValue("text/csv; charset=utf-8");
    assertThat(new String(response.body(), UTF_8))
        .isEqualTo("\"a,b\",c,d,e\n1,\"a,\"\"b\"\"\n\",\"\",\n");
  }

  @Test
  void refusesCsvWithoutChunks() throws IOException {
    String body = "{\"sql\": \"SELECT 1\", \"format\": \"csv\"}";
    try (Socket socket = new Socket("127.0.0.1", node.getHttpPort())) {
      socket
          .getOutputStream()
          .write(
              "POST /v1/query HTTP/1.0\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(body.length(), body)
                  .getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes())
          .asString(UTF_8)
          .contains("0A000", "needs HTTP/1.1")
          .doesNotContain("text/csv");
    }
  }

  @Test
  void sendsCsvHeaderWithoutRows() throws Exception {
    assertThat(sendQuery(Map.of("sql", "SELECT 1 AS n LIMIT 0", "format", "csv"), "").body())
        .asString(UTF_8)
        .isEqualTo("n\n");
  }

  @Test
  void endsFailedCsvWithStatusOrWithoutLastChunk() throws Exception {
    String sql = "SELECT 1 / (n - %d) FROM generate_series(1, 5000000) n";
    assertThat(sendQuery(Map.of("sql", sql.formatted(1), "format", "csv"), "").statusCode())
        .isEqualTo(422);
    assertThatThrownBy(() -> sendQuery(Map.of("sql", sql.formatted(5000000), "format", "csv"), ""))
        .isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "arrow"})
  void compressesWithoutChangingContent(String format) throws Exception {
    // The second result has a chunk that is too large to be compressed.
    Map<String, List<String>> statements =
        Map.of(
            "SELECT * FROM generate_series(1, 50000)",
            List.of(),
            "SELECT $1",
            List.of("x".repeat(300_000)));
    for (var statement : statements.entrySet()) {
      String sql = statement.getKey();
      List<String> parameters = statement.getValue();
      byte[] expected =
          sendQuery(Map.of("sql", sql, "parameters", parameters, "format", format), "").body();
      HttpResponse<byte[]> response =
          sendQuery(
              Map.of("sql", sql, "parameters", parameters, "format", format, "compression", "gzip"),
              "");
      assertThat(response.headers().firstValue("Content-Encoding")).hasValue("gzip");
      byte[] actual = new GZIPInputStream(new ByteArrayInputStream(response.body())).readAllBytes();
      assertThat(removeQueryId(actual)).isEqualTo(removeQueryId(expected));
      assertThat(response.body().length < expected.length * 0.6).isEqualTo(parameters.isEmpty());
    }
  }

  @Test
  void refusesUnknownCompression() throws Exception {
    HttpResponse<byte[]> response = sendQuery(Map.of("sql", "SELECT 1", "compression", "br"), "");
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).asString(UTF_8).contains("compression");
  }

  @Test
  void passesOnlyValidTraceparentToSession() throws Exception {
    String valid = "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01";
    for (String header : List.of(valid, "invalid")) {
      assertThat(sendQuery(Map.of("sql", "SHOW sluice.traceparent"), header).body())
          .asString(UTF_8)
          .contains("[[\"" + (header.equals(valid) ? valid : "") + "\"]]");
    }
  }

  private static String removeQueryId(byte[] body) {
    return new String(body, ISO_8859_1).replaceFirst("\"query_id\":\"\\w+\"", "");
  }

  private HttpResponse<byte[]> sendQuery(Map<String, ?> body, String traceparent) throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + node.getHttpPort() + "/v1/query"))
            .header("traceparent", traceparent)
            .POST(HttpRequest.BodyPublishers.ofString(JsonMapper.shared().writeValueAsString(body)))
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }
}
