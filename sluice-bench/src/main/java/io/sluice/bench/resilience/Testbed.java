package io.sluice.bench.resilience;

import io.sluice.bench.fault.FaultInjector;
import io.sluice.bench.fault.FaultPlan;
import io.sluice.bench.fault.NamespaceCluster;
import io.sluice.bench.history.Fault;
import io.sluice.server.launcher.NodeProcess;
import io.sluice.server.launcher.RollingRestart;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** A cluster under {@link DashboardLoad}, and the measurements that several checks need. */
public final class Testbed implements AutoCloseable {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int PEAK_SECONDS = 20;
  private static final int MAX_FILL_ROUND_COUNT = 6;

  final NamespaceCluster cluster;
  final DashboardLoad clients;
  final Report report;

  private final long dataBytes;
  private final SplittableRandom random;
  private final FaultInjector injector;
  private final SourceReadCounter sourceReads;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private double peakRate;

  /** The source bytes that workers read each second for arriving files, without any fault. */
  private double arrivalByteRate;

  /** A reading of the workers' source bytes. */
  record SourceReading(double byteCount, long nanos) {}

  public Testbed(
      NamespaceCluster cluster, DashboardLoad clients, Report report, long dataBytes, long seed) {
    this.cluster = cluster;
    this.clients = clients;
    this.report = report;
    this.dataBytes = dataBytes;
    this.random = new SplittableRandom(seed);
    this.injector = new FaultInjector(cluster, System.nanoTime());
    this.sourceReads = new SourceReadCounter(cluster);
  }

  /** Fills the disk tiers, starts the arrivals, and runs a closed loop for {@code seconds}. */
  public void warmUpCluster(int seconds) throws Exception {
    // Only queries make columns hot, and the fill is faster without them, so the two take turns.
    for (int round = 0; round < MAX_FILL_ROUND_COUNT; round++) {
      SourceReading start = readSourceBytes();
      try (RunningLoad load = clients.startLoad(0, false, random.nextLong())) {
        load.waitForInterval(PEAK_SECONDS);
      }
      createRestart().waitUntilReady();
      for (NodeProcess worker : listWorkers()) {
        measureWaitSeconds(() -> cluster.getApi(worker).fetchFillPercent().orElse(100) == 100);
      }
      double sourcePercent = measureExtraSourcePercent(start);
      IO.println("fill: read %.1f%% of the data".formatted(sourcePercent));
      if (sourcePercent < 1) {
        break;
      }
    }
    clients.feed().startFeed();
    try (RunningLoad load = clients.startLoad(0, true, random.nextLong())) {
      load.waitForInterval(seconds);
    }
    double memoryBytes = (double) cluster.getSettings().memoryCap().bytes() * listWorkers().size();
    double diskBytes = 0;
    for (NodeProcess worker : listWorkers()) {
      diskBytes += fetchMetric(worker, "sluice_disk_cache_bytes");
    }
    report.addFigure("Parquet files / workers' memory", dataBytes / memoryBytes);
    report.addFigure("disk tiers / workers' memory", diskBytes / memoryBytes);
  }

  /** Measures the rate of a closed loop, which falls as files arrive. It overloads all workers. */
  public void measurePeak() throws Exception {
    double ejectedCount = 0;
    try (RunningLoad load = clients.startLoad(0, true, random.nextLong())) {
      int second = load.waitForInterval(0);
      SourceReading start = readSourceBytes();
      while (second < PEAK_SECONDS) {
        second = load.waitForInterval(1);
        ejectedCount = Math.max(ejectedCount, countEjectedWorkers());
      }
      SourceReading end = readSourceBytes();
      arrivalByteRate = (end.byteCount - start.byteCount) * 1e9 / (end.nanos - start.nanos);
      peakRate = load.getLightRate(0, second);
    }
    report.addFigure("peak: light queries/s", peakRate);
    report.addFigure("peak: source reads, MB/s", arrivalByteRate / 1e6);
    report.checkAtMost("peak: ejected workers", ejectedCount, 0);
  }

  RunningLoad startLoad(double shareOfPeak, boolean hasHeavyClients) {
    return clients.startLoad(shareOfPeak * peakRate, hasHeavyClients, random.nextLong());
  }

  /** Starts a fault of {@code worker}, or of its domain. */
  Future<?> startFault(Fault kind, NodeProcess worker, int seconds) {
    int hostIndex = cluster.getNodes().indexOf(worker);
    var step =
        new FaultPlan.Step(0, kind, hostIndex, hostIndex, seconds * 1000L, random.nextLong());
    return startTask(() -> injector.injectStep(step));
  }

  <T> Future<T> startTask(Callable<T> task) {
    return executor.submit(task);
  }

  RollingRestart createRestart() {
    return new RollingRestart(cluster.getProcesses(), READY_TIMEOUT, IO::println);
  }

  List<NodeProcess> listWorkers() {
    return cluster.getNodes().stream()
        .filter(node -> node.getDefinition().role().isWorker())
        .toList();
  }

  double fetchMetric(NodeProcess node, String name) throws IOException {
    return cluster.getApi(node).sumMetrics(Set.of(name));
  }

  /** Returns the most workers that one coordinator has ejected. */
  double countEjectedWorkers() throws IOException {
    double count = 0;
    for (NodeProcess node : cluster.getNodes()) {
      if (node.getDefinition().role().isCoordinator()) {
        count = Math.max(count, fetchMetric(node, "sluice_ejected_workers"));
      }
    }
    return count;
  }

  /** Returns the time until {@code condition} holds, or NaN if it does not within a timeout. */
  static double measureWaitSeconds(Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > READY_TIMEOUT.toNanos()) {
        return Double.NaN;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  SourceReading readSourceBytes() {
    return new SourceReading(sourceReads.fetchBytes(), System.nanoTime());
  }

  /**
   * Returns the source reads since {@code start} beyond those of arrivals, in percent of the data.
   */
  double measureExtraSourcePercent(SourceReading start) {
    SourceReading end = readSourceBytes();
    double arrivalBytes = arrivalByteRate * (end.nanos - start.nanos) / 1e9;
    return 100 * Math.max(0, end.byteCount - start.byteCount - arrivalBytes) / dataBytes;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    sourceReads.close();
  }
}
