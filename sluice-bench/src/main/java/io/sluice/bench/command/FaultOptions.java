package io.sluice.bench.command;

import io.sluice.bench.fault.FaultPlan;
import io.sluice.bench.history.Fault;
import io.sluice.server.config.ConfigurationException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import picocli.CommandLine.Option;

/** The faults that {@code bench faults} injects. */
final class FaultOptions {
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
