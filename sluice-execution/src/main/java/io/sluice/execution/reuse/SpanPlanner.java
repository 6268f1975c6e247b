package io.sluice.execution.reuse;

import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.reuse.StateTask.Cached;
import io.sluice.execution.reuse.StateTask.FromRows;
import io.sluice.execution.reuse.StateTask.FromStates;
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
 * Divides the cached rows of one execution's scan into spans, and decides for each whether its
 * state is reused, computed, or not worth having.
 */
final class SpanPlanner {
  /** Spans with less than this fraction of a window's rows are not part of its core. */
  private static final int CORE_SHARE_DIVISOR = 32;

  /** Each computation builds the join tables, so a span has this fraction of their rows or more. */
  private static final int JOINED_SHARE_DIVISOR = 4;

  /** A span, and what the cache had under its key. */
  private record Lookup(Span span, StateKey key, @Nullable PartialState state) {}

  private final Fragment fragment;
  private final StateCache cache;
  private final QueryContext query;
  private final List<RowRun> runs;
  private final FragmentKey fragmentKey;
  private final int fragmentHashCode;
  private final int minRequestCount;
  private final StoredStates storedStates;
  private final StateRestoration restoration;
  private final List<Span> spans = new ArrayList<>();
  private final List<Lookup> coreLookups = new ArrayList<>();
  private final List<Lookup> edgeLookups = new ArrayList<>();
  private final List<StateTask> tasks = new ArrayList<>();

  /** By run, the rows that have a task. */
  private final IdentityHashMap<RowRun, List<Interval>> coveredRows = new IdentityHashMap<>(4);

