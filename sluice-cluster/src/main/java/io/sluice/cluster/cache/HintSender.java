package io.sluice.cluster.cache;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.WorkerRing;
import io.sluice.cluster.protocol.CacheHint;
import io.sluice.cluster.protocol.CacheHintMessage;
import io.sluice.cluster.protocol.HintLoadedMessage;
import io.sluice.cluster.protocol.HintOfferMessage;
import io.sluice.cluster.protocol.HintRequestMessage;
import io.sluice.cluster.protocol.HotColumnsMessage;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.source.ManifestCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the workers' caches in step with a coordinator's catalog, and publishes each snapshot once
 * they have loaded its new files. The worker of a new session says where its hints ended, and gets
 * the changes since then or, if those are unknown, the complete hint.
 *
 * <p>Rounds run one at a time on the maintenance thread, and only they touch the fields that are
 * not thread-safe.
 */
public final class HintSender implements AutoCloseable {
  /** Each tick also confirms that the published snapshot is current, which permits its delay. */
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  /** Without any change, rounds only end the retention of removed files. */
  private static final long IDLE_ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The log of changes takes at most this fraction of the pool. */
  private static final int LOG_CAPACITY_DIVISOR = 256;

  private final NodeRuntime runtime;
  private final PublishedCatalog catalog;
  private final Supplier<ClusterView> viewSupplier;
  private final Map<NodeAddress, HintRequestMessage> requests = new ConcurrentHashMap<>();
  private final Queue<HotColumnsMessage> reports = new ConcurrentLinkedQueue<>();

  /** For each hinted worker, the last hint whose arrivals it has loaded or never got. */
  private final Map<NodeAddress, Long> loadedSequences = new ConcurrentHashMap<>();

  /** The snapshots that are held back, by the hint that must be loaded first. */
  private final NavigableMap<Long, CatalogSnapshot> heldSnapshots = new ConcurrentSkipListMap<>();

  private final HintPlanner planner = new HintPlanner();
  private final ManifestCodec codec = new ManifestCodec();
  private final HintLog log;
  private long arrivalSequence;
  private long lastRoundNanos;
  private Set<Member> offeredMembers = Set.of();

  /**
   * The members that get each change, with the tables whose parts their complete hint lacked. One
   * gets that hint again once one of them has recovered or left.
   */
  private final Map<Member, Set<Long>> unsweptTableIds = new LinkedHashMap<>();

  private @Nullable CatalogSnapshot hintedSnapshot;
  private volatile boolean isClosed;

  public HintSender(
      NodeRuntime runtime, PublishedCatalog catalog, Supplier<ClusterView> viewSupplier) {
    this.runtime = runtime;
    this.catalog = catalog;
    this.viewSupplier = viewSupplier;
    this.log =
        new HintLog(runtime.seed(), runtime.pool().getCapacityBytes() / LOG_CAPACITY_DIVISOR);
  }

