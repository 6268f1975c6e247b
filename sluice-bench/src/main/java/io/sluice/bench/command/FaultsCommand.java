package io.sluice.bench.command;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.NodeApi;
import io.sluice.bench.fault.ChangingData;
import io.sluice.bench.fault.FaultInjector;
import io.sluice.bench.fault.FaultPlan;
import io.sluice.bench.fault.NamespaceCluster;
import io.sluice.bench.fault.PrivateNamespace;
import io.sluice.bench.fault.ResourceChecker;
import io.sluice.bench.fault.ResourceMonitor;
import io.sluice.bench.fault.ResourceSample;
import io.sluice.bench.history.ClusterMonitor;
import io.sluice.bench.history.FaultEvent;
import io.sluice.bench.history.History;
import io.sluice.bench.history.HistoryChecker;
import io.sluice.bench.history.HistoryRecorder;
import io.sluice.bench.history.HistorySummary;
import io.sluice.bench.history.RequestClass;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** Records the clients' history while nodes fail, and checks it against the guarantees. */
@Command(
    name = "faults",
    description = {
      "Checks every request under mixed load while nodes fail.",
      "Starts a cluster in network namespaces and injects the faults. With --url, which must name the"
          + " HTTP port of each coordinator, it checks a cluster whose faults come from elsewhere."
    })
final class FaultsCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin final MixedLoadOptions load = new MixedLoadOptions();
  @Mixin final NamespaceClusterOptions nodes = new NamespaceClusterOptions();
  @Mixin final FaultOptions faults = new FaultOptions();

  @Option(names = "--duration", description = "Seconds of load after the last injected fault.")
  int durationSeconds = 5;

  @Option(
      names = "--reliable",
      split = ",",
      description = "Requests that must not fail: any of ${COMPLETION-CANDIDATES}.")
  Set<RequestClass> reliableClasses = Set.of();

  @Option(names = "--history", description = "File that receives every request and its outcome.")
  @Nullable Path historyFile;

  @Option(
      names = "--resources",
      description = "File that receives samples of each node's resources, which must stay flat.")
  @Nullable Path resourceFile;

  @Option(
      names = "--changing-files",
      negatable = true,
      defaultValue = "true",
      fallbackValue = "true",
      description =
          "Append, replace, delete and compact files in a copy of --data. Not with --url.")
  boolean changesFiles;

  @Option(
      names = "--freshness",
      description = "Seconds after which an answer must include a change: refresh interval plus 2.")
  int freshnessSeconds = 7;

  /** Injects faults under load, and returns them unless they are not known. */
  private interface FaultSource {
    @Nullable List<FaultEvent> injectFaults(long originNanos) throws Exception;
  }

  @Override
  public Integer call() throws Exception {
    ParseResult arguments = spec.commandLine().getParseResult();
    List<String> violations;
    if (arguments.hasMatchedOption("--url")) {
      violations =
          checkHistory(load.target.urls, load.target.security.loadCredentials(), null, _ -> null);
    } else if (PrivateNamespace.isInside()) {
      violations = checkOwnCluster(faults.createPlan());
    } else {
      return NamespaceClusterOptions.repeatInNamespace(spec);
    }
    violations.forEach(IO::println);
    violations.stream()
        .collect(
            groupingBy(violation -> violation.split("[:=\\d]", 2)[0], TreeMap::new, counting()))
        .forEach((kind, count) -> IO.println(count + " x " + kind));
    IO.println("violations: " + violations.size());
    return violations.isEmpty() ? 0 : 1;
  }

  private List<String> checkOwnCluster(FaultPlan plan) throws Exception {
    // The clients stay with their coordinators, so a longer timeout would only delay restarts.
    nodes.nodeOptions =
        Stream.concat(Stream.of("--session-drain-timeout=3s"), nodes.nodeOptions.stream()).toList();
    long seed = load.target.workload.seed;
    Path source = load.target.dataDirectory;
    try (ChangingData data =
            changesFiles
                ? new ChangingData(source, Duration.ofSeconds(freshnessSeconds), seed)
                : null;
        NamespaceCluster cluster =
            nodes.startCluster(data == null ? source : data.getDirectory(), seed)) {
      ResourceMonitor resources = new ResourceMonitor(cluster);
      List<ResourceSample> samples = new ArrayList<>();
      List<String> violations =
          checkHistory(
              cluster.listUrls(),
              cluster.getCredentials(),
              data,
              originNanos -> {
                if (resourceFile != null) {
                  resources.startSampling();
                }
                List<FaultEvent> events =
                    new FaultInjector(cluster, originNanos).injectFaults(plan, seed);
                samples.addAll(resources.stopSampling());
                return events;
              });
      violations.addAll(resources.listLeakedFiles());
      violations.addAll(cluster.listNodeFailures());
      if (resourceFile != null) {
        writeLines(resourceFile, samples.stream().map(ResourceSample::formatLine));
        violations.addAll(ResourceChecker.checkSamples(samples, cluster.getSettings().memoryCap()));
      }
      return violations;
    }
  }

  private List<String> checkHistory(
      List<String> urls, Credentials credentials, @Nullable ChangingData data, FaultSource source)
      throws Exception {
    List<NodeApi> coordinators =
        urls.stream()
            .filter(url -> url.startsWith("http"))
            .map(url -> new NodeApi(URI.create(url), credentials))
            .toList();
    if (coordinators.isEmpty()) {
      throw new IllegalArgumentException("--url=" + urls + " names no HTTP port");
    }
    try (ClusterMonitor monitor = new ClusterMonitor(coordinators)) {
      long workerCount = monitor.countWorkers();
      HistoryRecorder recorder =
          load.startClients(
              monitor, urls, credentials, data == null ? List.of() : data.getProbes());
      if (data != null) {
        data.startChanges();
      }
      long startNanos = System.nanoTime();
      IO.println(
          "%.1f s: warm-up has ended".formatted((startNanos - recorder.getOriginNanos()) / 1e9));
      List<FaultEvent> events = source.injectFaults(recorder.getOriginNanos());
      Thread.sleep(Duration.ofSeconds(durationSeconds));
      History history = recorder.stopClients();
      if (historyFile != null) {
        writeLines(
            historyFile,
            history.entries().stream().map(entry -> entry.formatLine(history.originNanos())));
      }
      HistoryChecker checker =
          new HistoryChecker(
              history, events, reliableClasses, data == null ? null : data.stopChanges());
      new HistorySummary(checker).printSummary(startNanos);
      List<String> violations = new ArrayList<>(checker.listViolations());
      violations.addAll(monitor.waitForRecovery(workerCount));
      return violations;
    }
  }

  private static void writeLines(Path file, Stream<String> lines) throws IOException {
    try (PrintWriter output = new PrintWriter(Files.newBufferedWriter(file))) {
      lines.forEachOrdered(output::println);
    }
  }
}
