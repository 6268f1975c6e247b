package io.sluice.bench.fleet;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Writes the tables of fleet/tables.sql to the bucket {@code data} of a gateway. Each of several
 * processes writes its share of the files.
 *
 * <pre>
 * GeneratorMain TABLES_SQL HOST:PORT SEED ROW_COUNT share PROCESS_INDEX PROCESS_COUNT
 * GeneratorMain TABLES_SQL HOST:PORT SEED ROW_COUNT arrivals ROWS_PER_SECOND FIRST_SECOND END_SECOND
 * </pre>
 */
public final class GeneratorMain {
  private static final int WEEK_COUNT = 13;
  private static final long FILE_ROW_COUNT = 8_000_000;

  /** The events of one session lie in one file. */
  private static final int SESSION_ROW_COUNT = 8;

  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");

  private final Map<String, String> templates = new HashMap<>();
  private final Map<String, Long> values = new HashMap<>();
  private final String gatewayAddress;
  private final long rowCount;
  private final Statement statement;

  private GeneratorMain(String[] arguments, Statement statement) throws IOException, SQLException {
    this.gatewayAddress = arguments[1];
    this.rowCount = Long.parseLong(arguments[3]);
    this.statement = statement;
    for (String section : Files.readString(Path.of(arguments[0])).split("(?m)^-- (?=[a-z]+$)")) {
      String[] lines = section.split("\n", 2);
      templates.put(lines[0], lines[1]);
    }
    values.putAll(Map.of("seed", Long.parseLong(arguments[2]), "row_count", rowCount));
    statement.execute(
        "SET memory_limit = '4GB'; SET threads = %d; %s"
            .formatted(Runtime.getRuntime().availableProcessors(), renderTemplate("macros")));
  }

  public static void main(String[] arguments)
      throws IOException, SQLException, InterruptedException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      GeneratorMain generator = new GeneratorMain(arguments, statement);
      if (arguments[4].equals("share")) {
        generator.writeShare(Long.parseLong(arguments[5]), Long.parseLong(arguments[6]));
      } else {
        generator.writeArrivals(
            Long.parseLong(arguments[5]),
            Long.parseLong(arguments[6]),
            Long.parseLong(arguments[7]));
      }
    }
  }

  private void writeShare(long processIndex, long processCount) throws IOException, SQLException {
    long sliceCount = Math.ceilDiv(rowCount, WEEK_COUNT * FILE_ROW_COUNT);
    long fileCount = WEEK_COUNT * sliceCount;
    long fileRowCount = rowCount / fileCount / SESSION_ROW_COUNT * SESSION_ROW_COUNT;
    values.putAll(Map.of("slice_count", sliceCount, "file_row_count", fileRowCount));
    for (long fileIndex = processIndex; fileIndex < fileCount; fileIndex += processCount) {
      long week = fileIndex % WEEK_COUNT;
      long sliceIndex = fileIndex / WEEK_COUNT;
      values.putAll(
          Map.of("week", week, "slice_index", sliceIndex, "first_row", fileIndex * fileRowCount));
      writeObject("events", "week_%02d_%05d_of_%d".formatted(week, sliceIndex, sliceCount));
    }
    values.putAll(Map.of("slice_index", processIndex, "slice_count", processCount));
    for (String table : List.of("orders", "users")) {
      writeObject(table, "part_%05d_of_%d".formatted(processIndex, processCount));
    }
    if (processIndex == 0) {
      writeObject("tenants", "part_00000_of_1");
      writeObject("campaigns", "part_00000_of_1");
    }
  }

  private void writeArrivals(long rowsPerSecond, long firstSecond, long endSecond)
      throws IOException, SQLException, InterruptedException {
    Instant startTime = Instant.now();
    values.put("file_row_count", rowsPerSecond);
    for (long second = firstSecond; second < endSecond; second++) {
      Thread.sleep(Duration.between(Instant.now(), startTime.plusSeconds(second - firstSecond)));
      values.putAll(Map.of("second", second, "first_row", rowCount + second * rowsPerSecond));
      writeObject("arrivals", "events", "arrival_%06d_00000_of_1".formatted(second));
    }
  }

  private void writeObject(String table, String name) throws IOException, SQLException {
    writeObject(table, table, name);
  }

  private void writeObject(String templateName, String table, String name)
      throws IOException, SQLException {
    Path file = Files.createTempFile("generated", ".parquet");
    try {
      statement.execute(
          "COPY (%s) TO '%s' (FORMAT parquet, COMPRESSION zstd)"
              .formatted(renderTemplate(templateName), file));
      String path = "/data/%s/%s.parquet".formatted(table, name);
      HttpURLConnection request = HttpCalls.openRequest(gatewayAddress, path, "PUT");
      request.setDoOutput(true);
      request.setFixedLengthStreamingMode(Files.size(file));
      try (OutputStream output = request.getOutputStream()) {
        Files.copy(file, output);
      }
      var _ = HttpCalls.readText(request);
      System.out.println(Instant.now() + " " + path + " " + Files.size(file));
    } finally {
      Files.delete(file);
    }
  }

  private String renderTemplate(String name) {
    return PLACEHOLDER
        .matcher(requireNonNull(templates.get(name), name))
        .replaceAll(match -> requireNonNull(values.get(match.group(1)), match.group()).toString());
  }
}
