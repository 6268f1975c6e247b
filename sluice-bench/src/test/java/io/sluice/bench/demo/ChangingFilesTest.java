package io.sluice.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.client.ClientSettings;
import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.NodeApi;
import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.Target;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.oracle.Oracle;
import io.sluice.bench.result.QueryResult;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Adds and deletes files in arrival order below real workers, which share their decoding. */
class ChangingFilesTest {
  private static final DuckDb.Limits LIMITS = new DuckDb.Limits(1, "512MB", "512MB");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int FILE_ROW_COUNT = 300_000;

  @TempDir private Path directory;

  @Test
  void readsFilesAboutOnceAndLoadsNewOnesAhead() throws Exception {
    Path first = writeFile(0);
    try (DuckDb database = DuckDb.openParquetViews(directory.resolve("data"), LIMITS);
        ManagedCluster cluster =
            ManagedCluster.startCluster(
                directory.resolve("cluster"),
                "--data=" + directory.resolve("data"),
                "--workers=6",
                "--threads=1",
                "--memory=192MB",
                "--refresh-interval=200ms",
                "--java-options=-XX:TieredStopAtLevel=1");
        QueryClient client = createClient(cluster)) {
      Oracle oracle = new Oracle(database);
      verifyTenants(client, oracle);
      long firstReadBytes = countReadBytes(cluster);
      assertThat(firstReadBytes)
          .as("bytes that six workers read")
          .isLessThan(4 * Files.size(first));

      long addedBytes = Files.size(writeFile(1));
      waitUntil(() -> countReadBytes(cluster) > firstReadBytes + addedBytes);
      waitUntil(() -> countRows(client) == 2 * FILE_ROW_COUNT);
      verifyTenants(client, oracle);

      Files.delete(first);
      waitUntil(() -> countRows(client) == FILE_ROW_COUNT);
      writeFile(2);
      cluster.getProcesses().listNodes().getLast().findProcess().orElseThrow().destroyForcibly();
      waitUntil(() -> countRows(client) == 2 * FILE_ROW_COUNT);
      verifyTenants(client, oracle);
    }
  }

  private Path writeFile(int fileIndex) throws Exception {
    Path table = Files.createDirectories(directory.resolve("data/events"));
    Path hidden = table.resolve("_partial");
    try (DuckDb database = DuckDb.openInMemory(LIMITS)) {
      database.executeScript(
          """
          COPY (SELECT floor(pow(500, hash(i) %% 1000 / 1000))::INTEGER AS tenant_id,
                       TIMESTAMP '2026-01-01' + to_seconds(i) AS event_time, 'page-' || hash(i + 1) %% 9000 AS page
                FROM range(%d, %d) t(i)) TO %s (FORMAT parquet, ROW_GROUP_SIZE 32768)
          """
              .formatted(
                  fileIndex * FILE_ROW_COUNT,
                  (fileIndex + 1) * FILE_ROW_COUNT,
                  DuckDb.quoteLiteral(hidden.toString())));
    }
    return Files.move(hidden, table.resolve(fileIndex + ".parquet"));
  }

  private static void verifyTenants(QueryClient client, Oracle oracle) throws SQLException {
    for (int tenant = 1; tenant < 500; tenant += 17) {
      String sql =
          "SELECT page, count(*), max(event_time) FROM events WHERE tenant_id = %d GROUP BY 1 ORDER BY 1"
              .formatted(tenant);
      QueryResult actual = client.executeQuery(sql, Integer.MAX_VALUE);
      assertThat(oracle.computeExpected(sql, Integer.MAX_VALUE).findDifference(actual)).isNull();
    }
  }

  /** Returns the table's row count, or -1 while its snapshot names a deleted file. */
  private static long countRows(QueryClient client) {
    try {
      return client.executeQuery("SELECT 1 FROM events", 0).rowCount();
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).isEqualTo("58P01");
      return -1;
    }
  }

  private static long countReadBytes(ManagedCluster cluster) throws IOException {
    double byteCount = 0;
    for (NodeProcess node : cluster.getProcesses().listNodes()) {
      URI uri = URI.create("http://127.0.0.1:" + node.getDefinition().httpPort());
      byteCount +=
          new NodeApi(uri, Credentials.NONE).sumMetrics(Set.of("sluice_storage_read_bytes_total"));
    }
    return (long) byteCount;
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos).as("time past the timeout").isNegative();
      Thread.sleep(100);
    }
  }

  private static QueryClient createClient(ManagedCluster cluster) {
    var settings =
        new ClientSettings(
            ClientSettings.DEFAULT_USER, Map.of(), TIMEOUT, 0, true, Credentials.NONE);
    return new Target(List.of(cluster.getJdbcUrl()), null, settings).createClient(0, null);
  }
}
