package io.sluice.bench.history;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.oracle.ExpectedResult;
import io.sluice.bench.oracle.Oracle;
import io.sluice.bench.result.JdbcRows;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import io.sluice.bench.workload.QueryTemplate;
import io.sluice.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Computes references before any fault, so that the oracle takes no cores from the cluster. */
public record References(DuckDb database) {
  /**
   * Runs the light or the heavy queries on the cluster, and confirms each result with DuckDB. Each
   * reference is repeated by its query's weight.
   */
  public List<Reference> confirmQueries(
      Supplier<QueryClient> clients, Workload workload, boolean heavy, int bindingCount)
      throws InterruptedException, ExecutionException {
    List<Callable<List<Reference>>> tasks = new ArrayList<>();
    for (QueryTemplate query : workload.queries()) {
      if (query.heavy() == heavy) {
        tasks.add(() -> confirmQuery(clients, workload, query, bindingCount));
      }
    }
    List<Reference> references = new ArrayList<>();
    int threadCount = heavy ? 1 : Runtime.getRuntime().availableProcessors();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<List<Reference>> task : executor.invokeAll(tasks)) {
        references.addAll(task.get());
      }
    }
    return references;
  }

  /**
   * Sizes the workload's {@code long_query.sql} to take {@code duration} under the present load.
   * DuckDB computes its result from the equivalent {@code long_query_expected.sql}.
   */
  public Reference calibrateLongQuery(QueryClient client, Path workloadDirectory, Duration duration)
      throws IOException, SQLException {
    LongQuery query = LongQuery.calibrateQuery(client, workloadDirectory, duration);
    try (Connection connection = database.openPostgresCompatibleConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query.renderExpectedSql())) {
      ResultBuilder builder = new ResultBuilder(0);
      JdbcRows.convertValues(rows, builder);
      QueryResult result = builder.buildResult(rows.getMetaData().getColumnCount(), null, false);
      return new Reference("long_query#" + query.stepCount(), query.renderSql(), true, result);
    }
  }

  private List<Reference> confirmQuery(
      Supplier<QueryClient> clients, Workload workload, QueryTemplate query, int bindingCount)
      throws SQLException {
    List<Reference> references = new ArrayList<>();
    try (QueryClient client = clients.get()) {
      for (int index = 0; index < Math.min(bindingCount, workload.bindings().size()); index++) {
        String sql = workload.createRequest(query, index).renderSql();
        QueryResult result = client.executeQuery(sql, Integer.MAX_VALUE);
        ExpectedResult expected = new Oracle(database).computeExpected(sql, Integer.MAX_VALUE);
        if (expected.findDifference(result) instanceof String difference) {
          throw new SQLException(
              "%s differs from DuckDB before any fault: %s".formatted(query.name(), difference));
        }
        Reference reference =
            new Reference(
                query.name() + "#" + index, sql, expected.isOrdered(), result.replaceRows(null));
        references.addAll(Collections.nCopies(query.weight(), reference));
      }
    }
    return references;
  }
}
