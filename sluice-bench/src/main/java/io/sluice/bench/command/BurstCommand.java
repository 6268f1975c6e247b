package io.sluice.bench.command;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.Target;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.workload.Workload;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks that each query of a burst returns its answer on the idle cluster, or is refused. */
@Command(
    name = "burst",
    description = "Sends many light queries at once, each on its own connection.")
final class BurstCommand implements Callable<Integer> {
  /** A full queue, a queue timeout, and too many connections. */
  private static final Set<String> REFUSALS = Set.of("53000", "53300");

  @Mixin final TargetOptions options = new TargetOptions();

  @Option(names = "--queries", description = "Queries in the burst.")
  int queryCount = 10_000;

  @Option(names = "--requests", description = "Distinct requests among them.")
  int requestCount = 200;

  @Override
  public Integer call() throws Exception {
    Workload workload = options.loadWorkload();
    var random = new SplittableRandom(options.workload.seed);
    List<String> texts =
        Stream.generate(() -> workload.drawLightRequest(random).renderSql())
            .limit(requestCount)
            .toList();
    var outcomes = new OutcomeCounts();
    try (Target target = options.openTarget()) {
      List<QueryResult> expectedResults = new ArrayList<>();
      try (QueryClient client = target.createClient(0, null)) {
        for (String sql : texts) {
          expectedResults.add(client.executeQuery(sql, 0));
        }
      }
      var pendingSessions = new CountDownLatch(queryCount);
      long startNanos = System.nanoTime();
      try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int index = 0; index < queryCount; index++) {
          QueryClient client = target.createClient(index, null);
          String sql = texts.get(index % requestCount);
          QueryResult expected = expectedResults.get(index % requestCount);
          clients.execute(
              () -> outcomes.recordOutcome(() -> runQuery(client, sql, pendingSessions), expected));
        }
      }
      System.out.printf(
          Locale.ROOT,
          "%d queries ended in %.1f s%n",
          queryCount,
          (System.nanoTime() - startNanos) / 1e9);
    }
    outcomes.printCounts();
    return outcomes.isAcceptable(REFUSALS) ? 0 : 1;
  }

  /** Sends {@code sql} once all clients have connected or were refused. */
  private static QueryResult runQuery(
      QueryClient client, String sql, CountDownLatch pendingSessions)
      throws SQLException, InterruptedException {
    try (client) {
      try {
        client.openSession();
      } finally {
        pendingSessions.countDown();
      }
      pendingSessions.await();
      return client.executeQuery(sql, 0);
    }
  }
}
