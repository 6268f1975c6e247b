package io.sluice.bench.history;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.workload.TextTemplate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;

/** A workload's {@code long_query.sql}, whose time is proportional to {@code stepCount}. */
public record LongQuery(Path workloadDirectory, long stepCount) {
  /** The query is timed at a size that takes at least this share of its duration. */
  private static final int CALIBRATION_DIVISOR = 30;

  /** Sizes the query to take {@code duration} under the present load. */
  public static LongQuery calibrateQuery(
      QueryClient client, Path workloadDirectory, Duration duration)
      throws IOException, SQLException {
    long stepCount = 1;
    long elapsedNanos;
    do {
      stepCount *= 2;
      // The faster of two runs excludes cold caches and compilation.
      var query = new LongQuery(workloadDirectory, stepCount);
      long firstNanos = query.measureNanos(client);
      elapsedNanos = Math.min(firstNanos, query.measureNanos(client));
    } while (elapsedNanos < duration.toNanos() / CALIBRATION_DIVISOR);
    return new LongQuery(
        workloadDirectory, Math.ceilDiv(stepCount * duration.toNanos(), elapsedNanos));
  }

  public long measureNanos(QueryClient client) throws IOException, SQLException {
    String sql = renderSql();
    long startNanos = System.nanoTime();
    client.executeQuery(sql, 0);
    return System.nanoTime() - startNanos;
  }

  String renderSql() throws IOException {
    return renderFile("long_query.sql");
  }

  String renderExpectedSql() throws IOException {
    return renderFile("long_query_expected.sql");
  }

  private String renderFile(String fileName) throws IOException {
    return TextTemplate.parseText(Files.readString(workloadDirectory.resolve(fileName)))
        .renderText(Map.of("step_count", stepCount));
  }
}
