package io.sluice.bench.demo;

import static io.sluice.bench.demo.RealClients.CONDA_PYTHON;
import static io.sluice.bench.demo.RealClients.PYTHON;
import static io.sluice.bench.demo.RealClients.findProgram;
import static io.sluice.bench.demo.RealClients.requireClient;
import static io.sluice.bench.demo.RealClients.requireNodeModules;
import static io.sluice.bench.demo.RealClients.requirePythonModules;
import static io.sluice.bench.demo.RealClients.runBrowserScript;
import static io.sluice.bench.demo.RealClients.runClient;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.BenchMain;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs real clients against a cluster of processes. */
@Tag("slow")
class RealClientTest {
  @TempDir private static Path directory;
  private static ManagedCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    Path data = directory.resolve("data");
    assertThat(BenchMain.executeCommand("bench", "generate", "--rows=100000", "--output=" + data))
        .isZero();
    cluster =
        ManagedCluster.startCluster(
            directory.resolve("state"),
            "--data=" + data,
            "--coordinators=2",
            "--workers=2",
            "--memory=512MB",
            "--threads=1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void servesPsql() throws Exception {
    requireClient(findProgram("psql").isPresent(), "psql");
    String output =
        runClient(
            cluster,
            "psql",
            "--no-psqlrc",
            "--set=ON_ERROR_STOP=1",
            "--command=\\dt",
            "--command=\\d events",
            "--command=SELECT count(*) > 0 AS has_rows FROM events");
    assertThat(output)
        .containsPattern("public +\\| events +\\| table")
        .containsPattern("event_time +\\| timestamp without time zone")
        .containsPattern("NOTICE: +end of result: query_id=\\w+ row_count=1 checksum=\\w{16}");
  }

  @Test
  void servesCurl() throws Exception {
    requireClient(findProgram("curl").isPresent(), "curl");
    String body = "{\"sql\": \"SELECT $1 + 1 AS answer\", \"parameters\": [41]}";
    assertThat(
            runClient(
                cluster,
                "curl",
                "-sS",
                "--noproxy",
                "*",
                "-d",
                body,
                cluster.getHttpUrl() + "/v1/query"))
        .contains("\"rows\":[[42]]", "{\"type\":\"end\",\"row_count\":1,");
  }

  @Test
  void servesJdbcMetadata() throws Exception {
    try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl(), "sluice", "")) {
      var metadata = connection.getMetaData();
      assertThat(readColumn(metadata.getTables(null, "public", "%", null), "TABLE_NAME"))
          .contains("events");
      assertThat(readColumn(metadata.getColumns(null, null, "events", "event_time"), "TYPE_NAME"))
          .containsExactly("timestamp");
      assertThat(readColumn(metadata.getSchemas(), "TABLE_SCHEM")).contains("public");
      assertThat(readColumn(metadata.getPrimaryKeys(null, null, "events"), "PK_NAME")).isEmpty();
    }
  }

  @Test
  void servesPsycopg() throws Exception {
    requirePythonModules("psycopg");
    runClient(cluster, PYTHON, "check_psycopg.py");
  }

  @Test
  void servesSqlAlchemy() throws Exception {
    requirePythonModules("sqlalchemy, psycopg2");
    runClient(cluster, PYTHON, "check_sqlalchemy.py");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "check_asyncpg.py",
        "check_django.py",
        "check_adbc.py",
        "check_npgsql_statements.py"
      })
  void servesPythonClient(String script) throws Exception {
    requireClient(Files.isExecutable(CONDA_PYTHON), CONDA_PYTHON.toString());
    runClient(cluster, CONDA_PYTHON.toString(), script);
  }

  @Test
  void readsFilesAsTheirWritersDo(@TempDir Path writerDirectory) throws Exception {
    Path python = Path.of(System.getProperty("sluice.home"), ".sluice/writers/bin/python");
    requireClient(Files.isExecutable(python), python.toString());
    String data = Files.createDirectory(writerDirectory.resolve("data")).toString();
    try (ManagedCluster readers =
        ManagedCluster.startCluster(
            writerDirectory.resolve("state"),
            "--data=" + data,
            "--workers=1",
            "--memory=512MB",
            "--threads=1",
            "--iceberg-guess-version=true",
            "--refresh-interval=200ms")) {
      runClient(readers, python.toString(), "check_writers.py", data);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"node-postgres.js", "typeorm.js", "sequelize.js", "drizzle.js", "cube.js"})
  void servesNodeClient(String script) throws Exception {
    requireNodeModules();
    runClient(cluster, "node", script);
  }

  @Test
  void servesSuperset() throws Exception {
    Path python = Path.of(System.getProperty("sluice.home"), ".sluice/superset/bin/python");
    requireClient(Files.isExecutable(python), python.toString());
    runClient(cluster, python.toString(), "check_superset.py");
  }

  @Test
  void servesOdbc() throws Exception {
    requirePythonModules("pyodbc");
    runClient(cluster, PYTHON, "check_odbc.py");
  }

  @Test
  void servesConsole() throws Exception {
    runBrowserScript(
        cluster,
        "console.js",
        cluster.getProcesses().listNodes().stream()
            .map(NodeProcess::getDefinition)
            .filter(node -> node.role().isCoordinator())
            .map(node -> "http://%s:%d".formatted(node.host(), node.httpPort())));
  }

  @Test
  void showsFailuresAndLargeResultsInConsole() throws Exception {
    runBrowserScript(cluster, "console-display.js", Stream.of(cluster.getHttpUrl()));
  }

  @Test
  void explainsSlowQueriesInConsole() throws Exception {
    runBrowserScript(cluster, "console-diagnosis.js", Stream.of(cluster.getHttpUrl()));
  }

  @Test
  void showsFaultsInConsoleAndRestartsKilledWorker() throws Exception {
    List<NodeProcess> nodes = cluster.getProcesses().listNodes();
    NodeProcess worker = nodes.getLast();
    ProcessHandle killed = worker.findProcess().orElseThrow();
    Stream<String> processIds =
        nodes.stream().map(node -> Long.toString(node.findProcess().orElseThrow().pid()));
    runBrowserScript(
        cluster, "console-faults.js", Stream.concat(Stream.of(cluster.getHttpUrl()), processIds));
    for (NodeProcess node : nodes) {
      if (node.getDefinition().role().isWorker()) {
        cluster.getProcesses().restartNode(node.getDefinition().nodeId());
      }
    }
    assertThat(worker.findProcess()).isPresent().get().isNotEqualTo(killed);
    try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl(), "sluice", "")) {
      String sql = "SELECT count(*) > 0 AS has_rows FROM events";
      assertThat(readColumn(connection.createStatement().executeQuery(sql), "has_rows"))
          .containsExactly("t");
    }
  }

  private static List<String> readColumn(ResultSet rows, String name) throws Exception {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(name));
    }
    return values;
  }
}
