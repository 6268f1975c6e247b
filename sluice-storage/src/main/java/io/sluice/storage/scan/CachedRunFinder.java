package io.sluice.storage.scan;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Value;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.GroupView;
import io.sluice.storage.cache.group.ManifestView;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.RowGroupIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Walks a scan's segments and pins those that are cached. Not thread-safe.
 *
 * <p>It visits each tenant's segments of all manifests together. They share their dictionaries, so
 * operators keep their per-code state from one segment to the next. Each tenant or bucket is read
 * through the manifest views that are current when it is reached, so a long scan follows merges.
 */
final class CachedRunFinder {
  /** Bounds the memory that one instance pins ahead of reading it. */
  private static final int MAX_RUNS_PER_CALL = 16;

  /** Receives the parts of the scan that need I/O. */
  interface MissListener {
    boolean mayMatchFiles(RowGroupIndex index);

    void handleMisses(List<GroupMiss> misses);

    /** Requests a call of {@link #addManifestView} with the view of {@code manifest}. */
    void openManifestView(CachedTable table, Manifest manifest);
  }

  /** A tenant, a bucket, or all rows of a table without tenants. */
  private record Scope(long tableId, @Nullable Value tenant, int bucket) {}

  private record Visit(RunPinner pinner, GroupView view, SegmentRequest request) {}

  /** Segments of one key, which one thread pins without the lock that guards the finder. */
  static final class PinTask {
    private final List<Visit> visits;
    private final List<RowRun> runs = new ArrayList<>();
    private int hitCount;

    private PinTask(List<Visit> visits) {
      this.visits = visits;
    }

    void pinRuns(ScanConditions conditions) {
      hitCount = visits.size();
      visits.removeIf(visit ->
          visit
              .pinner()
              .tryPinRun(
                  visit.view(),
                  visit.request(),
                  run -> {
                    conditions.narrowRun(run);
                    if (run.getRowCount() > 0) {
                      runs.add(run);
                    } else {
                      run.release();
                    }
                  }));
      hitCount -= visits.size();
    }
  }

  /** By table id. */
  private final Map<Long, RunPinner> pinners;

  private final boolean isDescending;
  private final MissListener missListener;
  private final SequencedMap<Scope, List<Split>> remainingScopes = new LinkedHashMap<>();
  private final Deque<Visit> visits = new ArrayDeque<>();
  private final Map<Long, ManifestView> manifestViews = new HashMap<>();
  private final Map<GroupView, GroupMiss> misses = new LinkedHashMap<>();
  private int pendingManifestViewCount;
  private long hitCount;
  private long missCount;

  CachedRunFinder(
      List<Split> splits,
      Map<Long, RunPinner> pinners,
      boolean isDescending,
      MissListener missListener) {
    this.pinners = pinners;
    this.isDescending = isDescending;
    this.missListener = missListener;
    for (Split split : splits) {
      remainingScopes
          .computeIfAbsent(
              new Scope(split.getTable().getId(), split.tenant(), split.bucket()),
              _ -> new ArrayList<>(1))
          .add(split);
    }
  }

  int findTimePosition() {
    return pinners.values().iterator().next().findTimePosition();
  }

  CachedRunFinder createEmptyCopy() {
    return new CachedRunFinder(List.of(), pinners, isDescending, missListener);
  }

  /** Adds the next cached runs of one segment key to the empty {@code runs}, if any is ready. */
  void findNextRuns(Deque<RowRun> runs) {
    while (runs.isEmpty() && (!visits.isEmpty() || queueVisits())) {
      for (Visit visit : takeVisits()) {
        if (visit.pinner().tryPinRun(visit.view(), visit.request(), runs::add)) {
          hitCount++;
        } else {
          recordMissingSegment(visit);
        }
      }
    }
    if (!misses.isEmpty() && visits.isEmpty() && remainingScopes.isEmpty()) {
      missListener.handleMisses(List.copyOf(misses.values()));
      misses.clear();
    }
  }

  /** Takes the next segments, or returns null for a scan of few scopes, or in its last one. */
  @Nullable PinTask startPinTask() {
    return remainingScopes.size() > 1 && (!visits.isEmpty() || queueVisits())
        ? new PinTask(takeVisits())
        : null;
  }

  void finishPinTask(PinTask task, Deque<RowRun> runs) {
    runs.addAll(task.runs);
    hitCount += task.hitCount;
    task.visits.forEach(this::recordMissingSegment);
  }

  /** Returns whether the next runs wait for a call of {@link #addManifestView}. */
  boolean hasPendingManifestViews() {
    return pendingManifestViewCount > 0;
  }

  void addManifestView(ManifestView manifestView) {
    manifestViews.put(manifestView.manifest().id(), manifestView);
    pendingManifestViewCount--;
  }

  /** Adds the requests since the last call to {@code counters}. */
  void reportRequests(ScanCounters counters) {
    counters.addRequests(hitCount, missCount);
    hitCount = 0;
    missCount = 0;
  }

