package io.sluice.storage.scan;

import io.sluice.storage.cache.CachedSet;
import io.sluice.storage.cache.Segment;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.segment.TenantDirectory;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks a scan's source sets and pins their cached segments one at a time. Not thread-safe. */
final class CachedRunFinder {
  private final SegmentCache cache;
  private final ScanConditions conditions;
  private final Iterator<SetSelection> selections;
  private final boolean isSelective;
  private final MissListener missListener;
  private final long nanos;
  private int @Nullable [] columnIndexes;
  private @Nullable OpenSelection current;

  /** Receives the parts of the scan that are not cached. */
  @FunctionalInterface
  interface MissListener {
    /** Reports {@code requests} of {@code selection} as missing, or all of it if they are null. */
    void handleMiss(
        SetSelection selection, @Nullable CachedSet set, @Nullable List<SegmentRequest> requests);
  }

  private record OpenSelection(
      SetSelection selection,
      CachedSet set,
      Iterator<SegmentRequest> requests,
      List<SegmentRequest> missingRequests) {}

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

  /** Returns the next cached run, or null once every selection has been visited. */
  @Nullable RowRun findNextRun() {
    while (current != null || selections.hasNext()) {
      OpenSelection open = current;
      if (open == null) {
        current = openSelection(selections.next());
      } else if (open.requests().hasNext()) {
        RowRun run = pinRun(open, open.requests().next());
        if (run != null) {
          return run;
        }
      } else {
        current = null;
        if (!open.missingRequests().isEmpty()) {
          missListener.handleMiss(open.selection(), open.set(), open.missingRequests());
        }
      }
    }
    return null;
  }

  private @Nullable OpenSelection openSelection(SetSelection selection) {
    CachedSet set = cache.findSet(selection.getSourceSet());
    List<SegmentRequest> requests =
        set == null ? null : selection.listRequests(set.findDirectory());
    if (set == null || requests == null) {
      missListener.handleMiss(selection, set, null);
      return null;
    }
    return new OpenSelection(selection, set, requests.iterator(), new ArrayList<>());
  }

  private @Nullable RowRun pinRun(OpenSelection open, SegmentRequest request) {
    CachedSet set = open.set();
    if (columnIndexes == null) {
      columnIndexes = conditions.resolveColumns(set.getIndex().getLayout());
    }
    SegmentRequest found = request;
    Segment segment = set.tryPinSegment(request.key(), columnIndexes);
    TenantDirectory directory = segment == null ? set.findDirectory() : null;
    if (directory != null && request.tenant() != null) {
      found = request.relocate(directory);
      if (directory.getRowCount(found.key()) == 0) {
        return null;
      }
      segment = set.tryPinSegment(found.key(), columnIndexes);
    }
    if (segment == null) {
      open.missingRequests().add(request);
      return null;
    }
    segment.recordUse(nanos, isSelective);
    return found.createRun(set, segment, columnIndexes);
  }
}
