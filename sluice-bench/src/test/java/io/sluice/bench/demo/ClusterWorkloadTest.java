package io.sluice.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.BenchMain;
import io.sluice.bench.client.ClientSettings;
import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.Target;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.oracle.Oracle;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.workload.QueryTemplate;
import io.sluice.bench.workload.TpchQueries;
import io.sluice.bench.workload.Workload;
import io.sluice.bench.workload.WorkloadDefinition;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs whole workloads on real processes, against DuckDB and against one single-threaded node. */
@Tag("slow")
class ClusterWorkloadTest {
  private static final DuckDb.Limits LIMITS = new DuckDb.Limits(2, "1GB", "1GB");

  @TempDir private Path directory;

  @Test
  void answersDashboardQueries() throws Exception {
    Path workloadDirectory = Path.of(System.getProperty("sluice.home"), "workloads", "dashboard");
    verifyWorkload(WorkloadDefinition.readDirectory(workloadDirectory), "--rows=300000");
  }

  @Test
  void answersTpchQueries() throws Exception {
    verifyWorkload(TpchQueries.loadDefinition(), "--scale-factor=0.02");
  }

  private void verifyWorkload(WorkloadDefinition definition, String sizeOption) throws Exception {
    Path data = directory.resolve("data");
    assertThat(
            BenchMain.executeCommand(
                "bench",
                "generate",
                "--workload=" + definition.name(),
                sizeOption,
                "--output=" + data))
        .isZero();
    Workload workload = Workload.bindDefinition(definition, data, 1, LIMITS);
    SoftAssertions softly = new SoftAssertions();
    try (DuckDb database = DuckDb.openParquetViews(data, LIMITS);
        ManagedCluster reference = startCluster("reference", "--workers=0", "--threads=1");
        // Few rows per partition make the planner distribute the larger queries at this size.
        ManagedCluster cluster =
            startCluster("cluster", "--workers=3", "--rows-per-partition=20000");
        QueryClient single = createClient(reference.getJdbcUrl(), 0);
        QueryClient planned = createClient(cluster.getJdbcUrl(), 0);
        QueryClient forced = createClient(cluster.getJdbcUrl(), 64);
        QueryClient http = createClient(cluster.getHttpUrl(), 3)) {
      Oracle oracle = new Oracle(database);
      Map<String, QueryClient> clients = Map.of("planned", planned, "forced", forced, "http", http);
      for (QueryTemplate query : workload.queries()) {
        String sql = workload.createRequest(query, 0).renderSql();
        softly
            .assertThatCode(() -> verifyQuery(sql, oracle, single, clients))
            .as(query.name())
            .doesNotThrowAnyException();
      }
    }
    softly.assertAll();
  }

  private static void verifyQuery(
      String sql, Oracle oracle, QueryClient reference, Map<String, QueryClient> clients)
      throws SQLException {
    QueryResult expected = reference.executeQuery(sql, Integer.MAX_VALUE);
    assertThat(oracle.computeExpected(sql, Integer.MAX_VALUE).findDifference(expected)).isNull();
    for (var client : clients.entrySet()) {
      QueryResult actual = client.getValue().executeQuery(sql, Integer.MAX_VALUE);
      assertThat(oracle.computeExpected(sql, Integer.MAX_VALUE).findDifference(actual))
          .as(client.getKey())
          .isNull();
      assertThat(actual.checksum()).as(client.getKey()).isEqualTo(expected.checksum());
    }
  }

  private ManagedCluster startCluster(String name, String workerOption, String otherOption)
      throws Exception {
    return ManagedCluster.startCluster(
        directory.resolve(name),
        "--data=" + directory.resolve("data"),
        "--memory=512MB",
        "--threads=2",
        workerOption,
        otherOption);
  }

  private static QueryClient createClient(String url, int partitionCount) {
    Map<String, String> settings =
        Map.of("sluice.partition_count", Integer.toString(partitionCount));
    var clientSettings =
        new ClientSettings(
            ClientSettings.DEFAULT_USER,
            settings,
            Duration.ofMinutes(2),
            0,
            true,
            Credentials.NONE);
    return new Target(List.of(url), null, clientSettings).createClient(0, null);
  }
}