  /** See {@link CachedTable#recordScan}. */
  void recordScan(ReadHints hints, long scannedRowCount, long estimatedRowCount) {
    for (RunPinner pinner : pinners.values()) {
      if (pinner.isSelective()) {
        pinner
            .table()
            .recordScan(pinner.columns(), hints::isDecoded, scannedRowCount, estimatedRowCount);
      }
    }
  }

  /** Coordinators prune only manifests, whose files may be in several groups. */
  private boolean mayMatchGroup(GroupView view) {
    RowGroupIndex index = view.getGroup().findIndex();
    return index == null || missListener.mayMatchFiles(index);
  }

  private List<Visit> takeVisits() {
    SegmentKey key = visits.element().request().key();
    List<Visit> taken = new ArrayList<>();
    do {
      taken.add(visits.remove());
    } while (taken.size() < MAX_RUNS_PER_CALL
        && !visits.isEmpty()
        && visits.element().request().key().equals(key));
    return taken;
  }

  private void recordMissingSegment(Visit visit) {
    if (mayMatchGroup(visit.view())) {
      recordMiss(visit.view()).requests().add(visit.request());
    }
  }

  private GroupMiss recordMiss(GroupView view) {

    missCount++;
    return misses.computeIfAbsent(
        view, _ -> new GroupMiss(view, getPinner(view.getManifest().table().getId())));
  }

  /** Queues the segments of the next scope, and returns false if there are none for now. */
  private boolean queueVisits() {
    while (visits.isEmpty() && pendingManifestViewCount == 0 && !remainingScopes.isEmpty()) {
      Map.Entry<Scope, List<Split>> next = requireNonNull(remainingScopes.firstEntry());
      List<GroupView> views = new ArrayList<>();
      next.getValue()
          .forEach(split -> split.manifests().forEach(manifest -> addViews(manifest, views)));
      if (pendingManifestViewCount == 0) {
        remainingScopes.remove(next.getKey());
        queueScope(next.getKey(), GroupView.uniteViews(isDescending ? views.reversed() : views));
      }
    }
    return !visits.isEmpty();
  }

  private void addViews(Manifest manifest, List<GroupView> views) {
    CachedTable table = getPinner(manifest.table().getId()).table();
    ManifestView manifestView = manifestViews.get(manifest.id());
    ManifestView current =
        manifestView != null && manifestView.isCurrent() ? null : table.findManifestView(manifest);
    // Without memory no manifest view is current. Keeping the first lets all misses share one
    // stream.
    if (current != null && (manifestView == null || current.isCurrent())) {
      manifestView = current;
      manifestViews.put(manifest.id(), manifestView);
    }
    if (manifestView == null) {
      pendingManifestViewCount++;
      missListener.openManifestView(table, manifest);
    } else {
      views.addAll(manifestView.views());
    }
  }

  private void queueScope(Scope scope, List<GroupView> views) {
    RunPinner pinner = getPinner(scope.tableId());
    Value tenant = scope.tenant();
    if (tenant == null && scope.bucket() != Split.ALL_BUCKETS) {
      queueBucket(pinner, scope.bucket(), views);
      return;
    }
    SegmentRequest request =
        tenant == null
            ? SegmentRequest.WHOLE
            : new SegmentRequest(new SegmentKey.Tenant(tenant), tenant);
    pinner.table().recordBucketUse(request.key().getBucket(), tenant != null, pinner.nanos());
    queueKey(views.stream().map(view -> new Visit(pinner, view, request)).toList());
  }

  private void queueBucket(RunPinner pinner, int bucket, List<GroupView> views) {
    pinner.table().recordBucketUse(bucket, false, pinner.nanos());
    Map<SegmentKey, List<Visit>> visitsByKey = new LinkedHashMap<>();
    for (GroupView view : views) {
      BucketDirectory directory = view.getGroup().findDirectory(bucket);
      if (directory == null) {
        if (mayMatchGroup(view)) {
          recordMiss(view).buckets().set(bucket);
        }
        continue;
      }
      for (BucketDirectory.Entry entry : directory.entries()) {
        visitsByKey
            .computeIfAbsent(entry.key(), _ -> new ArrayList<>())
            .add(new Visit(pinner, view, new SegmentRequest(entry.key(), null)));
      }
    }
    visitsByKey.values().forEach(this::queueKey);
  }

  /**
   * Rows that may add values to the tenant's dictionaries come first, so that operators see one
   * version of each.
   */
  private void queueKey(List<Visit> keyVisits) {
    List<Visit> laterVisits = new ArrayList<>(keyVisits.size());
    for (Visit visit : keyVisits) {
      boolean isFirst =
          !isDescending && RunPinner.needsTranslation(visit.view().getGroup(), visit.request());
      (isFirst ? visits : laterVisits).add(visit);
    }
    visits.addAll(laterVisits);
  }

  private RunPinner getPinner(long tableId) {
    return requireNonNull(pinners.get(tableId));
  }
}
