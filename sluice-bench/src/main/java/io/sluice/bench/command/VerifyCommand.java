package io.sluice.bench.command;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.Target;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.oracle.ExpectedResult;
import io.sluice.bench.oracle.Oracle;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.workload.QueryTemplate;
import io.sluice.bench.workload.Request;
import io.sluice.bench.workload.Workload;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs each query alone and compares its result with DuckDB's on the Parquet files. */
@Command(name = "verify", description = "Compares each query's result with DuckDB's.")
final class VerifyCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-22s %-9s %10s %10s %9s  %s";

  @Mixin final TargetOptions options = new TargetOptions();

  @Option(
      names = "--bindings",
      description = "Bindings per query. Times, row counts and checksums are summed over them.")
  int bindingCount = 1;

  @Option(
      names = "--repeat",
      description = "Executions per binding, on each engine. The best time counts.")
  int repeatCount = 1;

  @Override
  public Integer call() throws Exception {
    if (bindingCount < 1 || repeatCount < 1) {
      throw new IllegalArgumentException(
          "--bindings=%d and --repeat=%d must be at least 1".formatted(bindingCount, repeatCount));
    }
    Workload workload = options.loadWorkload();
    int matchCount = 0;
    try (Target target = options.openTarget();
        QueryClient client = target.createClient(0, null);
        DuckDb database =
            DuckDb.openParquetViews(options.dataDirectory, options.duckDb.createLimits())) {
      var oracle = new Oracle(database);
      IO.println(
          ROW_FORMAT.formatted("query", "status", "best ms", "duckdb ms", "rows", "checksum"));
      for (QueryTemplate query : workload.queries()) {
        matchCount += verifyQuery(workload, query, client, oracle) ? 1 : 0;
      }
    }
    IO.println("%d of %d queries match".formatted(matchCount, workload.queries().size()));
    return matchCount == workload.queries().size() ? 0 : 1;
  }

  private boolean verifyQuery(
      Workload workload, QueryTemplate query, QueryClient client, Oracle oracle) {
    long targetNanos = 0;
    long oracleNanos = 0;
    long rowCount = 0;
    long checksum = 0;
    for (int index = 0; index < Math.min(bindingCount, workload.bindings().size()); index++) {
      Request request = workload.createRequest(query, index);
      long bestTargetNanos = Long.MAX_VALUE;
      long bestOracleNanos = Long.MAX_VALUE;
      QueryResult firstResult = null;
      for (int repetition = 0; repetition < repeatCount; repetition++) {
        try {
          String sql = request.renderSql();
          client.openSession();
          long startNanos = System.nanoTime();
          QueryResult result = client.executeQuery(sql, Integer.MAX_VALUE);
          bestTargetNanos = Math.min(bestTargetNanos, System.nanoTime() - startNanos);
          ExpectedResult expected = oracle.computeExpected(sql, Integer.MAX_VALUE);
          bestOracleNanos = Math.min(bestOracleNanos, expected.getElapsedNanos());
          String difference = expected.findDifference(result);
          if (firstResult == null) {
            firstResult = result;
            rowCount += result.rowCount();
            checksum += result.checksum();
          } else if (difference == null
              && result.hasEndMarker()
              && result.checksum() != firstResult.checksum()) {
            difference =
                "checksum=%016x, but %016x in the first execution"
                    .formatted(result.checksum(), firstResult.checksum());
          }
          if (difference != null) {
            printFailure(request, "MISMATCH", difference);
            return false;
          }
        } catch (SQLException exception) {
          printFailure(
              request,
              "ERROR",
              "sqlstate=%s %s".formatted(exception.getSQLState(), exception.getMessage()));
          return false;
        }
      }
      targetNanos += bestTargetNanos;
      oracleNanos += bestOracleNanos;
    }
    IO.println(
        ROW_FORMAT.formatted(
            query.name(),
            "match",
            "%.2f".formatted(targetNanos / 1e6),
            "%.2f".formatted(oracleNanos / 1e6),
            rowCount,
            "%016x".formatted(checksum)));
    return true;
  }

  private static void printFailure(Request request, String status, String detail) {
    IO.println(
        "%-22s %-9s %s%n    binding=%s"
            .formatted(request.query().name(), status, detail, request.binding()));
  }
}
