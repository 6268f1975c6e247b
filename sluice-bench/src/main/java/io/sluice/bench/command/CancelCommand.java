package io.sluice.bench.command;

import io.sluice.bench.client.StalledQuery;
import io.sluice.bench.workload.Workload;
import io.sluice.cluster.config.NodeRole;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the time from a client's disconnect until no node holds anything of its query. */
@Command(
    name = "cancel",
    description = "Cancels queries on an otherwise idle local cluster at random moments.")
final class CancelCommand implements Callable<Integer> {
  private static final Set<String> RESOURCE_METRICS =
      Set.of(
          "sluice_query_memory_bytes",
          "sluice_live_instances",
          "sluice_spill_bytes",
          "sluice_unfinished_queries");
  private static final Duration LIMIT = Duration.ofSeconds(2);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);

  @Mixin final TargetOptions options = new TargetOptions();
  @Mixin final LocalClusterOptions cluster = new LocalClusterOptions();

  @Option(
      names = "--sql",
      description = "A statement to cancel instead of the workload's. Repeatable.")
  List<String> statements = List.of();

  @Option(names = "--cancellations", description = "Queries to cancel, one after the other.")
  int cancellationCount = 100;

  @Option(
      names = "--max-delay",
      description = "Longest time before a cancellation, in milliseconds.")
  int maxDelayMillis = 2_000;

  @Override
  public Integer call() throws Exception {
    var random = new SplittableRandom(options.workload.seed);
    Workload workload = options.loadWorkload();
    List<String> texts =
        !statements.isEmpty()
            ? statements
            : workload.queries().stream()
                .map(query -> workload.drawRequest(query, random).renderSql())
                .toList();
    List<NodeProcess> nodes = cluster.listNodes(_ -> true);
    URI coordinator =
        LocalClusterOptions.getHttpUri(cluster.listNodes(NodeRole::isCoordinator).getFirst());
    var releaseMicros = new Histogram(3);
    for (int index = 0; index < cancellationCount; index++) {
      String sql = texts.get(index % texts.size());
      var query =
          new StalledQuery(coordinator, options.security.loadCredentials(), sql, options.settings);
      Thread.sleep(random.nextInt(1, maxDelayMillis + 1));
      boolean wasRunning = !isReleased(nodes);
      Duration releaseTime = cancelQuery(query, nodes);
      if (releaseTime.compareTo(LIMIT) > 0) {
        System.out.printf("not released within %d ms: %s%n", releaseTime.toMillis(), sql);
      }
      if (wasRunning) {
        releaseMicros.recordValue(releaseTime.toNanos() / 1_000);
      }
    }
    System.out.printf(
        Locale.ROOT,
        "%d running queries cancelled; released on all nodes after p50 %.1f ms  p99 %.1f ms  max %.1f ms%n",
        releaseMicros.getTotalCount(),
        releaseMicros.getValueAtPercentile(50) / 1e3,
        releaseMicros.getValueAtPercentile(99) / 1e3,
        releaseMicros.getMaxValue() / 1e3);
    return releaseMicros.getMaxValue() * 1_000 <= LIMIT.toNanos() ? 0 : 1;
  }

  private static Duration cancelQuery(StalledQuery query, List<NodeProcess> nodes)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    query.closeConnection();
    while (!isReleased(nodes) && System.nanoTime() - startNanos < RELEASE_TIMEOUT.toNanos()) {
      Thread.sleep(1);
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private static boolean isReleased(List<NodeProcess> nodes) throws IOException {
    for (NodeProcess node : nodes) {
      if (LocalClusterOptions.sumMetrics(node, RESOURCE_METRICS) > 0) {
        return false;
      }
    }
    return true;
  }
}
