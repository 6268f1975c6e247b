package io.sluice.execution.reuse;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.QueryContext;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.cache.StateRecords;
import io.sluice.storage.scan.RowRun;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.segment.Interval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Divides the cached rows of one execution's scan into spans, and decides which states are reused,
 * computed, or not worth having.
 *
 * <p>The candidates form a tree: all spans of the window, then its <em>core</em> and its other
 * spans, then the spans of the core. The core is the large spans, which stay the same while the
 * window slides by a few percent. A higher state has each group once and not once for each span,
 * but serves fewer windows.
 */
final class SpanPlanner {
  /** Spans with less than this fraction of a window's rows are not part of its core. */
  private static final int CORE_SHARE_DIVISOR = 32;

  /** A computation may build the join tables, so it has this fraction of their rows or more. */
  private static final int JOINED_SHARE_DIVISOR = 4;

  /** Spans are merged only if those with rejected states have at most this fraction of the rows. */
  private static final int REJECTED_SHARE_DIVISOR = 4;

  /** Copying a large core to add the other spans takes this many times the requests to repay. */
  private static final int LARGE_WINDOW_REQUEST_FACTOR = 3;

  /** The ways to the states of some spans. Each span is in one of them. */
  static final class Plan {
    final SequencedMap<StateKey, PartialState> states = new LinkedHashMap<>();
    final List<StateTask> tasks = new ArrayList<>(0);
    private final List<Span> scannedSpans = new ArrayList<>(0);
    private long rejectedRowCount;

    private void addPlan(Plan other) {
      states.putAll(other.states);
      tasks.addAll(other.tasks);
      scannedSpans.addAll(other.scannedSpans);
      rejectedRowCount += other.rejectedRowCount;
    }
  }

  /**
   * Some spans, and what the cache had for them.
   *
   * @param lowerState the usable state of the lowest fragment, if {@code state} is null
   * @param parts a division of the spans, if neither state is usable
   */
  private record Lookup(
      List<Span> spans,
      StateKey key,
      @Nullable PartialState state,
      @Nullable PartialState lowerState,
      List<Lookup> parts) {}

  private final Fragment fragment;
  private final StateCache cache;
  private final QueryContext query;
  private final List<RowRun> runs;
  private final FragmentKey fragmentKey;
  private final int fragmentHashCode;
  private final @Nullable FragmentKey lowerKey;
  private final int minRequestCount;
  private final long minComputedRowCount;
  private final StoredStates storedStates;
  private final StateRestoration restoration;
  private final List<Span> spans = new ArrayList<>();
  private @Nullable Lookup window;

  /**
   * Creates the planner for the taken {@code runs}. {@code memory} holds the states that it reads.
   */
  SpanPlanner(
      Fragment fragment,
      QueryContext query,
      StateCache cache,
      List<RowRun> runs,
      int timePosition,
      MemoryAccount memory) {
    this.fragment = fragment;
    this.query = query;
    this.cache = cache;
    this.runs = runs;
    this.fragmentKey = fragment.createKey(query, timePosition);
    this.fragmentHashCode = fragmentKey.hashCode();
    Fragment lowest = fragment.getLowestFragment();
    this.lowerKey = lowest == fragment ? null : lowest.createKey(query, timePosition);
    this.minRequestCount = fragment.getBenefit().getMinRequestCount();
    this.minComputedRowCount = fragment.estimateJoinedRowCount(query) / JOINED_SHARE_DIVISOR;
    this.storedStates = new StoredStates(cache, fragmentKey, query);
    this.restoration = new StateRestoration(memory);
  }

  /** Finds the states that are in memory, and returns the end of the reads of those on disk. */
  CompletableFuture<?> findStates() {
    for (RowRun run : runs) {
      Span.divideRun(run, fragmentKey.timePosition(), cache.getMinSpanRowCount(), spans);
    }
    if (!spans.isEmpty()) {
      window = findStates(spans, Long.highestOneBit(Span.countRows(spans)) / CORE_SHARE_DIVISOR);
    }
    return restoration.startReads(query, fragment.getAggregation(), cache);
  }

