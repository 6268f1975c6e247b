package io.sluice.bench.command;

import io.sluice.bench.client.ClientSettings;
import io.sluice.bench.client.Target;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.fault.NamespaceCluster;
import io.sluice.bench.fault.PrivateNamespace;
import io.sluice.bench.live.ArrivalFeed;
import io.sluice.bench.live.Arrivals;
import io.sluice.bench.live.DirectoryTables;
import io.sluice.bench.live.StateChecker;
import io.sluice.bench.live.TableHistory;
import io.sluice.bench.load.AnswerLog;
import io.sluice.bench.resilience.DashboardLoad;
import io.sluice.bench.resilience.FaultChecks;
import io.sluice.bench.resilience.MaintenanceChecks;
import io.sluice.bench.resilience.Report;
import io.sluice.bench.resilience.Testbed;
import io.sluice.bench.workload.QueryTemplate;
import io.sluice.bench.workload.Workload;
import io.sluice.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Measures light and heavy queries beside arrivals, while workers are slow, lost or restarted. */
@Command(
    name = "resilience",
    description =
        "Starts a cluster in network namespaces, and measures its load through slow workers, a"
            + " roll, a lost domain, upgrades and a restart. Prints each figure beside its bound.")
final class ResilienceCommand implements Callable<Integer> {
  private static final Duration FRESHNESS_BOUND = Duration.ofSeconds(7);
  private static final double RECORDED_SHARE = 0.005;

  enum Check {
    SLOW,
    RESTART,
    DOMAIN,
    ROLL,
    CERTIFICATES,
    UPGRADE
  }

  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin final NamespaceClusterOptions nodes = new NamespaceClusterOptions();
  @Mixin final WorkloadOptions workload = new WorkloadOptions();
  @Mixin final DuckDbOptions duckDb = new DuckDbOptions();

  @Option(names = "--data", required = true, description = "Directory of the generated tables.")
  Path dataDirectory = Path.of("");

  @Option(
      names = "--check",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES}, in order.")
  List<Check> checks = List.of(Check.values());

  @Option(names = "--clients", description = "Most light queries in flight.")
  int clientCount = 64;

  @Option(names = "--heavy-clients", description = "Clients that repeat --heavy-query.")
  int heavyClientCount = 2;

  @Option(names = "--heavy-query", description = "Name of the heavy query.")
  String heavyQueryName = "heavy_page_reach";

  @Option(names = "--long-query", description = "Seconds of a query that ROLL times. 0 omits it.")
  int longQuerySeconds = 180;

  @Option(names = "--rows-per-second", description = "Events that arrive each second.")
  int rowsPerSecond = 2_000;

  @Option(names = "--max-duration", description = "Seconds for which arrivals are generated.")
  int maxDurationSeconds = 3_600;

  @Option(names = "--warmup", description = "Least seconds of load before the first check.")
  int warmupSeconds = 120;

  @Option(
      names = "--upgrade-program",
      description = "The bin/sluice for UPGRADE. Default: this build with other protocol versions.")
  @Nullable Path upgradeProgram;

  @Option(names = "--check-limit", description = "Answers that are compared with DuckDB's.")
  int checkLimit = 200;

  private final Report report = new Report();

  ResilienceCommand() {
    nodes.workerCount = 9;
    nodes.domainCount = 3;
    nodes.coordinatorMemoryCap = "512MB";
  }

  @Override
  public Integer call() throws Exception {
    if (!PrivateNamespace.isInside()) {
      return NamespaceClusterOptions.repeatInNamespace(spec);
    }
    ConfigurationException.checkRange("--coordinators", nodes.coordinatorCount, 2, 100);
    ConfigurationException.checkRange(
        "--domains", nodes.domainCount, nodes.coordinatorCount + 1, 100);
    // The clients' pools replace their connections within this time.
    nodes.nodeOptions =
        Stream.concat(Stream.of("--session-drain-timeout=40s"), nodes.nodeOptions.stream())
            .toList();
    var history = new TableHistory();
    try (var answers = new AnswerLog(RECORDED_SHARE)) {
      try (var tables = new DirectoryTables(dataDirectory)) {
        runChecks(tables, history, answers);
      } catch (ConfigurationException | ExecutionException | IOException | SQLException failure) {
        report.checkAtMost("checks that could not end: " + failure, 1, 0);
      }
      answers.printErrors();
      checkAnswers(answers, history);
    }
    return report.printFigures() ? 0 : 1;
  }

