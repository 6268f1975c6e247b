package io.sluice.bench.command;

import io.sluice.bench.fault.NamespaceCluster;
import io.sluice.bench.fault.PrivateNamespace;
import io.sluice.server.config.ByteSize;
import io.sluice.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** A cluster that a command starts in network namespaces. */
final class NamespaceClusterOptions {
  @Option(names = "--coordinators", description = "Coordinator processes.")
  int coordinatorCount = 2;

  @Option(names = "--workers", description = "Worker processes.")
  int workerCount = 8;

  @Option(names = "--domains", description = "Failure domains. With 0, each node has its own.")
  int domainCount;

  @Option(
      names = "--domain-cores",
      description = "Cores of one domain's workers, such as 0-2. Give it once for each domain.")
  List<String> domainCores = List.of();

  @Option(names = "--threads", description = "Compute threads of each node.")
  int threadCount = 1;

  @Option(names = "--memory", description = "Memory cap of each node.")
  String memoryCap = "512MB";

  @Option(names = "--coordinator-memory", description = "That of a coordinator. Default: --memory.")
  @Nullable String coordinatorMemoryCap;

  @Option(names = "--node-option", description = "A further option of each node. Repeatable.")
  List<String> nodeOptions = List.of();

  @Option(
      names = "--state-directory",
      description = "Directory of the nodes' logs and files. Default: a temporary one.")
  @Nullable Path stateDirectory;

  NamespaceCluster startCluster(Path dataDirectory, long seed)
      throws IOException, InterruptedException {
    ConfigurationException.checkRange("--coordinators", coordinatorCount, 1, 100);
    ConfigurationException.checkRange("--workers", workerCount, 1, 100);
    ConfigurationException.checkRange("--domains", domainCount, 0, workerCount);
    if (!domainCores.isEmpty()) {
      ConfigurationException.checkRange(
          "the count of --domain-cores", domainCores.size(), domainCount, domainCount);
    }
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
            domainCores,
            threadCount,
            ByteSize.parseSize(memoryCap),
            ByteSize.parseSize(Objects.requireNonNullElse(coordinatorMemoryCap, memoryCap)),
            arguments),
        seed);
  }

  /** Runs the whole command line of {@code spec} again in a private network namespace. */
  static int repeatInNamespace(CommandSpec spec) throws IOException, InterruptedException {
    return PrivateNamespace.runInside(
        spec.root().userObject().getClass(),
        spec.root().commandLine().getParseResult().originalArgs());
  }
}
