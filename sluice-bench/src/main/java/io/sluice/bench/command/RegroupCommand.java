package io.sluice.bench.command;

import io.sluice.bench.duckdb.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Copies tables into files with large row groups, as Spark and Hive can write them. */
@Command(name = "regroup", description = "Copies each table into one file with large row groups.")
@SuppressWarnings("NullAway.Init") // picocli assigns the required options.
final class RegroupCommand implements Callable<Integer> {
  @Mixin final DuckDbOptions duckDb = new DuckDbOptions();

  @Option(names = "--data", required = true, description = "Directory of the tables.")
  Path dataDirectory;

  @Option(names = "--output", required = true, description = "Directory of the copies.")
  Path outputDirectory;

  @Option(names = "--row-group-size", description = "Compressed size of a row group, in MB.")
  long rowGroupMebibytes = 512;

  @Override
  public Integer call() throws IOException, SQLException {
    try (DuckDb database = DuckDb.openInMemory(duckDb.createLimits())) {
      for (Path table : DuckDb.listTableDirectories(dataDirectory)) {
        String files = DuckDb.quoteLiteral(table.toAbsolutePath() + "/**/*.parquet");
        Path directory = Files.createDirectories(outputDirectory.resolve(table.getFileName()));
        String file = DuckDb.quoteLiteral(directory.resolve("part_0.parquet").toString());
        long rowCount =
            selectNumber(database, "SELECT count(*) FROM read_parquet(%s)".formatted(files));
        long byteCount =
            selectNumber(
                database,
                "SELECT sum(total_compressed_size) FROM parquet_metadata(%s)".formatted(files));
        database.executeScript(
            "COPY (FROM read_parquet(%s)) TO %s (FORMAT parquet, COMPRESSION zstd, ROW_GROUP_SIZE %d)"
                .formatted(
                    files,
                    file,
                    Math.min(rowCount, (rowGroupMebibytes << 20) * rowCount / byteCount)));
        System.out.printf(
            "%s: the largest row group has %d MB%n",
            table.getFileName(),
            selectNumber(
                    database,
                    "SELECT sum(total_compressed_size) FROM parquet_metadata(%s) GROUP BY row_group_id ORDER BY 1 DESC"
                        .formatted(file))
                >> 20);
      }
    }
    return 0;
  }

  private static long selectNumber(DuckDb database, String sql) throws SQLException {
    try (Connection connection = database.openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getLong(1);
    }
  }
}
