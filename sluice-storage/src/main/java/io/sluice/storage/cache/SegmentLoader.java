package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentBuilder;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.SourceRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Runs loads so that no two build the same segment and their scratch memory stays bounded.
 * Thread-safe.
 *
 * <p>A load claims its keys only once it runs, never while it is queued. So a deferred load waits
 * for work in progress, and not for work that has a lower priority in the I/O queue.
 */
final class SegmentLoader {
  private static final int SEGMENT_OVERHEAD_BYTES = 320;

  private final EvictionQueue queue;
  private final long maxPeakBytes;

  @GuardedBy("this")
  private final Set<Claim> claims = new HashSet<>();

  @GuardedBy("this")
  private final List<Runnable> retryActions = new ArrayList<>();

  @GuardedBy("this")
  private long claimedPeakBytes;

  private record Claim(CachedSet set, SegmentKey key) {}

  /** Creates a loader whose running loads together need at most {@code maxPeakBytes}. */
  SegmentLoader(EvictionQueue queue, long maxPeakBytes) {
    this.queue = queue;
    this.maxPeakBytes = maxPeakBytes;
  }

  LoadOutcome loadGroup(SegmentGroup group, boolean mayEvict, Runnable retryAction) {
    long peakBytes = group.estimatePeakBytes();
    if (peakBytes > maxPeakBytes) {
      return new LoadOutcome.Refused();
    }
    List<Claim> groupClaims =
        group.keys().stream().map(key -> new Claim(group.set(), key)).toList();
    if (!tryClaim(groupClaims, peakBytes, retryAction)) {
      return new LoadOutcome.Deferred();
    }
    try {
      return group.set().tryPin() ? loadPinnedSet(group, mayEvict) : new LoadOutcome.Refused();
    } finally {
      releaseClaims(groupClaims, peakBytes).forEach(Runnable::run);
    }
  }

  private LoadOutcome loadPinnedSet(SegmentGroup group, boolean mayEvict) {
    Map<SegmentKey, Segment> segments = new LinkedHashMap<>();
    boolean isLoaded = false;
    try (LoadBudget budget = new LoadBudget(queue, mayEvict)) {
      SegmentBuilder builder = new SegmentBuilder(group.set().getData(), budget);
      pinOrCreateSegments(group, builder, budget, segments);
      for (int columnIndex : group.columnIndexes()) {
        List<Segment> lacking =
            segments.values().stream().filter(segment -> !segment.hasColumn(columnIndex)).toList();
        if (!lacking.isEmpty()) {
          addColumns(group.set(), lacking, columnIndex, builder, budget);
        }
      }
      isLoaded = true;
      return new LoadOutcome.Loaded(segments);
    } catch (QueryException failure) {
      if (LoadBudget.isRefusal(failure)) {
        return new LoadOutcome.Refused();
      }
      throw failure;
    } finally {
      if (!isLoaded) {
        segments.values().forEach(Segment::releasePin);
      }
      group.set().releasePin();
    }
  }

  private void pinOrCreateSegments(
      SegmentGroup group,
      SegmentBuilder builder,
      LoadBudget budget,
      Map<SegmentKey, Segment> pinned) {
    CachedSet set = group.set();
    List<SegmentKey> absentKeys = new ArrayList<>();
    for (SegmentKey key : group.keys()) {
      Segment segment = set.segments.get(key);
      if (segment != null && segment.tryPin()) {
        pinned.put(key, segment);
      } else {
        absentKeys.add(key);
      }
    }
    if (absentKeys.isEmpty()) {
      return;
    }
    List<SourceRows> located = builder.locateSegments(absentKeys, set.directory);
    budget.reserve((long) SEGMENT_OVERHEAD_BYTES * located.size());
    for (int position = 0; position < located.size(); position++) {
      set.addPin();
      SourceRows rows = located.get(position);
      Segment segment = new Segment(set, absentKeys.get(position), rows);
      budget.transferBytes(SEGMENT_OVERHEAD_BYTES + rows.getRetainedBytes(), segment);
      pinned.put(absentKeys.get(position), segment);
      set.segments.put(absentKeys.get(position), segment);
      queue.addItem(segment);
    }
  }

  private static void addColumns(
      CachedSet set,
      List<Segment> segments,
      int columnIndex,
      SegmentBuilder builder,
      LoadBudget budget) {
    ColumnFamily family = set.getFamily(columnIndex);
    boolean isUndecided = !family.isReferenced();
    boolean isKey = set.isReferencedKey(columnIndex);
    List<SourceRows> sourceRows = segments.stream().map(Segment::getSourceRows).toList();
    List<EncodedColumn> built = builder.buildColumns(sourceRows, columnIndex, isKey);
    for (int position = 0; position < built.size(); position++) {
      Segment segment = segments.get(position);
      EncodedColumn local = built.get(position);
      EncodedColumn column = family.shareColumn(local, segment, set.getIndex().getLayout(), budget);
      budget.transferBytes(column.getRetainedBytes(), segment);
      segment.addColumn(columnIndex, column, isUndecided && DictionaryDomain.mayBeKey(column));
    }
  }

  private synchronized boolean tryClaim(
      List<Claim> expected, long peakBytes, Runnable retryAction) {
    if (claimedPeakBytes + peakBytes > maxPeakBytes || !Collections.disjoint(claims, expected)) {
      retryActions.add(retryAction);
      return false;
    }
    claims.addAll(expected);
    claimedPeakBytes += peakBytes;
    return true;
  }

  private synchronized List<Runnable> releaseClaims(List<Claim> held, long peakBytes) {
    held.forEach(claims::remove);
    claimedPeakBytes -= peakBytes;
    List<Runnable> actions = List.copyOf(retryActions);
    retryActions.clear();
    return actions;
  }
}
