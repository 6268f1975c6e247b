package io.sluice.bench.fault;

import io.sluice.bench.fault.NamespaceNetwork.Direction;
import io.sluice.bench.fault.PacketRelay.Impairment;
import io.sluice.bench.history.Fault;
import io.sluice.bench.history.FaultEvent;
import io.sluice.runtime.transport.TransportConfig;
import io.sluice.server.launcher.ClusterUpgrade;
import io.sluice.server.launcher.LocalCluster;
import io.sluice.server.launcher.NodeDefinition;
import io.sluice.server.launcher.NodeProcess;
import io.sluice.server.launcher.RollingRestart;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Carries out a {@link FaultPlan}. Faults of different nodes overlap when they last long. */
public final class FaultInjector {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final double MAX_LOSS_PROBABILITY = 0.3;
  private static final double MAX_CORRUPTION_PROBABILITY = 0.01;

  private final NamespaceCluster cluster;
  private final long originNanos;
  private final AtomicInteger cacheFileCount = new AtomicInteger();
  private final AtomicInteger spillFileCount = new AtomicInteger();
  private final AtomicInteger protocolVersion = new AtomicInteger(1_000);

  /** Creates an injector that prints each fault with its time since {@code originNanos}. */
  public FaultInjector(NamespaceCluster cluster, long originNanos) {
    this.cluster = cluster;
    this.originNanos = originNanos;
  }

