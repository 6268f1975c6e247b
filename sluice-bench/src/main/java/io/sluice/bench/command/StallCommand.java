package io.sluice.bench.command;

import io.sluice.bench.client.StalledQuery;
import io.sluice.bench.result.QueryResult;
import io.sluice.cluster.config.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures what the parked instances of many queries cost while their clients read nothing. */
@Command(
    name = "stall",
    description =
        "Starts many wide queries on a local cluster, stalls their clients, measures the workers, and reads the results.")
final class StallCommand implements Callable<Integer> {
  /**
   * A scan of the dashboard's events and four shuffled joins, all streaming. The union first
   * returns 1.2 MB, so a stalled client blocks each of these five stages in turn, back to the scan.
   */
  private static final String DEFAULT_SQL =
      """
      SELECT repeat('x', 1000) FROM generate_series(1, 1200) AS numbers
      UNION ALL
      SELECT count(event_id)::text
      FROM (
        SELECT event_id
        FROM events
        FULL JOIN (VALUES (-1)) AS a (key) ON a.key = event_id % KEY_COUNT
        FULL JOIN (VALUES (-1)) AS b (key) ON b.key = event_id % KEY_COUNT + 1000
        FULL JOIN (VALUES (-1)) AS c (key) ON c.key = event_id % KEY_COUNT + 2000
        FULL JOIN (VALUES (-1)) AS d (key) ON d.key = event_id % KEY_COUNT + 3000
        LIMIT 20000) AS joined
      """;

  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(10);

  @Mixin final LocalClusterOptions cluster = new LocalClusterOptions();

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
      description = "File for the first worker's class histogram while stalled.")
  @Nullable Path histogramFile;

  private final List<URI> coordinators = new ArrayList<>();
  private final List<ProcessProbe> workers = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    findNodes();
    String sql =
        customSql != null
            ? customSql
            : DEFAULT_SQL.replace("KEY_COUNT", Integer.toString(joinKeyCount));
    QueryResult expected = startQuery(0, sql, 0).readResult(0);
    startQuery(0, sql, partitionCount).readResult(0);
    int idleThreadCount = countThreads();
    long idleHeapBytes = workers.getFirst().measureLiveHeapBytes();

    List<StalledQuery> queries = new ArrayList<>();
    for (int index = 0; index < queryCount; index++) {
      queries.add(startQuery(index, sql, partitionCount));
    }
    waitUntilScansStop();
    System.out.printf(
        "engine threads on %d workers: %d idle, %d stalled%n",
        workers.size(), idleThreadCount, countThreads());
    reportCpuUse();
    reportMemory(idleHeapBytes);
    return readResults(queries, expected) ? 0 : 1;
  }

  private void findNodes() {
    cluster
        .listNodes(NodeRole::isCoordinator)
        .forEach(node -> coordinators.add(LocalClusterOptions.getHttpUri(node)));
    cluster
        .listNodes(NodeRole::isWorker)
        .forEach(node -> workers.add(new ProcessProbe(node.findProcess().orElseThrow())));
  }

  private void waitUntilScansStop() throws IOException, SQLException, InterruptedException {
    long previousRowCount = -1;
    for (long rowCount = sumScannedRows();
        rowCount != previousRowCount;
        rowCount = sumScannedRows()) {
      previousRowCount = rowCount;
      Thread.sleep(SAMPLE_INTERVAL);
    }
    System.out.printf(
        "queries: %d running, %d queued; instances: %d started, %d live%n",
        sumOverCoordinators("SELECT count(*) FROM system.queries WHERE state = 'running'"),
        sumOverCoordinators(
            "SELECT count(*) FROM system.queries WHERE state = 'queued' AND sql NOT LIKE '%system.queries%'"),
        sumOverCoordinators(
            "SELECT coalesce(sum(instance_count), 0) FROM system.queries WHERE state = 'running'"),
        selectNumber(0, "SELECT sum(live_instance_count) FROM system.nodes"));
  }

  private void reportCpuUse() throws IOException, SQLException, InterruptedException {
    long startRowCount = sumScannedRows();
    List<Duration> startTimes = workers.stream().map(ProcessProbe::getCpuTime).toList();
    Thread.sleep(MEASUREMENT_DURATION);
    var percents =
        IntStream.range(0, workers.size())
            .mapToDouble(index ->
                (double) workers.get(index).getCpuTime().minus(startTimes.get(index)).toNanos())
            .map(nanos -> 100 * nanos / MEASUREMENT_DURATION.toNanos())
            .summaryStatistics();
    System.out.printf(
        Locale.ROOT,
        "stalled for %d s: %d rows scanned; CPU of a worker: mean %.2f%%, max %.2f%% of a core%n",
        MEASUREMENT_DURATION.toSeconds(),
        sumScannedRows() - startRowCount,
        percents.getAverage(),
        percents.getMax());
  }

  private void reportMemory(long idleHeapBytes) throws IOException, SQLException {
    double instanceCount =
        (double) selectNumber(0, "SELECT sum(live_instance_count) FROM system.nodes")
            / workers.size();
    double reservedBytes =
        (double)
                selectNumber(
                    0,
                    "SELECT sum(query_memory_bytes) FROM system.nodes WHERE role <> 'coordinator'")
            / workers.size();
    System.out.printf(
        Locale.ROOT,
        "per live instance, buffered rows included: %.0f bytes of heap, %.0f bytes reserved%n",
        (workers.getFirst().measureLiveHeapBytes() - idleHeapBytes) / instanceCount,
        reservedBytes / instanceCount);
    if (histogramFile != null) {
      Files.writeString(histogramFile, workers.getFirst().takeHeapHistogram());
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

  private int countThreads() throws IOException {
    int threadCount = 0;
    for (ProcessProbe worker : workers) {
      threadCount += worker.countEngineThreads();
    }
    return threadCount;
  }

  private long sumScannedRows() throws IOException, SQLException {
    return sumOverCoordinators(
        "SELECT coalesce(sum(scanned_row_count), 0) FROM system.queries WHERE state = 'running'");
  }

  private long sumOverCoordinators(String text) throws IOException, SQLException {
    long sum = 0;
    for (int index = 0; index < coordinators.size(); index++) {
      sum += selectNumber(index, text);
    }
    return sum;
  }

  private long selectNumber(int coordinatorIndex, String text) throws IOException, SQLException {
    return Long.parseLong(
        Objects.requireNonNull(
            startQuery(coordinatorIndex, text, 0).readResult(1024).decodeRows().getFirst()[0]));
  }

  private StalledQuery startQuery(int index, String text, int partitions) throws IOException {
    return new StalledQuery(
        coordinators.get(index % coordinators.size()),
        text,
        Map.of("sluice.partition_count", Integer.toString(partitions)));
  }
}
