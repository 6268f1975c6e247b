package io.sluice.bench.demo;

import io.sluice.bench.command.BenchCommand;
import io.sluice.bench.command.CommandRunner;
import io.sluice.server.cli.SluiceMain;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.launcher.NodeDefinition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows Sluice at work on generated data, through the same commands that a user would run. */
@Command(name = "demo", description = "Runs checked dashboard queries on a local cluster.")
public final class DemoCommand implements Callable<Integer> {
  /** The JVMs of a new cluster compile their code during the first seconds of load. */
  private static final int WARMUP_FACTOR = 4;

  private static final int FRESHNESS_SECONDS = 4;
  private static final int MIN_CORE_COUNT_FOR_FULL_COMPILATION = 8;

  private static final String SAMPLE_QUERY =
      """
      SELECT tenant_id, count(*) AS event_count, count(DISTINCT user_id) AS user_count
      FROM events GROUP BY tenant_id ORDER BY event_count DESC LIMIT 5\
      """;

  @Option(names = "--keep-running", description = "Leaves the cluster up afterwards.")
  boolean isKeptRunning;

  @Option(names = "--rows", description = "Rows of the sample's events table.")
  long rowCount = 2_000_000;

  @Option(names = "--directory", description = "Holds the sample data and the cluster's state.")
  Path directory = Path.of(".sluice");

  @Option(
      names = "--duration",
      description = "Timed seconds of mixed load, after four times as many of warm-up.")
  double loadSeconds = 5;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path dataDirectory = directory.resolve("demo-data-" + rowCount);
    printStep(1, "Generating %,d events of 3,000 tenants in %s".formatted(rowCount, dataDirectory));
    if (!generateData(dataDirectory)) {
      return 1;
    }

    printStep(2, "Starting a coordinator and three workers");
    Path stateDirectory = directory.resolve(isKeptRunning ? "cluster" : "demo-cluster");
    try (ManagedCluster cluster =
        ManagedCluster.startCluster(
            stateDirectory,
            "--data=" + dataDirectory,
            "--workers=3",
            "--memory=1GB",
            "--refresh-interval=1s",
            "--java-options=" + chooseJavaOptions(),
            "--pg-port=" + choosePort(NodeOptions.DEFAULT_PG_PORT),
            "--http-port=" + choosePort(NodeOptions.DEFAULT_HTTP_PORT))) {
      boolean isCorrect = runQueries(cluster, dataDirectory);
      IO.println(isCorrect ? "\nAll checked answers are correct." : "\nThe demo failed.");
      if (isKeptRunning) {
        cluster.keepRunning();
        printConnectionHelp(cluster, stateDirectory);
      } else {
        IO.println("Stopping the cluster. To keep it up, pass --keep-running.");
      }
      return isCorrect ? 0 : 1;
    }
  }

  /** Generates the data unless an earlier run completed it. */
  private boolean generateData(Path dataDirectory) throws IOException {
    if (Files.isDirectory(dataDirectory)) {
      IO.println("Reusing the existing files.");
      return true;
    }
    Path partialDirectory =
        Files.createTempDirectory(Files.createDirectories(directory), "partial-");
    if (CommandRunner.executeCommand(
            new BenchCommand(), "generate", "--rows=" + rowCount, "--output=" + partialDirectory)
        != 0) {
      return false;
    }
    Files.move(partialDirectory, dataDirectory);
    return true;
  }

  private boolean runQueries(ManagedCluster cluster, Path dataDirectory)
      throws InterruptedException {
    printStep(3, "Finding the largest tenants");
    IO.println(SAMPLE_QUERY + "\n");
    String portOption = "--http-port=" + cluster.getFirstCoordinator().httpPort();
    if (SluiceMain.createCommandLine(Map.of()).execute("query", portOption, SAMPLE_QUERY) != 0) {
      return false;
    }

    printStep(4, "Running four dashboard clients and a heavy one, while files arrive every second");
    try (LoadProgress _ =
        new LoadProgress(cluster.getHttpUrl(), (WARMUP_FACTOR + 1) * loadSeconds)) {
      if (!runBenchmark(
          "live",
          cluster,
          dataDirectory,
          "--rows-per-second=1000",
          "--freshness=" + FRESHNESS_SECONDS,
          "--clients=4",
          "--heavy-clients=1",
          "--warmup=" + WARMUP_FACTOR * loadSeconds,
          "--duration=" + loadSeconds,
          "--check-limit=100")) {
        return false;
      }
    }

    // The files that arrived have been removed, which the cluster has yet to see.
    Thread.sleep(FRESHNESS_SECONDS * 1000L);
    printStep(5, "Comparing each query with DuckDB on the same files, summed over five tenants");
    return runBenchmark("verify", cluster, dataDirectory, "--bindings=5");
  }

  private static boolean runBenchmark(
      String command, ManagedCluster cluster, Path dataDirectory, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(command, "--url=" + cluster.getJdbcUrl(), "--data=" + dataDirectory));
    arguments.addAll(List.of(options));
    return CommandRunner.executeCommand(new BenchCommand(), arguments.toArray(String[]::new)) == 0;
  }

  /**
   * On few cores, the optimizing compilers of four JVMs take most of the CPU for longer than the
   * demo runs (journal/jvm-options.md).
   */
  private String chooseJavaOptions() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    if (isKeptRunning || coreCount >= MIN_CORE_COUNT_FOR_FULL_COMPILATION) {
      return "";
    }
    IO.println(
        "With %d cores, this short run uses only the JVM's quick compiler. A warm cluster is faster."
            .formatted(coreCount));
    return "-XX:TieredStopAtLevel=1";
  }

  /** Returns the usual port for a cluster that stays up, if it is free, and otherwise 0. */
  private int choosePort(int usualPort) {
    if (!isKeptRunning) {
      return 0;
    }
    try (ServerSocket _ = new ServerSocket(usualPort, 1, InetAddress.getLoopbackAddress())) {
      return usualPort;
    } catch (IOException _) {
      return 0;
    }
  }

  private static void printConnectionHelp(ManagedCluster cluster, Path stateDirectory) {
    NodeDefinition node = cluster.getFirstCoordinator();
    IO.println(
        """

        The cluster is still running:
          psql     psql -h %s -p %d -U sluice sluice
          JDBC     %s
          console  %s
          query    bin/sluice query --http-port %d 'SELECT count(*) FROM events'
          stop     bin/sluice cluster stop --state-directory %s\
        """
            .formatted(
                node.host(),
                node.pgPort(),
                cluster.getJdbcUrl(),
                cluster.getHttpUrl(),
                node.httpPort(),
                stateDirectory));
  }

  private static void printStep(int number, String title) {
    IO.println("%s[%d/5] %s".formatted(number == 1 ? "" : "\n", number, title));
  }
}
