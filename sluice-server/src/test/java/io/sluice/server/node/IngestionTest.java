package io.sluice.server.node;

import static io.sluice.server.cli.CommandResult.runCommand;
import static io.sluice.server.node.TestNode.runStatement;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.server.cli.CommandResult;
import io.sluice.server.config.ByteSize;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

class IngestionTest {
  @TempDir private static Path directory;
  @AutoClose private static TestNode node;
  @AutoClose private static final HttpClient CLIENT = HttpClient.newHttpClient();

  @BeforeAll
  static void startNode() throws Exception {
    TestNode.writeFile(directory, "plain/a.parquet", "SELECT 1 AS id");
    node =
        new TestNode(
            directory,
            options -> {
              options.common.ingests = true;
              options.common.refreshInterval = Duration.ofMinutes(10);
              options.memoryCap = ByteSize.parseSize("256MB");
            });
  }

  @Test
  void commitsConcurrentRequestsTogetherAndEachKeyOnce() throws Exception {
    createTable(directory, "concurrent");
    var replies =
        IntStream.range(0, 100)
            .mapToObj(index ->
                CLIENT.sendAsync(
                    createRequest("concurrent/rows?wait=visible", "{\"id\": " + index / 2 + "}")
                        .header("Idempotency-Key", "key" + index / 2)
                        .build(),
                    HttpResponse.BodyHandlers.ofString()))
            .toList();
    assertThat(replies.stream().map(reply -> reply.join().body()))
        .filteredOn("{\"row_count\":1,\"duplicate\":false}\n"::equals)
        .hasSize(50);
    assertThat(queryValue("SELECT count(*) || ' ' || count(DISTINCT id) FROM concurrent"))
        .isEqualTo("50 50");
    assertThat(directory.resolve("data/concurrent/data").toFile().list()).hasSizeLessThan(25);

    var reused =
        sendRequest(
            createRequest("concurrent/rows", "{\"id\": 99}").header("Idempotency-Key", "\"key0\""));
    assertThat(reused.statusCode()).isEqualTo(422);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          refused/rows       | application/json | {} {"id": "x"} | 400
          refused/rows       | image/png        | {}             | 415
          refused/rows?x=1   | application/json | {}             | 400
          missing/rows       | application/json | {}             | 404
          plain/rows         | application/json | {}             | 404
          ..%2Fdata%2Frefused/rows | application/json | {}       | 404
          other.refused/rows | application/json | {}             | 404
          """)
  void refusesARequestWhole(String path, String type, String body, int expectedStatus)
      throws Exception {
    runCommand("table", "create", "--data", directory + "/data", "refused", "id int");
    var reply = sendRequest(createRequest(path, body).header("Content-Type", type));
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(expectedStatus);
    assertThat(runCommand("table", "show", "--data", directory + "/data", "refused").output())
        .contains("rows: 0");
  }

  @Test
  void refusesBatchesBeyondItsMemoryAndRecovers() throws Exception {
    createTable(directory, "overloaded");
    List<Socket> sockets = new ArrayList<>();
    assertThat(announceBody(sockets, 100_000_000)).contains(" 413 ");
    for (int count = 0; count < 5; count++) {
      assertThat(announceBody(sockets, 5_000_000)).contains(" 100 ");
    }
    sockets.get(1).getOutputStream().write(new byte[4_999_999]);
    sockets.get(2).getOutputStream().write(new byte[4_999_999]);
    waitUntilMemoryMatches("3\\d{7}");
    assertThat(announceBody(sockets, 5_000_000)).contains(" 429 ");
    for (Socket socket : sockets) {
      socket.close();
    }
    waitUntilMemoryIsReleased();
    assertThat(
            sendRequest(createRequest("overloaded/rows", "{}" + " ".repeat(5_000_000)))
                .statusCode())
        .isEqualTo(200);
  }

  @Test
  void copiesRowsThatTheNextQuerySees() throws Exception {
    createTable(directory, "copied");
    try (Connection connection = node.openConnection("options=-csluice.tenant=7")) {
      String sql = "COPY public.copied (id) FROM STDIN (FORMAT csv, IDEMPOTENCY_KEY 'a')";
      assertThat(copyRows(connection, sql, "1\n".repeat(100_000))).isEqualTo(100_000);
      assertThat(runStatement(connection, "SELECT count(*) FROM copied")).isEqualTo("100000");
      assertThat(copyRows(connection, sql, "1\n".repeat(100_000))).isZero();

      assertSqlState(
          "23505",
          () ->
              copyRows(
                  connection, sql.replace("(id)", "(tenant_id)").replace("csv", "text"), "7\n"));
      assertSqlState("42501", () -> copyRows(connection, "COPY copied FROM STDIN", "7\t1\n8\t1\n"));
      assertSqlState("42P01", () -> copyRows(connection, "COPY plain FROM STDIN", "1\n"));
      assertSqlState(
          "54000",
          () -> copyRows(connection, "COPY copied FROM STDIN", "7\t1\n".repeat(3_000_000)));
      CopyIn canceled =
          connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY copied FROM STDIN");
      canceled.writeToCopy("7\t1\n".repeat(500_000).getBytes(US_ASCII), 0, 2_000_000);
      canceled.cancelCopy();
      runStatement(connection, "BEGIN");
      assertSqlState("25001", () -> copyRows(connection, "COPY copied FROM STDIN", "7\t1\n"));
      runStatement(connection, "ROLLBACK; SET default_transaction_read_only = on");
      assertSqlState("25006", () -> copyRows(connection, "COPY copied FROM STDIN", "7\t1\n"));
      assertThat(runStatement(connection, "SELECT count(*) FROM copied")).isEqualTo("100000");
    }
    waitUntilMemoryIsReleased();
  }

  @Test
  void takesAColumnThatWasAddedMeanwhile() throws Exception {
    createTable(directory, "evolving");
    assertThat(sendRequest(createRequest("evolving/rows", "{\"id\": 1}")).statusCode())
        .isEqualTo(200);
    assertThat(
            runCommand(
                    "table",
                    "add-column",
                    "--data",
                    directory + "/data",
                    "evolving",
                    "tags text[], body jsonb")
                .exitStatus())
        .isZero();
    sendRequest(
        createRequest("evolving/rows?wait=visible", "{\"tags\": [\"a\"], \"body\": {\"b\": 2}}"));
    assertThat(queryValue("SELECT count(*) || max(tags[1]) || max(body ->> 'b') FROM evolving"))
        .isEqualTo("2a2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          plain  | id int                 | already exists
          a/b    | id int                 | table name
          fresh  | id                     | expected NAME TYPE
          fresh  | id int, ID text        | declared twice
          fresh  | id intger              | does not exist
          fresh  | id numeric             | without (precision, scale)
          fresh  | name varchar(10)       | no length
          fresh  | tenant_id real         | the tenant column
          """)
  void refusesABadDeclaration(String name, String columns, String expected) {
    CommandResult result =
        runCommand("table", "create", "--data", directory + "/data", name, columns);
    assertThat(result.exitStatus()).isOne();
    assertThat(result.errorOutput()).contains(expected);
  }

