package io.sluice.bench.resilience;

import io.sluice.bench.fault.SlowDisk;
import io.sluice.bench.history.Fault;
import io.sluice.server.launcher.NodeProcess;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Future;

/** The checks of faults that nobody has announced. */
public record FaultChecks(Testbed testbed) {
  private static final double SHARE_OF_PEAK = 0.5;
  private static final int REACTION_SECONDS = 10;
  private static final int MEASURED_SECONDS = 30;
  private static final int MAX_HEAVY_SECONDS = 300;

  /** The bytes of arrivals vary by about this share of the data. */
  private static final double SOURCE_TOLERANCE_PERCENT = 0.5;

  private static final Duration DISK_READ_DELAY = Duration.ofMillis(20);

  private enum Slowdown {
    SLOW,
    DELAY,
    SLOW_DISK
  }

  /** Throttles a worker to a fifth of its speed, and then delays others' packets and disk reads. */
  public void checkSlowWorkers() throws Exception {
    Report report = testbed.report;
    try (RunningLoad load = testbed.startLoad(SHARE_OF_PEAK, true)) {
      int healthySecond = load.waitForInterval(MEASURED_SECONDS);
      while (Double.isNaN(load.getMeanHeavySeconds(0, healthySecond))
          && healthySecond < MAX_HEAVY_SECONDS) {
        healthySecond = load.waitForInterval(MEASURED_SECONDS);
      }
      double usualMillis = load.getP99Millis(0, healthySecond);
      double usualHeavySeconds = load.getMeanHeavySeconds(0, healthySecond);
      report.addFigure("slow worker: usual light p99, ms", usualMillis);
      report.addFigure("slow worker: usual heavy query, s", usualHeavySeconds);
      Iterator<NodeProcess> targets = testbed.listWorkers().iterator();
      for (Slowdown kind : Slowdown.values()) {
        NodeProcess worker = targets.next();
        int startSecond = load.waitForInterval(0);
        // Some heavy queries must end during the fault.
        int roundCount = Math.max(1, (int) Math.ceil(2 * usualHeavySeconds / MEASURED_SECONDS));
        int endSecond = startSecond + REACTION_SECONDS + roundCount * MEASURED_SECONDS;
        int seconds = endSecond - startSecond;
        switch (kind) {
          case SLOW -> testbed.startFault(Fault.SLOW, worker, seconds).get();
          case DELAY -> testbed.startFault(Fault.DELAY, worker, seconds).get();
          case SLOW_DISK -> SlowDisk.delayReads(worker.readPid(), DISK_READ_DELAY, seconds);
        }
        double recoverySeconds =
            Testbed.measureWaitSeconds(() -> testbed.countEjectedWorkers() == 0);
        report.checkAtMost(
            kind + ": light p99 after 10 s / usual",
            load.getP99Millis(startSecond + REACTION_SECONDS, endSecond) / usualMillis,
            2);
        report.checkAtMost(
            kind + ": heavy query / usual",
            load.getMeanHeavySeconds(startSecond, endSecond) / usualHeavySeconds,
            1.5);
        report.checkAtMost(kind + ": the worker has its share again after, s", recoverySeconds, 30);
      }
      report.checkAtMost("slow worker: failed queries", load.countErrors(), 0);
    }
  }

  /** Cuts off and then kills a domain. It has no coordinator, whose clients would get errors. */
  public void checkDomainLoss() throws Exception {
    Report report = testbed.report;
    for (Fault kind : List.of(Fault.CUT_DOMAIN, Fault.KILL_DOMAIN)) {
      try (RunningLoad load = testbed.startLoad(SHARE_OF_PEAK, true)) {
        int startSecond = load.waitForInterval(REACTION_SECONDS);
        Testbed.SourceReading sourceStart = testbed.readSourceBytes();
        int outageSeconds = REACTION_SECONDS + MEASURED_SECONDS;
        Future<?> fault = testbed.startFault(kind, testbed.listWorkers().getFirst(), outageSeconds);
        int endSecond = load.waitForInterval(outageSeconds);
        double sourcePercent = testbed.measureExtraSourcePercent(sourceStart);
        fault.get();
        testbed.createRestart().waitUntilReady();
        int readySecond = load.waitForInterval(REACTION_SECONDS);
        report.checkAtMost(kind + ": failed queries", load.countErrors(), 0);
        report.checkAtMost(
            kind + ": worst p99 of 5 s after 10 s, ms",
            load.getWorstIntervalP99Millis(startSecond + REACTION_SECONDS, endSecond),
            1000);
        report.checkAtMost(
            kind + ": source reads beyond arrivals, % of the data",
            sourcePercent,
            SOURCE_TOLERANCE_PERCENT);
        report.addFigure(
            kind + ": worst p99 of 5 s while the domain returns, ms",
            load.getWorstIntervalP99Millis(endSecond, readySecond));
      }
    }
  }
}