  private void runChecks(DirectoryTables tables, TableHistory history, AnswerLog answers)
      throws Exception {
    long dataBytes = tables.measureBytes();
    Workload queries = loadWorkload();
    Arrivals arrivals =
        Arrivals.generateFiles(
            workload.findDirectory(),
            dataDirectory,
            workload.seed,
            rowsPerSecond,
            maxDurationSeconds,
            duckDb.createParallelLimits());
    try (NamespaceCluster cluster = nodes.startCluster(dataDirectory, workload.seed);
        Target target = openPool(cluster);
        var feed = new ArrivalFeed(arrivals, tables, history, 0, maxDurationSeconds);
        var testbed =
            new Testbed(
                cluster,
                new DashboardLoad(queries, target, feed, answers, clientCount, heavyClientCount),
                report,
                dataBytes,
                workload.seed)) {
      testbed.warmUpCluster(warmupSeconds);
      for (Check check : checks) {
        testbed.measurePeak();
        runCheck(check, testbed);
        if (feed.hasEnded()) {
          feed.awaitEnd();
          throw new IOException("arrivals have ended after --max-duration=" + maxDurationSeconds);
        }
      }
      List<String> failures = cluster.listNodeFailures();
      failures.forEach(IO::println);
      report.checkAtMost("crashes and logged errors", failures.size(), 0);
    }
  }

  private void runCheck(Check check, Testbed testbed) throws Exception {
    var faults = new FaultChecks(testbed);
    var maintenance = new MaintenanceChecks(testbed);
    Path ownProgram = Path.of(System.getProperty("sluice.home", "."), "bin", "sluice");
    switch (check) {
      case SLOW -> faults.checkSlowWorkers();
      case DOMAIN -> faults.checkDomainLoss();
      case RESTART -> maintenance.checkRestart();
      case ROLL ->
          maintenance.checkRoll(workload.findDirectory(), Duration.ofSeconds(longQuerySeconds));
      case CERTIFICATES -> maintenance.checkCertificates();
      case UPGRADE ->
          maintenance.checkUpgrade(
              upgradeProgram == null ? List.of() : List.of(upgradeProgram, ownProgram));
    }
  }

  /** Returns the light queries, and the one heavy query. */
  private Workload loadWorkload() throws IOException, SQLException {
    Workload all =
        Workload.bindDefinition(
            workload.loadDefinition(), dataDirectory, workload.seed, duckDb.createLimits());
    Stream<String> lightNames =
        all.queries().stream().filter(query -> !query.heavy()).map(QueryTemplate::name);
    return all.selectQueries(Stream.concat(lightNames, Stream.of(heavyQueryName)).toList());
  }

  private Target openPool(NamespaceCluster cluster) {
    return Target.openPool(
        cluster.getBalancingUrl(),
        // One connection is for the long query.
        clientCount + heavyClientCount + 1,
        new ClientSettings(
            ClientSettings.DEFAULT_USER,
            Map.of(),
            Duration.ofSeconds(maxDurationSeconds),
            0,
            true,
            cluster.getCredentials()));
  }

  private void checkAnswers(AnswerLog answers, TableHistory history) throws Exception {
    int answerCount = Math.min(checkLimit, answers.getDistinctCount());
    DuckDb.Limits limits = duckDb.createParallelLimits();
    if (answerCount > 0) {
      try (DuckDb database = DuckDb.openParquetViews(dataDirectory, limits)) {
        var checker = new StateChecker(database, history, FRESHNESS_BOUND);
        report.checkAtMost(
            "wrong or stale answers among %d".formatted(answerCount),
            answers.countWrongAnswers(checker, answerCount, limits.threadCount(), workload.seed),
            0);
      }
    }
  }
}
