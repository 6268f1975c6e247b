package io.sluice.execution.reuse;

import static java.util.Objects.requireNonNull;

import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.QueryContext;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.cache.group.StateRecords;
import io.sluice.storage.scan.RowRun;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.source.Int64Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Divides the cached rows of one execution's scan into spans, and decides which states are reused,
 * computed, or not worth having.
 *
 * <p>The candidates form a tree. Its root is all spans of the window. The levels below omit first
 * the smallest segments, which merges soon replace, and then the smallest spans at the window's
 * edges. What remains is the <em>core</em>, which stays the same while the window slides by a few
 * percent. Single spans are the leaves. A higher state has each group once and not once for each
 * span, but serves fewer windows. A candidate is computed once its requests would have repaid that,
 * if it is also worth its memory.
 *
 * <p>A fragment with joins has states at two <em>levels</em>. Those of its facts outlive the
 * versions of the joined tables. The joined ones are smaller, and are derived from them.
 */
final class SpanPlanner {
  /** Edge spans with less than this fraction of a window's rows are not part of its core. */
  private static final int CORE_SHARE_DIVISOR = 32;

  /** A computation may build the join tables, so it has this fraction of their rows or more. */
  private static final int JOINED_SHARE_DIVISOR = 4;

  /** Spans are merged only if those with rejected states have at most this fraction of the rows. */
  private static final int REJECTED_SHARE_DIVISOR = 4;

  /** Segments count as small while they have at most this fraction of a window's rows together. */
  private static final int SMALL_SEGMENT_SHARE_DIVISOR = 4;

  /** Finding a state and starting to merge it costs about this fraction of the smallest span. */
  private static final int LOOKUP_COST_DIVISOR = 4;

  /** The ways to the states of some spans. Each span is in one of them. */
  static final class Plan {
    /** Cached states of the lowest fragment. */
    final SequencedMap<StateKey, PartialState> factStates = new LinkedHashMap<>();

    /** Cached states of the whole fragment, if that is another. */
    final SequencedMap<StateKey, PartialState> joinedStates = new LinkedHashMap<>();

    final List<StateTask> tasks = new ArrayList<>(0);
    private final List<Span> scannedSpans = new ArrayList<>(0);
    private long rejectedRowCount;
    private long coveredRowCount;
    private long otherRowCount;

    boolean isEmpty() {
      return factStates.isEmpty() && joinedStates.isEmpty() && tasks.isEmpty();
    }

    /** Returns the rows that have a state or a task. */
    long getCoveredRowCount() {
      return coveredRowCount;
    }

    /** Returns the rows that have gone back to the scan. */
    long getOtherRowCount() {
      return otherRowCount;
    }

    private void addPlan(Plan other) {
      factStates.putAll(other.factStates);
      joinedStates.putAll(other.joinedStates);
      tasks.addAll(other.tasks);
      scannedSpans.addAll(other.scannedSpans);
      rejectedRowCount += other.rejectedRowCount;
    }
  }

  /** {@code minRowCount} is that of the spans for which a state is computed. */
  private record Level(
      Fragment fragment, FragmentKey key, int keyHashCode, ReuseBenefit benefit, long minRowCount) {
    static Level createLevel(
        Fragment fragment, StateCache cache, QueryContext query, int timePosition) {
      FragmentKey key = fragment.createKey(query, timePosition);
      return new Level(
          fragment,
          key,
          key.hashCode(),
          fragment.getBenefit(cache),
          fragment.estimateJoinedRowCount(query) / JOINED_SHARE_DIVISOR);
    }

    Entry findEntry(List<StateKey.Rows> rows, StateCache cache) {
      StateKey stateKey = new StateKey(key, keyHashCode, rows);
      return new Entry(stateKey, cache.findState(stateKey));
    }
  }

  /** What the cache had under {@code key}. */
  private record Entry(StateKey key, @Nullable PartialState state) {
    @Nullable PartialState findUsableState() {
      return state == null || state.isRejected() ? null : state;
    }

    boolean isRejected() {
      return state != null && state.isRejected();
    }
  }

  /**
   * Some spans, and what the cache had for them.
   *
   * @param joined null if the spans have no joined level
   * @param facts null if the joined state is usable
   * @param parts a division of the spans, if neither state is usable
   */
  private record Lookup(
      List<Span> spans, @Nullable Entry joined, @Nullable Entry facts, List<Lookup> parts) {}

