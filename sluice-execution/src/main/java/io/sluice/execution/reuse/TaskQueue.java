package io.sluice.execution.reuse;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.scan.ScanInputs;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.scan.MorselCursor;
import io.sluice.storage.scan.RowRun;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The tasks of one execution of a fragment, which its instances on a worker share. */
final class TaskQueue {
  /** A shorter window is scanned about as fast as it is located, divided and looked up. */
  private static final int MIN_SPAN_COUNT = 4;

  private record Planning(SpanPlanner planner, List<RowRun> runs, CompletableFuture<?> reads) {}

  @GuardedBy("this")
  private final Deque<StateTask> sharedTasks = new ArrayDeque<>();

  @GuardedBy("this")
  private @Nullable Map<Long, DictionaryDomain> domains;

  /** Set while stored states are read. */
  @GuardedBy("this")
  private @Nullable Planning planning;

  /** Whether the runs include those of the disk tier. */
  @GuardedBy("this")
  private boolean isLocating;

  /** That of the key of the lowest fragment. */
  @GuardedBy("this")
  private int keyHashCode;

  /**
   * Plans the tasks if the caller is the first, which precedes any read of {@code scan}. Returns
   * the plan, whose cached states only that caller merges: dividing them would only add partial
   * results to merge. Returns null while {@code cursor} waits for the disk tier.
   *
   * @param unpinActions receives what the caller runs once it has merged its states
   */
  synchronized SpanPlanner.@Nullable Plan planTasks(
      Fragment fragment,
      OperatorContext context,
      StateCache cache,
      TableScan scan,
      MorselCursor cursor,
      List<Runnable> unpinActions) {
    if (domains != null) {
      return new SpanPlanner.Plan();
    }
    Planning current =
        planning != null
            ? planning
            : startPlanning(fragment, context, cache, scan, cursor, unpinActions);
    if (current == null) {
      return domains == null ? null : new SpanPlanner.Plan();
    }
    if (!current.reads().isDone()) {
      planning = current;
      var _ = current.reads().whenComplete((_, _) -> context.getWaker().wake());
      return null;
    }
    planning = null;
    domains = new HashMap<>();
    SpanPlanner.Plan plan = current.planner().planTasks(context, scan);
    cache
        .getCoverage()
        .recordCoverage(keyHashCode, plan.getCoveredRowCount(), plan.getOtherRowCount());
    if (plan.isEmpty()) {
      scan.releaseTakenRuns();
      return plan;
    }
    for (RowRun run : current.runs()) {
      addDomains(run, domains);
    }
    sharedTasks.addAll(plan.tasks);
    if (sharedTasks.isEmpty()) {
      // Cached states need only the dictionaries of their runs.
      unpinActions.addAll(pinDictionaries(domains.values()));
      scan.releaseTakenRuns();
    }
    return plan;
  }

  /**
   * Returns null while runs are being located, or after setting {@link #domains} if there are no
   * tasks.
   */
  @GuardedBy("this")
  private @Nullable Planning startPlanning(
      Fragment fragment,
      OperatorContext context,
      StateCache cache,
      TableScan scan,
      MorselCursor cursor,
      List<Runnable> unpinActions) {
    QueryContext query = context.getQuery();
    long minRowCount = (long) MIN_SPAN_COUNT * cache.getMinSpanRowCount();
    if (!isLocating) {
      boolean lacksSpace =
          cache.isMemoryShort() && !query.getService(ScanInputs.class).getReader().canLocateRuns();
      FragmentKey key = fragment.getLowestFragment().createKey(query, scan.getTimePosition());
      keyHashCode = key.hashCode();
      if (lacksSpace || !fragment.isRecurring(query, key, cache)) {
        (lacksSpace ? ReuseOutcome.MEMORY_SHORTAGE : ReuseOutcome.TOO_FEW_REQUESTS)
            .recordOutcome(context);
        domains = Map.of();
        return null;
      }
      isLocating = scan.getEstimatedRowCount() >= minRowCount;
    }
    List<RowRun> runs =
        isLocating
            ? scan.takeCachedAndStoredRuns(
                cursor, cache.getMinSpanRowCount(), cache.getCoverage().coversMostRows(keyHashCode))
            : scan.takeCachedRuns();
    if (runs == null) {
      return null;
    }
    long rowCount = 0;
    for (RowRun run : runs) {
      rowCount += run.getRowCount();
    }
    if (rowCount < minRowCount) {
      (runs.isEmpty() ? ReuseOutcome.ROWS_NOT_CACHED : ReuseOutcome.TOO_FEW_ROWS)
          .recordOutcome(context);
      cache.getCoverage().recordCoverage(keyHashCode, 0, rowCount);
      runs.forEach(run -> scan.returnRows(run, run.getStartRow(), run.getEndRow()));
      scan.releaseTakenRuns();
      domains = Map.of();
      return null;
    }
    int timePosition =
        runs.stream()
            .max(Comparator.comparingInt(RowRun::getRowCount))
            .map(RowRun::getSortColumnPosition)
            .filter(scan.getConditions()::narrowsAllInequalities)
            .orElse(-1);
    MemoryAccount memory = context.createMemoryAccount();
    unpinActions.add(memory::releaseAll);
    SpanPlanner planner = new SpanPlanner(fragment, query, cache, runs, timePosition, memory);
    return new Planning(planner, runs, planner.findStates());
  }

  /** Pins those dictionaries that are still cached, and returns the actions that unpin them. */
  static List<Runnable> pinDictionaries(Collection<DictionaryDomain> pinnedDomains) {
    List<Runnable> unpinActions = new ArrayList<>();
    for (DictionaryDomain domain : pinnedDomains) {
      if (domain.getDictionary().tryPin() instanceof Runnable unpinAction) {
        unpinActions.add(unpinAction);
      }
    }
    return unpinActions;
  }

  /** Returns the dictionaries of the columns of {@code spans}, by id. */
  static Map<Long, DictionaryDomain> collectDomains(List<Span> spans) {
    Map<Long, DictionaryDomain> spanDomains = new HashMap<>();
    spans.forEach(span -> addDomains(span.run(), spanDomains));
    return spanDomains;
  }

  private static void addDomains(RowRun run, Map<Long, DictionaryDomain> target) {
    for (EncodedColumn column : run.getColumns()) {
      if (column.getDomain() instanceof DictionaryDomain domain) {
        target.put(domain.getId(), domain);
      }
    }
  }

  /** Returns the dictionaries to which the states of the planned tasks refer, by id. */
  synchronized Map<Long, DictionaryDomain> getDomains() {
    return requireNonNull(domains);
  }

  synchronized @Nullable StateTask pollTask() {
    return sharedTasks.poll();
  }
}
