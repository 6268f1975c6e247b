package io.sluice.cluster.coordinator;

import io.sluice.cluster.placement.CachedQuery;
import io.sluice.columnar.PostgresType;
import java.util.Locale;
import java.util.Map;

/**
 * The estimates of a result in PostgreSQL's units, from which {@code postgres_fdw} plans its joins.
 *
 * @param rowWidth in bytes
 */
record ResultEstimate(double totalCost, long rowCount, int rowWidth) {
  /** PostgreSQL's default {@code cpu_tuple_cost}. */
  private static final double COST_PER_ROW = 0.01;

  private static final int VARIABLE_VALUE_WIDTH = 32;
  private static final long DEFAULT_ROW_COUNT = 1000;

  static ResultEstimate estimateResult(PreparedQuery query) {
    CachedQuery statement = query.pruned().statement();
    int rowWidth =
        statement.getColumns().stream()
            .mapToInt(column -> PostgresType.findLength(column.type()))
            .map(length -> length > 0 ? length : VARIABLE_VALUE_WIDTH)
            .sum();
    // Estimates come from the statistics of files, which cover other tenants' rows too.
    if (query.request().session().tenantBound()) {
      return new ResultEstimate(COST_PER_ROW * DEFAULT_ROW_COUNT, DEFAULT_ROW_COUNT, rowWidth);
    }
    long rowCount = Math.round(statement.getEstimatedRowCount());
    return new ResultEstimate(
        COST_PER_ROW * ((double) query.pruned().estimatedRowCount() + rowCount),
        rowCount,
        rowWidth);
  }

  String formatLine() {
    return String.format(
        Locale.ROOT, "Result  (cost=0.00..%.2f rows=%d width=%d)", totalCost, rowCount, rowWidth);
  }

  void addProperties(Map<String, Object> node) {
    node.put("Startup Cost", 0.0);
    node.put("Total Cost", totalCost);
    node.put("Plan Rows", rowCount);
    node.put("Plan Width", rowWidth);
  }
}
