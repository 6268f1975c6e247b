package io.sluice.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.server.cli.SluiceMain;
import io.sluice.server.launcher.NodeDefinition;
import io.sluice.server.security.SecurityDirectory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two coordinators and two workers as processes, with TLS and tenant-bound users. */
@Timeout(120)
class SecureClusterTest {
  private static final String PASSWORD = "test password";
  private static final String ENDLESS_QUERY =
      "SELECT count(*) FROM events a, events b, events c WHERE a.amount + b.amount < c.amount";

  @TempDir private static Path directory;
  private static ManagedCluster cluster;
  private static String applicationOrigin;

  @BeforeAll
  static void startCluster() throws Exception {
    try (DuckDb database = DuckDb.openInMemory(new DuckDb.Limits(1, "1GB", "1GB"))) {
      writeTable(
          database,
          "events",
          "SELECT i % 3 AS tenant_id, i AS amount, if(i % 2 = 0, 'DE', 'US') AS country FROM range(30000) t(i)");
      writeTable(database, "regions", "SELECT 'north' AS name");
      writeTable(database, "invoices", "SELECT 'secret' AS name");
    }
    String password =
        "--password-file=" + Files.writeString(directory.resolve("password"), PASSWORD);
    String security = "--security-directory=" + directory.resolve("security");
    runCommand("security", "init", security);
    runCommand("security", "set-user", "sluice", security, password);
    runCommand("security", "set-user", "first", "--tenant=1", security, password);
    runCommand("security", "set-user", "second", "--tenant=2", security, password);
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      applicationOrigin = "http://127.0.0.1:" + socket.getLocalPort();
    }
    cluster =
        ManagedCluster.startCluster(
            directory.resolve("state"),
            security,
            "--data=" + directory.resolve("data"),
            "--shared-tables=regions",
            "--token-keys=" + Files.writeString(directory.resolve("keys.json"), "{\"keys\": []}"),
            "--token-issuer=application",
            "--token-audience=sluice",
            "--allowed-origins=" + applicationOrigin,
            "--coordinators=2",
            "--workers=2",
            "--threads=1",
            "--memory=256MB",
            "--query-log");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void showsBoundUserOnlyItsTenant() throws SQLException {
    String sql =
        "SELECT count(*) FROM events WHERE tenant_id = 2 OR amount < (SELECT count(*) FROM events)";
    try (Connection service = openConnection(0, "sluice");
        Connection first = openConnection(0, "first")) {
      assertThat(queryValues(service, sql)).containsExactly("30000");
      assertThat(queryValues(first, sql)).containsExactly("3333");
      assertThat(queryValues(first, "SELECT name FROM regions")).containsExactly("north");
      assertThat(queryValues(first, "SELECT DISTINCT tenant FROM system.queries"))
          .containsExactly("1");
      assertThat(
              queryValues(
                  first,
                  "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'"))
          .containsExactlyInAnyOrder("events", "regions");
      assertThatThrownBy(() -> queryValues(first, "EXPLAIN SELECT * FROM invoices"))
          .hasMessageContaining("does not exist");
    }
  }

  @Test
  void signsInToConsole() throws Exception {
    RealClients.runBrowserScript(
        cluster,
        "console-sign-in.js",
        Stream.of("https://127.0.0.1:" + getCoordinator(0).httpPort(), "first", PASSWORD));
  }

  @Test
  void signsInWithTokens() throws Exception {
    RealClients.runBrowserScript(
        cluster,
        "embedded-dashboard.js",
        Stream.of(
            "https://127.0.0.1:" + getCoordinator(0).httpPort(),
            Integer.toString(getCoordinator(0).pgPort()),
            directory.resolve("keys.json").toString(),
            applicationOrigin));
  }

