package io.sluice.bench.command;

import io.sluice.bench.duckdb.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Copies a workload's tables into the layout that a streaming writer leaves. */
@Command(name = "rewrite", description = "Copies tables, with their rows in arrival order.")
@SuppressWarnings("NullAway.Init") // picocli assigns the required options.
final class RewriteCommand implements Callable<Integer> {
  @Mixin final DuckDbOptions duckDb = new DuckDbOptions();

  @Option(names = "--data", required = true, description = "The directory of the tables.")
  Path dataDirectory;

  @Option(names = "--output", required = true, description = "A new directory.")
  Path outputDirectory;

  @Option(names = "--file-rows", description = "Rows in each file.")
  long fileRowCount = 4_000_000;

  @Override
  public Integer call() throws Exception {
    if (fileRowCount < 1) {
      throw new IllegalArgumentException(
          "--file-rows=%d must be at least 1".formatted(fileRowCount));
    }
    Files.createDirectory(outputDirectory);
    try (DuckDb database = DuckDb.openParquetViews(dataDirectory, duckDb.createLimits());
        Connection connection = database.openConnection();
        Statement statement = connection.createStatement()) {
      for (Map.Entry<String, String> table : listSortOrders(statement).entrySet()) {
        rewriteTable(statement, table.getKey(), table.getValue());
      }
    }
    IO.println("Rewrote %s in %s".formatted(dataDirectory, outputDirectory));
    return 0;
  }

  /** Returns each table's ORDER BY clause: its first timestamp column, if it has one. */
  private static Map<String, String> listSortOrders(Statement statement) throws SQLException {
    Map<String, String> sortOrders = new TreeMap<>();
    try (ResultSet tables =
        statement.executeQuery(
            """
            SELECT table_name, coalesce('ORDER BY ' || min(ordinal_position) FILTER (data_type LIKE 'TIMESTAMP%'), '')
            FROM information_schema.columns GROUP BY table_name
            """)) {
      while (tables.next()) {
        sortOrders.put(tables.getString(1), tables.getString(2));
      }
    }
    return sortOrders;
  }

  private void rewriteTable(Statement statement, String name, String sortOrder)
      throws IOException, SQLException {
    Path directory = Files.createDirectory(outputDirectory.resolve(name));
    long rowCount;
    statement.execute(
        "CREATE OR REPLACE TEMP TABLE sorted_rows AS FROM query_table(%s) %s"
            .formatted(DuckDb.quoteLiteral(name), sortOrder));
    try (ResultSet count = statement.executeQuery("SELECT count(*) FROM sorted_rows")) {
      count.next();
      rowCount = count.getLong(1);
    }
    for (long firstRow = 0; firstRow == 0 || firstRow < rowCount; firstRow += fileRowCount) {
      Path file = directory.resolve("part_%06d.parquet".formatted(firstRow / fileRowCount));
      statement.execute(
          "COPY (FROM sorted_rows WHERE rowid >= %d AND rowid < %d) TO %s (FORMAT parquet, COMPRESSION zstd)"
              .formatted(firstRow, firstRow + fileRowCount, DuckDb.quoteLiteral(file.toString())));
    }
  }
}