  /** Set if the core has several spans, and no entry in the cache. */
  private @Nullable StateKey missingCoreKey;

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
    this.minRequestCount = fragment.getBenefit().getMinRequestCount();
    this.fragmentHashCode = fragmentKey.hashCode();
    this.storedStates = new StoredStates(cache, fragmentKey, query);
    this.restoration = new StateRestoration(memory);
  }

  /** Finds the states that are in memory, and returns the end of the reads of those on disk. */
  CompletableFuture<?> findStates() {
    long minRowCount = cache.getMinSpanRowCount();
    while (minRowCount < fragment.estimateJoinedRowCount(query) / JOINED_SHARE_DIVISOR) {
      minRowCount *= Span.LEVEL_RATIO;
    }
    for (RowRun run : runs) {
      Span.divideRun(run, fragmentKey.timePosition(), minRowCount, spans);
    }
    long rowCount = 0;
    for (Span span : spans) {
      rowCount += span.getRowCount();
    }
    List<Span> core = new ArrayList<>();
    for (Span span : spans) {
      if (span.getRowCount() >= Long.highestOneBit(rowCount) / CORE_SHARE_DIVISOR) {
        core.add(span);
      } else {
        findState(span, edgeLookups);
      }
    }
    findCoreStates(core);
    return restoration.startReads(query, fragment.getAggregation(), cache);
  }

  /**
   * After the reads, returns tasks for some rows of the runs, and gives the rest back to {@code
   * scan}.
   */
  List<StateTask> planTasks(OperatorContext context, TableScan scan) {
    if (spans.isEmpty()) {
      (runs.isEmpty() ? ReuseOutcome.ROWS_NOT_CACHED : ReuseOutcome.TOO_FEW_ROWS)
          .recordOutcome(context);
    }
    coreLookups.forEach(lookup -> planSpan(lookup, context));
    if (missingCoreKey != null
        && cache.countRequest(missingCoreKey.hashCode()) > minRequestCount
        && !cache.isMemoryShort()
        && tasks.size() == coreLookups.size()
        && tasks.stream().allMatch(Cached.class::isInstance)) {
      List<PartialState> parts = tasks.stream().map(task -> ((Cached) task).state()).toList();
      tasks.clear();
      tasks.add(new FromStates(missingCoreKey, parts));
    }
    edgeLookups.forEach(lookup -> planSpan(lookup, context));
    long rowCount = 0;
    long returnedRowCount = 0;
    for (RowRun run : runs) {
      rowCount += run.getRowCount();
      returnedRowCount += returnOtherRows(run, scan);
    }
    fragment.getBenefit().recordCoverage(rowCount - returnedRowCount, returnedRowCount);
    creditSmallStates();
    return tasks;
  }

  private void creditSmallStates() {
    long rowCount = 0;
    for (StateTask task : tasks) {
      rowCount +=
          task instanceof Cached(PartialState state) && state.isSmall()
              ? state.getSourceRowCount()
              : 0;
    }
    if (rowCount >= (long) Span.LEVEL_RATIO * cache.getMinStoredRowCount()) {
      query
          .getService(Precomputer.class)
          .recordReuse(fragment.getLowestFragment(), query, fragmentKey.timePosition(), rowCount);
    }
  }

  /**
   * Returns the rows without a task in maximal ranges, each of which may be one read, and counts
   * them.
   */
  private int returnOtherRows(RowRun run, TableScan scan) {
    List<Interval> covered = coveredRows.computeIfAbsent(run, _ -> new ArrayList<>(0));
    covered.sort(Comparator.comparingInt(Interval::start));
    int row = run.getStartRow();
    int rowCount = run.getRowCount();
    for (Interval rows : covered) {
      scan.returnRows(run, row, rows.start());
      row = rows.end();
      rowCount -= rows.getLength();
      if (run.isLocated()) {
        FastPath.STORED_SPANS.recordUse();
      }
    }
    scan.returnRows(run, row, run.getEndRow());
    return rowCount;
  }

  /**
   * The <em>core</em> of a window is its large spans, which stay the same while it slides by a few
   * percent. Their common state has each group once, and not once for each span.
   */
  private void findCoreStates(List<Span> core) {
    if (core.size() > 1) {
      // The order of the runs depends on which of them are in memory.
      StateKey key =
          createKey(
              core.stream()
                  .map(Span::rows)
                  .sorted(Comparator.comparingInt(Object::hashCode))
                  .toList());
      PartialState state = cache.findState(key);
      if (state != null && !state.isRejected()) {
        tasks.add(new Cached(state));
        core.forEach(this::coverSpan);
        return;
      }
      missingCoreKey = state == null ? key : null;
    }
    core.forEach(span -> findState(span, coreLookups));
  }

  private void findState(Span span, List<Lookup> lookups) {
    StateKey key = createKey(List.of(span.rows()));
    PartialState state = cache.findState(key);
    if (state == null && storedStates.findRecords(span) instanceof StateRecords records) {
      restoration.requestState(key, records, span.getInterval());
    }
    if (state != null
        && state.isRejected()
        && span.getRowCount() > cache.getMinSpanRowCount()
        && StateComputation.isLimitedByPool(span.getRowCount(), cache)) {
      span.listChildren(cache.getMinSpanRowCount()).forEach(child -> findState(child, lookups));
    } else {
      lookups.add(new Lookup(span, key, state));
    }
  }

  private void planSpan(Lookup lookup, OperatorContext context) {
    PartialState state = lookup.state();
    if (restoration.findState(lookup.key()) instanceof PartialState restored) {
      ReuseOutcome.RESTORED.recordOutcome(context);
      state = restored;
    }
    if (state != null && state.isRejected()) {
      ReuseOutcome.STATE_TOO_LARGE.recordOutcome(context);
    } else if (state == null
        && cache.isMemoryShort()
        && storedStates.findRecords(lookup.span()) == null) {
      ReuseOutcome.MEMORY_SHORTAGE.recordOutcome(context);
    } else if (state == null && cache.countRequest(lookup.key().hashCode()) < minRequestCount) {
      ReuseOutcome.TOO_FEW_REQUESTS.recordOutcome(context);
    } else {
      tasks.add(state == null ? new FromRows(lookup.key(), lookup.span()) : new Cached(state));
      coverSpan(lookup.span());
    }
  }

  private void coverSpan(Span span) {
    coveredRows.computeIfAbsent(span.run(), _ -> new ArrayList<>()).add(span.getInterval());
  }

  private StateKey createKey(List<StateKey.Rows> rows) {
    return new StateKey(fragmentKey, fragmentHashCode, rows);
  }
}