  private final Fragment fragment;
  private final StateCache cache;
  private final QueryContext query;
  private final List<RowRun> runs;
  private final Level factLevel;
  private final @Nullable Level joinedLevel;
  private final StoredStates storedStates;
  private final StateRestoration restoration;
  private final List<Span> spans = new ArrayList<>();
  private @Nullable Lookup window;

  /** The rows of all spans, rounded down to a power of two, which a sliding window keeps. */
  private long windowRowCount;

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
    this.factLevel = Level.createLevel(fragment.getLowestFragment(), cache, query, timePosition);
    this.joinedLevel =
        factLevel.fragment() == fragment
            ? null
            : Level.createLevel(fragment, cache, query, timePosition);
    this.storedStates = new StoredStates(cache, factLevel.key(), query);
    this.restoration = new StateRestoration(memory);
  }

  /** Finds the states that are in memory, and returns the end of the reads of those on disk. */
  CompletableFuture<?> findStates() {
    int timePosition = factLevel.key().timePosition();
    List<Int64Range> cuts = fragment.getTimeConditions(timePosition).computeCuts(query);
    if (!cuts.isEmpty()) {
      FastPath.TIME_CONDITIONS.recordUse();
    }
    for (RowRun run : runs) {
      Span.divideRun(run, timePosition, cuts, cache.getMinSpanRowCount(), spans);
    }
    if (!spans.isEmpty()) {
      windowRowCount = Long.highestOneBit(Span.countRows(spans));
      window = findStates(spans, windowRowCount / SMALL_SEGMENT_SHARE_DIVISOR);
    }
    return restoration.startReads(query, factLevel.fragment().getAggregation(), cache);
  }

  /** After the reads, plans some rows of the runs, and gives the rest back to {@code scan}. */
  Plan planTasks(OperatorContext context, TableScan scan) {
    if (window == null) {
      ReuseOutcome.TOO_FEW_ROWS.recordOutcome(context);
    }
    Plan plan = window == null ? new Plan() : planLookup(window, true, context);
    returnOtherRows(plan, scan);
    creditSmallStates(plan);
    return plan;
  }

  /** The parts may omit small segments of {@code maxOmittedRowCount} rows together. */
  private Lookup findStates(List<Span> selected, long maxOmittedRowCount) {
    List<StateKey.Rows> rows = new ArrayList<>(selected.size());
    for (Span span : selected) {
      rows.add(span.rows());
    }
    // The order of the runs depends on which of them are in memory.
    rows.sort(Comparator.comparingInt(StateKey.Rows::hashCode));
    Entry joined =
        joinedLevel == null || Span.countRows(selected) < joinedLevel.minRowCount()
            ? null
            : joinedLevel.findEntry(rows, cache);
    if (joined != null && joined.findUsableState() != null) {
      return new Lookup(selected, joined, null, List.of());
    }
    Entry facts = factLevel.findEntry(rows, cache);
    if (facts.findUsableState() != null) {
      return new Lookup(selected, joined, facts, List.of());
    }
    if (selected.size() > 1) {
      return new Lookup(selected, joined, facts, findParts(selected, maxOmittedRowCount));
    }
    Span span = selected.getFirst();
    if (facts.state() == null && storedStates.findRecords(span) instanceof StateRecords records) {
      restoration.requestState(facts.key(), records, span.getInterval());
    }
    boolean hasSmallerStates =
        facts.state() != null
            && span.getRowCount() > cache.getMinSpanRowCount()
            && StateComputation.isLimitedByPool(span.getRowCount(), cache);
    List<Span> children =
        hasSmallerStates ? span.listChildren(cache.getMinSpanRowCount()) : List.of();
    return new Lookup(selected, joined, facts, findSingleStates(children));
  }

  private List<Lookup> findParts(List<Span> selected, long maxOmittedRowCount) {
    List<Span> omitted = Span.listSmallestSegmentSpans(selected);
    long remainingRowCount = maxOmittedRowCount - Span.countSegmentRows(omitted);
    if (remainingRowCount < 0 || omitted.size() == selected.size()) {
      omitted = Span.listSmallestEdgeSpans(selected, windowRowCount / CORE_SHARE_DIVISOR);
      remainingRowCount = 0;
    }
    if (omitted.isEmpty() || omitted.size() >= selected.size() - 1) {
      return findSingleStates(selected);
    }
    Set<Span> omittedSet = Collections.newSetFromMap(new IdentityHashMap<>());
    omittedSet.addAll(omitted);
    List<Span> others = new ArrayList<>(selected);
    others.removeIf(omittedSet::contains);
    List<Lookup> parts = findSingleStates(omitted);
    parts.addFirst(findStates(others, remainingRowCount));
    return parts;
  }

  private List<Lookup> findSingleStates(List<Span> selected) {
    List<Lookup> parts = new ArrayList<>(selected.size() + 1);
    for (Span span : selected) {
      parts.add(findStates(List.of(span), 0));
    }
    return parts;
  }

  /** Only the highest lookup that has been requested often enough gets a joined state. */
  private Plan planLookup(Lookup lookup, boolean mayJoin, OperatorContext context) {
    Entry joined = lookup.joined();
    if (joined != null && joined.findUsableState() instanceof PartialState state) {
      Plan plan = new Plan();
      plan.joinedStates.put(joined.key(), state);
      return plan;
    }
    boolean isJoined =
        mayJoin
            && joined != null
            && joined.state() == null
            && lookup.parts().stream()
                .noneMatch(part -> part.joined() != null && part.joined().isRejected())
            && findObstacle(requireNonNull(joinedLevel), joined.key(), lookup.spans(), false)
                == null;
    Plan plan = planFacts(lookup, mayJoin && !isJoined, context);
    return isJoined && plan.tasks.isEmpty()
        ? planTask(
            new StateTask(
                fragment,
                requireNonNull(joined).key(),
                lookup.spans(),
                List.copyOf(plan.joinedStates.values()),
                List.copyOf(plan.factStates.values()),
                plan.scannedSpans))
        : plan;
  }

  private Plan planFacts(Lookup lookup, boolean mayJoinParts, OperatorContext context) {
    Plan plan = new Plan();
    Entry facts = requireNonNull(lookup.facts());
    if (restoration.findState(facts.key()) instanceof PartialState restored) {
      ReuseOutcome.RESTORED.recordOutcome(context);
      plan.factStates.put(facts.key(), restored);
      return plan;
    }
    if (facts.findUsableState() instanceof PartialState state) {
      plan.factStates.put(facts.key(), state);
      return plan;
    }
    boolean isComputed;
    if (lookup.parts().isEmpty()) {
      plan.scannedSpans.addAll(lookup.spans());
      plan.rejectedRowCount = facts.state() == null ? 0 : Span.countRows(lookup.spans());
      ReuseOutcome obstacle = findSpanObstacle(lookup.spans().getFirst(), facts);
      if (obstacle != null) {
        obstacle.recordOutcome(context);
      }
      isComputed = obstacle == null;
    } else {
      lookup.parts().forEach(part -> plan.addPlan(planLookup(part, mayJoinParts, context)));
      isComputed = facts.state() == null && shouldMergeParts(lookup, facts.key(), plan);
    }
    return isComputed
        ? planTask(
            new StateTask(
                factLevel.fragment(),
                facts.key(),
                lookup.spans(),
                List.copyOf(plan.factStates.values()),
                List.of(),
                plan.scannedSpans))
        : plan;
  }

  /**
   * Records a request for one span without a usable state, and returns why it gets none, or null.
   */
  private @Nullable ReuseOutcome findSpanObstacle(Span span, Entry facts) {
    if (facts.state() != null) {
      return ReuseOutcome.STATE_TOO_LARGE;
    } else if (span.getRowCount() < factLevel.minRowCount()) {
      return ReuseOutcome.TOO_FEW_ROWS;
    }
    return findObstacle(
        factLevel, facts.key(), List.of(span), storedStates.findRecords(span) != null);
  }

  /** Records a request for a state that replaces the rows of {@code selected}. */
  private @Nullable ReuseOutcome findObstacle(
      Level level, StateKey key, List<Span> selected, boolean isStorable) {
    StateSize size = level.benefit().predictSize(Span.countRows(selected));
    long cost = level.benefit().estimateComputationCost(size, size.sourceRowCount());
    long saving = size.estimateSaving() - getLookupCost();
    int minRequestCount = level.benefit().computeMinRequestCount(cost, saving);
    boolean needsMemory = !isStorable || !size.isSmall();
    if (needsMemory && cache.isMemoryShort()) {
      return ReuseOutcome.MEMORY_SHORTAGE;
    } else if (cache.countRequest(key.hashCode()) < minRequestCount) {
      return ReuseOutcome.TOO_FEW_REQUESTS;
    } else if (needsMemory && !cache.admitsResult(key, saving, size.byteCount(), cost)) {
      return ReuseOutcome.MEMORY_SHORTAGE;
    }
    return cache.getBudget().hasCredit() ? null : ReuseOutcome.BUDGET_EXHAUSTED;
  }

  /** Records a request for several spans without a common state of their facts. */
  private boolean shouldMergeParts(Lookup lookup, StateKey key, Plan parts) {
    int requestCount = cache.countRequest(key.hashCode());
    Lookup first = lookup.parts().getFirst();
    long rowCount = Span.countRows(lookup.spans());
    if ((first.spans().size() > 1 && first.facts() != null && first.facts().isRejected())
        || !parts.tasks.isEmpty()
        || !parts.joinedStates.isEmpty()
        || rowCount < factLevel.minRowCount()
        || parts.rejectedRowCount > rowCount / REJECTED_SHARE_DIVISOR) {
      return false;
    }
    long lookupCost = getLookupCost();
    long inputCost =
        StateTask.estimateInputCost(parts.scannedSpans, parts.factStates.values())
            + lookupCost * parts.factStates.size();
    // The largest state bypasses the table, apart from the groups that the other input has too.
    long remainingCost = lookupCost;
    for (PartialState state : parts.factStates.values()) {
      remainingCost = Math.max(remainingCost, lookupCost + state.getSize().estimateMergeCost());
    }
    StateSize size = factLevel.benefit().predictSize(rowCount);
    long cost = factLevel.benefit().estimateComputationCost(size, inputCost);
    long saving = 2 * (inputCost - remainingCost);
    return requestCount > factLevel.benefit().computeMinRequestCount(cost, saving)
        && cache.admitsResult(
            key, Math.min(saving, size.estimateBaseSaving()), size.byteCount(), cost)
        && cache.getBudget().hasCredit();
  }

  private long getLookupCost() {
    return cache.getMinSpanRowCount() / LOOKUP_COST_DIVISOR;
  }

  private static Plan planTask(StateTask task) {
    Plan plan = new Plan();
    plan.tasks.add(task);
    return plan;
  }

  private void creditSmallStates(Plan plan) {
    long rowCount = 0;
    for (PartialState state : plan.factStates.values()) {
      rowCount += state.getSize().isSmall() ? state.getSourceRowCount() : 0;
    }
    long leafRowCount = (long) Span.LEVEL_RATIO * cache.getMinStoredRowCount();
    if (factLevel.key().isStorable()
        && rowCount >= leafRowCount
        && factLevel.benefit().predictSize(leafRowCount).isSmall()) {
      query
          .getService(Precomputer.class)
          .recordReuse(factLevel.fragment(), factLevel.key(), query, rowCount);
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
    plan.coveredRowCount = Span.countRows(spans) - Span.countRows(plan.scannedSpans);
    long rowCount = 0;
    int spanIndex = 0;
    for (RowRun run : runs) {
      rowCount += run.getRowCount();
      List<Interval> ranges = rangesByRun.getOrDefault(run, new ArrayList<>(2));
      int row = run.getStartRow();
      for (; spanIndex < spans.size() && spans.get(spanIndex).run() == run; spanIndex++) {
        ranges.add(new Interval(row, spans.get(spanIndex).rows().startRow()));
        row = spans.get(spanIndex).rows().endRow();
      }
      ranges.add(new Interval(row, run.getEndRow()));
      int returnedRowCount = 0;
      for (Interval range : Span.uniteIntervals(ranges)) {
        scan.returnRows(run, range.start(), range.end());
        returnedRowCount += range.getLength();
      }
      if (run.isLocated() && returnedRowCount < run.getRowCount()) {
        FastPath.STORED_SPANS.recordUse();
      }
    }
    plan.otherRowCount = rowCount - plan.coveredRowCount;
  }
}
