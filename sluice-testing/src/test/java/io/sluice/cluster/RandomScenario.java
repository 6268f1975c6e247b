package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** One seed of the whole-cluster simulation. */
final class RandomScenario {
  /** Queries start, and faults begin, within this time. */
  private static final long START_WINDOW_NANOS = 40_000_000;

  /** Promise 3: a query completes or fails within 30 s of a fault. */
  private static final Duration END_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);
  private static final long MAX_DELAY_NANOS = 1_000_000_000;
  private static final long MIN_DIVIDING_FAULT_NANOS = 5_000_000_000L;
  private static final long SMALL_POOL_BYTES = 8 << 20;

  private enum Fault {
    NONE,
    CANCELLATION,
    SLOW_CLIENT,
    FULL_DISK,
    CORRUPT_DISK,
    CONNECTION_RESET,
    PARTITION,
    ONE_WAY_CUT,
    DELAY,
    PAUSE,
    CRASH
  }

  private record Submission(
      String coordinatorId, String sql, int partitionCount, RecordedQuery query) {}

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<Submission> submissions = new ArrayList<>();
  private final long poolBytes;
  private final int coordinatorCount;
  private final int workerCount;
  private final Fault fault;
  private final TenantPolicy tenants;
  private int activeFaultCount;

  /** Whether a fault lasts so long that coordinators may disagree about the members. */
  private boolean mayDivideMembership;

  RandomScenario(long seed) {
    cluster = new SimulatedCluster(seed);
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    poolBytes = random.nextBoolean() ? SMALL_POOL_BYTES : 256 << 20;
    coordinatorCount = 1 + random.nextInt(2);
    workerCount = random.nextInt(5);
    int faultCount = workerCount == 0 ? Fault.CONNECTION_RESET.ordinal() : Fault.values().length;
    fault = random.nextInt(4) == 0 ? Fault.NONE : Fault.values()[random.nextInt(faultCount)];
    tenants = drawTenantPolicy();
    cluster
        .setTenants(tenants)
        .setResources(
            poolBytes, 1 + random.nextInt(2), new int[] {1, 4 << 10, 1 << 20}[random.nextInt(3)])
        .startNodes(coordinatorCount, workerCount);
  }

  /** Runs and checks the scenario, and returns the virtual time at which its last query ended. */
  long runScenario() {
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      scheduleQuery(ScenarioQueries.drawStatement(random));
    }
    // A burst exceeds the execution slots of its tenant.
    for (int count = random.nextInt(8) == 0 ? random.nextInt(60) : 0; count > 0; count--) {
      scheduleQuery(ScenarioQueries.LIGHT_STATEMENT);
    }
    checkConcurrencyLimits(START_WINDOW_NANOS / 100);
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      simulation.scheduleAction(random.nextLong(START_WINDOW_NANOS), this::injectFault);
    }
    simulation.runFor(Duration.ofNanos(START_WINDOW_NANOS));
    boolean ended =
        simulation.runUntil(
            () -> submissions.stream().allMatch(entry -> entry.query().hasEnded()), END_TIMEOUT);
    long endNanos = simulation.getNanos();
    assertThat(ended).as(this::describeState).isTrue();
    submissions.forEach(this::checkOutcome);

    cluster.runUntil(() -> activeFaultCount == 0);
    cluster.assertReleasedWithin(isNodeFault() ? END_TIMEOUT : RELEASE_TIMEOUT);
    assertThat(cluster.listProcesses())
        .allMatch(process -> process.pool().getPeakBytes() <= poolBytes);
    return endNanos;
  }

  private TenantPolicy drawTenantPolicy() {
    String tenant = List.of("3", "sluice").get(random.nextInt(2));
    return new TenantPolicy(
        Map.of(tenant, Math.pow(2, random.nextInt(-2, 3))),
        random.nextBoolean()
            ? Map.of()
            : Map.of(
                random.nextBoolean() ? tenant : TenantPolicy.ANY_TENANT, random.nextLong(1, 4)),
        poolBytes != SMALL_POOL_BYTES && random.nextInt(4) == 0
            ? Map.of(tenant, 2 * SMALL_POOL_BYTES)
            : Map.of());
  }

  /** Counts the running queries of each tenant, at intervals that grow from {@code delayNanos}. */
  private void checkConcurrencyLimits(long delayNanos) {
    Map<List<String>, Long> runningCounts = new HashMap<>();
    for (Submission entry : submissions) {
      if (entry.query().hasEnded()) {
        continue;
      }
      QuerySnapshot query = entry.query().getHandle().takeSnapshot();
      List<String> scope =
          List.of(query.tenant(), mayDivideMembership ? entry.coordinatorId() : "all coordinators");
      if (query.state().equals("running")) {
        assertThat(runningCounts.merge(scope, 1L, Long::sum))
            .as(() -> "running queries of " + scope + ": " + describeState())
            .isLessThanOrEqualTo(tenants.getConcurrencyLimit(query.tenant()));
      }
    }
    simulation.scheduleAction(
        delayNanos, () -> checkConcurrencyLimits(delayNanos + delayNanos / 32));
  }

  private void scheduleQuery(String sql) {
    simulation.scheduleAction(random.nextLong(START_WINDOW_NANOS / 2), () -> submitQuery(sql));
  }

  private void submitQuery(String sql) {
    int partitionCount = random.nextInt(3) == 0 ? 0 : 1 + random.nextInt(8);
    SessionState session = SimulatedCluster.createSession(null, partitionCount, 0);
    String coordinatorId = "c" + random.nextInt(coordinatorCount);
    if (!cluster.getProcess(coordinatorId).host().isCrashed()) {
      submissions.add(
          new Submission(
              coordinatorId, sql, partitionCount, cluster.startQuery(coordinatorId, session, sql)));
    }
  }

  private void injectFault() {
    List<SimulatedCluster.Incarnation> processes = cluster.listProcesses();
    SimulatedCluster.Incarnation target = processes.get(random.nextInt(processes.size()));
    NodeAddress address = SimulatedCluster.getAddress(target.nodeId());
    NodeAddress otherAddress =
        SimulatedCluster.getAddress(processes.get(random.nextInt(processes.size())).nodeId());
    RecordedQuery query =
        submissions.isEmpty() ? null : submissions.get(random.nextInt(submissions.size())).query();
    switch (fault) {
      case NONE -> {}
      case CANCELLATION -> {
        if (query != null) {
          query.getHandle().cancelQuery(new QueryException(SqlState.QUERY_CANCELED, "canceled"));
        }
      }
      case SLOW_CLIENT -> {
        if (query != null) {
          query.setReading(false);
          scheduleRepair(Duration.ofSeconds(5), () -> query.setReading(true));
        }
      }
      case FULL_DISK -> target.host().getDisk().setFull(true);
      case CORRUPT_DISK -> target.host().getDisk().setCorrupting(true);
      case CONNECTION_RESET -> {
        if (!address.equals(otherAddress)) {
          mayDivideMembership = true;
          simulation.getNetwork().resetConnection(address, otherAddress);
        }
      }
      case PARTITION -> {
        if (!address.equals(otherAddress)) {
          simulation.getNetwork().setPartitioned(address, otherAddress, true);
          scheduleRepair(
              Duration.ofSeconds(60),
              () -> simulation.getNetwork().setPartitioned(address, otherAddress, false));
        }
      }
      case ONE_WAY_CUT -> {
        simulation.getNetwork().setCut(address, otherAddress, true);
        scheduleRepair(
            Duration.ofSeconds(60),
            () -> simulation.getNetwork().setCut(address, otherAddress, false));
      }
      case DELAY -> {
        simulation.getNetwork().setDelay(address, random.nextLong(MAX_DELAY_NANOS));
        scheduleRepair(Duration.ofSeconds(10), () -> simulation.getNetwork().setDelay(address, 0));
      }
      case PAUSE -> {
        target.host().pause();
        // A client waits for a paused coordinator, so that pause stays well below the timeout.
        scheduleRepair(
            Duration.ofSeconds(target.role().isCoordinator() ? 12 : 60), target.host()::resume);
      }
      case CRASH -> {
        target.host().crash();
        // The clients of a coordinator lose their connections.
        submissions.removeIf(
            entry -> entry.coordinatorId().equals(target.nodeId()) && !entry.query().hasEnded());
        scheduleRepair(
            Duration.ofSeconds(60), () -> cluster.startNode(target.nodeId(), target.role()));
      }
    }
  }

  /**
   * Ends a fault after a time that is log-uniform between {@code maxDuration / 2^14} and that
   * maximum.
   */
  private void scheduleRepair(Duration maxDuration, Runnable repair) {
    activeFaultCount++;
    long durationNanos = (long) (maxDuration.toNanos() / Math.pow(2, random.nextDouble(14)));
    mayDivideMembership |= fault != Fault.CRASH && durationNanos > MIN_DIVIDING_FAULT_NANOS;
    simulation.scheduleAction(
        durationNanos,
        () -> {
          activeFaultCount--;
          repair.run();
        });
  }

  private void checkOutcome(Submission submission) {
    QueryException error = submission.query().getError();
    if (error == null) {
      ScenarioQueries.assertCorrectResult(submission.sql(), submission.query());
    } else if (!isExpected(error.getSqlState(), submission.sql())) {
      throw new AssertionError(describeState(), error);
    }
  }

  private boolean isExpected(SqlState state, String sql) {
    return switch (state) {
      case QUERY_CANCELED -> fault == Fault.CANCELLATION;
      case OUT_OF_MEMORY -> mayRunOutOfMemory() && ScenarioQueries.hasWideValues(sql);
      case DISK_FULL -> fault == Fault.FULL_DISK;
      case DATA_CORRUPTED -> fault == Fault.CORRUPT_DISK;
      // Each of these causes a retry, which may spill elsewhere and so permute unordered rows.
      case SERIALIZATION_FAILURE ->
          isNodeFault()
              || (!ScenarioQueries.isOrdered(sql)
                  && (fault == Fault.CORRUPT_DISK || mayRunOutOfMemory()));
      default -> state.isRetryable() && isNodeFault();
    };
  }

  /** The batches of several instances with wide values, which cannot spill, exceed a small pool. */
  private boolean mayRunOutOfMemory() {
    return (poolBytes == SMALL_POOL_BYTES || !tenants.memoryLimits().isEmpty())
        && submissions.stream().anyMatch(entry -> ScenarioQueries.hasWideValues(entry.sql()));
  }

  private boolean isNodeFault() {
    return fault.compareTo(Fault.CONNECTION_RESET) >= 0;
  }

  private String describeState() {
    StringBuilder text = new StringBuilder("fault=%s, pool_bytes=%d".formatted(fault, poolBytes));
    for (Submission entry : submissions) {
      text.append(
          "\nended=%s, partition_count=%d: %s"
              .formatted(entry.query().hasEnded(), entry.partitionCount(), entry.sql()));
    }
    for (SimulatedCluster.Incarnation process : cluster.listProcesses()) {
      text.append("\n" + process.nodeId() + ": " + process.node().measureUsage());
      process.node().listWaits().forEach(wait -> text.append("\n  " + wait));
    }
    return text.toString();
  }
}
