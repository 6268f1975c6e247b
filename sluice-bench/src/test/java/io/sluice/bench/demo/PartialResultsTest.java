package io.sluice.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.BenchMain;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.reuse.ChangingTables;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run of {@code bench reuse} on two workers. */
@Tag("slow")
class PartialResultsTest {
  private static final Pattern REUSED_ROWS = Pattern.compile("reused_rows=(\\d+)");
  private static final String WINDOW = " WHERE f.tenant_id = 1 AND time >= '2026-03-02'";

  @Test
  void reusesStatesWithoutChangingAnswers(@TempDir Path directory) throws Exception {
    Path data = Files.createDirectory(directory.resolve("data"));
    try (ManagedCluster cluster = startCluster(directory.resolve("state"), data);
        Connection connection = DriverManager.getConnection(cluster.getJdbcUrl(), "sluice", "");
        Statement statement = connection.createStatement()) {
      assertThat(
              BenchMain.executeCommand(
                  "bench",
                  "reuse",
                  "--data=" + data,
                  "--url=" + cluster.getJdbcUrl(),
                  "--sequences=300"))
          .isZero();

      String grouped =
          "SELECT kind, count(DISTINCT member_id) FROM facts f" + WINDOW + " GROUP BY 1";
      assertThat(measureReusedRows(statement, grouped)).isGreaterThan(100_000);
      assertThat(
              measureReusedRows(
                  statement,
                  "SELECT plan, sum(score) FROM facts f JOIN members USING (tenant_id, member_id)"
                      + WINDOW
                      + " GROUP BY 1"))
          .isGreaterThan(100_000);
      assertThat(measureReusedRows(statement, "SELECT sum(random()) FROM facts f" + WINDOW))
          .isZero();
      assertThat(
              measureReusedRows(
                  statement, "SELECT DISTINCT member_id FROM accounts WHERE tenant_id = 1"))
          .isZero();
      // Each execution joins other rows, as if the joined table had changed.
      String changingJoin =
          "SELECT plan, sum(amount) FROM facts f JOIN members m USING (tenant_id, member_id)"
              + WINDOW
              + " AND m.write_id %s -<execution> GROUP BY 1";
      assertThat(measureReusedRows(statement, changingJoin.replace("%s", ">")))
          .isGreaterThan(100_000);
      assertThat(measureReusedRows(statement, changingJoin.replace("%s", "+ 1 <")))
          .isGreaterThan(100_000);
      statement.execute("SET sluice.reuse_partial_results = off");
      assertThat(measureReusedRows(statement, grouped)).isZero();
    }
  }

  /** No file of the facts is replaced here: the spans of a masked one have small states. */
  @Test
  void reusesNoStateOfUniqueFacts(@TempDir Path directory) throws Exception {
    Path data = Files.createDirectory(directory.resolve("data"));
    try (DuckDb writer = DuckDb.openInMemory(new DuckDb.Limits(1, "1GB", "1GB"))) {
      var _ = new ChangingTables(data, writer, new SplittableRandom(1));
    }
    try (ManagedCluster cluster = startCluster(directory.resolve("state"), data);
        Connection connection = DriverManager.getConnection(cluster.getJdbcUrl(), "sluice", "");
        Statement statement = connection.createStatement()) {
      // Only cached rows have states, and both columns are loaded in the background.
      String loadingSql = "SELECT max(price), max(page) FROM facts f" + WINDOW;
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
      while (measureReusedRows(statement, loadingSql) <= 100_000) {
        assertThat(deadlineNanos - System.nanoTime())
            .as("time left to load the facts")
            .isPositive();
      }
      assertThat(measureReusedRows(statement, "SELECT DISTINCT price, page FROM facts f" + WINDOW))
          .isZero();
    }
  }

  private static ManagedCluster startCluster(Path stateDirectory, Path data) throws Exception {
    return ManagedCluster.startCluster(
        stateDirectory,
        "--data=" + data,
        "--workers=2",
        "--memory=512MB",
        "--threads=2",
        "--refresh-interval=100ms");
  }

  /** Returns the most rows that one of several executions has reused. */
  private static long measureReusedRows(Statement statement, String sql) throws SQLException {
    long rowCount = -1;
    for (int execution = 0; execution < 20; execution++) {
      try (ResultSet lines =
          statement.executeQuery(
              "EXPLAIN ANALYZE " + sql.replace("<execution>", Integer.toString(execution + 100)))) {
        while (lines.next()) {
          Matcher matcher = REUSED_ROWS.matcher(lines.getString(1));
          if (matcher.find()) {
            rowCount = Math.max(rowCount, Long.parseLong(matcher.group(1)));
          }
        }
      }
    }
    return rowCount;
  }
}
