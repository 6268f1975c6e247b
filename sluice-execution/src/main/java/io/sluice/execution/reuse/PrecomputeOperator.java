package io.sluice.execution.reuse;

import io.sluice.execution.operator.BatchListSource;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.scan.ScanInputs;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.storage.cache.group.StateRecords;
import io.sluice.storage.scan.MorselCursor;
import io.sluice.storage.scan.RowRun;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.Interval;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stores a fragment's states for all large spans of the cached segments of its splits, whatever
 * their times. It reads each row once: a span's state is merged from those of its children. It has
 * neither input nor output.
 */
final class PrecomputeOperator implements Operator {
  /** Receives the outcome when the operator is closed. */
  @FunctionalInterface
  interface Listener {
    /** {@code finishedRowCount} counts the rows of the segments that need no further states. */
    void handleEnd(long aggregatedRowCount, long finishedRowCount);
  }

  private final Fragment fragment;
  private final int timePosition;
  private final StateCache cache;
  private final OperatorContext context;
  private final Listener listener;
  private final StoredStates storedStates;
  private final TableScan scan;
  private final MorselCursor cursor;
  private final MemoryAccount memory;
  private final int leafRowCount;

  /** Each span follows its children. */
  private final Deque<Span> remainingSpans = new ArrayDeque<>();

  /** The states whose parent has yet to be computed. */
  private final Map<Span, PartialState> childStates = new HashMap<>();

  private @Nullable StateComputation computation;
  private CompletableFuture<?> write = CompletableFuture.allOf();
  private boolean hasRuns;
  private long plannedRowCount;
  private long aggregatedRowCount;

  PrecomputeOperator(
      Fragment fragment,
      int timePosition,
      StateCache cache,
      OperatorContext context,
      Listener listener) {
    QueryContext query = context.getQuery();
    this.fragment = fragment;
    this.timePosition = timePosition;
    this.cache = cache;
    this.context = context;
    this.listener = listener;
    this.storedStates = new StoredStates(cache, fragment.createKey(query, timePosition), query);
    this.memory = context.createMemoryAccount();
    this.leafRowCount = Span.LEVEL_RATIO * cache.getMinStoredRowCount();
    this.scan = fragment.createScanWithoutWindow(query, timePosition);
    this.cursor = scan.openCursor(context.getWaker());
  }

  @Override
  public OperatorStatus advance() {
    if (!hasRuns) {
      // The cursor never advances, so rows that are not cached are not loaded.
      List<RowRun> runs = scan.takeCachedAndStoredRuns(cursor, cache.getMinStoredRowCount(), true);
      if (runs == null) {
        return context.blockOn(WaitReason.STORAGE_READ);
      }
      runs.forEach(this::planRun);
      hasRuns = true;
    } else if (!write.isDone()) {
      var _ = write.whenComplete((_, _) -> context.getWaker().wake());
      return context.blockOn(WaitReason.STORAGE_READ);
    } else if (remainingSpans.isEmpty()) {
      return OperatorStatus.FINISHED;
    } else if (computation == null) {
      computation = createComputation(remainingSpans.element());
    } else {
      OperatorStatus status = computation.advance();
      if (status != OperatorStatus.FINISHED) {
        return status;
      }
      finishSpan(remainingSpans.remove(), computation.getState());
      computation.close();
      computation = null;
    }
    return OperatorStatus.IN_PROGRESS;
  }

  @Override
  public void close() {
    if (computation != null) {
      computation.close();
    }
    memory.releaseAll();
    scan.closeCursor(cursor);
    listener.handleEnd(aggregatedRowCount, remainingSpans.isEmpty() ? plannedRowCount : 0);
  }

  private void planRun(RowRun run) {
    List<Span> roots = new ArrayList<>();
    Span.divideRun(
        run,
        timePosition,
        fragment.getTimeConditions(timePosition).computeCuts(context.getQuery()),
        cache.getMinStoredRowCount(),
        roots);
    roots.removeIf(root -> storedStates.findRecords(root) == null);
    plannedRowCount += roots.isEmpty() ? 0 : run.getSegmentRowCount();
    for (Span root : roots) {
      List<Span> spans = new ArrayList<>();
      collectSpans(root, spans);
      if (spans.stream()
          .anyMatch(span ->
              storedStates.findRecords(span) instanceof StateRecords records
                  && records.countStoredBytes(span.getInterval()) == 0)) {
        remainingSpans.addAll(spans);
      }
    }
  }

  private void collectSpans(Span span, List<Span> spans) {
    listChildren(span).forEach(child -> collectSpans(child, spans));
    spans.add(span);
  }

  private List<Span> listChildren(Span span) {
    return span.getRowCount() > leafRowCount ? span.listChildren(leafRowCount) : List.of();
  }

  /** A last child may be too short to have a state, so its rows are read again. */
  private StateComputation createComputation(Span span) {
    Map<Long, DictionaryDomain> domains = TaskQueue.collectDomains(List.of(span));
    StateReader children =
        new StateReader(
            domains, context.getQuery().getService(ScanInputs.class).getDictionaryVersions());
    int startRow = span.rows().startRow();
    for (Span child : listChildren(span)) {
      if (childStates.remove(child) instanceof PartialState state) {
        children.addState(state);
        startRow = child.rows().endRow();
      }
    }
    int endRow = span.rows().endRow();
    aggregatedRowCount += endRow - startRow;
    Operator rows =
        startRow == endRow
            ? new BatchListSource(List.of())
            : fragment.createStateSource(
                context,
                scan.createRangeScan(Map.of(span.run(), List.of(new Interval(startRow, endRow)))));
    return new StateComputation(
        fragment.getAggregation(),
        context,
        children,
        new BatchListSource(List.of()),
        rows,
        domains,
        span.getRowCount(),
        cache);
  }

  private void finishSpan(Span span, PartialState state) {
    if (!state.isRejected()) {
      childStates.put(span, state);
      if (state.getSize().isSmall()) {
        write = storedStates.startWrite(span, state);
        FastPath.PRECOMPUTED_STATES.recordUse();
      }
    } else if (span.getRowCount() >= leafRowCount) {
      // No larger span can be merged without it.
      remainingSpans.removeIf(other -> other.run() == span.run());
    }
    if (remainingSpans.isEmpty() || remainingSpans.element().run() != span.run()) {
      childStates.clear();
    }
    memory.resizeReservation(
        childStates.values().stream().mapToLong(PartialState::getRetainedBytes).sum());
  }
}
