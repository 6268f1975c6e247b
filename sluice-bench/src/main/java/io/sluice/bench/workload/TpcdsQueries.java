package io.sluice.bench.workload;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The 99 TPC-DS queries, read from Spark's tests jar and adapted to PostgreSQL's dialect. */
public final class TpcdsQueries {
  private static final int QUERY_COUNT = 99;
  private static final Set<Integer> TWO_PART_QUERIES = Set.of(14, 23, 24, 39);
  private static final Pattern HIERARCHY_ALIAS =
      Pattern.compile("(grouping\\(\\w+\\) \\+ grouping\\(\\w+\\)) AS lochierarchy");

  private TpcdsQueries() {}

  /**
   * Returns queries {@code q01} to {@code q99}; four of them have parts {@code a} and {@code b}.
   */
  public static WorkloadDefinition loadDefinition() throws IOException {
    List<QueryTemplate> queries = new ArrayList<>();
    for (int number = 1; number <= QUERY_COUNT; number++) {
      for (String variant : TWO_PART_QUERIES.contains(number) ? List.of("a", "b") : List.of("")) {
        queries.add(SparkQueries.readQuery("tpcds", number, variant, TpcdsQueries::adaptDialect));
      }
    }
    return new WorkloadDefinition(
        "tpcds", List.copyOf(queries), TextTemplate.parseText("SELECT 1 AS unused"));
  }

  private static String adaptDialect(String sparkSql) {
    String sql =
        sparkSql
            .replace('`', '"')
            .replaceAll("(?i)interval (\\d+) days?", "INTERVAL '$1 days'")
            .replace(") at,", ") \"at\",")
            .replace("c_last_review_date", "c_last_review_date_sk");
    // PostgreSQL does not resolve an output column's name inside an ORDER BY expression.
    Matcher alias = HIERARCHY_ALIAS.matcher(sql);
    return alias.find() ? sql.replace("WHEN lochierarchy", "WHEN " + alias.group(1)) : sql;
  }
}
