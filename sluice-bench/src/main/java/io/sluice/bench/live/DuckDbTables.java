package io.sluice.bench.live;

import io.sluice.bench.duckdb.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;

/** A temporary copy of DuckDB's sorted tables, into which each new file is inserted. */
public final class DuckDbTables implements LiveTables {
  private final Path file;
  private final DuckDb database;

  public DuckDbTables(Path sortedTablesFile, DuckDb.Limits limits)
      throws IOException, SQLException {
    file =
        Files.copy(
            sortedTablesFile, Path.of(sortedTablesFile + "." + ProcessHandle.current().pid()));
    database = DuckDb.openWritable(file, limits);
  }

  public DuckDb getDatabase() {
    return database;
  }

  @Override
  public void addFiles(List<ArrivalFile> files, TableHistory history) throws SQLException {
    for (ArrivalFile arrival : files) {
      long startNanos = System.nanoTime();
      database.executeScript(
          "INSERT INTO %s FROM read_parquet(%s, hive_partitioning = false)"
              .formatted(arrival.tableName(), DuckDb.quoteLiteral(arrival.path().toString())));
      history.recordAddition(List.of(arrival), startNanos);
    }
  }

  @Override
  public void close() throws IOException, SQLException {
    database.close();
    Files.delete(file);
  }
}
