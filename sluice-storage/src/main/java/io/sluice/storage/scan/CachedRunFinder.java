package io.sluice.storage.scan;

import static java.util.Objects.requireNonNull;

import io.sluice.storage.cache.CachedSet;
import io.sluice.storage.cache.Segment;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.TenantDirectory;
import io.sluice.storage.source.TenantBuckets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Walks a scan's segments and pins those that are cached. Not thread-safe.
 *
 * <p>A scan by bucket visits each tenant's segments of all source sets together. They share their
 * dictionaries, so operators keep their per-code state from one segment to the next.
 */
final class CachedRunFinder {
  /** Bounds the memory that one instance pins ahead of reading it. */
  private static final int MAX_RUNS_PER_CALL = 16;

  private final SegmentCache cache;
  private final ScanConditions conditions;
  private final Iterator<SetSelection> selections;
  private final boolean isSelective;
  private final MissListener missListener;
  private final long nanos;
  private final List<OpenSelection> openSelections = new ArrayList<>(1);
  private final Deque<Visit> visits = new ArrayDeque<>(1);
  private int @Nullable [] columnIndexes;

  /** The next bucket of the open selections to visit. */
  private int nextBucket = TenantBuckets.COUNT;

  /** Receives the parts of the scan that are not cached. */
  @FunctionalInterface
  interface MissListener {
    /** Reports {@code requests} of {@code selection} as missing, or all of it if they are null. */
    void handleMiss(
        SetSelection selection, @Nullable CachedSet set, @Nullable List<SegmentRequest> requests);
  }

  private record OpenSelection(
      SetSelection selection, CachedSet set, List<SegmentRequest> missingRequests) {}

  private record Visit(OpenSelection open, SegmentRequest request) {}

  CachedRunFinder(
      SegmentCache cache,
      ScanConditions conditions,
      List<SetSelection> selections,
      boolean isSelective,
      MissListener missListener) {
    this.cache = cache;
    this.conditions = conditions;
    this.selections = selections.iterator();
    this.isSelective = isSelective;
    this.missListener = missListener;
    this.nanos = cache.getClock().getNanos();
  }

  /**
   * Adds the next cached runs of one segment key to the empty {@code runs}, unless none is left.
   */
  void findNextRuns(Deque<RowRun> runs) {
    while (runs.isEmpty() && (!visits.isEmpty() || queueVisits())) {
      SegmentKey key = visits.element().request().key();
      do {
        RowRun run = pinRun(visits.remove());
        if (run != null) {
          runs.add(run);
        }
      } while (runs.size() < MAX_RUNS_PER_CALL
          && !visits.isEmpty()
          && visits.element().request().key().equals(key));
    }
  }

  /** Queues the next bucket's or selection's segments, and returns false if there are none. */
  private boolean queueVisits() {
    while (visits.isEmpty()) {
      if (nextBucket < TenantBuckets.COUNT) {
        queueBucket(nextBucket++);
        continue;
      }
      reportMisses();
      if (!selections.hasNext()) {
        return false;
      }
      SetSelection selection = selections.next();
      openSelection(selection);
      if (selection.getBuckets() != null) {
        selections.forEachRemaining(this::openSelection);
        nextBucket = 0;
      }
    }
    return true;
  }

  private void openSelection(SetSelection selection) {
    CachedSet set = cache.findSet(selection.getSourceSet().id());
    if (set == null || (selection.getBuckets() != null && set.findDirectory() == null)) {
      missListener.handleMiss(selection, set, null);
      return;
    }
    OpenSelection open = new OpenSelection(selection, set, new ArrayList<>());
    openSelections.add(open);
    if (selection.getBuckets() == null) {
      for (SegmentRequest request : selection.listRequests()) {
        visits.add(new Visit(open, request));
      }
    }
  }

  private void queueBucket(int bucket) {
    Map<SegmentKey, List<Visit>> visitsByKey = new LinkedHashMap<>();
    for (OpenSelection open : openSelections) {
      if (requireNonNull(open.selection().getBuckets()).get(bucket)) {
        for (SegmentKey key : requireNonNull(open.set().findDirectory()).listKeys(bucket)) {
          visitsByKey
              .computeIfAbsent(key, _ -> new ArrayList<>())
              .add(new Visit(open, new SegmentRequest(key, null)));
        }
      }
    }
    visitsByKey.values().forEach(visits::addAll);
  }

  private void reportMisses() {
    for (OpenSelection open : openSelections) {
      if (!open.missingRequests().isEmpty()) {
        missListener.handleMiss(open.selection(), open.set(), open.missingRequests());
      }
    }
    openSelections.clear();
  }

  private @Nullable RowRun pinRun(Visit visit) {
    CachedSet set = visit.open().set();
    if (columnIndexes == null) {
      columnIndexes = conditions.resolveColumns(set.getIndex().getLayout());
    }
    SegmentRequest request = visit.request();
    Segment segment = set.tryPinSegment(request.key(), columnIndexes);
    TenantDirectory directory = segment == null ? set.findDirectory() : null;
    if (directory != null && request.tenant() != null) {
      request = request.relocate(directory);
      if (directory.getRowCount(request.key()) == 0) {
        return null;
      }
      segment = set.tryPinSegment(request.key(), columnIndexes);
    }
    if (segment == null) {
      visit.open().missingRequests().add(visit.request());
      return null;
    }
    segment.recordUse(nanos, isSelective);
    return request.createRun(set, segment, columnIndexes);
  }
}