  /** Registers the message handlers and starts the timer. */
  public void startSending() {
    runtime.transport().registerHandler(HintRequestMessage.TYPE, requests::put);
    runtime.transport().registerHandler(HotColumnsMessage.TYPE, (_, report) -> reports.add(report));
    runtime
        .transport()
        .registerHandler(
            HintLoadedMessage.TYPE,
            (worker, loaded) -> {
              loadedSequences.computeIfPresent(
                  worker, (_, known) -> Math.max(known, loaded.sequence()));
              publishLoadedSnapshot();
            });
    scheduleTick();
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void scheduleTick() {
    if (!isClosed) {
      runtime.eventLoop().scheduleAction(TICK_INTERVAL.toNanos(), this::handleTick);
    }
  }

  private void handleTick() {
    if (catalog.observeLatest() != hintedSnapshot
        || !planner.hasDescribedView(viewSupplier.get())
        || !reports.isEmpty()
        || !requests.isEmpty()
        || runtime.clock().getNanos() - lastRoundNanos >= IDLE_ROUND_INTERVAL_NANOS) {
      runtime.maintenanceExecutor().execute(this::runRound);
    } else {
      scheduleTick();
    }
  }

  private void runRound() {
    try {
      CatalogSnapshot snapshot = catalog.observeLatest();
      ClusterView view = viewSupplier.get();
      lastRoundNanos = runtime.clock().getNanos();
      for (HotColumnsMessage report = reports.poll(); report != null; report = reports.poll()) {
        planner.addHotColumns(report, snapshot);
      }
      CacheHint changes = planner.planChanges(snapshot, view, lastRoundNanos);
      if (changes.partIds().length > 0) {
        catalog.removeParts(partId -> CacheSweeper.containsId(changes.partIds(), partId));
      }
      sendHints(
          changes,
          view.members().stream()
              .filter(member -> member.getDescription().role().isWorker())
              .toList());
      planner.addLateManifests(catalog.takeLateManifests(), lastRoundNanos);
      hintedSnapshot = snapshot;
      heldSnapshots.put(arrivalSequence, snapshot);
      publishLoadedSnapshot();
    } finally {
      scheduleTick();
    }
  }

  private void sendHints(CacheHint changes, List<Member> workers) {
    Set<Member> members = Set.copyOf(workers);
    unsweptTableIds.keySet().retainAll(members);
    loadedSequences
        .keySet()
        .retainAll(
            unsweptTableIds.keySet().stream().map(Member::getAddress).collect(Collectors.toSet()));
    log.removeOldChanges(lastRoundNanos);
    if (!changes.isEmpty()) {
      CacheHintMessage message = log.appendChange(changes.encode(codec), lastRoundNanos);
      unsweptTableIds.keySet().forEach(worker -> sendMessage(worker, message));
      arrivalSequence = changes.hasArrivals() ? message.sequence() : arrivalSequence;
    }

    Map<NodeAddress, HintRequestMessage> received = Map.copyOf(requests);
    received.forEach(requests::remove);
    List<Member> uninformedWorkers = new ArrayList<>();
    List<Member> emptyWorkers = new ArrayList<>();
    for (Member worker : workers) {
      if (unsweptTableIds.get(worker) instanceof Set<Long> tableIds) {
        if (!planner.getUnknownTableIds().containsAll(tableIds)) {
          uninformedWorkers.add(worker);
        }
      } else if (!offeredMembers.contains(worker)) {
        sendMessage(worker, new HintOfferMessage());
      } else if (received.get(worker.getAddress()) instanceof HintRequestMessage request
          && !tryResumeHints(worker, request.nextSequence())) {
        (request.needsInventory() ? uninformedWorkers : emptyWorkers).add(worker);
      }
    }
    offeredMembers = members;
    sendState(emptyWorkers, false);
    sendState(uninformedWorkers, true);
  }

  private void sendState(List<Member> workers, boolean includesInventory) {
    if (!workers.isEmpty()) {
      CacheHintMessage message =
          new CacheHintMessage(
              log.getSequence(),
              includesInventory
                  ? CacheHintMessage.Kind.STATE_AND_INVENTORY
                  : CacheHintMessage.Kind.STATE,
              planner.describeState(includesInventory).encode(new ManifestCodec()));
      for (Member worker : workers) {
        addRecipient(worker, includesInventory ? planner.getUnknownTableIds() : Set.of());
        sendMessage(worker, message);
      }
    }
  }

  private boolean tryResumeHints(Member worker, long nextSequence) {
    List<CacheHintMessage> missedChanges = log.findChanges(nextSequence);
    if (missedChanges != null) {
      addRecipient(worker, Set.of());
      missedChanges.forEach(message -> sendMessage(worker, message));
    }
    return missedChanges != null;
  }

  private void addRecipient(Member worker, Set<Long> unknownTableIds) {
    unsweptTableIds.put(worker, unknownTableIds);
    loadedSequences.put(worker.getAddress(), log.getSequence());
  }

  private void sendMessage(Member worker, Message message) {
    runtime.transport().send(worker.getAddress(), PriorityLevels.LOWEST, message);
  }

  /** Only the workers that get queries are waited for. */
  private void publishLoadedSnapshot() {
    WorkerRing ring = viewSupplier.get().workers();
    long loadedSequence = Long.MAX_VALUE;
    for (int index = 0; index < ring.getWorkerCount(); index++) {
      loadedSequence =
          Math.min(
              loadedSequence,
              loadedSequences.getOrDefault(ring.getWorker(index).getAddress(), Long.MAX_VALUE));
    }
    NavigableMap<Long, CatalogSnapshot> loaded = heldSnapshots.headMap(loadedSequence, true);
    for (var next = loaded.pollFirstEntry(); next != null; next = loaded.pollFirstEntry()) {
      catalog.publishSnapshot(next.getValue());
    }
  }
}
