package io.sluice.bench.command;

import io.sluice.bench.fault.FaultPlan;
import io.sluice.bench.fault.NamespaceCluster;
import io.sluice.bench.history.Fault;
import io.sluice.server.config.ByteSize;
import io.sluice.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster that {@code bench faults} starts, and its faults. */
final class FaultOptions {
  @Option(names = "--coordinators", description = "Coordinator processes.")
  int coordinatorCount = 2;

  @Option(names = "--workers", description = "Worker processes.")
  int workerCount = 8;

  @Option(names = "--domains", description = "Failure domains. With 0, each node has its own.")
  int domainCount;

  @Option(names = "--threads", description = "Compute threads of each node.")
  int threadCount = 1;

  @Option(names = "--memory", description = "Memory cap of each node.")
  String memoryCap = "512MB";

  @Option(names = "--node-option", description = "A further option of each node. Repeatable.")
  List<String> nodeOptions = List.of();

  @Option(
      names = "--state-directory",
      description = "New directory for the nodes' logs and files. Default: a temporary one.")
  @Nullable Path stateDirectory;

  @Option(names = "--faults", description = "Faults to inject.")
  int faultCount = 20;

  @Option(names = "--kind", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<Fault> kinds = List.copyOf(EnumSet.range(Fault.KILL, Fault.CORRUPT_PACKETS));

  @Option(names = "--interval", description = "Mean seconds between the starts of two faults.")
  double intervalSeconds = 9;

  @Option(names = "--min-outage", description = "Shortest outage, in seconds.")
  double minOutageSeconds = 0.5;

  @Option(names = "--max-outage", description = "Longest outage, in seconds.")
  double maxOutageSeconds = 45;

  @Option(
      names = "--rolling",
      description = "Take the workers in turn, each an interval after the previous one is back.")
  boolean rolling;

  NamespaceCluster startCluster(Path dataDirectory, long seed)
      throws IOException, InterruptedException {
    ConfigurationException.checkRange("--coordinators", coordinatorCount, 1, 100);
    ConfigurationException.checkRange("--workers", workerCount, 1, 100);
    ConfigurationException.checkRange("--domains", domainCount, 0, workerCount);
    List<String> arguments = new ArrayList<>(nodeOptions);
    arguments.add("--data=" + dataDirectory.toAbsolutePath());
    Path directory =
        stateDirectory != null
            ? Files.createDirectories(stateDirectory)
            : Files.createTempDirectory("sluice-faults-");
    return new NamespaceCluster(
        new NamespaceCluster.Settings(
            directory.toRealPath(),
            coordinatorCount,
            workerCount,
            domainCount,
            threadCount,
            ByteSize.parseSize(memoryCap),
            arguments),
        seed);
  }

  FaultPlan createPlan() {
    Duration minOutage = convertSeconds(minOutageSeconds);
    Duration maxOutage = convertSeconds(maxOutageSeconds);
    ConfigurationException.checkRange(
        "--min-outage in milliseconds", minOutage.toMillis(), 1, maxOutage.toMillis());
    return new FaultPlan(
        faultCount, kinds, convertSeconds(intervalSeconds), minOutage, maxOutage, rolling);
  }

  private static Duration convertSeconds(double seconds) {
    return Duration.ofMillis((long) (seconds * 1000));
  }
}
