package io.sluice.bench.command;

import com.sun.management.OperatingSystemMXBean;
import io.sluice.bench.live.DirectoryTables;
import io.sluice.bench.production.CoreRange;
import io.sluice.bench.production.PhaseResult;
import io.sluice.bench.production.PhaseRunner;
import io.sluice.bench.production.ReleaseCluster;
import io.sluice.bench.production.ResourceUsage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures light queries beside heavy ones and arrivals, with data larger than memory. */
@Command(
    name = "production",
    description =
        "Starts a cluster with a third of its data's size as memory, and measures light queries"
            + " beside heavy ones and arriving files. Then measures DuckDB on the same cores.")
@SuppressWarnings("NullAway.Init") // picocli assigns the required options.
final class ProductionCommand implements Callable<Integer> {
  private static final int DATA_TO_MEMORY_RATIO = 3;
  private static final int ARRIVING_ROWS_PER_CORE_SECOND = 2_500;
  private static final Duration FILL_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FILL_IDLE_TIMEOUT = Duration.ofSeconds(10);

  enum Phase {
    COLD,
    LIGHT,
    HEAVY,
    MIXED,
    DUCKDB
  }

  static final class CoreRangeConverter implements ITypeConverter<CoreRange> {
    @Override
    public CoreRange convert(String text) {
      return CoreRange.parseRange(text);
    }
  }

  @Mixin final WorkloadOptions workload = new WorkloadOptions();

  @Option(
      names = "--data",
      required = true,
      description = "Directory of the tables. They are generated if it does not exist.")
  Path dataDirectory;

  @Option(names = "--rows", description = "Row count of the largest generated table.")
  long rowCount = 450_000_000;

  @Option(
      names = "--output",
      description = "Each run keeps its disk tiers, logs and figures in a new directory here.")
  Path outputDirectory = Path.of(".sluice", "production");

  @Option(names = "--program", description = "The bin/sluice of the release to measure.")
  Path program = Path.of(System.getProperty("sluice.home", "."), "bin", "sluice");

  @Option(
      names = "--engine-cores",
      converter = CoreRangeConverter.class,
      description = "Cores of all nodes, and of DuckDB.")
  CoreRange engineCores = new CoreRange(0, 7);

  @Option(
      names = "--client-cores",
      converter = CoreRangeConverter.class,
      description = "Cores of the clients, and of the check of their answers.")
  CoreRange clientCores = new CoreRange(8, 15);

  @Option(names = "--workers", description = "Worker processes, which divide the engine's cores.")
  int workerCount = 4;

  @Option(
      names = "--memory-mb",
      description = "Memory of a worker. DuckDB gets the sum. Default: a third of the data in all.")
  @Nullable Long workerMegabytes;

  @Option(names = "--node-option", description = "An option of cluster start, as NAME=VALUE.")
  Map<String, String> nodeOptions = new LinkedHashMap<>();

  @Option(names = "--reuse", description = "Turn the reuse of partial results on.")
  boolean reusesResults;

  @Option(names = "--phase", split = ",", description = "The phases to run.")
  Set<Phase> phases = EnumSet.allOf(Phase.class);

  @Option(names = "--clients", description = "Light clients of Sluice.")
  int clientCount = 32;

  @Option(names = "--rate", description = "Queries per second of an open loop in phase MIXED.")
  double queriesPerSecond;

  @Option(names = "--heavy-clients", description = "Clients that cycle through the heavy queries.")
  int heavyClientCount = 2;

  @Option(names = "--warmup", description = "Untimed seconds before LIGHT, MIXED and DUCKDB.")
  double warmupSeconds = 30;

  @Option(
      names = "--duration",
      description = "Timed seconds of HEAVY and MIXED. The other phases take a third.")
  double durationSeconds = 120;

  @Option(names = "--fill-timeout", description = "Seconds to wait for the disk tiers after COLD.")
  int fillTimeoutSeconds = 600;

  @Option(names = "--record-share", description = "Share of the answers that may be checked.")
  double recordedShare = 0.02;

