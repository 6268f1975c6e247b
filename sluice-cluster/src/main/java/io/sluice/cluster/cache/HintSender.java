package io.sluice.cluster.cache;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.WorkerRing;
import io.sluice.cluster.protocol.CacheHint;
import io.sluice.cluster.protocol.CacheHintMessage;
import io.sluice.cluster.protocol.HintLoadedMessage;
import io.sluice.cluster.protocol.HotColumnsMessage;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.source.ManifestCodec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the workers' caches in step with a coordinator's catalog, and publishes each snapshot once
 * they have loaded its new files. A new member gets the whole hint, and the others its changes.
 *
 * <p>Rounds run one at a time on the executor, and only they touch the fields that are not
 * thread-safe.
 */
public final class HintSender implements AutoCloseable {
  /** Each tick also confirms that the published snapshot is current, which permits its delay. */
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  /** Without any change, rounds only end the retention of removed files. */
  private static final long IDLE_ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeRuntime runtime;
  private final PublishedCatalog catalog;
  private final Supplier<ClusterView> viewSupplier;
  private final Executor executor;
  private final Queue<HotColumnsMessage> reports = new ConcurrentLinkedQueue<>();

  /** For each hinted worker, the last hint whose arrivals it has loaded or never got. */
  private final Map<NodeAddress, Long> loadedSequences = new ConcurrentHashMap<>();

  /** The snapshots that are held back, by the hint that must be loaded first. */
  private final NavigableMap<Long, CatalogSnapshot> heldSnapshots = new ConcurrentSkipListMap<>();

  private final HintPlanner planner = new HintPlanner();
  private final ManifestCodec codec = new ManifestCodec();
  private long sequence;
  private long arrivalSequence;
  private long lastRoundNanos;
  private Set<Member> hintedMembers = Set.of();

  /**
   * The tables whose parts each member's complete hint lacked. It gets that hint again once one of
   * them has recovered or left.
   */
  private final Map<Member, Set<Long>> unsweptTableIds = new HashMap<>();

  private @Nullable CatalogSnapshot hintedSnapshot;
  private @Nullable ClusterView hintedView;
  private volatile boolean isClosed;

  public HintSender(
      NodeRuntime runtime,
      PublishedCatalog catalog,
      Supplier<ClusterView> viewSupplier,
      Executor executor) {
    this.runtime = runtime;
    this.catalog = catalog;
    this.viewSupplier = viewSupplier;
    this.executor = executor;
  }

  /** Registers the message handlers and starts the timer. */
  public void startSending() {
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
        || viewSupplier.get() != hintedView
        || !reports.isEmpty()
        || runtime.clock().getNanos() - lastRoundNanos >= IDLE_ROUND_INTERVAL_NANOS) {
      executor.execute(this::runRound);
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
      hintedView = view;
      heldSnapshots.put(arrivalSequence, snapshot);
      publishLoadedSnapshot();
    } finally {
      scheduleTick();
    }
  }

  private void sendHints(CacheHint changes, List<Member> workers) {
    if (!changes.isEmpty()) {
      sendHint(
          new CacheHintMessage(++sequence, false, changes.encode(codec)),
          workers.stream().filter(hintedMembers::contains).toList());
      arrivalSequence = changes.hasArrivals() ? sequence : arrivalSequence;
    }
    List<Member> newWorkers =
        workers.stream()
            .filter(worker ->
                !hintedMembers.contains(worker)
                    || !planner
                        .getUnknownTableIds()
                        .containsAll(unsweptTableIds.getOrDefault(worker, Set.of())))
            .toList();
    unsweptTableIds.keySet().retainAll(Set.copyOf(workers));
    newWorkers.forEach(worker -> unsweptTableIds.put(worker, planner.getUnknownTableIds()));
    if (!newWorkers.isEmpty()) {
      loadedSequences
          .keySet()
          .retainAll(workers.stream().map(Member::getAddress).collect(Collectors.toSet()));
      newWorkers.forEach(worker -> loadedSequences.put(worker.getAddress(), sequence));
      sendHint(
          new CacheHintMessage(sequence, true, planner.describeState().encode(new ManifestCodec())),
          newWorkers);
    }
    hintedMembers = Set.copyOf(workers);
  }

  private void sendHint(CacheHintMessage message, List<Member> workers) {
    workers.forEach(
        worker -> runtime.transport().send(worker.getAddress(), PriorityLevels.LOWEST, message));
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
