package io.sluice.sql.optimizer;

import io.sluice.columnar.Column;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Scan;
import java.util.HashMap;
import java.util.Map;

/** A column of a table, and the scan that reads it. */
record ScanColumn(Scan scan, Column column) {
  /** Returns the source of each column that a scan in {@code plan} defines. */
  static Map<ColumnReference, ScanColumn> collectColumns(LogicalPlan plan) {
    Map<ColumnReference, ScanColumn> sources = new HashMap<>();
    Plans.visitNodes(
        plan,
        node -> {
          if (node instanceof Scan scan) {
            for (int index = 0; index < scan.columns().size(); index++) {
              sources.put(
                  scan.outputs().get(index), new ScanColumn(scan, scan.columns().get(index)));
            }
          }
        });
    return sources;
  }

  boolean hasSibling(String name) {
    return scan.columns().stream().anyMatch(other -> other.name().equals(name));
  }
}