  @Option(
      names = "--check-limit",
      description = "Checked answers of each phase with light queries.")
  int checkLimit = 200;

  @Option(names = "--heavy-check-limit", description = "Checked answers of phase HEAVY.")
  int heavyCheckLimit = 2;

  @Option(
      names = "--check-memory-mb",
      description = "Memory of the DuckDB that checks answers. Default: a third of the machine's.")
  long checkMegabytes =
      (ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 3)
          >> 20;

  private final Map<Phase, PhaseResult> results = new EnumMap<>(Phase.class);
  private final List<String> reportLines = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    if (workerCount < 1) {
      throw new IllegalArgumentException("--workers=%d must be positive".formatted(workerCount));
    }
    if (!Files.exists(dataDirectory)) {
      generateData();
    }
    long dataBytes = new DirectoryTables(dataDirectory).measureBytes();
    long megabytes =
        Objects.requireNonNullElse(
            workerMegabytes, (dataBytes / DATA_TO_MEMORY_RATIO / workerCount) >> 20);
    Path runDirectory =
        Files.createTempDirectory(Files.createDirectories(outputDirectory), "run-")
            .toAbsolutePath();
    reportLines.add(
        "%.2f GB of Parquet; %d workers of %d MB on cores %s; logs in %s"
            .formatted(dataBytes / 1e9, workerCount, megabytes, engineCores, runDirectory));
    if (!phases.equals(EnumSet.of(Phase.DUCKDB))) {
      try (var cluster = new ReleaseCluster(program, runDirectory.resolve("state"), engineCores)) {
        cluster.startNodes(listNodeOptions(megabytes));
        measureCluster(cluster, runDirectory, dataBytes);
      }
    }
    runPhase(
        Phase.DUCKDB,
        createRunner(runDirectory, "--url=duckdb", "--no-check", "--duckdb-threads=1"),
        null,
        "run",
        "--duckdb-memory=%dMiB".formatted(megabytes * workerCount),
        "--clients=" + engineCores.getCoreCount(),
        "--warmup=" + warmupSeconds,
        "--duration=" + durationSeconds / 3);
    printReport();
    return results.values().stream().allMatch(PhaseResult::isCorrect) ? 0 : 1;
  }

  /** An interrupted generation leaves no directory that a later run would accept. */
  private void generateData() throws Exception {
    var generator = new GenerateCommand();
    generator.workload.name = workload.name;
    generator.workload.seed = workload.seed;
    generator.rowCount = rowCount;
    generator.outputDirectory = Path.of(dataDirectory + ".partial");
    generator.call();
    Files.move(generator.outputDirectory, dataDirectory);
  }

  private List<String> listNodeOptions(long megabytes) {
    Map<String, Object> options = new LinkedHashMap<>();
    options.put("data", dataDirectory.toAbsolutePath());
    options.put("workers", workerCount);
    options.put("threads", Math.ceilDiv(engineCores.getCoreCount(), workerCount));
    options.put("memory", megabytes + "MB");
    options.put("coordinator-memory", "1GB");
    options.put("pg-port", 0);
    options.put("http-port", 0);
    options.putAll(nodeOptions);
    return options.entrySet().stream()
        .map(option -> "--%s=%s".formatted(option.getKey(), option.getValue()))
        .toList();
  }

  private PhaseRunner createRunner(Path runDirectory, String... engineOptions) {
    List<String> options = new ArrayList<>(List.of(engineOptions));
    options.add("--data=" + dataDirectory);
    options.add("--workload=" + workload.name);
    options.add("--seed=" + workload.seed);
    return new PhaseRunner(runDirectory, engineCores, options);
  }

  private void measureCluster(ReleaseCluster cluster, Path runDirectory, long dataBytes)
      throws IOException, InterruptedException {
    String url = "--url=" + cluster.getJdbcUrl();
    String reuse = "--set=sluice.reuse_partial_results=" + (reusesResults ? "on" : "off");
    String checkMemory = "--duckdb-memory=%dMiB".formatted(checkMegabytes);
    PhaseRunner lightRunner =
        createRunner(
            runDirectory,
            url,
            reuse,
            checkMemory,
            "--clients=" + clientCount,
            "--record-share=" + recordedShare,
            "--check-limit=" + checkLimit);
    String shortDuration = "--duration=" + durationSeconds / 3;
    runPhase(Phase.COLD, lightRunner, cluster, "run", "--warmup=0", shortDuration);
    waitForFill(cluster, dataBytes);
    runPhase(Phase.LIGHT, lightRunner, cluster, "run", "--warmup=" + warmupSeconds, shortDuration);
    runPhase(
        Phase.HEAVY,
        createRunner(
            runDirectory,
            url,
            reuse,
            checkMemory,
            "--clients=0",
            "--check-limit=" + heavyCheckLimit),
        cluster,
        "run",
        "--heavy-clients=" + heavyClientCount,
        "--warmup=0",
        "--duration=" + durationSeconds);
    runPhase(
        Phase.MIXED,
        lightRunner,
        cluster,
        "live",
        "--heavy-clients=" + heavyClientCount,
        "--rate=" + queriesPerSecond,
        "--rows-per-second=" + ARRIVING_ROWS_PER_CORE_SECOND * engineCores.getCoreCount(),
        "--warmup=" + warmupSeconds,
        "--duration=" + durationSeconds);
  }

  private void runPhase(
      Phase phase, PhaseRunner runner, @Nullable ReleaseCluster cluster, String... arguments)
      throws IOException, InterruptedException {
    if (phases.contains(phase)) {
      CoreRange cores = cluster == null ? engineCores : clientCores;
      results.put(phase, runner.runPhase(phase.name(), cluster, cores, arguments));
    }
  }

  /**
   * Waits until all nodes report filled disk tiers. Those of a release without that report count as
   * filled once the cluster neither reads source files nor adds to them.
   */
  private void waitForFill(ReleaseCluster cluster, long dataBytes)
      throws IOException, InterruptedException {
    ResourceUsage start = ResourceUsage.readCounters(cluster, engineCores);
    ResourceUsage total = start;
    boolean reportsProgress = cluster.fetchFillPercent().isPresent();
    boolean isComplete = false;
    while (!isComplete && total.subtractUsage(start).seconds() < fillTimeoutSeconds) {
      Thread.sleep(reportsProgress ? FILL_POLL_INTERVAL : FILL_IDLE_TIMEOUT);
      ResourceUsage next = ResourceUsage.readCounters(cluster, engineCores);
      ResourceUsage growth = next.subtractUsage(total);
      isComplete =
          reportsProgress
              ? cluster.fetchFillPercent().orElse(0) == 100
              : growth.sourceBytes() <= 0 && growth.diskTierBytes() <= 0;
      total = isComplete && !reportsProgress ? total : next;
    }
    reportLines.add(
        "fill: %s %.0f s after COLD; read %.2f times the data, and stores %.2f times"
            .formatted(
                isComplete ? "ended" : "NOT COMPLETE",
                total.subtractUsage(start).seconds(),
                total.sourceBytes() / dataBytes,
                total.diskTierBytes() / dataBytes));
  }

  private void printReport() {
    IO.println();
    reportLines.forEach(IO::println);
    IO.println(PhaseResult.HEADER);
    results.values().forEach(result -> IO.println(result.formatRow(engineCores.getCoreCount())));
    PhaseResult mixed = results.get(Phase.MIXED);
    if (mixed == null) {
      return;
    }
    if (results.get(Phase.HEAVY) instanceof PhaseResult alone
        && alone.load().heavy().queryCount() > 0) {
      double share =
          mixed.load().heavy().queriesPerSecond() / alone.load().heavy().queriesPerSecond();
      IO.println("heavy queries keep %.0f%% of their rate".formatted(100 * share));
    }
    if (results.get(Phase.DUCKDB) instanceof PhaseResult peer) {
      double ratio =
          mixed.load().light().queriesPerSecond() / peer.load().light().queriesPerSecond();
      IO.println("light queries have %.2f times DuckDB's rate".formatted(ratio));
    }
  }
}
