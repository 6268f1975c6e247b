package io.sluice.bench.live;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.workload.TextTemplate;
import io.sluice.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The files that arrive during a run. They are generated in advance from the workload's {@code
 * live/} directory, and kept for later runs in a hidden directory beside the tables.
 *
 * @param startTime the event time of the run's start
 */
public record Arrivals(LocalDateTime startTime, Map<Integer, List<ArrivalFile>> filesBySecond) {
  static final String PARTITION_PREFIX = "arrival_day=";

  private static final String SECOND_PREFIX = "arrival_second=";
  private static final int SECONDS_PER_STATEMENT = 30;

  /** Generates the files of the first {@code secondCount} seconds, unless they exist. */
  public static Arrivals generateFiles(
      Path workloadDirectory,
      Path dataDirectory,
      long seed,
      int rowsPerSecond,
      int secondCount,
      DuckDb.Limits limits)
      throws IOException, SQLException {
    Map<String, Object> values =
        new HashMap<>(Map.of("seed", seed, "rows_per_second", rowsPerSecond));
    String setupSql = renderFile(workloadDirectory.resolve("live/setup.sql"), values);
    Map<String, String> setup = Workload.queryBindings(setupSql, dataDirectory, limits).getFirst();
    values.putAll(setup);
    Path stagingDirectory =
        Files.createDirectories(
            dataDirectory.resolve("_arrivals_%d_%d".formatted(seed, rowsPerSecond)));

    List<ArrivalFile> files = new ArrayList<>();
    try (DuckDb database = DuckDb.openInMemory(limits)) {
      database.executeScript(readMacros(workloadDirectory).renderText(values));
      for (Path table : DuckDb.listTableDirectories(dataDirectory)) {
        String tableName = table.getFileName().toString();
        Path queryFile = workloadDirectory.resolve("live/" + tableName + ".sql");
        if (!Files.exists(queryFile)) {
          continue;
        }
        for (int second = 0; second < secondCount; second += SECONDS_PER_STATEMENT) {
          Path directory = stagingDirectory.resolve(tableName + "_" + second);
          if (!Files.exists(directory)) {
            values.put("first_second", second);
            values.put("end_second", second + SECONDS_PER_STATEMENT);
            writeFiles(database, renderFile(queryFile, values), directory);
          }
          files.addAll(listFiles(tableName, directory));
        }
      }
    }
    return new Arrivals(
        LocalDateTime.parse(
            Objects.requireNonNull(setup.get("start_time"), "start_time"),
            PresentRequests.TIMESTAMP_FORMAT),
        files.stream().collect(groupingBy(ArrivalFile::second)));
  }

  public List<ArrivalFile> getFiles(int second) {
    return filesBySecond.getOrDefault(second, List.of());
  }

  private static String renderFile(Path file, Map<String, Object> values) throws IOException {
    return TextTemplate.parseText(Files.readString(file)).renderText(values);
  }

  private static TextTemplate readMacros(Path workloadDirectory) throws IOException {
    return TextTemplate.parseText(
        Files.readAllLines(workloadDirectory.resolve("generate.sql")).stream()
            .filter(line -> line.startsWith("CREATE OR REPLACE MACRO"))
            .collect(joining("\n")));
  }

  private static void writeFiles(DuckDb database, String query, Path directory)
      throws IOException, SQLException {
    Path partialDirectory = Path.of(directory + "." + ProcessHandle.current().pid());
    database.executeScript(
        """
        SET partitioned_write_max_open_files = 1000;
        COPY (%s) TO %s (FORMAT parquet, COMPRESSION zstd, PARTITION_BY (arrival_second, arrival_day))
        """
            .formatted(query, DuckDb.quoteLiteral(partialDirectory.toString())));
    Files.move(partialDirectory, directory);
  }

  private static List<ArrivalFile> listFiles(String tableName, Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(Files::isRegularFile)
          .sorted()
          .map(path -> {
            Path relativePath = directory.relativize(path);
            String second = relativePath.getName(0).toString().substring(SECOND_PREFIX.length());
            return new ArrivalFile(
                tableName, Integer.parseInt(second), relativePath.getName(1).toString(), path);
          })
          .toList();
    }
  }
}
