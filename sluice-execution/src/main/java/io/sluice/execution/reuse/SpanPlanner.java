package io.sluice.execution.reuse;

import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.reuse.StateTask.Cached;
import io.sluice.execution.reuse.StateTask.FromRows;
import io.sluice.execution.reuse.StateTask.FromStates;
import io.sluice.storage.scan.RowRun;
import io.sluice.storage.scan.TableScan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Divides the cached rows of one execution's scan into spans, and decides for each whether its
 * state is reused, computed, or not worth having.
 */
final class SpanPlanner {
  /** The size of each level of spans over that of the level below. */
  private static final int LEVEL_RATIO = 4;

  /** Spans with less than this fraction of a window's rows are not part of its core. */
  private static final int CORE_SHARE_DIVISOR = 32;

  /** Each computation builds the join tables, so a span has this fraction of their rows or more. */
  private static final int JOINED_SHARE_DIVISOR = 4;

  private record Span(RowRun run, StateKey.Rows rows) {
    int getRowCount() {
      return rows.endRow() - rows.startRow();
    }
  }

  private final OperatorContext context;
  private final StateCache cache;
  private final TableScan scan;
  private final FragmentKey fragmentKey;
  private final int fragmentHashCode;
  private final int minRequestCount;
  private final List<StateTask> tasks = new ArrayList<>();
  private final Set<Span> scannedSpans = Collections.newSetFromMap(new IdentityHashMap<>());

  private SpanPlanner(
      OperatorContext context, StateCache cache, TableScan scan, FragmentKey fragmentKey) {
    this.context = context;
    this.cache = cache;
    this.scan = scan;
    this.fragmentKey = fragmentKey;
    this.minRequestCount = fragmentKey.definition().getBenefit().getMinRequestCount();
    this.fragmentHashCode = fragmentKey.hashCode();
  }

  /**
   * Returns tasks for some rows of the {@code runs} taken from {@code scan}, which gets the rest.
   */
  static List<StateTask> planTasks(
      Fragment fragment,
      OperatorContext context,
      StateCache cache,
      TableScan scan,
      List<RowRun> runs,
      int timePosition) {
    QueryContext query = context.getQuery();
    SpanPlanner planner =
        new SpanPlanner(context, cache, scan, fragment.createKey(query, timePosition));
    long minRowCount = cache.getMinSpanRowCount();
    while (minRowCount < fragment.estimateJoinedRowCount(query) / JOINED_SHARE_DIVISOR) {
      minRowCount *= LEVEL_RATIO;
    }
    List<Span> spans = new ArrayList<>();
    for (RowRun run : runs) {
      planner.divideRun(run, minRowCount, spans);
    }
    if (spans.isEmpty()) {
      (runs.isEmpty() ? ReuseOutcome.ROWS_NOT_CACHED : ReuseOutcome.TOO_FEW_ROWS)
          .recordOutcome(context);
    }
    planner.planSpans(spans);
    planner.returnOtherRows(runs, spans);
    return planner.tasks;
  }

  /**
   * Adds the largest spans within {@code run}. A span starts at a multiple of its level's size, and
   * has that size unless the segment ends first.
   */
  private void divideRun(RowRun run, long minRowCount, List<Span> spans) {
    int endRow = run.getInnerRows().end();
    Object identity =
        run.getRowCount() < minRowCount / 2
                || run.getSortColumnPosition() != fragmentKey.timePosition()
            ? null
            : run.getIdentity();
    int row = run.getInnerRows().start();
    if (identity != null) {
      long lastEndRow = endRow == run.getSegmentRowCount() ? Long.MAX_VALUE : endRow;
      long startRow = Math.ceilDiv(row, minRowCount) * minRowCount;
      while (startRow + minRowCount <= lastEndRow && startRow + minRowCount / 2 <= endRow) {
        long size = minRowCount;
        while (startRow + size < endRow
            && startRow % (size * LEVEL_RATIO) == 0
            && startRow + size * LEVEL_RATIO <= lastEndRow) {
          size *= LEVEL_RATIO;
        }

        row = (int) Math.min(startRow + size, endRow);
        spans.add(
            new Span(run, new StateKey.Rows(identity, run.hashDomains(), (int) startRow, row)));
        startRow = row;
      }
    }
  }

  /** Returns the rows without a task in maximal ranges, each of which may be one read. */
  private void returnOtherRows(List<RowRun> runs, List<Span> spans) {
    int spanIndex = 0;
    for (RowRun run : runs) {
      int row = run.getStartRow();
      for (; spanIndex < spans.size() && spans.get(spanIndex).run() == run; spanIndex++) {
        Span span = spans.get(spanIndex);
        if (!scannedSpans.contains(span)) {
          scan.returnRows(run, row, span.rows().startRow());
          row = span.rows().endRow();
          if (run.isLocated()) {
            FastPath.STORED_SPANS.recordUse();
          }
        }
      }
      scan.returnRows(run, row, run.getEndRow());
    }
  }

  /**
   * The <em>core</em> of a window is its large spans, which stay the same while it slides by a few
   * percent. Their common state has each group once, and not once for each span.
   */
  private void planSpans(List<Span> spans) {
    long rowCount = 0;
    for (Span span : spans) {
      rowCount += span.getRowCount();
    }
    List<Span> core = new ArrayList<>();
    List<Span> edges = new ArrayList<>();
    for (Span span : spans) {
      (span.getRowCount() >= Long.highestOneBit(rowCount) / CORE_SHARE_DIVISOR ? core : edges)
          .add(span);
    }
    if (core.size() > 1) {
      planCore(core);
    } else {
      core.forEach(this::planSpan);
    }
    edges.forEach(this::planSpan);
  }

  private void planCore(List<Span> core) {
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
      return;
    }
    core.forEach(this::planSpan);
    if (state == null
        && cache.countRequest(key.hashCode()) > minRequestCount
        && tasks.size() == core.size()
        && tasks.stream().allMatch(Cached.class::isInstance)) {
      List<PartialState> parts = tasks.stream().map(task -> ((Cached) task).state()).toList();
      tasks.clear();
      tasks.add(new FromStates(key, parts));
    }
  }

  private void planSpan(Span span) {
    StateKey.Rows rows = span.rows();
    StateKey key = createKey(List.of(rows));
    PartialState state = cache.findState(key);
    if (state != null && !state.isRejected()) {
      tasks.add(new Cached(state));
    } else if (state == null && cache.countRequest(key.hashCode()) >= minRequestCount) {
      tasks.add(new FromRows(key, span.run(), rows.startRow(), rows.endRow()));
    } else {
      (state == null ? ReuseOutcome.TOO_FEW_REQUESTS : ReuseOutcome.STATE_TOO_LARGE)
          .recordOutcome(context);
      scannedSpans.add(span);
    }
  }

  private StateKey createKey(List<StateKey.Rows> spans) {
    return new StateKey(fragmentKey, fragmentHashCode, spans);
  }
}