  /** After the reads, plans some rows of the runs, and gives the rest back to {@code scan}. */
  Plan planTasks(OperatorContext context, TableScan scan) {
    if (window == null) {
      (runs.isEmpty() ? ReuseOutcome.ROWS_NOT_CACHED : ReuseOutcome.TOO_FEW_ROWS)
          .recordOutcome(context);
    }
    Plan plan = window == null ? new Plan() : planLookup(window, context);
    returnOtherRows(plan, scan);
    creditSmallStates(plan);
    return plan;
  }

  private Lookup findStates(List<Span> selected, long minCoreRowCount) {
    List<StateKey.Rows> rows = new ArrayList<>(selected.size());
    for (Span span : selected) {
      rows.add(span.rows());
    }
    // The order of the runs depends on which of them are in memory.
    rows.sort(Comparator.comparingInt(StateKey.Rows::hashCode));
    StateKey key = new StateKey(fragmentKey, fragmentHashCode, rows);
    PartialState state = cache.findState(key);
    if (state != null && !state.isRejected()) {
      return new Lookup(selected, key, state, null, List.of());
    }
    if (state == null
        && lowerKey != null
        && Span.countRows(selected) >= minComputedRowCount
        && cache.findState(new StateKey(lowerKey, lowerKey.hashCode(), rows))
            instanceof PartialState lowerState
        && !lowerState.isRejected()) {
      return new Lookup(selected, key, null, lowerState, List.of());
    }
    if (selected.size() > 1) {
      return new Lookup(selected, key, state, null, findParts(selected, minCoreRowCount));
    }
    Span span = selected.getFirst();
    if (state == null && storedStates.findRecords(span) instanceof StateRecords records) {
      restoration.requestState(key, records, span.getInterval());
    }
    boolean hasSmallerStates =
        state != null
            && span.getRowCount() > cache.getMinSpanRowCount()
            && StateComputation.isLimitedByPool(span.getRowCount(), cache);
    List<Span> children =
        hasSmallerStates ? span.listChildren(cache.getMinSpanRowCount()) : List.of();
    return new Lookup(selected, key, state, null, findParts(children, 0));
  }

  private List<Lookup> findParts(List<Span> selected, long minCoreRowCount) {
    List<Span> core = new ArrayList<>(selected);
    core.removeIf(span -> span.getRowCount() < minCoreRowCount);
    boolean hasCore = core.size() > 1 && core.size() < selected.size();
    List<Lookup> parts = new ArrayList<>();
    if (hasCore) {
      parts.add(findStates(core, 0));
    }
    for (Span span : selected) {
      if (!hasCore || span.getRowCount() < minCoreRowCount) {
        parts.add(findStates(List.of(span), 0));
      }
    }
    return parts;
  }

  private Plan planLookup(Lookup lookup, OperatorContext context) {
    Plan plan = new Plan();
    PartialState state = lookup.state();
    if (restoration.findState(lookup.key()) instanceof PartialState restored) {
      ReuseOutcome.RESTORED.recordOutcome(context);
      state = restored;
    }
    if (state != null && !state.isRejected()) {
      plan.states.put(lookup.key(), state);
    } else if (lookup.lowerState() instanceof PartialState lowerState) {
      plan.tasks.add(
          new StateTask(lookup.key(), lookup.spans(), List.of(), List.of(lowerState), List.of()));
    } else if (!lookup.parts().isEmpty()) {
      lookup.parts().forEach(part -> plan.addPlan(planLookup(part, context)));
      return state == null && shouldMergeParts(lookup, plan) ? planComputation(lookup, plan) : plan;
    } else {
      plan.scannedSpans.addAll(lookup.spans());
      plan.rejectedRowCount = state == null ? 0 : state.getSourceRowCount();
      ReuseOutcome obstacle = state == null ? findObstacle(lookup) : ReuseOutcome.STATE_TOO_LARGE;
      if (obstacle == null) {
        return planComputation(lookup, plan);
      }
      obstacle.recordOutcome(context);
    }
    return plan;
  }

