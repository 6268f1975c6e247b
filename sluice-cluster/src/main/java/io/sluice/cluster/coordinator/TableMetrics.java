package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.NodeMonitor.Metric;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** The metrics of each table's freshness and files. */
final class TableMetrics {
  private TableMetrics() {}

  static List<Metric> collectMetrics(FreshCatalog catalog) {
    List<Metric> metrics = new ArrayList<>();
    catalog
        .getTableStatuses()
        .forEach((name, status) -> {
          Map<String, String> labels = Map.of("table", name);
          Collections.addAll(
              metrics,
              new Metric(
                  "sluice_table_snapshot_age_seconds",
                  "Time since the start of the last successful refresh.",
                  status.snapshotAge().toMillis() / 1e3,
                  labels),
              new Metric(
                  "sluice_table_failed_refreshes_total",
                  "Refreshes that failed.",
                  (double) status.failedRefreshCount(),
                  labels),
              new Metric(
                  "sluice_table_has_error",
                  "1 if system.tables has a last_error.",
                  status.lastError() == null ? 0 : 1,
                  labels),
              new Metric(
                  "sluice_table_unreadable_files",
                  "Files that fail the queries which need them.",
                  status.unreadableFileCount(),
                  labels),
              new Metric(
                  "sluice_table_skipped_files",
                  "Files in the directory that are not part of the table.",
                  status.skippedFileCount(),
                  labels));
        });
    catalog
        .measureIndexLags()
        .forEach((name, lag) ->
            Collections.addAll(
                metrics,
                new Metric(
                    "sluice_table_unindexed_rows",
                    "Rows that the segment store lacks, which queries read from their files.",
                    (double) lag.unindexedRowCount(),
                    Map.of("table", name)),
                new Metric(
                    "sluice_table_uncompacted_rows",
                    "Rows in the segment store's level 0.",
                    (double) lag.uncompactedRowCount(),
                    Map.of("table", name))));
    return metrics;
  }
}
