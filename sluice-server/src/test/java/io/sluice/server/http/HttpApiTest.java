package io.sluice.server.http;

import static io.sluice.server.node.TestServer.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.server.node.TestServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class HttpApiTest {
  @AutoClose private final TestServer server = new TestServer(_ -> {});

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AfterEach
  void stopClient() {
    client.shutdownNow();
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getHttpPort() + path));
  }

  private HttpRequest.Builder createQuery(String body) {
    return createRequest("/v1/query").POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), BodyHandlers.ofString());
  }

  private Socket sendBytes(byte[] request) throws IOException {
    Socket socket =
        SocketChannel.open(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getHttpPort()))
            .socket();
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(request);
    return socket;
  }

  private static String formatPost(String headers, String body) {
    return "POST /v1/query HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(headers, body.length(), body);
  }

  @Test
  void acceptsHeaderOfTheLargestToken() throws Exception {
    HttpRequest.Builder request =
        createQuery("{\"sql\": \"SELECT rows(1)\"}").header("X-Token", "t".repeat(10_000));
    assertThat(sendRequest(request).statusCode()).isEqualTo(200);
  }

  @Test
  void streamsBatchesInSequence() throws Exception {
    List<JsonNode> lines =
        sendRequest(createQuery("{\"sql\": \"SELECT rows(50000)\"}"))
            .body()
            .lines()
            .map(JsonMapper.shared()::readTree)
            .toList();
    assertThat(lines.getFirst().get("columns").toString())
        .isEqualTo("[{\"name\":\"n\",\"type\":\"bigint\"}]");
    int rowCount = 0;
    for (int index = 1; index < lines.size() - 1; index++) {
      assertThat(lines.get(index).get("sequence").asInt()).isEqualTo(index - 1);
      for (JsonNode row : lines.get(index).get("rows")) {
        assertThat(row.get(0).asInt()).isEqualTo(rowCount++);
      }
    }
    assertThat(lines.getLast().get("row_count").asInt()).isEqualTo(rowCount).isEqualTo(50_000);
  }

  @Test
  void bindsParametersAndSettings() throws Exception {
    String body =
        """
        {"sql": "SELECT echo $1 $2 $3 $4 $5", "settings": {"sluice.tenant": 7},
         "parameters": [5, 1.50, true, "2026-01-02T03:04:05", null]}\
        """;
    assertThat(sendRequest(createQuery(body)).body())
        .contains("\"rows\":[[5,\"1.50\",true,\"2026-01-02 03:04:05\",null]]");
    assertThat(server.service.getLastRequest().session().tenant()).isEqualTo("7");
    sendRequest(createQuery("{\"sql\": \"SELECT rows(1)\"}"));
    assertThat(server.service.getLastRequest().session().tenant()).isNull();
  }

  @Test
  void bindsNumbersBeyondTheRangeOfDecimals() throws Exception {
    String body = "{\"sql\": \"SELECT echo $1 $2\", \"parameters\": [1e100, -1e-100]}";
    assertThat(sendRequest(createQuery(body)).body())
        .contains("[[\"1%s\",\"-0.%s1\"]]".formatted("0".repeat(100), "0".repeat(99)));
  }

  @Test
  void endsFailedStatementsWithErrorLine() throws Exception {
    for (String parameters : List.of("[]", "[\"text\"]")) {
      HttpResponse<String> response =
          sendRequest(
              createQuery("{\"sql\": \"SELECT unknown\", \"parameters\": " + parameters + "}"));
      assertThat(response.statusCode()).isEqualTo(200);
      assertThat(response.body())
          .isEqualTo(
              """
              {"type":"error","sqlstate":"42601","message":"syntax error","retryable":false,\
              "position":8}
              """);
    }
    assertThat(sendRequest(createQuery("{\"sql\": \"SELECT corrupt\"}")).body())
        .contains("XX001")
        .doesNotContain("\"end\"");
  }

  @Test
  void refusesMalformedRequests() throws Exception {
    for (String body : List.of("", "[]", "{\"sql\": 1}", "{\"sql\": \"\", \"setings\": {}}")) {
      assertThat(sendRequest(createQuery(body)).statusCode()).as(body).isEqualTo(400);
    }
    assertThat(sendRequest(createRequest("/v1/query")).statusCode()).isEqualTo(405);
    assertThat(sendRequest(createRequest("/%2e%2e/x.js")).statusCode()).isEqualTo(404);
    try (Socket socket =
        sendBytes("POST /v1/query HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n".getBytes(UTF_8))) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 413")
          .contains("max-message-size");
    }
  }

  @Test
  void refusesOtherOriginsAndReboundHostNames() throws Exception {
    String body = "{\"sql\": \"SELECT rows(1)\"}";
    assertThat(sendRequest(createQuery(body).header("Origin", "http://page.invalid")).statusCode())
        .isEqualTo(403);
    String headers = "Host: page.invalid\r\nOrigin: http://page.invalid\r\nConnection: close\r\n";
    try (Socket socket = sendBytes(formatPost(headers, body).getBytes(UTF_8))) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 403");
    }
    assertThat(server.service.getStartedCount()).isZero();
    String ownOrigin = "http://127.0.0.1:" + server.getHttpPort();
    assertThat(sendRequest(createQuery(body).header("Origin", ownOrigin)).statusCode())
        .isEqualTo(200);
  }

  @Test
  void cancelsByIdFromSchemaLine() throws Exception {
    Iterator<String> lines =
        client
            .send(createQuery("{\"sql\": \"SELECT wait\"}").build(), BodyHandlers.ofLines())
            .body()
            .iterator();
    String path =
        "/v1/query/" + JsonMapper.shared().readTree(lines.next()).get("query_id").asString();
    assertThat(sendRequest(createRequest(path)).body()).contains("\"state\":\"running\"");
    assertThat(sendRequest(createRequest(path).DELETE()).statusCode()).isEqualTo(200);
    assertThat(lines.next()).contains("57014");
    assertThat(sendRequest(createRequest(path).DELETE()).statusCode()).isEqualTo(404);
  }

  @Test
  void cancelsQueryOnDisconnect() throws Exception {
    try (Socket _ = sendBytes(formatPost("", "{\"sql\": \"SELECT wait\"}").getBytes(UTF_8))) {
      waitUntil(() -> server.service.getRunningCount() == 1);
    }
    waitUntil(() -> server.service.getRunningCount() == 0);
  }

  @Test
  void cancelsQueryOnDisconnectBehindPipelinedRequests() throws Exception {
    ByteBuffer nextRequest = UTF_8.encode(formatPost("", "{\"sql\": \"SELECT rows(1)\"}"));
    try (Socket socket = sendBytes(formatPost("", "{\"sql\": \"SELECT wait\"}").getBytes(UTF_8))) {
      // A close with unread input would reset the connection, which the server notices at once.
      BufferedReader input =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(input.lines().anyMatch(line -> line.contains("schema"))).isTrue();
      SocketChannel channel = socket.getChannel();
      channel.configureBlocking(false);
      while (channel.write(nextRequest) > 0) {
        nextRequest.position(nextRequest.position() % nextRequest.limit());
      }
    }
    waitUntil(() -> server.service.getRunningCount() == 0);
    assertThat(server.service.getStartedCount()).isOne();
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    String requests =
        formatPost("", "{\"sql\": \"SELECT rows(30000)\"}")
            + formatPost("Connection: close\r\n", "{\"sql\": \"SELECT rows(2)\"}");
    try (Socket socket = sendBytes(requests.getBytes(UTF_8))) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("\"row_count\":30000", "HTTP/1.1 200", "\"row_count\":2");
    }
  }

  @Test
  void reportsHealthAndMetrics() throws Exception {
    sendRequest(createQuery("{\"sql\": \"SELECT rows(3)\"}"));
    assertThat(sendRequest(createRequest("/health")).body()).contains("\"ready\":true");
    assertThat(sendRequest(createRequest("/metrics")).body().lines())
        .contains(
            "sluice_running_queries 0",
            "sluice_client_rows_total 3",
            "sluice_client_query_duration_seconds_bucket{le=\"+Inf\"} 1");
  }

  @Test
  void survivesMutatedRequests() throws Exception {
    Random random = new Random(1);
    byte[] original =
        formatPost(
                "Host: localhost\r\nAuthorization: Basic YTpi\r\n",
                """
                {"sql":"SELECT echo $1 $2 $3","parameters":[1e5,"2026-01-01",[]],\
                "settings":{"timezone":"+5","statement_timeout":1}}\
                """)
            .getBytes(UTF_8);
    for (int iteration = 0; iteration < 2000; iteration++) {
      byte[] bytes = original.clone();
      for (int mutation = random.nextInt(3); mutation >= 0; mutation--) {
        bytes[random.nextInt(bytes.length)] =
            random.nextBoolean() ? (byte) random.nextInt() : original[random.nextInt(bytes.length)];
      }
      try (Socket socket = sendBytes(bytes)) {
        socket.shutdownOutput();
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .as("iteration=%d", iteration)
            .doesNotContain("XX000");
      } catch (SocketException _) {
        // The server closed the connection with input unread.
      }
    }
    waitUntil(() -> server.service.getRunningCount() == 0);
  }

  @Test
  void refusesOversizedBodyToClientThatSendsItFirst() throws Exception {
    try (Socket socket = sendBytes(formatPost("", "x".repeat(20_000_000)).getBytes(UTF_8))) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 413");
    }
  }

  @Test
  void refusesBodiesThatExpandBeyondTheMemory() throws Exception {
    String body =
        "{\"sql\": \"SELECT echo $1\", \"parameters\": [[" + "{},".repeat(1_000_000) + "1]]}";
    assertThat(sendRequest(createQuery(body)).body()).contains("53200");
    waitUntil(() -> server.pool.getQueryBytes() == 0);
  }

  @Test
  void refusesExcessQueriesWithStatus429() throws Exception {
    try (TestServer limited = new TestServer(options -> options.common.maxQueryRate = 1)) {
      HttpRequest.Builder request =
          createQuery("{\"sql\": \"SELECT rows(1)\"}")
              .uri(URI.create("http://127.0.0.1:" + limited.getHttpPort() + "/v1/query"));
      HttpResponse<String> response = sendRequest(request);
      while (!response.body().contains("53000")) {
        response = sendRequest(request);
      }
      assertThat(response.statusCode()).isEqualTo(429);
    }
  }
}