  /** Records a request for one span without a state, and returns why it gets none now, or null. */
  private @Nullable ReuseOutcome findObstacle(Lookup lookup) {
    Span span = lookup.spans().getFirst();
    if (span.getRowCount() < minComputedRowCount) {
      return ReuseOutcome.TOO_FEW_ROWS;
    }
    boolean isStorable = storedStates.findRecords(span) != null;
    if (cache.isMemoryShort() && !isStorable) {
      return ReuseOutcome.MEMORY_SHORTAGE;
    }
    int hashCode = lookup.key().hashCode();
    int requestCount = isStorable ? cache.countRequest(hashCode) : cache.countRequestSinceEviction(hashCode);
    return requestCount < minRequestCount ? ReuseOutcome.TOO_FEW_REQUESTS : null;
  }

  /** Records a request for several spans without a common state. */
  private boolean shouldMergeParts(Lookup lookup, Plan parts) {
    boolean copiesLargeCore =
        lookup.parts().getFirst().spans().size() > 1
            && !parts.states.values().stream().allMatch(PartialState::isSmall);
    int requiredCount =
        Math.min(
            RequestCounter.MAX_COUNT,
            1 + minRequestCount * (copiesLargeCore ? LARGE_WINDOW_REQUEST_FACTOR : 1));
    long rowCount = Span.countRows(lookup.spans());
    return cache.countRequestSinceEviction(lookup.key().hashCode()) >= requiredCount
        && parts.tasks.isEmpty()
        && !cache.isMemoryShort()
        && rowCount >= minComputedRowCount
        && parts.rejectedRowCount <= rowCount / REJECTED_SHARE_DIVISOR;
  }

  private static Plan planComputation(Lookup lookup, Plan inputs) {
    Plan plan = new Plan();
    plan.tasks.add(
        new StateTask(lookup.key(), lookup.spans(), List.copyOf(inputs.states.values()), List.of(), inputs.scannedSpans));
    return plan;
  }

  private void creditSmallStates(Plan plan) {
    long rowCount = 0;
    for (PartialState state : plan.states.values()) {
      rowCount += state.isSmall() ? state.getSourceRowCount() : 0;
    }
    if (fragmentKey.isStorable()
        && rowCount >= (long) Span.LEVEL_RATIO * cache.getMinStoredRowCount()) {
      query.getService(Precomputer.class).recordReuse(fragment, fragmentKey, query, rowCount);
    }
  }

  /**
   * Returns the rows without a state or a task in maximal ranges, each of which may be one read.
   */
  private void returnOtherRows(Plan plan, TableScan scan) {
    IdentityHashMap<RowRun, List<Interval>> rangesByRun = new IdentityHashMap<>(4);
    for (Span span : plan.scannedSpans) {
      rangesByRun.computeIfAbsent(span.run(), _ -> new ArrayList<>()).add(span.getInterval());
    }
    long coveredRowCount = Span.countRows(spans) - Span.countRows(plan.scannedSpans);
    long rowCount = 0;
    int spanIndex = 0;
    for (RowRun run : runs) {
      rowCount += run.getRowCount();
      int firstIndex = spanIndex;
      while (spanIndex < spans.size() && spans.get(spanIndex).run() == run) {
        spanIndex++;
      }
      if (spanIndex == firstIndex) {
        scan.returnRows(run, run.getStartRow(), run.getEndRow());
        continue;
      }
      // The spans of a run are adjacent.
      List<Interval> ranges = rangesByRun.computeIfAbsent(run, _ -> new ArrayList<>(2));
      ranges.add(new Interval(run.getStartRow(), spans.get(firstIndex).rows().startRow()));
      ranges.add(new Interval(spans.get(spanIndex - 1).rows().endRow(), run.getEndRow()));
      int returnedRowCount = 0;
      for (Interval range : Span.uniteIntervals(ranges)) {
        scan.returnRows(run, range.start(), range.end());
        returnedRowCount += range.getLength();
      }
      if (run.isLocated() && returnedRowCount < run.getRowCount()) {
        FastPath.STORED_SPANS.recordUse();
      }
    }
    fragment.getBenefit().recordCoverage(coveredRowCount, rowCount - coveredRowCount);
  }
}
