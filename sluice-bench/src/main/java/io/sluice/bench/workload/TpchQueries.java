package io.sluice.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** The 22 TPC-H queries, read from Spark's tests jar and adapted to PostgreSQL's dialect. */
public final class TpchQueries {
  private static final int QUERY_COUNT = 22;

  /** Query 11's fraction is 0.0001 / scale factor, and there are 10,000 suppliers per unit. */
  private static final String PARAMETERS_SQL =
      "SELECT printf('%.10f', 1 / CAST(count(*) AS DOUBLE)) AS fraction FROM supplier";

  private TpchQueries() {}

  /** Returns queries {@code q01} to {@code q22}, all of class heavy. */
  public static WorkloadDefinition loadDefinition() throws IOException {
    List<QueryTemplate> queries = new ArrayList<>();
    for (int number = 1; number <= QUERY_COUNT; number++) {
      String resourceName = "/tpch/q%d.sql".formatted(number);
      try (InputStream input = TpchQueries.class.getResourceAsStream(resourceName)) {
        if (input == null) {
          throw new IOException(
              "Resource %s of the spark-sql tests jar is not on the class path"
                  .formatted(resourceName));
        }
        queries.add(
            new QueryTemplate(
                "q%02d".formatted(number),
                true,
                1,
                TextTemplate.parseText(adaptDialect(new String(input.readAllBytes(), UTF_8)))));
      }
    }
    return new WorkloadDefinition(
        "tpch", List.copyOf(queries), TextTemplate.parseText(PARAMETERS_SQL));
  }

  private static String adaptDialect(String sql) {
    return sql.replaceAll("--.*", "")
        .replaceAll("\\byear\\((\\w+)\\)", "extract(year from $1)")
        .replace("0.0001000000", "${fraction}")
        .strip();
  }
}
