package io.sluice.bench.command;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.Target;
import io.sluice.bench.load.AnswerLog;
import io.sluice.bench.load.LatencyStatistics;
import io.sluice.bench.load.LoadGenerator;
import io.sluice.bench.load.MeasurementWindow;
import io.sluice.bench.load.SlowdownProbe;
import io.sluice.bench.workload.Request;
import io.sluice.bench.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures each light request's latency beside heavy clients, relative to its idle latency. */
@Command(name = "slowdown", description = "Measures how much heavy clients slow light requests.")
final class SlowdownCommand implements Callable<Integer> {
  @Mixin final TargetOptions options = new TargetOptions();
  @Mixin final LoadOptions load = new LoadOptions();

  @Option(names = "--requests", description = "Length of the fixed list of light requests.")
  int requestCount = 500;

  @Option(
      names = "--heavy-clients",
      split = ",",
      description =
          "Clients that cycle through the heavy queries, for each phase. 0 measures the noise.")
  List<Integer> heavyClientCounts = List.of(0, 4);

  @Option(names = "--samples", description = "File for the time and latency of every request.")
  @Nullable Path samplesFile;

  @Override
  public Integer call() throws Exception {
    if (requestCount < 1) {
      throw new IllegalArgumentException(
          "--requests=%d must be at least 1".formatted(requestCount));
    }
    Workload workload = options.loadWorkload();
    var random = new SplittableRandom(options.workload.seed);
    List<Request> requests =
        Stream.generate(() -> workload.drawLightRequest(random)).limit(requestCount).toList();
    try (AnswerLog answers = load.createAnswerLog()) {
      try (Target target = options.openTarget();
          QueryClient client = target.createClient(0, null);
          var generator = new LoadGenerator(workload, target, answers, options.workload.seed)) {
        var probe = new SlowdownProbe(requests, client, answers);
        probe.measureIdleLatencies(load.startWindow().startNanos());
        for (int clientCount : heavyClientCounts) {
          MeasurementWindow window =
              clientCount > 0
                  ? load.startWindow()
                  : MeasurementWindow.startAfter(0, load.durationSeconds);
          LatencyStatistics heavy =
              generator.startHeavyClients(clientCount, load::getHeavyUser, window);
          probe.printSlowdown(clientCount, window);
          generator.awaitClients();
          heavy.printSummary("heavy", "queries/min", 60);
        }
        if (samplesFile != null) {
          probe.writeSamples(samplesFile);
        }
      }
      return load.checkAnswers(answers, options);
    }
  }
}