  /** Returns once every fault has ended. */
  public List<FaultEvent> injectFaults(FaultPlan plan, long seed)
      throws InterruptedException, ExecutionException {
    NamespaceCluster.Settings settings = cluster.getSettings();
    List<Future<List<FaultEvent>>> faults = new ArrayList<>();
    Map<Integer, Future<List<FaultEvent>>> lastFaultByHost = new HashMap<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (FaultPlan.Step step :
          plan.drawSteps(settings.coordinatorCount(), settings.workerCount(), seed)) {
        Thread.sleep(step.delayMillis());
        List<Future<List<FaultEvent>>> previousFaults =
            step.kind().isExclusive()
                ? List.copyOf(faults)
                : Stream.ofNullable(lastFaultByHost.get(step.hostIndex())).toList();
        Future<List<FaultEvent>> fault =
            executor.submit(() -> {
              for (Future<List<FaultEvent>> previous : previousFaults) {
                previous.get();
              }
              return injectStep(step);
            });
        faults.add(fault);
        lastFaultByHost.put(step.hostIndex(), fault);
        if (plan.rolling() || step.kind().isExclusive()) {
          fault.get();
        }
      }
    }
    List<FaultEvent> events = new ArrayList<>();
    for (Future<List<FaultEvent>> fault : faults) {
      events.addAll(fault.get());
    }
    IO.println(
        "faults: %d; changed cache files: %d; changed spill files: %d; relayed packets: %d"
            .formatted(
                events.size(),
                cacheFileCount.get(),
                spillFileCount.get(),
                cluster.getNetwork().getRelayedPacketCount()));
    return events;
  }

  /** Injects one fault at once, and returns when it has ended. */
  public List<FaultEvent> injectStep(FaultPlan.Step step)
      throws IOException, InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      return switch (step.kind()) {
        case KILL_DOMAIN -> injectIntoDomain(step, Fault.KILL, executor);
        case CUT_DOMAIN -> injectIntoDomain(step, Fault.CUT, executor);
        case UPGRADE -> upgradeCluster();
        default -> List.of(injectFault(step));
      };
    }
  }

  private List<FaultEvent> injectIntoDomain(
      FaultPlan.Step step, Fault kind, ExecutorService executor)
      throws InterruptedException, ExecutionException {
    List<String> domains =
        cluster.getNodes().stream().map(node -> node.getDefinition().findFailureDomain()).toList();
    List<Future<FaultEvent>> faults =
        IntStream.range(0, domains.size())
            .filter(index -> domains.get(index).equals(domains.get(step.hostIndex())))
            .mapToObj(index ->
                new FaultPlan.Step(0, kind, index, index, step.outageMillis(), step.seed()))
            .map(nodeStep -> executor.submit(() -> injectFault(nodeStep)))
            .toList();
    List<FaultEvent> events = new ArrayList<>();
    for (Future<FaultEvent> fault : faults) {
      events.add(fault.get());
    }
    return events;
  }

  /** Returns a restart of each node, which lasts as long as the whole upgrade. */
  private List<FaultEvent> upgradeCluster() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    IO.println("%.1f s: %s".formatted((startNanos - originNanos) / 1e9, Fault.UPGRADE));
    String option =
        "-D%s=%d"
            .formatted(
                TransportConfig.PROTOCOL_VERSION_PROPERTY, protocolVersion.incrementAndGet());
    LocalCluster processes = cluster.getProcesses();
    new ClusterUpgrade(
            processes,
            new RollingRestart(processes, READY_TIMEOUT, IO::println),
            node -> node.replaceJvmOptions(cluster.createJvmOptions(node.role(), option)))
        .upgradeCluster();
    long endNanos = System.nanoTime();
    return cluster.getNodes().stream()
        .map(node ->
            new FaultEvent(
                Fault.RESTART, List.of(node.getDefinition()), startNanos, endNanos, endNanos))
        .toList();
  }

  private FaultEvent injectFault(FaultPlan.Step step) throws IOException, InterruptedException {
    NodeProcess node = cluster.getNodes().get(step.hostIndex());
    NodeDefinition definition = node.getDefinition();
    List<NodeDefinition> nodes =
        step.kind() == Fault.CUT_LINK
            ? List.of(definition, cluster.getNodes().get(step.peerIndex()).getDefinition())
            : List.of(definition);
    ProcessHandle process =
        node.findProcess()
            .orElseThrow(() ->
                new IOException("node_id=" + definition.nodeId() + " exited without a fault"));
    long startNanos = System.nanoTime();
    IO.println(
        "%.1f s: %s %s for %.1f s"
            .formatted(
                (startNanos - originNanos) / 1e9,
                step.kind(),
                nodes.stream().map(NodeDefinition::nodeId).toList(),
                step.outageMillis() / 1e3));
    applyOutage(step, node, process);
    long repairNanos = System.nanoTime();
    if (step.kind().endsProcess()) {
      cluster.getProcesses().restartNode(definition.nodeId());
    }
    return new FaultEvent(step.kind(), nodes, startNanos, repairNanos, System.nanoTime());
  }

  private void applyOutage(FaultPlan.Step step, NodeProcess node, ProcessHandle process)
      throws IOException, InterruptedException {
    NamespaceNetwork network = cluster.getNetwork();
    SplittableRandom random = new SplittableRandom(step.seed());
    NodeFiles files = new NodeFiles(node);
    int index = step.hostIndex();
    long millis = step.outageMillis();
    double severity = random.nextDouble();
    switch (step.kind()) {
      case KILL -> killProcess(process, millis);
      case RESTART -> {}
      case KILL_DOMAIN, CUT_DOMAIN, UPGRADE ->
          throw new IllegalArgumentException("kind=" + step.kind() + " has several nodes");
      case SLOW -> throttleProcess(process, millis);
      case WIPE -> {
        killProcess(process, millis);
        cacheFileCount.addAndGet(files.deleteCache());
      }
      case DAMAGE -> {
        killProcess(process, millis);
        cacheFileCount.addAndGet(files.damageCache(random));
      }
      case CORRUPT_FILES -> {
        cacheFileCount.addAndGet(files.damageCache(random));
        spillFileCount.addAndGet(files.damageNextSpillFiles(random, millis));
      }
      case PAUSE -> pauseProcess(process, millis);
      case CUT, CUT_INBOUND, CUT_OUTBOUND, CUT_LINK ->
          network.dropPackets(index, listCutDirections(step), millis);
      case DELAY ->
          network.impairPackets(
              index, new Impairment((long) (severity * MAX_DELAY_NANOS), 0, 0), millis);
      case LOSS ->
          network.impairPackets(
              index, new Impairment(0, severity * MAX_LOSS_PROBABILITY, 0), millis);
      case CORRUPT_PACKETS ->
          network.impairPackets(
              index, new Impairment(0, 0, severity * MAX_CORRUPTION_PROBABILITY), millis);
    }
  }

  private static List<Direction> listCutDirections(FaultPlan.Step step) {
    String address = NamespaceNetwork.getAddress(step.hostIndex());
    return switch (step.kind()) {
      case CUT_INBOUND -> List.of(new Direction(NamespaceNetwork.ALL_HOSTS, address));
      case CUT_OUTBOUND -> List.of(new Direction(address, NamespaceNetwork.ALL_HOSTS));
      case CUT_LINK ->
          List.of(new Direction(address, NamespaceNetwork.getAddress(step.peerIndex())));
      default -> NamespaceNetwork.listBothDirections(step.hostIndex());
    };
  }

  private static void killProcess(ProcessHandle process, long outageMillis)
      throws InterruptedException {
    process.destroyForcibly();
    Thread.sleep(outageMillis);
    process.onExit().join();
  }

  private static void throttleProcess(ProcessHandle process, long outageMillis)
      throws IOException, InterruptedException {
    SystemCommand.runCommand(
        List.of("sh"),
        "for cycle in $(seq %d); do kill -STOP %2$d; sleep 0.04; kill -CONT %2$d; sleep 0.01; done"
            .formatted(outageMillis / 50, process.pid()));
  }

  private static void pauseProcess(ProcessHandle process, long outageMillis)
      throws IOException, InterruptedException {
    SystemCommand.runCommand(List.of("sh"), "kill -STOP " + process.pid());
    try {
      Thread.sleep(outageMillis);
    } finally {
      SystemCommand.runCommand(List.of("sh"), "kill -CONT " + process.pid());
    }
  }
}
