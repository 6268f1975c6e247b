package io.sluice.server.monitoring;

import io.sluice.cluster.api.NodeMonitor;
import io.sluice.cluster.api.NodeMonitor.Metric;
import io.sluice.cluster.api.QueryStatistics;
import io.sluice.runtime.error.BackgroundFailures;
import io.sluice.server.net.ClientLimits;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Renders a node's metrics in Prometheus's text format. */
public record PrometheusExporter(
    NodeMonitor monitor,
    QueryStatistics statistics,
    ClientLimits limits,
    List<Metric> ingestMetrics) {
  public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  public String renderMetrics() {
    StringBuilder text = new StringBuilder();
    Stream.of(monitor.collectMetrics(), collectServerMetrics(), ingestMetrics)
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(Metric::name, LinkedHashMap::new, Collectors.toList()))
        .values()
        .forEach(samples -> appendFamily(text, samples));
    appendQueryMetrics(text, statistics.getTotals());
    return text.toString();
  }

  private List<Metric> collectServerMetrics() {
    Runtime runtime = Runtime.getRuntime();
    long collectionMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    return List.of(
        new Metric(
            "sluice_ready", "1 if the node can serve.", monitor.getHealth().isReady() ? 1 : 0),
        new Metric(
            "sluice_client_connections", "Open client connections.", limits.getConnectionCount()),
        new Metric(
            "sluice_client_session_bytes",
            "Memory of large requests and prepared statements.",
            (double) limits.getSessionBytes()),
        new Metric(
            "sluice_background_failures_total",
            "Exceptions that reached no caller.",
            (double) BackgroundFailures.getFailureCount()),
        new Metric("process_cpu_seconds_total", "CPU time used.", cpuTime.toMillis() / 1e3),
        new Metric(
            "jvm_heap_used_bytes",
            "Heap in use, garbage included.",
            (double) (runtime.totalMemory() - runtime.freeMemory())),
        new Metric("jvm_gc_seconds_total", "Time in garbage collection.", collectionMillis / 1e3),
        new Metric(
            "jvm_threads", "Live threads.", ManagementFactory.getThreadMXBean().getThreadCount()));
  }

  private static void appendQueryMetrics(StringBuilder text, QueryStatistics.Totals totals) {
    String name = "sluice_client_queries_total";
    appendHeader(text, name, "Client queries by outcome.", "counter");
    appendSample(text, name + "{outcome=\"finished\"}", (double) totals.finishedCount());
    appendSample(text, name + "{outcome=\"failed\"}", (double) totals.failedCount());
    appendSample(text, name + "{outcome=\"canceled\"}", (double) totals.canceledCount());
    appendFamily(
        text,
        List.of(
            new Metric(
                "sluice_client_rows_total", "Rows sent to clients.", (double) totals.rowCount())));

    name = "sluice_client_query_duration_seconds";
    appendHeader(text, name, "Time from a query's start to its last row.", "histogram");
    double cumulativeCount = 0;
    for (int index = 0; index < totals.latencyCounts().size(); index++) {
      cumulativeCount += totals.latencyCounts().get(index);
      if (index == QueryStatistics.LATENCY_BOUNDS.size()) {
        appendSample(text, name + "_bucket{le=\"+Inf\"}", cumulativeCount);
      } else if (QueryStatistics.EXPORTED_BOUNDS.contains(
          QueryStatistics.LATENCY_BOUNDS.get(index))) {
        String bound = formatNumber(QueryStatistics.LATENCY_BOUNDS.get(index));
        appendSample(text, name + "_bucket{le=\"" + bound + "\"}", cumulativeCount);
      }
    }
    appendSample(text, name + "_sum", totals.latencySeconds());
    appendSample(text, name + "_count", cumulativeCount);
  }

  /** Appends {@code samples}, which have one name. */
  private static void appendFamily(StringBuilder text, List<Metric> samples) {
    Metric metric = samples.getFirst();
    String type = metric.name().endsWith("_total") ? "counter" : "gauge";
    appendHeader(text, metric.name(), metric.help(), type);
    samples.forEach(sample ->
        appendSample(text, sample.name() + formatLabels(sample.labels()), sample.value()));
  }

  private static String formatLabels(Map<String, String> labels) {
    StringJoiner text = new StringJoiner(",", "{", "}").setEmptyValue("");
    labels.forEach((name, value) ->
        text.add(
            name
                + "=\""
                + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n")
                + '"'));
    return text.toString();
  }

  private static void appendHeader(StringBuilder text, String name, String help, String type) {
    text.append("# HELP %s %s\n# TYPE %s %s\n".formatted(name, help, name, type));
  }

  private static void appendSample(StringBuilder text, String name, double value) {
    text.append(name).append(' ').append(formatNumber(value)).append('\n');
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : "NaN";
  }
}
