package io.sluice.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.UnaryOperator;

/** Reads the texts of TPC queries from Spark's tests jar. */
final class SparkQueries {
  private SparkQueries() {}

  /** Returns a query of class heavy; {@code variant} is a suffix such as {@code a}, or empty. */
  static QueryTemplate readQuery(
      String directory, int number, String variant, UnaryOperator<String> dialectAdapter)
      throws IOException {
    String resourceName = "/%s/q%d%s.sql".formatted(directory, number, variant);
    try (InputStream input = SparkQueries.class.getResourceAsStream(resourceName)) {
      if (input == null) {
        throw new IOException(
            "Resource %s of the spark-sql tests jar is not on the class path"
                .formatted(resourceName));
      }
      String sql = new String(input.readAllBytes(), UTF_8).replaceAll("--.*", "").strip();
      return new QueryTemplate(
          "q%02d%s".formatted(number, variant),
          true,
          1,
          TextTemplate.parseText(dialectAdapter.apply(sql)));
    }
  }
}