  @Test
  void writesOnlyForUsersWithTheRight(@TempDir Path other) throws Exception {
    String security = "--security-directory=" + other.resolve("secrets");
    String password = "--password-file=" + Files.writeString(other.resolve("password"), "secret");
    runCommand("security", "init", security);
    runCommand("security", "set-user", "reader", security, password);
    runCommand("security", "set-user", "acme", "--tenant=7", "--may-ingest", security, password);
    runCommand("security", "set-user", "globex", "--tenant=8", "--may-ingest", security, password);
    createTable(other, "events");
    runCommand("table", "create", "--data", other + "/data", "shared", "id int");
    try (TestNode secure =
        new TestNode(
            other,
            options -> {
              options.common.ingests = true;
              options.common.securityDirectory = other.resolve("secrets");
            })) {
      String url =
          "jdbc:postgresql://127.0.0.1:%d/sluice?sslmode=require"
              .formatted(secure.getPorts().getPgPort());
      String sql = "COPY events (id) FROM STDIN (IDEMPOTENCY_KEY 'same')";
      try (Connection reader = DriverManager.getConnection(url, "reader", "secret");
          Connection acme = DriverManager.getConnection(url, "acme", "secret");
          Connection globex = DriverManager.getConnection(url, "globex", "secret")) {
        assertSqlState("42501", () -> copyRows(reader, sql, "1\n"));
        assertSqlState("42501", () -> copyRows(acme, "COPY events FROM STDIN", "8\t1\n"));
        assertSqlState("42P01", () -> copyRows(acme, "COPY shared FROM STDIN", "1\n"));
        assertThat(copyRows(acme, sql, "1\n") + copyRows(globex, sql, "1\n")).isEqualTo(2);
        assertThat(
                runStatement(reader, "SELECT array_agg(tenant_id ORDER BY tenant_id) FROM events"))
            .isEqualTo("{7,8}");
      }
    }
  }

  private static void createTable(Path root, String name) {
    CommandResult result =
        runCommand("table", "create", "--data", root + "/data", name, "tenant_id int, id bigint");
    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
  }

  private static URI createUri(String path) {
    return URI.create("http://127.0.0.1:" + node.getPorts().getHttpPort() + path);
  }

  private static HttpRequest.Builder createRequest(String path, String body) {
    return HttpRequest.newBuilder(createUri("/v1/tables/" + path))
        .version(HttpClient.Version.HTTP_1_1)
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  /** Sends only the headers of a request, and returns the first line of the answer. */
  private static String announceBody(List<Socket> sockets, int byteCount) throws IOException {
    Socket socket = new Socket("127.0.0.1", node.getPorts().getHttpPort());
    sockets.add(socket);
    socket
        .getOutputStream()
        .write(
            "POST /v1/tables/overloaded/rows HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
                .formatted(byteCount)
                .getBytes(US_ASCII));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII)).readLine();
  }

  /** The cache of metadata files and the indexes of keys keep a little over 1 MB. */
  private static void waitUntilMemoryIsReleased() throws Exception {
    waitUntilMemoryMatches("1[01]\\d{5}");
  }

  private static void waitUntilMemoryMatches(String pattern) throws Exception {
    while (!sendRequest(HttpRequest.newBuilder(createUri("/metrics")))
        .body()
        .matches("(?s).*\nsluice_ingest_memory_bytes " + pattern + "\n.*")) {
      Thread.sleep(20);
    }
  }

  private static String queryValue(String sql) throws SQLException {
    try (Connection connection = node.openConnection("")) {
      return runStatement(connection, sql);
    }
  }

  private static long copyRows(Connection connection, String sql, String data) throws Exception {
    return connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(data));
  }

  private static void assertSqlState(String expected, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(expected));
  }
}
