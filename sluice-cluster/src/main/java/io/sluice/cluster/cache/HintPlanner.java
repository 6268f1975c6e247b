package io.sluice.cluster.cache;

import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.WorkerRing;
import io.sluice.cluster.protocol.CacheHint;
import io.sluice.cluster.protocol.HotColumnsMessage;
import io.sluice.cluster.protocol.PeerDirectory;
import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.columnar.Column;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.PartInventory;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.source.Manifest;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the hints that a coordinator sends its workers. A column that tenant queries keep missing
 * on one worker becomes <em>hot</em>: all workers load it from the newest manifests, as do workers
 * that join later, and from files that arrive later. Not thread-safe.
 */
final class HintPlanner {

  /** The descriptors of one table's hinted files take at most this fraction of a worker's pool. */
  private static final int DESCRIPTOR_CAPACITY_DIVISOR = 64;

  /** What exceeds the workers' memory is loaded for their disk tiers. */
  private static final int DISK_BYTES_PER_POOL_BYTE = 8;

  /**
   * Each directory of peers goes to all workers, so in a large cluster several changes share one.
   */
  private static final long DIRECTORY_NANOS_PER_WORKER = 5_000_000;

  private static final long[] NO_IDS = {};

  private final PartInventory inventory = new PartInventory();
  private final Map<String, Set<Column>> hotColumns = new HashMap<>();
  private Map<String, CacheHint.Target> targets = Map.of();
  private PeerDirectory peers = PeerDirectory.EMPTY;
  private @Nullable ClusterView describedView;
  private long describedNanos;
  private long meanPoolBytes;
  private Set<Long> unknownTableIds = Set.of();

  /** Records a worker's report, unless the table's definition has changed since. */
  void addHotColumns(HotColumnsMessage report, CatalogSnapshot snapshot) {
    for (TableSnapshot table : snapshot.listTables()) {
      if (table.hasDefinition(report.tableId())) {
        report.columns().stream()
            .mapToObj(table.getColumns()::get)
            .forEach(hotColumns.computeIfAbsent(table.getName(), _ -> new HashSet<>())::add);
      }
    }
  }

  /** Returns the hint for workers that have had all earlier changes. */
  CacheHint planChanges(CatalogSnapshot snapshot, ClusterView view, long nanos) {
    inventory.updateSnapshot(snapshot, nanos);
    unknownTableIds =
        snapshot.listTables().stream()
            .filter(TableSnapshot::mayRecover)
            .map(TableSnapshot::getLocationId)
            .collect(Collectors.toSet());
    PeerDirectory previousPeers = peers;
    Map<String, CacheHint.Target> previousTargets = targets;
    if (view != describedView
        && (describedView == null
            || nanos - describedNanos >= DIRECTORY_NANOS_PER_WORKER * peers.workers().size())) {
      peers = describePeers(view);
      describedView = view;
      describedNanos = nanos;
    }
    targets = selectTargets(snapshot, view);
    Set<Long> removedKeys = collectKeys(previousTargets);
    removedKeys.removeAll(collectKeys(targets));
    return new CacheHint(
        peers.equals(previousPeers) ? null : peers,
        inventory.takeObsoleteIds(nanos),
        inventory.takeChangedVersionIds(),
        NO_IDS,
        removedKeys.stream().mapToLong(Long::longValue).toArray(),
        targets.entrySet().stream()
            .map(entry -> subtractTarget(entry.getValue(), previousTargets.get(entry.getKey())))
            .filter(target -> !target.manifests().isEmpty())
            .toList());
  }

  /** Returns whether the hints so far describe the peers of {@code view}. */
  boolean hasDescribedView(ClusterView view) {
    return view == describedView;
  }

  /** See {@link PartInventory#addLateManifests}. */
  void addLateManifests(List<Manifest> manifests, long nanos) {
    inventory.addLateManifests(manifests, nanos);
  }

  /** Returns the hint that brings a new worker to the state after the last changes. */
  CacheHint describeState(boolean includesInventory) {
    if (!includesInventory) {
      return new CacheHint(peers, NO_IDS, Map.of(), NO_IDS, NO_IDS, List.copyOf(targets.values()));
    }
    return new CacheHint(
        peers,
        inventory.listLiveIds(),
        inventory.listVersionIds(),
        unknownTableIds.stream().mapToLong(Long::longValue).sorted().toArray(),
        NO_IDS,
        List.copyOf(targets.values()));
  }

