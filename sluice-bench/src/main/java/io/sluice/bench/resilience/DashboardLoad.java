package io.sluice.bench.resilience;

import io.sluice.bench.client.Target;
import io.sluice.bench.live.ArrivalFeed;
import io.sluice.bench.load.AnswerLog;
import io.sluice.bench.load.LoadGenerator;
import io.sluice.bench.load.MeasurementWindow;
import io.sluice.bench.workload.Workload;

/**
 * The clients that run during the checks.
 *
 * @param workload has the heavy query that the heavy clients repeat
 */
public record DashboardLoad(
    Workload workload,
    Target target,
    ArrivalFeed feed,
    AnswerLog answers,
    int clientCount,
    int heavyClientCount) {
  /** A closed loop with more clients would only add queueing. */
  private static final int CLOSED_LOOP_CLIENT_COUNT = 48;

  /** Starts an open loop, or a closed one if {@code queriesPerSecond} is 0. */
  RunningLoad startLoad(double queriesPerSecond, boolean hasHeavyClients, long seed) {
    var generator = new LoadGenerator(workload, target, answers, seed);
    MeasurementWindow window = RunningLoad.createWindow();
    return new RunningLoad(
        generator,
        window,
        generator.startLightClients(
            queriesPerSecond > 0 ? clientCount : Math.min(clientCount, CLOSED_LOOP_CLIENT_COUNT),
            queriesPerSecond,
            window,
            random -> feed.drawRequest(workload, random)),
        generator.startHeavyClients(hasHeavyClients ? heavyClientCount : 0, _ -> null, window),
        answers,
        answers.countErrors());
  }
}
