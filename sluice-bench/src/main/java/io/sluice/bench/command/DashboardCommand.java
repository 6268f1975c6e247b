package io.sluice.bench.command;

import io.sluice.bench.client.Target;
import io.sluice.bench.load.AnswerLog;
import io.sluice.bench.load.DashboardLoader;
import io.sluice.bench.load.LatencyStatistics;
import io.sluice.bench.load.LoadGenerator;
import io.sluice.bench.load.MeasurementWindow;
import io.sluice.bench.workload.Workload;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the latency of whole dashboard loads, idle and beside heavy clients. */
@Command(name = "dashboard", description = "Measures dashboard loads by their slowest query.")
final class DashboardCommand implements Callable<Integer> {
  @Mixin final TargetOptions options = new TargetOptions();
  @Mixin final LoadOptions load = new LoadOptions();

  @Option(names = "--queries-per-load", description = "Light queries that a load sends at once.")
  int queryCount = 10;

  @Option(
      names = "--cancelled-share",
      description = "Share of the loads that are cancelled midway.")
  double cancelledShare = 0.2;

  @Option(
      names = "--heavy-clients",
      split = ",",
      description = "Clients that cycle through the heavy queries, for each phase.")
  List<Integer> heavyClientCounts = List.of(0, 4);

  @Override
  public Integer call() throws Exception {
    if (queryCount < 1) {
      throw new IllegalArgumentException(
          "--queries-per-load=%d must be at least 1".formatted(queryCount));
    }
    Workload workload = options.loadWorkload();
    long seed = options.workload.seed;
    try (AnswerLog answers = load.createAnswerLog()) {
      try (Target target = options.openTarget();
          var loader = new DashboardLoader(workload, target, answers, queryCount, cancelledShare);
          var generator = new LoadGenerator(workload, target, answers, seed)) {
        for (int clientCount : heavyClientCounts) {
          MeasurementWindow window = load.startWindow();
          LatencyStatistics heavy =
              generator.startHeavyClients(clientCount, load::getHeavyUser, window);
          LatencyStatistics loads = loader.runLoads(window, seed);
          generator.awaitClients();
          loads.printSummary("loads with %d heavy clients".formatted(clientCount), "loads/s", 1);
          heavy.printSummary("heavy", "queries/min", 60);
        }
      }
      return load.checkAnswers(answers, options);
    }
  }
}
