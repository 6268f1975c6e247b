package io.sluice.bench.command;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.Target;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.fault.Fault;
import io.sluice.bench.fault.FaultInjector;
import io.sluice.bench.fault.HistoryEntry;
import io.sluice.bench.fault.HistoryEntry.Reference;
import io.sluice.bench.fault.HistoryRecorder;
import io.sluice.bench.oracle.ExpectedResult;
import io.sluice.bench.oracle.Oracle;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.workload.QueryTemplate;
import io.sluice.bench.workload.Workload;
import io.sluice.cluster.config.NodeRole;
import io.sluice.server.launcher.LocalCluster;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Records the clients' history while workers fail, and checks it against the promises. */
@Command(name = "faults", description = "Checks every answer under load while workers fail.")
final class FaultsCommand implements Callable<Integer> {
  private static final Duration LATENCY_WINDOW = Duration.ofSeconds(5);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_PRINTED_VIOLATIONS = 10;
  private static final String BUSY_NODES_SQL =
      "SELECT node_id FROM system.nodes WHERE query_memory_bytes > 0 OR live_instance_count > 0";

  @Mixin final TargetOptions options = new TargetOptions();
  @Mixin final LocalClusterOptions cluster = new LocalClusterOptions();

  @Option(names = "--faults", description = "Faults to inject into the local cluster's workers.")
  int faultCount = 10;

