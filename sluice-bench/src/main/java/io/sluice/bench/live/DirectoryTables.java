package io.sluice.bench.live;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.process.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Directories of Parquet files. A new file gets a random name in its date partition. */
public final class DirectoryTables implements LiveTables {
  private final Path dataDirectory;

  /** Also removes the files that an interrupted run has left. */
  public DirectoryTables(Path dataDirectory) throws IOException {
    this.dataDirectory = dataDirectory;
    close();
  }

  @Override
  public void addFiles(List<ArrivalFile> files, TableHistory history) throws IOException {
    for (ArrivalFile file : files) {
      Path partition =
          Files.createDirectories(
              dataDirectory.resolve(file.tableName()).resolve(file.partitionName()));
      Path hiddenFile = Files.copy(file.path(), partition.resolve(".partial"));
      long startNanos = System.nanoTime();
      Files.move(
          hiddenFile,
          partition.resolve(UUID.randomUUID() + ".parquet"),
          StandardCopyOption.ATOMIC_MOVE);
      history.recordAddition(List.of(file), startNanos);
    }
  }

  /** Returns the size of the tables' Parquet files. */
  public long measureBytes() throws IOException {
    long byteCount = 0;
    for (Path table : DuckDb.listTableDirectories(dataDirectory)) {
      for (Path file : FileTrees.listParquetFiles(table)) {
        byteCount += Files.size(file);
      }
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    for (Path table : DuckDb.listTableDirectories(dataDirectory)) {
      try (Stream<Path> paths = Files.walk(table)) {
        for (Path path : paths.toList().reversed()) {
          if (table.relativize(path).toString().startsWith(Arrivals.PARTITION_PREFIX)) {
            Files.delete(path);
          }
        }
      }
    }
  }
}
