package io.sluice.bench.workload;

import io.sluice.bench.duckdb.DuckDb;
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
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * One Parquet file of a generated table, whose rows pass through a staging table in DuckDB.
 *
 * @param stagingColumns the column definitions of the staging table
 * @param selectList the file's columns, as expressions over the staging table
 */
record StagedFile(
    String tableName,
    int fileIndex,
    List<String> stagingColumns,
    List<String> selectList,
    RowSource rows) {
  private static final String STAGING_MEMORY_LIMIT = "1GB";

  @FunctionalInterface
  interface RowSource {
    void appendRows(DuckDBAppender appender) throws SQLException;
  }

  /** Writes {@code files} in parallel. */
  static void writeFiles(List<StagedFile> files, DuckDb.Limits limits, Path outputDirectory)
      throws InterruptedException, ExecutionException {
    // Each task has its own database, because appenders of one database block each other.
    var fileLimits = new DuckDb.Limits(1, STAGING_MEMORY_LIMIT, limits.temporarySizeLimit());
    List<Callable<Path>> tasks = new ArrayList<>();
    files.forEach(file -> tasks.add(() -> file.writeFile(fileLimits, outputDirectory)));
    try (ExecutorService executor = Executors.newFixedThreadPool(limits.threadCount())) {
      for (Future<Path> task : executor.invokeAll(tasks)) {
        task.get();
      }
    }
  }

  private Path writeFile(DuckDb.Limits limits, Path outputDirectory)
      throws IOException, SQLException {
    Path file =
        Files.createDirectories(outputDirectory.resolve(tableName))
            .resolve("part_%04d.parquet".formatted(fileIndex));
    try (DuckDb database = DuckDb.openInMemory(limits)) {
      database.executeScript(
          "CREATE TABLE staging (%s)".formatted(String.join(", ", stagingColumns)));
      try (DuckDBConnection connection = database.openConnection();
          DuckDBAppender appender = connection.createAppender("staging")) {
        rows.appendRows(appender);
      }
      database.executeScript(
          "COPY (SELECT %s FROM staging) TO %s (FORMAT parquet, COMPRESSION zstd)"
              .formatted(String.join(", ", selectList), DuckDb.quoteLiteral(file.toString())));
    }
    return file;
  }
}
