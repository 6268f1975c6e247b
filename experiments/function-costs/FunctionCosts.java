import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Prints Sluice's and DuckDB's nanoseconds a row for the minimum of each expression, on one thread.
 * A dash means that the engine lacks the function.
 *
 * <p>Arguments: the port of a node that serves 1 million rows of workloads/families, that data's
 * directory, and expressions.sql. The class path is that of {@code sluice bench}.
 */
final class FunctionCosts {
  private static final int ROW_COUNT = 1_000_000;
  private static final int MAX_RUN_COUNT = 12;
  private static final long MAX_TOTAL_NANOS = 1_000_000_000;

  public static void main(String[] arguments) throws Exception {
    String url = "jdbc:postgresql://localhost:%s/sluice?user=sluice".formatted(arguments[0]);
    try (Connection node = DriverManager.getConnection(url);
        Connection peer = DriverManager.getConnection("jdbc:duckdb:");
        Statement sluice = node.createStatement();
        Statement duckDb = peer.createStatement()) {
      sluice.execute("SET sluice.partition_count = 1; SET sluice.reuse_partial_results = off");
      duckDb.execute("SET threads = 1; SET integer_division = true");
      duckDb.execute("CREATE TABLE samples AS FROM '%s/samples/*.parquet'".formatted(arguments[1]));
      for (String expression : Files.readAllLines(Path.of(arguments[2]))) {
        String query = "SELECT min(%s) FROM samples WHERE id >= 1".formatted(expression);
        System.out.printf(
            "%s %s %s%n", measureQuery(sluice, query), measureQuery(duckDb, query), expression);
      }
    }
  }

  private static String measureQuery(Statement session, String query) {
    long bestNanos = Long.MAX_VALUE;
    long totalNanos = 0;
    for (int run = 0; run < 2 || (run < MAX_RUN_COUNT && totalNanos < MAX_TOTAL_NANOS); run++) {
      long startNanos = System.nanoTime();
      try (Statement statement = session.getConnection().createStatement()) {
        statement.executeQuery(query).next();
      } catch (SQLException _) {
        return "-";
      }
      long nanos = System.nanoTime() - startNanos;
      bestNanos = Math.min(bestNanos, nanos);
      totalNanos += nanos;
    }
    return Long.toString(Math.round((double) bestNanos / ROW_COUNT));
  }
}
