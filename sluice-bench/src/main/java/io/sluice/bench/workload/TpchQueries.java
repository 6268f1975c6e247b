package io.sluice.bench.workload;

import java.io.IOException;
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
      queries.add(SparkQueries.readQuery("tpch", number, "", TpchQueries::adaptDialect));
    }
    return new WorkloadDefinition(
        "tpch", List.copyOf(queries), TextTemplate.parseText(PARAMETERS_SQL));
  }

  private static String adaptDialect(String sql) {
    return sql.replaceAll("\\byear\\((\\w+)\\)", "extract(year from $1)")
        .replace("0.0001000000", "${fraction}");
  }
}
