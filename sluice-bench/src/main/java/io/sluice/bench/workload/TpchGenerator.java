package io.sluice.bench.workload;

import io.sluice.bench.duckdb.DuckDb;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** Generates the TPC-H tables in parallel, one Parquet file per task. */
public final class TpchGenerator {
  private static final String STAGING_MEMORY_LIMIT = "1GB";

  private TpchGenerator() {}

  public static void generateTables(DuckDb.Limits limits, double scaleFactor, Path outputDirectory)
      throws InterruptedException, ExecutionException {
    // Each task has its own database, because appenders of one database block each other.
    var fileLimits = new DuckDb.Limits(1, STAGING_MEMORY_LIMIT, limits.temporarySizeLimit());
    List<Callable<Path>> tasks = new ArrayList<>();
    for (TpchTable<?> table : TpchTable.getTables()) {
      int fileCount =
          switch (table.getTableName()) {
            case "nation", "region", "supplier" -> 1;
            case "lineitem" -> (int) Math.ceil(scaleFactor * 2);
            default -> (int) Math.ceil(scaleFactor / 2);
          };
      for (int index = 0; index < fileCount; index++) {
        int fileIndex = index;
        tasks.add(
            () -> writeFile(fileLimits, table, scaleFactor, fileIndex, fileCount, outputDirectory));
      }
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(limits.threadCount())) {
      for (Future<Path> task : executor.invokeAll(tasks)) {
        task.get();
      }
    }
  }

  private static <E extends TpchEntity> Path writeFile(
      DuckDb.Limits limits,
      TpchTable<E> table,
      double scaleFactor,
      int fileIndex,
      int fileCount,
      Path outputDirectory)
      throws IOException, SQLException {
    Path file =
        Files.createDirectories(outputDirectory.resolve(table.getTableName()))
            .resolve("part_%04d.parquet".formatted(fileIndex));
    try (DuckDb database = DuckDb.openInMemory(limits)) {
      database.executeScript(
          "CREATE TABLE staging (%s)"
              .formatted(
                  table.getColumns().stream()
                      .map(TpchGenerator::formatColumn)
                      .collect(Collectors.joining(", "))));
      appendRows(
          database,
          table.getColumns(),
          table.createGenerator(scaleFactor, fileIndex + 1, fileCount));
      database.executeScript(
          "COPY staging TO %s (FORMAT parquet, COMPRESSION zstd)"
              .formatted(DuckDb.quoteLiteral(file.toString())));
    }
    return file;
  }

  private static <E extends TpchEntity> void appendRows(
      DuckDb database, List<TpchColumn<E>> columns, Iterable<E> rows) throws SQLException {
    try (DuckDBConnection connection = database.openConnection();
        DuckDBAppender appender = connection.createAppender("staging")) {
      for (E row : rows) {
        appender.beginRow();
        for (TpchColumn<E> column : columns) {
          switch (column.getType().getBase()) {
            case IDENTIFIER -> appender.append(column.getIdentifier(row));
            case INTEGER -> appender.append(column.getInteger(row));
            case DATE -> appender.appendEpochDays(column.getDate(row));
            case DOUBLE -> appender.appendDecimal(Math.round(column.getDouble(row) * 100));
            case VARCHAR -> appender.append(column.getString(row));
          }
        }
        appender.endRow();
      }
    }
  }

  private static String formatColumn(TpchColumn<?> column) {
    return column.getColumnName()
        + switch (column.getType().getBase()) {
          case IDENTIFIER -> " BIGINT";
          case INTEGER -> " INTEGER";
          case DATE -> " DATE";
          case DOUBLE -> " DECIMAL(15, 2)";
          case VARCHAR -> " VARCHAR";
        };
  }
}