  @Option(names = "--kind", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<Fault> kinds = List.of(Fault.values());

  @Option(names = "--rolling", description = "Take the workers in turn instead of at random.")
  boolean rolling;

  @Option(names = "--max-outage", description = "Longest outage of a worker, in milliseconds.")
  long maxOutageMillis = 3000;

  @Option(names = "--duration", description = "Seconds of load after the last fault.")
  int durationSeconds = 2;

  @Option(names = "--clients", description = "Clients that send light queries.")
  int lightClientCount = 8;

  @Option(names = "--heavy-clients", description = "Clients that send heavy queries.")
  int heavyClientCount = 2;

  @Option(names = "--pause", description = "Milliseconds between a client's requests.")
  long pauseMillis = 10;

  @Option(names = "--bindings", description = "Bindings of each light query.")
  int bindingCount = 10;

  @Option(names = "--history", description = "File that receives every request and its outcome.")
  @Nullable Path historyFile;

  @Override
  public Integer call() throws Exception {
    try (Target target = options.openTarget()) {
      List<HistoryEntry> history = recordHistory(target, computeReferences(target));
      if (historyFile != null) {
        Files.write(historyFile, history.stream().map(HistoryEntry::formatLine).toList());
      }
      List<String> violations = new ArrayList<>();
      for (HistoryEntry entry : history) {
        if (entry.findViolation() instanceof String violation) {
          violations.add(entry.formatLine() + " " + violation);
        }
      }
      if (!waitForRelease(target)) {
        violations.add("leak: nodes hold query memory or instances after " + RELEASE_TIMEOUT);
      }
      printSummary(history);
      violations.stream().limit(MAX_PRINTED_VIOLATIONS).forEach(IO::println);
      IO.println("violations: " + violations.size());
      return violations.isEmpty() ? 0 : 1;
    }
  }

  /** Runs each request on the idle cluster, and checks that result against DuckDB. */
  private List<Reference> computeReferences(Target target) throws IOException, SQLException {
    Workload workload = options.loadWorkload();
    List<Reference> references = new ArrayList<>();
    try (QueryClient client = target.createClient(0, null);
        DuckDb database =
            DuckDb.openParquetViews(options.dataDirectory, options.duckDb.createLimits())) {
      for (QueryTemplate query : workload.queries()) {
        int count = query.heavy() ? 1 : Math.min(bindingCount, workload.bindings().size());
        for (int index = 0; index < count; index++) {
          String sql = workload.createRequest(query, index).renderSql();
          long startNanos = System.nanoTime();
          QueryResult result = client.executeQuery(sql, Integer.MAX_VALUE);
          long elapsedNanos = System.nanoTime() - startNanos;
          ExpectedResult expected = new Oracle(database).computeExpected(sql, Integer.MAX_VALUE);
          if (expected.findDifference(result) instanceof String difference) {
            throw new SQLException(
                "%s differs from DuckDB before any fault: %s".formatted(query.name(), difference));
          }
          references.add(
              new Reference(
                  query.name() + "#" + index,
                  sql,
                  query.heavy(),
                  expected.isOrdered(),
                  result.replaceRows(null),
                  elapsedNanos));
        }
      }
    }
    return references;
  }

  private List<HistoryEntry> recordHistory(Target target, List<Reference> references)
      throws IOException, InterruptedException {
    HistoryRecorder recorder = new HistoryRecorder();
    List<HistoryEntry> history;
    try {
      for (int index = 0; index < lightClientCount + heavyClientCount; index++) {
        boolean heavy = index >= lightClientCount;
        List<Reference> choices =
            references.stream().filter(each -> each.heavy() == heavy).toList();
        if (!choices.isEmpty()) {
          recorder.startClient(
              target.createClient(index, null),
              choices,
              Duration.ofMillis(pauseMillis),
              options.workload.seed + index);
        }
      }
      if (faultCount > 0) {
        injectFaults(recorder);
      }
      Thread.sleep(Duration.ofSeconds(durationSeconds));
    } finally {
      history = recorder.stopClients();
    }
    return history;
  }

  private void injectFaults(HistoryRecorder recorder) throws IOException, InterruptedException {
    List<NodeProcess> workers = cluster.listNodes(role -> role == NodeRole.WORKER);
    Random random = new Random(options.workload.seed);
    FaultInjector injector =
        new FaultInjector(
            new LocalCluster(cluster.stateDirectory), Duration.ofMillis(maxOutageMillis), random);
    for (int index = 0; index < faultCount; index++) {
      Thread.sleep(random.nextLong(maxOutageMillis / 2 + 1));
      Fault fault = kinds.get(random.nextInt(kinds.size()));
      NodeProcess worker =
          workers.get(rolling ? index % workers.size() : random.nextInt(workers.size()));
      IO.println(
          "%.1f s: %s %s"
              .formatted(recorder.getElapsedNanos() / 1e9, fault, worker.getDefinition().nodeId()));
      injector.injectFault(fault, worker);
    }
  }

  private static boolean waitForRelease(Target target) throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    try (QueryClient client = target.createClient(0, null)) {
      while (client.executeQuery(BUSY_NODES_SQL, 0).rowCount() > 0) {
        if (System.nanoTime() - startNanos > RELEASE_TIMEOUT.toNanos()) {
          return false;
        }
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
    return true;
  }

  private static void printSummary(List<HistoryEntry> history) {
    Map<String, Integer> outcomeCounts = new TreeMap<>();
    Map<Long, List<Long>> lightLatenciesByWindow = new HashMap<>();
    for (HistoryEntry entry : history) {
      String outcome =
          entry.error() == null ? "complete" : "sqlstate=" + entry.error().getSQLState();
      outcomeCounts.merge(
          (entry.reference().heavy() ? "heavy " : "light ") + outcome, 1, Integer::sum);
      if (!entry.reference().heavy()) {
        lightLatenciesByWindow
            .computeIfAbsent(entry.startNanos() / LATENCY_WINDOW.toNanos(), _ -> new ArrayList<>())
            .add(entry.elapsedNanos());
      }
    }
    outcomeCounts.forEach((outcome, count) -> IO.println(outcome + ": " + count));
    long worstNanos = 0;
    for (List<Long> latencies : lightLatenciesByWindow.values()) {
      latencies.sort(null);
      worstNanos = Math.max(worstNanos, latencies.get(latencies.size() * 99 / 100));
    }
    IO.println("worst light p99 of a 5 s window: %.0f ms".formatted(worstNanos / 1e6));
    IO.println(
        "longest request: %.0f ms"
            .formatted(
                history.stream().mapToLong(HistoryEntry::elapsedNanos).max().orElse(0) / 1e6));
  }
}
