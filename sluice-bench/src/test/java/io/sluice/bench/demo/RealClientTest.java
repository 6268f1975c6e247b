package io.sluice.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sluice.bench.BenchMain;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs real clients against a cluster of processes. A test is skipped if its client is not
 * installed, unless SLUICE_REQUIRE_CLIENTS is set, as {@code .ci/run} does.
 */
class RealClientTest {
  private static final Path SCRIPT_DIRECTORY =
      Path.of(System.getProperty("sluice.home"), "sluice-bench", "src", "test", "clients");

  /** The interpreter for which Debian's packages install their modules. */
  private static final String PYTHON = "/usr/bin/python3";

  /** The interpreter of the conda-forge environment that {@code .ci/run} creates. */
  private static final Path CONDA_PYTHON =
      Path.of(System.getProperty("sluice.home"), ".sluice", "clients", "bin", "python");

  @TempDir private static Path directory;
  private static ManagedCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    Path data = directory.resolve("data");
    assertThat(BenchMain.executeCommand("bench", "generate", "--rows=100000", "--output=" + data))
        .isZero();
    cluster =
        ManagedCluster.startCluster(
            directory.resolve("state"), "--data=" + data, "--memory=512MB", "--threads=1");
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
                "curl", "-sS", "--noproxy", "*", "-d", body, cluster.getHttpUrl() + "/v1/query"))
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
    runClient(PYTHON, "check_psycopg.py");
  }

  @Test
  void servesSqlAlchemy() throws Exception {
    requirePythonModules("sqlalchemy, psycopg2");
    runClient(PYTHON, "check_sqlalchemy.py");
  }

  @ParameterizedTest
  @ValueSource(strings = {"check_asyncpg.py", "check_django.py", "check_adbc.py"})
  void servesPythonClient(String script) throws Exception {
    requireClient(Files.isExecutable(CONDA_PYTHON), CONDA_PYTHON.toString());
    runClient(CONDA_PYTHON.toString(), script);
  }

  @Test
  void servesNodePostgres() throws Exception {
    requireNodeModules();
    runClient("node", "node-postgres.js");
  }

  @Test
  void servesConsole() throws Exception {
    requireNodeModules();
    Optional<Path> chromium = findProgram("chromium");
    requireClient(chromium.isPresent(), "chromium");
    runClient("node", "console.js", cluster.getHttpUrl(), chromium.orElseThrow().toString());
  }

  @Test
  void restartsKilledWorker() throws Exception {
    NodeProcess worker = cluster.getProcesses().listNodes().getLast();
    ProcessHandle killed = worker.findProcess().orElseThrow();
    killed.destroyForcibly();
    cluster.getProcesses().restartNode(worker.getDefinition().nodeId());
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

  private static void requireClient(boolean isInstalled, String name) {
    if (System.getenv("SLUICE_REQUIRE_CLIENTS") == null) {
      assumeTrue(isInstalled, name + " is not installed");
    }
    assertThat(isInstalled).as("%s is installed", name).isTrue();
  }

  private static void requirePythonModules(String names) throws Exception {
    requireClient(
        Files.isExecutable(Path.of(PYTHON))
            && new ProcessBuilder(PYTHON, "-c", "import " + names).start().waitFor() == 0,
        names);
  }

  private static void requireNodeModules() {
    requireClient(
        findProgram("node").isPresent() && Files.exists(SCRIPT_DIRECTORY.resolve("node_modules")),
        "node with the modules of " + SCRIPT_DIRECTORY);
  }

  private static Optional<Path> findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(":"))
        .map(entry -> Path.of(entry, name))
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Runs a command that must succeed, and returns its output. */
  private static String runClient(String... command) throws Exception {
    Path outputFile = Files.createTempFile(directory, "client", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(SCRIPT_DIRECTORY.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                cluster.getFirstCoordinator().host(),
                "PGPORT",
                Integer.toString(cluster.getFirstCoordinator().pgPort()),
                "PGUSER",
                "sluice",
                "PGDATABASE",
                "sluice"));
    Process process = builder.start();
    try {
      boolean hasSucceeded = process.waitFor(5, TimeUnit.MINUTES) && process.exitValue() == 0;
      String output = Files.readString(outputFile);
      assertThat(hasSucceeded).as("%s succeeds; output:%n%s", List.of(command), output).isTrue();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }
}