  @Test
  void protectsServiceConnectionFromItsTenant() throws SQLException {
    try (Connection service = openConnection(0, "sluice");
        Connection local = openConnection(0, "first");
        Connection remote = openConnection(1, "first")) {
      service.createStatement().execute("SET sluice.tenant = 1");
      String processId = queryValues(service, "SELECT pg_backend_pid()").getFirst();
      for (Connection bound : List.of(local, remote)) {
        assertThat(queryValues(bound, "SELECT pg_terminate_backend(" + processId + ")"))
            .containsExactly("f");
        assertThat(queryValues(bound, "SELECT pg_cancel_backend(" + processId + ")"))
            .containsExactly("f");
        assertThat(queryValues(bound, "SELECT usename FROM pg_stat_activity"))
            .containsOnly("first");
        assertThat(queryValues(bound, "SELECT user_name FROM system.queries"))
            .containsOnly("first");
      }
      assertThat(queryValues(service, "SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void cancelsThroughOtherCoordinatorOnlyWithinTenant() throws Exception {
    try (Connection owner = openConnection(0, "first");
        Connection observer = openConnection(0, "sluice");
        Connection sameTenant = openConnection(1, "first");
        Connection otherTenant = openConnection(1, "second")) {
      String cancelSql =
          "SELECT pg_cancel_backend(%s)"
              .formatted(queryValues(owner, "SELECT pg_backend_pid()").getFirst());
      FutureTask<String> outcome = startEndlessQuery(owner);
      String queryId = waitUntilRunning(observer);
      assertThat(queryValues(otherTenant, cancelSql)).containsExactly("f");
      assertThat(deleteQuery("second", queryId)).isEqualTo(404);
      // Status 200 shows that the query outlasted the other tenant's requests on the same link.
      assertThat(deleteQuery("first", queryId)).isEqualTo(200);
      assertThat(outcome.get()).isEqualTo("57014");

      outcome = startEndlessQuery(owner);
      String secondQueryId = waitUntilRunning(observer);
      assertThat(queryValues(sameTenant, cancelSql)).containsExactly("t");
      assertThat(outcome.get()).isEqualTo("57014");

      owner.createStatement().execute("SET statement_timeout = 100");
      assertThat(startEndlessQuery(owner).get()).isEqualTo("57014");

      String usageSql = "SELECT sum(live_instance_count) FROM system.nodes WHERE role = 'worker'";
      // The observing query is itself one instance.
      waitUntil(() -> Integer.parseInt(queryValues(observer, usageSql).getFirst()) <= 1);
      Path queryLog = directory.resolve("state/coordinator-1/queries.jsonl");
      waitUntil(() -> Files.readString(queryLog).contains(secondQueryId));
      assertThat(Files.readString(queryLog)).contains("\"tenant\":\"1\"").doesNotContain(PASSWORD);
    }
  }

  @Test
  void refusesNodeOfAnotherAuthority() throws Exception {
    String security = "--security-directory=" + directory.resolve("other-security");
    runCommand("security", "init", security);
    try (ManagedCluster other =
            ManagedCluster.startCluster(
                directory.resolve("other-state"),
                security,
                "--data=" + directory.resolve("data"),
                "--coordinators=0",
                "--workers=1",
                "--memory=128MB",
                "--join=127.0.0.1:" + cluster.getFirstCoordinator().internalPort());
        Connection service = openConnection(0, "sluice")) {
      Path log = other.getProcesses().listNodes().getFirst().getLogFile();
      waitUntil(() -> Files.readString(log).contains("SSLHandshakeException"));
      assertThat(queryValues(service, "SELECT node_id FROM system.nodes WHERE role = 'worker'"))
          .containsExactlyInAnyOrder("worker-1", "worker-2");
    }
  }

  private static void writeTable(DuckDb database, String name, String query) throws Exception {
    Path file = Files.createDirectories(directory.resolve("data/" + name)).resolve("part.parquet");
    database.executeScript(
        "COPY (%s) TO %s".formatted(query, DuckDb.quoteLiteral(file.toString())));
  }

  private static void runCommand(String... arguments) {
    assertThat(SluiceMain.createCommandLine(Map.of()).execute(arguments)).isZero();
  }

  private static NodeDefinition getCoordinator(int index) {
    return cluster.getProcesses().listNodes().get(index).getDefinition();
  }

  private static Connection openConnection(int coordinatorIndex, String user) throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/sluice?sslmode=verify-full&sslrootcert=%s"
            .formatted(
                getCoordinator(coordinatorIndex).pgPort(), directory.resolve("security/ca.crt"));
    return DriverManager.getConnection(url, user, PASSWORD);
  }

  private static List<String> queryValues(Connection connection, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }

  /** Returns the SQLSTATE with which the query fails. */
  private static FutureTask<String> startEndlessQuery(Connection connection) {
    FutureTask<String> outcome =
        new FutureTask<>(() -> {
          try {
            return queryValues(connection, ENDLESS_QUERY).toString();
          } catch (SQLException e) {
            return e.getSQLState();
          }
        });
    Thread.ofVirtual().start(outcome);
    return outcome;
  }

  private static String waitUntilRunning(Connection observer) throws Exception {
    String sql = "SELECT query_id FROM system.queries WHERE tenant = '1' AND state = 'running'";
    waitUntil(() -> !queryValues(observer, sql).isEmpty());
    return queryValues(observer, sql).getFirst();
  }

  /** Polls until {@code condition} holds or the test's timeout interrupts it. */
  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  /** Cancels through the second coordinator, and returns the HTTP status. */
  private static int deleteQuery(String user, String queryId) throws Exception {
    var tls = new SecurityDirectory(directory.resolve("security")).createTrustingContext();
    byte[] credentials = (user + ":" + PASSWORD).getBytes(StandardCharsets.UTF_8);
    URI uri =
        URI.create(
            "https://127.0.0.1:%d/v1/query/%s".formatted(getCoordinator(1).httpPort(), queryId));
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials))
            .DELETE()
            .build();
    try (HttpClient client = HttpClient.newBuilder().sslContext(tls).build()) {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
