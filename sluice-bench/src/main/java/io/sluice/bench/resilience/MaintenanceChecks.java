package io.sluice.bench.resilience;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.history.Fault;
import io.sluice.bench.history.LongQuery;
import io.sluice.bench.process.ProcessProbe;
import io.sluice.server.launcher.NodeProcess;
import io.sluice.server.launcher.RollingRestart;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;

/** The checks of planned restarts. */
public record MaintenanceChecks(Testbed testbed) {
  private static final int SETTLING_SECONDS = 10;
  private static final int RATE_SECONDS = 15;

  /** Rolls the cluster beside a query of {@code longQueryDuration}, unless that is zero. */
  public void checkRoll(Path workloadDirectory, Duration longQueryDuration) throws Exception {
    Report report = testbed.report;
    try (RunningLoad load = testbed.startLoad(0.6, true);
        QueryClient client = testbed.clients.target().createClient(0, null)) {
      Callable<Double> longQueryRatio = null;
      if (longQueryDuration.isPositive()) {
        LongQuery query = LongQuery.calibrateQuery(client, workloadDirectory, longQueryDuration);
        long usualNanos = query.measureNanos(client);
        report.addFigure("roll: usual long query, s", usualNanos / 1e9);
        longQueryRatio =
            () -> {
              double ratio = (double) query.measureNanos(client) / usualNanos;
              report.checkAtMost("roll: long query / usual", ratio, 1.5);
              return ratio;
            };
      }
      int startSecond = load.waitForInterval(SETTLING_SECONDS);
      report.addFigure(
          "roll: usual worst p99 of 5 s, ms", load.getWorstIntervalP99Millis(0, startSecond));
      Future<Double> longQuery = longQueryRatio == null ? null : testbed.startTask(longQueryRatio);
      testbed.createRestart().rollCluster(RollingRestart.DEFAULT_MAX_UNAVAILABLE_PERCENT);
      int endSecond = load.waitForInterval(SETTLING_SECONDS);
      report.addFigure("roll: duration, s", endSecond - startSecond - SETTLING_SECONDS);
      report.checkAtMost("roll: failed queries", load.countErrors(), 0);
      report.checkAtMost(
          "roll: worst p99 of 5 s, ms",
          load.getWorstIntervalP99Millis(startSecond, endSecond),
          1000);
      if (longQuery != null) {
        longQuery.get();
      }
    }
  }

  /**
   * Upgrades the cluster and rolls it back.
   *
   * @param programs the {@code bin/sluice} of the other build and of this one, or none to give this
   *     build other protocol versions
   */
  public void checkUpgrade(List<Path> programs) throws Exception {
    List<String> names = List.of("upgrade", "rollback");
    for (String name : names) {
      checkChange(
          name,
          _ -> {
            if (programs.isEmpty()) {
              testbed.startFault(Fault.UPGRADE, testbed.listWorkers().getFirst(), 0).get();
            } else {
              runUpgrade(programs.get(names.indexOf(name)));
            }
          });
    }
  }

  /** Replaces all certificates. The pool has opened new connections after each step. */
  public void checkCertificates() throws Exception {
    checkChange(
        "new certificates",
        load -> {
          for (String step : List.of("prepare", "activate", "finish")) {
            testbed.cluster.rotateCertificates(step);
            load.waitForInterval(SETTLING_SECONDS);
          }
        });
  }

  /**
   * Restarts one worker. Its rate is the instances that it starts for each second of its process's
   * CPU time, compilers included. Heavy queries would take all CPU time that is left, so none runs.
   */
  public void checkRestart() throws Exception {
    Report report = testbed.report;
    NodeProcess worker = testbed.listWorkers().getLast();
    try (RunningLoad load = testbed.startLoad(0.6, false)) {
      load.waitForInterval(SETTLING_SECONDS);
      double warmRate = measureRate(worker);
      testbed.cluster.getProcesses().restartNode(worker.getDefinition().nodeId());
      Testbed.measureWaitSeconds(() -> testbed.cluster.getApi(worker).fetchReadiness());
      ProcessProbe process = new ProcessProbe(worker.findProcess().orElseThrow());
      report.checkAtMost("restart: ready after, s", process.readUptimeSeconds(), 30);
      report.addFigure(
          "restart: CPU time until ready, s",
          testbed.fetchMetric(worker, "process_cpu_seconds_total"));
      report.checkAtLeast(
          "restart: rate of the next 15 s, % of warm", 100 * measureRate(worker) / warmRate, 90);
      report.checkAtMost("restart: failed queries", load.countErrors(), 0);
    }
  }

  private interface Change {
    void applyChange(RunningLoad load) throws Exception;
  }

  private void checkChange(String name, Change change) throws Exception {
    Report report = testbed.report;
    try (RunningLoad load = testbed.startLoad(0.4, true)) {
      int startSecond = load.waitForInterval(0);
      Testbed.SourceReading sourceStart = testbed.readSourceBytes();
      change.applyChange(load);
      int endSecond = load.waitForInterval(SETTLING_SECONDS);
      report.addFigure(name + ": duration, s", endSecond - startSecond - SETTLING_SECONDS);
      report.addFigure(
          name + ": worst p99 of 5 s, ms", load.getWorstIntervalP99Millis(startSecond, endSecond));
      report.checkAtMost(name + ": failed queries", load.countErrors(), 0);
      report.checkAtMost(
          name + ": source reads beyond arrivals, % of the data",
          testbed.measureExtraSourcePercent(sourceStart),
          5);
    }
  }

  private void runUpgrade(Path program) throws IOException, InterruptedException {
    String directory = "--state-directory=" + testbed.cluster.getSettings().stateDirectory();
    int exitStatus =
        new ProcessBuilder(program.toString(), "cluster", "upgrade", directory)
            .inheritIO()
            .start()
            .waitFor();
    if (exitStatus != 0) {
      throw new IOException(
          "cluster upgrade of program=%s failed with exit_status=%d"
              .formatted(program, exitStatus));
    }
  }

  private double measureRate(NodeProcess worker) throws IOException, InterruptedException {
    double startCount = testbed.fetchMetric(worker, "sluice_started_instances_total");
    double startSeconds = testbed.fetchMetric(worker, "process_cpu_seconds_total");
    Thread.sleep(Duration.ofSeconds(RATE_SECONDS));
    return (testbed.fetchMetric(worker, "sluice_started_instances_total") - startCount)
        / (testbed.fetchMetric(worker, "process_cpu_seconds_total") - startSeconds);
  }
}
