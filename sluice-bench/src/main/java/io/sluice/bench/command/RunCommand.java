package io.sluice.bench.command;

import io.sluice.bench.client.Target;
import io.sluice.bench.load.AnswerLog;
import io.sluice.bench.load.LatencyStatistics;
import io.sluice.bench.load.LoadGenerator;
import io.sluice.bench.load.MeasurementWindow;
import io.sluice.bench.workload.Workload;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures throughput and latency under a closed or open loop. */
@Command(name = "run", description = "Measures throughput and latency, then checks the answers.")
final class RunCommand implements Callable<Integer> {
  @Mixin final TargetOptions options = new TargetOptions();
  @Mixin final LoadOptions load = new LoadOptions();

  @Option(
      names = "--clients",
      description = "Light clients. With --rate, the most requests in flight.")
  int clientCount = 16;

  @Option(
      names = "--rate",
      description =
          "Open loop with Poisson arrivals, in queries per second. 0 selects a closed loop.")
  double queriesPerSecond;

  @Option(names = "--heavy-clients", description = "Clients that cycle through the heavy queries.")
  int heavyClientCount;

  @Override
  public Integer call() throws Exception {
    Workload workload = options.loadWorkload();
    try (AnswerLog answers = load.createAnswerLog()) {
      try (Target target = options.openTarget();
          var generator = new LoadGenerator(workload, target, answers, options.workload.seed)) {
        MeasurementWindow window = load.startWindow();
        LatencyStatistics heavy =
            generator.startHeavyClients(heavyClientCount, load::getHeavyUser, window);
        LatencyStatistics light =
            generator.startLightClients(clientCount, queriesPerSecond, window);
        generator.awaitClients();
        light.printQueries();
        heavy.printQueries();
        light.printSummary("light", "queries/s", 1);
        heavy.printSummary("heavy", "queries/min", 60);
      }
      return load.checkAnswers(answers, options);
    }
  }
}
