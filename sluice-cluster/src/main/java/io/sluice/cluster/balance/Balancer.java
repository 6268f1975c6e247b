package io.sluice.cluster.balance;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.NodeSettings;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.FailureDomains;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.Membership;
import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.columnar.Value;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.CatalogSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans new placement maps, on the coordinator that has the lowest node id among those that it
 * sees. If several plan, the highest version prevails. Confined to the event loop, apart from the
 * planning itself, of which one runs at a time.
 */
public final class Balancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Balancer.class);

  private static final long MIN_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Each map is sent to all nodes, so workers that join a large cluster share one. */
  private static final long TICK_NANOS_PER_WORKER = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long TRAFFIC_HALF_LIFE_NANOS = TimeUnit.MINUTES.toNanos(30);

  /** A worker that has only restarted is back by then. Second owners serve its units meanwhile. */
  private static final long ABSENCE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** The same for a worker of the map that this coordinator has never seen. */
  private static final long JOIN_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A shard has at least the rows of this many partitions. */
  private static final int MIN_SHARD_PARTITIONS = 8;

  /** The last digits of a version are random, so that two coordinators do not plan the same one. */
  private static final long VERSION_STEP = 1_000_000;

  private final NodeRuntime runtime;
  private final NodeSettings settings;
  private final Catalog catalog;
  private final Membership membership;
  private final TenantTraffic traffic;
  private final PlanningPacer pacer;

  /** The time at which each worker was last active, by placement hash. */
  private final NavigableMap<Long, Long> activeNanos = new TreeMap<>();

  /** The failure domains of those among them that this coordinator has seen. */
  private final Map<Long, String> domains = new TreeMap<>();

  private List<Long> plannedDomainIds = List.of();
  private @Nullable CatalogSnapshot plannedSnapshot;
  private @Nullable Map<Value, Integer> plannedRangeCounts;

  private long planningNanos;
  private long decayNanos;
  private volatile long ownVersion;
  private volatile UpgradeHalves halves = UpgradeHalves.NONE;
  private volatile boolean isClosed;

  public Balancer(
      NodeRuntime runtime,
      NodeSettings settings,
      Catalog catalog,
      Membership membership,
      TenantTraffic traffic) {
    this.runtime = runtime;
    this.settings = settings;
    this.catalog = catalog;
    this.membership = membership;
    this.traffic = traffic;
    this.decayNanos = runtime.clock().getNanos();
    this.pacer = new PlanningPacer(decayNanos);
  }

  public void startBalancing() {
    scheduleTick();
  }

  public UpgradeHalves getHalves() {
    return halves;
  }

  public void setHalves(UpgradeHalves newHalves) {
    halves = newHalves;
  }

  public void stopBalancing() {
    isClosed = true;
  }

  private void scheduleTick() {
    if (!isClosed) {
      runtime
          .eventLoop()
          .scheduleAction(
              Math.max(
                  MIN_TICK_NANOS, TICK_NANOS_PER_WORKER * membership.getView().members().size()),
              this::handleTick);
    }
  }

  private void handleTick() {
    ClusterView view = membership.getView();
    PlacementMap latest = membership.getLatestMap();
    List<Member> workers = view.listJoinedWorkers();
    long nanos = runtime.clock().getNanos();
    List<Long> workerHashes = updateWorkers(workers, latest, nanos);
    List<Long> domainIds = updateDomains(workers, workerHashes);
    CatalogSnapshot snapshot = catalog.getSnapshot();
    boolean isInitial =
        latest.isInitial() && latest.getVersion() == ownVersion && !traffic.hasScannedRows();
    // A unit that moves to an absent worker would lose an owner.
    boolean mayRebalance = workers.size() == workerHashes.size() && !halves.isHalved(latest);
    Map<Value, Integer> rangeCounts = catalog.findRangeCounts();
    boolean isDue =
        !Objects.equals(rangeCounts, plannedRangeCounts)
            || (pacer.checkDue(view.workers().getMap() != latest, nanos) && mayRebalance)
            || !workerHashes.equals(latest.getWorkerHashes())
            || !domainIds.equals(plannedDomainIds)
            || (snapshot != plannedSnapshot
                && (isInitial || !snapshot.collectShardKeys().equals(latest.getShardKeys())));
    plannedSnapshot = snapshot;
    plannedRangeCounts = rangeCounts;
    plannedDomainIds = domainIds;
    if (!isDue || workers.isEmpty() || !isLeader(view)) {
      scheduleTick();
      return;
    }
    planningNanos = nanos;
    pacer.recordPlanning(nanos);
    long poolBytes =
        workers.stream().mapToLong(worker -> worker.getDescription().poolBytes()).sum()
            / workers.size();
    runtime
        .planningExecutor()
        .execute(() -> {
          try {
            publishIfChanged(
                latest, planMap(latest, isInitial, snapshot, workerHashes, domainIds, poolBytes));
          } finally {
            scheduleTick();
          }
        });
  }

  private boolean isLeader(ClusterView view) {
    return view.listPeerCoordinators().stream()
        .noneMatch(peer -> peer.getNodeId().compareTo(settings.nodeId()) < 0);
  }

  /** Returns the active workers, and those of {@code map} that have not been absent for long. */
  private List<Long> updateWorkers(List<Member> activeWorkers, PlacementMap map, long nanos) {
    activeNanos.keySet().retainAll(Set.copyOf(map.getWorkerHashes()));
    map.getWorkerHashes()
        .forEach(hash ->
            activeNanos.putIfAbsent(hash, nanos - ABSENCE_TIMEOUT_NANOS + JOIN_TIMEOUT_NANOS));
    activeWorkers.forEach(worker -> activeNanos.put(worker.getPlacementHash(), nanos));
    if (halves.isActive()) {
      activeNanos.replaceAll((_, _) -> nanos);
    }
    return activeNanos.entrySet().stream()
        .filter(entry -> nanos - entry.getValue() < ABSENCE_TIMEOUT_NANOS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns, for each of {@code workerHashes}, a number that identifies its failure domain. */
  private List<Long> updateDomains(List<Member> activeWorkers, List<Long> workerHashes) {
    activeWorkers.forEach(
        worker -> domains.put(worker.getPlacementHash(), worker.getDescription().failureDomain()));
    domains.keySet().retainAll(Set.copyOf(workerHashes));
    UpgradeHalves currentHalves = halves;
    if (currentHalves.spansBothHalves(workerHashes)) {
      return workerHashes.stream().map(currentHalves::getHalfIndex).toList();
    }
    Map<Long, Long> domainIds = new HashMap<>();
    for (List<Map.Entry<Long, String>> group :
        FailureDomains.groupWorkers(List.copyOf(domains.entrySet()), Map.Entry::getValue)) {
      group.forEach(worker -> domainIds.put(worker.getKey(), group.getFirst().getKey()));
    }
    return workerHashes.stream().map(hash -> domainIds.getOrDefault(hash, hash)).toList();
  }

  private PlacementMap planMap(
      PlacementMap latest,
      boolean isInitial,
      CatalogSnapshot snapshot,
      List<Long> workerHashes,
      List<Long> domainIds,
      long poolBytes) {
    PlacementMap previous = isInitial ? PlacementMap.EMPTY : latest;
    Demand demand = Demand.estimateDemand(snapshot, traffic.copyTotals(), workerHashes.size());
    if (demand.isLoadMeasured() && planningNanos - decayNanos >= TRAFFIC_HALF_LIFE_NANOS) {
      decayNanos = planningNanos;
      traffic.decayTotals();
    }
    BucketDivider divider =
        new BucketDivider(
            demand,
            workerHashes.size(),
            poolBytes,
            MIN_SHARD_PARTITIONS * settings.rowsPerPartition(),
            previous,
            catalog.findRangeCounts());
    return new PlacementMap(
        (latest.getVersion() / VERSION_STEP + 1) * VERSION_STEP
            + Math.floorMod(runtime.seed(), VERSION_STEP),
        isInitial,
        workerHashes,
        new MapPlanner(previous, workerHashes, domainIds)
            .assignOwners(divider.divideBuckets(), demand.isLoadMeasured()),
        snapshot.collectShardKeys());
  }

  private void publishIfChanged(PlacementMap latest, PlacementMap planned) {
    long changeCount =
        planned.getEntries().stream()
            .filter(entry -> !entry.hasSameAssignment(latest.findEntry(entry.unit().getKey())))
            .count();
    if (changeCount == 0
        && planned.getWorkerHashes().equals(latest.getWorkerHashes())
        && planned.getShardKeys().equals(latest.getShardKeys())) {
      return;
    }
    LOGGER.info(
        "Placement map {} changes {} of {} units, on {} workers",
        planned.getVersion(),
        changeCount,
        planned.getEntries().size(),
        planned.getWorkerHashes().size());
    ownVersion = planned.getVersion();
    runtime.eventLoop().execute(() -> membership.offerMap(planned));
  }
}
