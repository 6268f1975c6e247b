package io.sluice.bench.command;

import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.StalledQuery;
import io.sluice.bench.process.ProcessProbe;
import io.sluice.bench.result.QueryResult;
import io.sluice.cluster.config.NodeRole;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures what the parked instances of many queries cost while their clients read nothing. */
@Command(
    name = "stall",
    description =
        "Starts many wide queries, stalls their clients, measures the workers, and reads the results.")
final class StallCommand implements Callable<Integer> {
  /**
   * A scan of the dashboard's events and four shuffled joins, all streaming. The union first
   * returns 1.2 MB, so a stalled client blocks each of these five stages in turn, back to the scan.
   * The last join runs in the final stage, and keeps the limit from ending other stages early.
   * Neither branch has an order, which would put a blocking sort above the union.
   */
  private static final String DEFAULT_SQL =
      """
      SELECT repeat('x', 1000) FROM generate_series(1, 1200) AS numbers (n) GROUP BY n
      UNION ALL
      SELECT ''
      FROM (
        SELECT event_id
        FROM events
        FULL JOIN (VALUES (-1)) AS a (key) ON a.key = event_id % KEY_COUNT
        FULL JOIN (VALUES (-1)) AS b (key) ON b.key = event_id % KEY_COUNT + 1000
        FULL JOIN (VALUES (-1)) AS c (key) ON c.key = event_id % KEY_COUNT + 2000
        FULL JOIN (VALUES (-1)) AS d (key) ON d.key = event_id % KEY_COUNT + 3000
        FULL JOIN (VALUES (-1)) AS e (key) ON e.key < event_id
        LIMIT 20000) AS joined
      """;

  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(20);

  @Mixin final LocalClusterOptions cluster = new LocalClusterOptions();

  @Mixin final SecurityOptions security = new SecurityOptions();

  @Option(
      names = "--url",
      description = "A coordinator's HTTP URL. Repeatable. Default: those of the local cluster.")
  List<URI> coordinators = List.of();

  @Option(names = "--queries", description = "Concurrent queries, spread over the coordinators.")
  int queryCount = 1_000;

  @Option(names = "--partitions", description = "Value of sluice.partition_count.")
  int partitionCount = 64;

  @Option(
      names = "--sql",
      description = "Another query. Its result must exceed the socket buffers.")
  @Nullable String customSql;

  @Option(
      names = "--join-keys",
      description = "Distinct join keys of the default query. Each keeps one partition busy.")
  int joinKeyCount = 4;

  @Option(
      names = "--histogram",
      description = "File for the first local worker's class histogram while stalled.")
  @Nullable Path histogramFile;

  private Credentials credentials = Credentials.NONE;

  /** A row of {@code system.nodes}. */
  private record WorkerSample(
      double cpuMillis,
      long threadCount,
      long peerCount,
      long sentMessageCount,
      long liveInstanceCount,
      long queryBytes) {}

  @Override
  public Integer call() throws Exception {
    credentials = security.loadCredentials();
    if (coordinators.isEmpty()) {
      coordinators =
          cluster.listNodes(NodeRole::isCoordinator).stream()
              .map(LocalClusterOptions::getHttpUri)
              .toList();
    }
    String sql =
        customSql != null
            ? customSql
            : DEFAULT_SQL.replace("KEY_COUNT", Integer.toString(joinKeyCount));
    QueryResult expected = startQuery(0, sql, 0).readResult(0);
    startQuery(0, sql, partitionCount).readResult(0);

    NodeProcess localWorker = cluster.findNode(NodeRole::isWorker);
    long idleHeapBytes = localWorker == null ? 0 : createProbe(localWorker).measureLiveHeapBytes();
    Map<String, WorkerSample> idle = sampleWorkers();
    List<StalledQuery> queries = new ArrayList<>();
    for (int index = 0; index < queryCount; index++) {
      queries.add(startQuery(index, sql, partitionCount));
    }
    waitUntilScansStop();
    Map<String, WorkerSample> stalled = sampleWorkers();
    reportWorkers(idle, stalled);
    reportCpuUse(stalled);
    if (localWorker != null) {
      WorkerSample sample = stalled.get(localWorker.getDefinition().nodeId());
      reportMemory(createProbe(localWorker), idleHeapBytes, Objects.requireNonNull(sample));
    }
    boolean isCorrect = readResults(queries, expected);
    Thread.sleep(SAMPLE_INTERVAL);
    System.out.printf(
        "messages that workers sent for each query: %d until the stall, %d in all%n",
        countMessagesPerQuery(idle, stalled), countMessagesPerQuery(idle, sampleWorkers()));
    return isCorrect ? 0 : 1;
  }

