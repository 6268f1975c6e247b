package io.sluice.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.fuzz.FuzzData;
import io.sluice.bench.fuzz.Fuzzer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run of the random-query check, on two workers and against DuckDB and PostgreSQL. */
@Tag("slow")
class RandomQueryTest {
  private static final DuckDb.Limits LIMITS = new DuckDb.Limits(1, "1GB", "1GB");
  private static final int QUERY_COUNT = 400;

  @TempDir private Path directory;

  @Test
  void matchesOraclesWithEveryPlan() throws Exception {
    Path data = directory.resolve("data");
    FuzzData.writeTables(data, 1, LIMITS);
    List<String> reports = Collections.synchronizedList(new ArrayList<>());
    try (TestPostgres postgres = TestPostgres.startIfInstalled();
        ManagedCluster cluster =
            ManagedCluster.startCluster(
                directory.resolve("state"),
                "--data=" + data,
                "--workers=2",
                "--memory=512MB",
                "--threads=2")) {
      Fuzzer fuzzer =
          new Fuzzer(
              cluster.getJdbcUrl(),
              data,
              postgres == null ? null : postgres.getJdbcUrl(),
              List.of(0, 1, 3, 64),
              true,
              2,
              LIMITS);
      Fuzzer.Summary summary = fuzzer.checkQueries(1, QUERY_COUNT, reports::add);
      assertThat(summary.getMismatchCount()).as(String.join("\n", reports)).isZero();
      assertThat(reports).hasSizeLessThan(QUERY_COUNT / 50);
      assertThat(summary.counts().getOrDefault("rejected", 0)).isLessThan(QUERY_COUNT / 20);

      RealClients.requireClient(postgres != null, "PostgreSQL in SLUICE_POSTGRES_BIN");
      reports.clear();
      summary = fuzzer.checkExactStatements(1, QUERY_COUNT, reports::add);
      assertThat(reports).isEmpty();
      assertThat(summary.counts().getOrDefault("rejected", 0)).isBetween(1, QUERY_COUNT / 5);
    }
  }
}
