package io.sluice.bench.command;

import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.StalledQuery;
import io.sluice.bench.client.Target;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.oracle.ExpectedResult;
import io.sluice.bench.oracle.Oracle;
import io.sluice.bench.process.ProcessProbe;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.workload.QueryTemplate;
import io.sluice.bench.workload.Workload;
import io.sluice.cluster.config.NodeRole;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.io.StringReader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks the answers of heavy queries, and the memory of the nodes that compute them. */
@Command(
    name = "cap",
    description =
        "Runs the heavy queries on a local cluster, alone and together, and checks each node's memory.")
final class CapCommand implements Callable<Integer> {
  private static final int MAX_RETAINED_BYTES = 16 << 20;
  private static final String ORDERED = "ordered";
  private static final double MEBIBYTE = 1 << 20;

  private record CheckedQuery(
      String name, String sql, Function<QueryResult, @Nullable String> findDifference) {}

  @Mixin final TargetOptions options = new TargetOptions();
  @Mixin final LocalClusterOptions cluster = new LocalClusterOptions();

  @Option(
      names = "--concurrency",
      split = ",",
      description = "Queries to submit at once, in each pass. Half of them must run together.")
  List<Integer> concurrencies = List.of(1, 8);

  @Option(
      names = "--stall",
      description = "Seconds for which each client, over HTTP, reads nothing of its result.")
  int stallSeconds;

  @Option(
      names = "--spilling",
      split = ",",
      description = "For a full spill disk: the only queries that may fail, with SQLSTATE 53100.")
  Set<String> spillingQueryNames = Set.of();

  @Option(
      names = "--digests",
      description =
          "File of the digests of answers that matched DuckDB's. Later runs on the same rows use it instead of DuckDB.")
  @Nullable Path digestFile;

  private final Properties digests = new Properties();
  private List<NodeProcess> nodes = List.of();

  @Override
  public Integer call() throws Exception {
    nodes = cluster.listNodes(_ -> true);
    if (digestFile != null && Files.exists(digestFile)) {
      digests.load(new StringReader(Files.readString(digestFile)));
    }
    List<CheckedQuery> queries = computeExpectedResults();
    boolean passed = true;
    try (Target target = options.openTarget()) {
      for (int concurrency : concurrencies) {
        for (int firstIndex = 0; firstIndex < queries.size(); firstIndex += concurrency) {
          List<CheckedQuery> group = new ArrayList<>();
          while (group.size() < concurrency) {
            group.add(queries.get((firstIndex + group.size()) % queries.size()));
          }
          passed &= runGroup(target, group);
        }
      }
    }
    if (digestFile != null) {
      try (Writer writer = Files.newBufferedWriter(digestFile)) {
        digests.store(writer, null);
      }
    }
    for (NodeProcess node : nodes) {
      passed &= checkPeakMemory(node);
    }
    return passed ? 0 : 1;
  }

  private List<CheckedQuery> computeExpectedResults() throws IOException, SQLException {
    Workload workload = options.loadWorkload();
    List<CheckedQuery> queries = new ArrayList<>();
    try (DuckDb database =
        DuckDb.openParquetViews(options.dataDirectory, options.duckDb.createLimits())) {
      for (QueryTemplate query : workload.queries()) {
        if (query.heavy() || !options.queryNames.isEmpty()) {
          String sql = workload.createRequest(query, 0).renderSql();
          queries.add(new CheckedQuery(query.name(), sql, createCheck(database, sql)));
        }
      }
    }
    return queries;
  }

  private Function<QueryResult, @Nullable String> createCheck(DuckDb database, String sql)
      throws SQLException {
    String digest = digests.getProperty(sql);
    if (digest != null) {
      return result ->
          formatDigest(result, digest.startsWith(ORDERED)).equals(digest) ? null : "digest";
    }
    ExpectedResult expected = new Oracle(database).computeExpected(sql, MAX_RETAINED_BYTES);
    return result -> {
      String difference = expected.findDifference(result);
      if (difference == null) {
        digests.setProperty(sql, formatDigest(result, expected.isOrdered()));
      }
      return difference;
    };
  }

  private static String formatDigest(QueryResult result, boolean isOrdered) {
    return isOrdered
        ? "%s %d %016x".formatted(ORDERED, result.rowCount(), result.orderedDigest())
        : "%d %016x".formatted(result.rowCount(), result.checksum());
  }

  /** Submits {@code group} at once, and returns whether it passed. */
  private boolean runGroup(Target target, List<CheckedQuery> group) throws Exception {
    var outcomes = new OutcomeCounts();
    var spillOutcomes = new OutcomeCounts();
    try (QueryClient monitor = target.createClient(0, null);
        ExecutorService clients = Executors.newCachedThreadPool()) {
      var sampler = new MemorySampler(nodes, monitor);
      sampler.sampleUntilDone(
          CompletableFuture.allOf(
              group.stream()
                  .map(query ->
                      CompletableFuture.runAsync(
                          () ->
                              (spillingQueryNames.contains(query.name()) ? spillOutcomes : outcomes)
                                  .recordOutcome(
                                      () -> executeQuery(target, query.sql()),
                                      query.findDifference()),
                          clients))
                  .toArray(CompletableFuture[]::new)));
      System.out.printf(
          "%-22s %s%n",
          group.getFirst().name() + (group.size() > 1 ? " +" + (group.size() - 1) : ""),
          sampler.describeMaxima());
      outcomes.printCounts();
      spillOutcomes.printCounts();
      return outcomes.isAcceptable(Set.of())
          && spillOutcomes.isAcceptable(Set.of("53100"))
          && (!spillingQueryNames.isEmpty() || sampler.getMaxRunningCount() >= group.size() / 2);
    }
  }

  private QueryResult executeQuery(Target target, String sql) throws Exception {
    if (stallSeconds == 0) {
      try (QueryClient client = target.createClient(0, null)) {
        return client.executeQuery(sql, MAX_RETAINED_BYTES);
      }
    }
    NodeProcess coordinator = cluster.listNodes(NodeRole::isCoordinator).getFirst();
    var query =
        new StalledQuery(
            LocalClusterOptions.getHttpUri(coordinator), Credentials.NONE, sql, options.settings);
    Thread.sleep(Duration.ofSeconds(stallSeconds));
    return query.readResult(MAX_RETAINED_BYTES);
  }

  /**
   * Checks the peaks since the node started. A node exits on OutOfMemoryError, which throws here.
   */
  private static boolean checkPeakMemory(NodeProcess node) throws IOException {
    var probe = new ProcessProbe(node.findProcess().orElseThrow());
    double poolBytes = MemorySampler.readMetric(node, "sluice_memory_peak_bytes");
    double poolLimitBytes = MemorySampler.readMetric(node, "sluice_memory_limit_bytes");
    long residentBytes = probe.readPeakResidentBytes();
    double residentLimitBytes = 1.1 * probe.readMaxHeapBytes() + 200 * MEBIBYTE;
    System.out.printf(
        Locale.ROOT,
        "%-22s peak pool %.0f of %.0f MB, peak resident %.0f of %.0f MB%n",
        node.getDefinition().nodeId(),
        poolBytes / MEBIBYTE,
        poolLimitBytes / MEBIBYTE,
        residentBytes / MEBIBYTE,
        residentLimitBytes / MEBIBYTE);
    return poolBytes <= poolLimitBytes && residentBytes <= residentLimitBytes;
  }
}