  private void waitUntilScansStop() throws IOException, SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    long previousRowCount = -1;
    for (long rowCount = sumScannedRows();
        rowCount != previousRowCount;
        rowCount = sumScannedRows()) {
      previousRowCount = rowCount;
      Thread.sleep(SAMPLE_INTERVAL);
    }
    System.out.printf(
        "scans stopped %d s after the last request; queries: %d running, %d queued; instances started: %d%n",
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
        sumOverCoordinators("count(*)", "running"),
        sumOverCoordinators("count(*)", "queued"),
        sumOverCoordinators("sum(instance_count)", "running"));
  }

  private static void reportWorkers(
      Map<String, WorkerSample> idle, Map<String, WorkerSample> stalled) {
    LongSummaryStatistics instances = summarizeWorkers(stalled, WorkerSample::liveInstanceCount);
    System.out.printf(
        "live instances: %d on %d workers, %d to %d on each%n",
        instances.getSum(), instances.getCount(), instances.getMin(), instances.getMax());
    System.out.printf(
        "threads of all workers: %d idle, %d stalled; most peers of a worker: %d%n",
        summarizeWorkers(idle, WorkerSample::threadCount).getSum(),
        summarizeWorkers(stalled, WorkerSample::threadCount).getSum(),
        summarizeWorkers(stalled, WorkerSample::peerCount).getMax());
  }

  private void reportCpuUse(Map<String, WorkerSample> before)
      throws IOException, SQLException, InterruptedException {
    long startRowCount = sumScannedRows();
    Thread.sleep(MEASUREMENT_DURATION);
    var percents = new DoubleSummaryStatistics();
    sampleWorkers()
        .forEach((nodeId, after) ->
            percents.accept(
                100
                    * (after.cpuMillis - before.getOrDefault(nodeId, after).cpuMillis)
                    / MEASUREMENT_DURATION.toMillis()));
    System.out.printf(
        Locale.ROOT,
        "stalled for %d s: %d rows scanned; CPU of a worker: mean %.2f%%, max %.2f%% of a core%n",
        MEASUREMENT_DURATION.toSeconds(),
        sumScannedRows() - startRowCount,
        percents.getAverage(),
        percents.getMax());
  }

  private static ProcessProbe createProbe(NodeProcess node) {
    return new ProcessProbe(node.findProcess().orElseThrow());
  }

  private void reportMemory(ProcessProbe probe, long idleHeapBytes, WorkerSample worker)
      throws IOException {
    System.out.printf(
        Locale.ROOT,
        "for each of the first local worker's %d instances, buffered rows included: %.0f bytes of heap, %.0f bytes reserved%n",
        worker.liveInstanceCount,
        (double) (probe.measureLiveHeapBytes() - idleHeapBytes) / worker.liveInstanceCount,
        (double) worker.queryBytes / worker.liveInstanceCount);
    if (histogramFile != null) {
      Files.writeString(histogramFile, probe.takeHeapHistogram());
    }
  }

  /** Reads all results at once, because a queued query may wait for the end of any running one. */
  private static boolean readResults(List<StalledQuery> queries, QueryResult expected) {
    long startNanos = System.nanoTime();
    var outcomes = new OutcomeCounts();
    try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      queries.forEach(query ->
          readers.execute(() -> outcomes.recordOutcome(() -> query.readResult(0), expected)));
    }
    System.out.printf(
        Locale.ROOT, "results read in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    outcomes.printCounts();
    return outcomes.isAcceptable(Set.of());
  }

  private long countMessagesPerQuery(
      Map<String, WorkerSample> before, Map<String, WorkerSample> after) {
    return (summarizeWorkers(after, WorkerSample::sentMessageCount).getSum()
            - summarizeWorkers(before, WorkerSample::sentMessageCount).getSum())
        / queryCount;
  }

  private static LongSummaryStatistics summarizeWorkers(
      Map<String, WorkerSample> workers, ToLongFunction<WorkerSample> column) {
    return workers.values().stream().mapToLong(column).summaryStatistics();
  }

  /** Returns each worker's last status, by node id. */
  private Map<String, WorkerSample> sampleWorkers() throws IOException, SQLException {
    String sql =
        """
        SELECT node_id, cpu_millis, process_thread_count, peer_count, sent_message_count,
               live_instance_count, query_memory_bytes
        FROM system.nodes WHERE role <> 'coordinator'
        """;
    Map<String, WorkerSample> workers = new HashMap<>();
    for (List<String> row : selectRows(0, sql)) {
      workers.put(
          row.get(0),
          new WorkerSample(
              Double.parseDouble(row.get(1)),
              Long.parseLong(row.get(2)),
              Long.parseLong(row.get(3)),
              Long.parseLong(row.get(4)),
              Long.parseLong(row.get(5)),
              Long.parseLong(row.get(6))));
    }
    return workers;
  }

  private long sumScannedRows() throws IOException, SQLException {
    return sumOverCoordinators("sum(scanned_row_count)", "running");
  }

  /** Sums {@code aggregate} over the queries in {@code state}, apart from these observations. */
  private long sumOverCoordinators(String aggregate, String state)
      throws IOException, SQLException {
    String sql =
        "SELECT coalesce(%s, 0) FROM system.queries WHERE state = '%s' AND sql NOT LIKE '%%system.%%'"
            .formatted(aggregate, state);
    long sum = 0;
    for (int index = 0; index < coordinators.size(); index++) {
      sum += Long.parseLong(selectRows(index, sql).getFirst().getFirst());
    }
    return sum;
  }

  private List<List<String>> selectRows(int coordinatorIndex, String sql)
      throws IOException, SQLException {
    return startQuery(coordinatorIndex, sql, 0).readResult(Integer.MAX_VALUE).decodeRows().stream()
        .map(row -> Arrays.stream(row).<String>map(Objects::requireNonNull).toList())
        .toList();
  }

  private StalledQuery startQuery(int index, String text, int partitions) throws IOException {
    return new StalledQuery(
        coordinators.get(index % coordinators.size()),
        credentials,
        text,
        Map.of("sluice.partition_count", Integer.toString(partitions)));
  }
}