  /** Returns the tables of which {@link #describeState} lets a worker delete no parts. */
  Set<Long> getUnknownTableIds() {
    return unknownTableIds;
  }

  /** A worker that holds a unit precedes an owner that has yet to load it. */
  static PeerDirectory describePeers(ClusterView view) {
    WorkerRing ring = view.workers();
    List<Member> decoders =
        Stream.concat(
                ring.listWorkers().stream(),
                view.listJoinedWorkers().stream()
                    .filter(member -> member.getState() == Member.State.SUSPECTED))
            .distinct()
            .toList();
    List<Member> workers =
        Stream.concat(
                decoders.stream(),
                view.members().stream().filter(member -> member.getDescription().role().isWorker()))
            .distinct()
            .toList();
    Map<Long, List<Integer>> ownerIndexes = new LinkedHashMap<>();
    if (ring.getWorkerCount() > 0) {
      for (PlacementMap.Entry entry : ring.getMap().getEntries()) {
        long key = entry.unit().getKey();
        WorkerRing.Owners owners = ring.findOwners(key);
        Predicate<Integer> isHolder = index -> workers.get(index).getCacheProgress().holdsUnit(key);
        ownerIndexes.put(
            key,
            Stream.concat(
                    Stream.of(owners.firstIndex(), owners.secondIndex()),
                    IntStream.range(ring.getWorkerCount(), workers.size()).boxed().filter(isHolder))
                .sorted(Comparator.comparing(isHolder.negate()::test))
                .toList());
      }
    }
    return new PeerDirectory(
        workers.stream().map(Member::getAddress).toList(),
        ring.getWorkerCount(),
        decoders.size(),
        ownerIndexes);
  }

  private Map<String, CacheHint.Target> selectTargets(CatalogSnapshot snapshot, ClusterView view) {
    // Absent workers count, or each lost session would change the targets of all others twice.
    List<Member> workers = view.listJoinedWorkers();
    meanPoolBytes =
        (long)
            workers.stream()
                .mapToLong(worker -> worker.getDescription().poolBytes())
                .average()
                .orElse((double) meanPoolBytes);
    long capacityBytes =
        meanPoolBytes * Math.max(workers.size(), view.workers().getMap().getWorkerHashes().size());
    long descriptorBytes = meanPoolBytes / DESCRIPTOR_CAPACITY_DIVISOR;
    Map<String, CacheHint.Target> selected = new LinkedHashMap<>();
    for (TableSnapshot table : snapshot.listTables()) {
      Set<Column> hot = hotColumns.getOrDefault(table.getName(), Set.of());
      BitSet columns = new BitSet();
      for (int index = 0; index < table.getColumns().size(); index++) {
        columns.set(index, hot.contains(table.getColumns().get(index)));
      }
      if (!columns.isEmpty()) {
        selected.put(
            table.getName(),
            new CacheHint.Target(
                PartInventory.selectNewestManifests(
                    table, columns, DISK_BYTES_PER_POOL_BYTE * capacityBytes, descriptorBytes),
                columns,
                false));
      }
    }
    return selected;
  }

  private static CacheHint.Target subtractTarget(
      CacheHint.Target target, CacheHint.@Nullable Target hinted) {
    // A new schema changes all manifests, and may move the columns.
    if (hinted == null
        || (!hinted.columns().equals(target.columns())
            && findTableId(hinted).equals(findTableId(target)))) {
      return target;
    }
    Set<Long> hintedIds = hinted.manifests().stream().map(Manifest::id).collect(Collectors.toSet());
    Set<Long> hintedKeys =
        hinted.manifests().stream().map(Manifest::key).collect(Collectors.toSet());
    return new CacheHint.Target(
        target.manifests().stream()
            .filter(manifest ->
                !hintedIds.contains(manifest.id()) || !hintedKeys.contains(manifest.key()))
            .toList(),
        target.columns(),
        true);
  }

  private static Optional<Long> findTableId(CacheHint.Target target) {
    return target.manifests().stream().findAny().map(manifest -> manifest.table().getId());
  }

  private static Set<Long> collectKeys(Map<String, CacheHint.Target> targets) {
    return targets.values().stream()
        .flatMap(target -> target.manifests().stream())
        .map(Manifest::key)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
