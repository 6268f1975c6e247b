package io.sluice.bench.command;

import io.sluice.bench.client.Target;
import io.sluice.bench.load.AnswerLog;
import io.sluice.bench.load.LatencyStatistics;
import io.sluice.bench.load.LoadGenerator;
import io.sluice.bench.load.LoadSummary;
import io.sluice.bench.load.MeasurementWindow;
import io.sluice.bench.workload.Request;
import io.sluice.bench.workload.Workload;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The light and heavy clients of a throughput measurement. */
final class ClientOptions {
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

  @Option(names = "--print-intervals", description = "Print the light figures of every 5 seconds.")
  boolean printsIntervals;

  @Option(
      names = "--record-share",
      description = "Share of the answers that are recorded for the check.")
  double recordedShare = 1;

  @Option(names = "--summary-file", description = "Also write the figures to this file, as JSON.")
  @Nullable Path summaryFile;

  /** Runs the warm-up and the measurement, and prints the figures. */
  void runClients(
      Workload workload,
      Target target,
      AnswerLog answers,
      long seed,
      Function<RandomGenerator, Request> lightRequests)
      throws InterruptedException, ExecutionException {
    try (var generator = new LoadGenerator(workload, target, answers, seed)) {
      MeasurementWindow window = load.startWindow();
      LatencyStatistics heavy =
          generator.startHeavyClients(heavyClientCount, load::getHeavyUser, window);
      LatencyStatistics light =
          generator.startLightClients(clientCount, queriesPerSecond, window, lightRequests);
      generator.awaitClients();
      light.printQueries();
      heavy.printQueries();
      light.printIntervals(printsIntervals);
      light.printSummary("light", "queries/s", 1);
      heavy.printSummary("heavy", "queries/min", 60);
      if (summaryFile != null) {
        JsonMapper.shared()
            .writeValue(
                summaryFile,
                new LoadSummary(window, light.computeFigures(), heavy.computeFigures()));
      }
    }
  }
}
