package io.sluice.bench.live;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.load.Answer;
import io.sluice.bench.result.JdbcRows;
import io.sluice.bench.result.ResultBuilder;
import io.sluice.bench.workload.QueryTemplate;
import io.sluice.bench.workload.Request;
import io.sluice.bench.workload.TextTemplate;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateCheckerTest {
  private static final Duration FRESHNESS_BOUND = Duration.ofHours(1);
  private static final Request REQUEST =
      new Request(
          new QueryTemplate("count", false, 1, TextTemplate.parseText("SELECT count(*) FROM t")),
          0,
          Map.of());

  @Test
  void acceptsOnlyStatesWithinFreshnessBound(@TempDir Path directory) throws SQLException {
    try (DuckDb database = DuckDb.openInMemory(new DuckDb.Limits(1, "256MB", "256MB"))) {
      Path first = directory.resolve("first.parquet");
      Path second = directory.resolve("second.parquet");
      database.executeScript(
          "CREATE TABLE t AS FROM range(3) r(tenant_id); COPY (FROM t LIMIT 2) TO %s; COPY t TO %s"
              .formatted(
                  DuckDb.quoteLiteral(first.toString()), DuckDb.quoteLiteral(second.toString())));
      var history = new TableHistory();
      long startNanos = System.nanoTime();
      // The table has 3, 5, 1 and then 4 rows.
      history.recordAddition(List.of(new ArrivalFile("t", 0, "", first)), startNanos);
      history.recordDeletion("t", "tenant_id < 2", startNanos);
      history.recordAddition(List.of(new ArrivalFile("t", 0, "", second)), startNanos);
      long endNanos = System.nanoTime();
      var checker = new StateChecker(database, history, FRESHNESS_BOUND);

      assertThat(listAcceptedCounts(database, checker, startNanos - 1)).containsExactly(3);
      assertThat(listAcceptedCounts(database, checker, endNanos)).containsExactly(1, 3, 4, 5);
      assertThat(listAcceptedCounts(database, checker, endNanos + 2 * FRESHNESS_BOUND.toNanos()))
          .containsExactly(4);
    }
  }

  private static List<Integer> listAcceptedCounts(DuckDb database, StateChecker checker, long nanos)
      throws SQLException {
    List<Integer> counts = new ArrayList<>();
    for (int count = 0; count < 8; count++) {
      var builder = new ResultBuilder(Integer.MAX_VALUE);
      try (Connection connection = database.openConnection();
          Statement statement = connection.createStatement();
          ResultSet rows = statement.executeQuery("SELECT " + count)) {
        JdbcRows.convertValues(rows, builder);
      }
      var answer = new Answer(REQUEST, builder.buildResult(1, null, false), nanos, nanos);
      if (checker.findDifference(answer) == null) {
        counts.add(count);
      }
    }
    return counts;
  }
}
