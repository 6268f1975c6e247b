package io.sluice.cluster.cache;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.WorkerRing;
import io.sluice.cluster.protocol.CacheAdviceMessage;
import io.sluice.cluster.protocol.FillReportMessage;
import io.sluice.columnar.Column;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.SetInventory;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.source.SourceSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the workers' caches in step with a coordinator's catalog. A column that tenant queries keep
 * missing on one worker becomes <em>hot</em>: all workers load it from the newest source sets, as
 * do workers that join later, and from sets that appear later.
 *
 * <p>A new member gets the whole state, and the others its changes. Rounds of advice run one at a
 * time on the executor, and only they touch the fields that are not thread-safe.
 */
public final class CacheAdvisor implements AutoCloseable {
  private static final Duration ADVICE_INTERVAL = Duration.ofMillis(500);

  /** Bounds the links that slices need. */
  private static final int MAX_PEER_COUNT = 256;

  private static final long[] NO_IDS = {};

  private final NodeRuntime runtime;
  private final Catalog catalog;
  private final Supplier<ClusterView> viewSupplier;
  private final Executor executor;
  private final Queue<FillReportMessage> reports = new ConcurrentLinkedQueue<>();
  private final SetInventory inventory = new SetInventory();
  private final Map<String, Set<Column>> hotColumns = new HashMap<>();
  private Map<String, CacheAdviceMessage.Fill> fills = Map.of();
  private List<NodeAddress> peers = List.of();
  private Set<Member> advisedMembers = Set.of();
  private @Nullable CatalogSnapshot advisedSnapshot;
  private @Nullable ClusterView advisedView;
  private volatile boolean isClosed;

  public CacheAdvisor(
      NodeRuntime runtime, Catalog catalog, Supplier<ClusterView> viewSupplier, Executor executor) {
    this.runtime = runtime;
    this.catalog = catalog;
    this.viewSupplier = viewSupplier;
    this.executor = executor;
  }

  /** Registers the message handler and starts the timer. */
  public void startAdvising() {
    runtime.transport().registerHandler(FillReportMessage.TYPE, (_, report) -> reports.add(report));
    scheduleRound();
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void scheduleRound() {
    if (!isClosed) {
      runtime
          .eventLoop()
          .scheduleAction(ADVICE_INTERVAL.toNanos(), () -> executor.execute(this::runRound));
    }
  }

  private void runRound() {
    try {
      CatalogSnapshot snapshot = catalog.getSnapshot();
      ClusterView view = viewSupplier.get();
      long nanos = runtime.clock().getNanos();
      if (snapshot != advisedSnapshot) {
        inventory.updateSnapshot(snapshot, nanos);
      }
      long[] obsoleteSetIds = inventory.takeObsoleteIds(nanos);
      if (collectReports()
          || snapshot != advisedSnapshot
          || view != advisedView
          || obsoleteSetIds.length > 0) {
        adviseWorkers(snapshot, view, obsoleteSetIds);
        advisedSnapshot = snapshot;
        advisedView = view;
      }
    } finally {
      scheduleRound();
    }
  }

  /** Returns whether a column has become hot. */
  private boolean collectReports() {
    boolean hasChanged = false;
    for (FillReportMessage report = reports.poll(); report != null; report = reports.poll()) {
      TableSnapshot table = inventory.findTable(report.setId());
      if (table != null) {
        hasChanged |=
            hotColumns
                .computeIfAbsent(table.getName(), _ -> new HashSet<>())
                .addAll(report.columns().stream().mapToObj(table.getColumns()::get).toList());
      }
    }
    return hasChanged;
  }

  private void adviseWorkers(CatalogSnapshot snapshot, ClusterView view, long[] obsoleteSetIds) {
    List<Member> workers =
        view.members().stream()
            .filter(member -> member.getDescription().role().isWorker())
            .toList();
    List<NodeAddress> currentPeers = selectPeers(view.workers());
    Map<String, CacheAdviceMessage.Fill> currentFills = planFills(snapshot, workers);
    CacheAdviceMessage changes =
        new CacheAdviceMessage(
            currentPeers.equals(peers) ? null : currentPeers,
            null,
            obsoleteSetIds,
            subtractAdvised(currentFills));
    boolean hasChanges =
        changes.peers() != null || obsoleteSetIds.length > 0 || !changes.fills().isEmpty();
    CacheAdviceMessage state = null;
    for (Member worker : workers) {
      if (!advisedMembers.contains(worker)) {
        state =
            state != null
                ? state
                : new CacheAdviceMessage(
                    currentPeers,
                    inventory.listLiveIds(),
                    NO_IDS,
                    List.copyOf(currentFills.values()));
        runtime.transport().send(worker.getAddress(), PriorityLevels.LOWEST, state);
      } else if (hasChanges) {
        runtime.transport().send(worker.getAddress(), PriorityLevels.LOWEST, changes);
      }
    }
    advisedMembers = Set.copyOf(workers);
    peers = currentPeers;
    fills = currentFills;
  }

  private List<NodeAddress> selectPeers(WorkerRing ring) {
    int peerCount =
        inventory.hasUnclusteredSet() ? Math.min(ring.getWorkerCount(), MAX_PEER_COUNT) : 0;
    return IntStream.range(0, peerCount)
        .mapToObj(index -> ring.getWorker(index).getAddress())
        .toList();
  }

  private Map<String, CacheAdviceMessage.Fill> planFills(
      CatalogSnapshot snapshot, List<Member> workers) {
    long capacityBytes =
        workers.stream().mapToLong(worker -> worker.getDescription().poolBytes()).sum();
    Map<String, CacheAdviceMessage.Fill> planned = new HashMap<>();
    for (TableSnapshot table : snapshot.listTables()) {
      Set<Column> hot = hotColumns.getOrDefault(table.getName(), Set.of());
      BitSet columns = new BitSet();
      for (int index = 0; index < table.getColumns().size(); index++) {
        columns.set(index, hot.contains(table.getColumns().get(index)));
      }
      if (!columns.isEmpty()) {
        planned.put(
            table.getName(),
            new CacheAdviceMessage.Fill(
                SetInventory.selectNewestSets(table, columns, capacityBytes), columns));
      }
    }
    return planned;
  }

  /** Returns the parts of {@code planned} that the advised members have not been sent. */
  private List<CacheAdviceMessage.Fill> subtractAdvised(
      Map<String, CacheAdviceMessage.Fill> planned) {
    List<CacheAdviceMessage.Fill> remaining = new ArrayList<>();
    planned.forEach((tableName, fill) -> {
      Set<Long> advisedIds = new HashSet<>();
      CacheAdviceMessage.Fill advised = fills.get(tableName);
      if (advised != null && advised.columns().equals(fill.columns())) {
        advised.sets().forEach(set -> advisedIds.add(set.id()));
      }
      List<SourceSet> sets =
          fill.sets().stream().filter(set -> !advisedIds.contains(set.id())).toList();
      if (!sets.isEmpty()) {
        remaining.add(new CacheAdviceMessage.Fill(sets, fill.columns()));
      }
    });
    return remaining;
  }
}
