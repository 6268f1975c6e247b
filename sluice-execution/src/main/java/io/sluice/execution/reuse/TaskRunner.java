package io.sluice.execution.reuse;

import static java.util.Objects.requireNonNull;

import io.sluice.execution.aggregate.MergingAggregation;
import io.sluice.execution.aggregate.StateBatch;
import io.sluice.execution.operator.BatchListSource;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.InputDictionaries;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.reuse.StateCache.PendingState;
import io.sluice.execution.scan.ScanInputs;
import io.sluice.execution.state.StateArena;
import io.sluice.expression.CompiledExpression;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.storage.scan.MorselCursor;
import io.sluice.storage.scan.TableScan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one instance's share of a {@link TaskQueue}, and passes the results to its aggregation.
 *
 * <p>A state that another query is computing is deferred until nothing else is left, and then
 * awaited for a bounded time. An instance that waits has no computation of its own.
 */
final class TaskRunner {
  private final Fragment fragment;
  private final StateCache cache;
  private final OperatorContext context;
  private final QueryContext query;

  private final InputDictionaries rowDictionaries;

  /** By {@link StateBatch#distinctIndex}, which determines the columns of a state. */
  private final Map<Integer, InputDictionaries> stateDictionaries = new HashMap<>();

  private final ScanInputs inputs;
  private final TableScan scan;
  private final TaskQueue queue;
  private final List<Runnable> unpinActions = new ArrayList<>(0);
  private final @Nullable StateFilter filter;
  private final Deque<StateTask> deferredTasks = new ArrayDeque<>(0);

  /** Keeps the scan open, and with it the rows of the tasks. */
  private final MorselCursor cursor;

  private MergingAggregation aggregation;
  private @Nullable StateReader reader;

  /** States of the lowest fragment, if that is another. They are joined last, all at once. */
  private final List<PartialState> lowerStates = new ArrayList<>(0);

  /** The rows of a span that gets no state. */
  private @Nullable Operator rowSource;

  /** The join of states of a fragment below it. */
  private @Nullable Operator stateJoin;

  private @Nullable RunningTask running;

  private record RunningTask(StateTask task, PendingState claim, StateComputation computation) {}

  TaskRunner(
      Fragment fragment,
      StateCache cache,
      OperatorContext context,
      MergingAggregation aggregation) {
    this.aggregation = aggregation;
    this.fragment = fragment;
    this.cache = cache;
    this.context = context;
    this.query = context.getQuery();
    this.rowDictionaries = new InputDictionaries(query.getMemory());
    this.inputs = query.getService(ScanInputs.class);
    this.scan = fragment.getFactScan(query);
    this.queue = query.getSharedState(fragment, TaskQueue.class, TaskQueue::new);
    CompiledExpression predicate = fragment.getGroupFilter();
    this.filter = predicate == null ? null : new StateFilter(context, predicate);
    this.cursor = scan.openCursor(context.getWaker());
  }

  /**
   * Plans the tasks, and returns the aggregation to use from now on, which owns the original.
   * Returns null if the instance must wait for storage.
   */
  @Nullable MergingAggregation planTasks() {
    SpanPlanner.Plan plan = queue.planTasks(fragment, context, cache, scan, cursor, unpinActions);
    if (plan == null) {
      return null;
    }
    reader = createReader();
    Fragment lowest = fragment.getLowestFragment();
    Map<StateKey, PartialState> states = lowest == fragment ? plan.factStates : plan.joinedStates;
    if (lowest != fragment) {
      plan.factStates.values().forEach(state -> reuseState(lowest, state));
    }
    if (!states.isEmpty()) {
      reuseStates(
          states, plan.tasks.isEmpty() && lowerStates.isEmpty() ? plan.getOtherRowCount() : -1);
    }
    return aggregation;
  }

  /** Does a bounded step while the aggregation needs input. Never returns HAS_OUTPUT. */
  OperatorStatus advance() {
    if (stateJoin != null) {
      return passJoinedStates(stateJoin);
    } else if (filter != null && filter.hasInput()) {
      filter.passRows(this::passState);
    } else if (getReader().readBatch() instanceof StateBatch state) {
      if (filter != null) {
        filter.addInput(state);
      } else {
        passState(state);
      }
    } else if (running != null) {
      return advanceTask(running);
    } else if (rowSource != null) {
      return passRows(rowSource);
    } else if (queue.pollTask() instanceof StateTask task) {
      startTask(task);
    } else if (!deferredTasks.isEmpty()) {
      return resumeDeferredTask();
    } else if (lowerStates.isEmpty()) {
      return OperatorStatus.FINISHED;
    } else {
      stateJoin = joinStates(lowerStates);
      lowerStates.clear();
    }
    return OperatorStatus.IN_PROGRESS;
  }

  /** Lets the queries that wait for the running computation compute its state themselves. */
  void releaseClaim() {
    if (running != null) {
      cache.releaseClaim(running.task().key(), running.claim());
    }
  }

  void close() {
    endRunningTask();
    if (rowSource != null) {
      rowSource.close();
    }
    if (filter != null) {
      filter.close();
    }
    closeStateJoin();
    rowDictionaries.releaseDecodedColumns();
    stateDictionaries.values().forEach(InputDictionaries::releaseDecodedColumns);
    unpinActions.forEach(Runnable::run);
    scan.closeCursor(cursor);
  }

  /** {@code otherRowCount} is the input besides {@code states}, or -1 if that is unknown. */
  private void reuseStates(Map<StateKey, PartialState> states, long otherRowCount) {
    Map.Entry<StateKey, PartialState> largest =
        Collections.max(
            states.entrySet(), Comparator.comparingLong(entry -> entry.getValue().getRowCount()));
    MergingAggregation table = aggregation;
    long inputRowCount = otherRowCount;
    reuseLargestState(largest.getKey(), largest.getValue());
    for (PartialState state : states.values()) {
      if (state != largest.getValue()) {
        reuseState(fragment, state);
      }
      if (state != largest.getValue() || aggregation == table) {
        inputRowCount += state.getSize().estimateMergeCost();
      }
    }
    table.setExpectedRowCount(otherRowCount < 0 ? scan.getEstimatedRowCount() : inputRowCount);
  }

  private void reuseLargestState(StateKey key, PartialState state) {
    recordReuse(fragment, state);
    StateArena arena =
        new StateArena(context.createMemoryAccount(), query.getMemory().getPool().getPagePool());
    // A group that the filter excludes must not get a result, whose computation may fail.
    if (filter == null
        && BaseState.tryDivideState(
                fragment, state, createReader(), cache, context.getInstanceId().localCount(), arena)
            instanceof BaseState base) {
      OuterSubtraction subtraction =
          fragment.findOuterAggregation() instanceof OuterAggregation outer
                  && !base.dividesPairs()
                  && context.getInstanceId().localCount() == 1
              ? new OuterSubtraction(outer, fragment, key, state.getRowCount(), cache, context)
              : null;
      aggregation =
          new BaseStateAggregation(
              fragment.getAggregation(), aggregation, base, subtraction, arena, query);
    } else {
      getReader().addState(state);
    }
  }

  /** Starts {@code task}, or defers it and returns the computation of another query. */
  private @Nullable PendingState startTask(StateTask task) {
    PartialState state = cache.findState(task.key());
    if (state != null) {
      if (state.isRejected()) {
        skipUnstartedTask(task);
      } else {
        reuseState(task.fragment(), state);
      }
      return null;
    }
    if (!cache.getBudget().hasCredit()) {
      ReuseOutcome.BUDGET_EXHAUSTED.recordOutcome(context);
      skipUnstartedTask(task);
      return null;
    }
    PendingState claim = new PendingState(query.getTaskGroup(), new CompletableFuture<>());
    running = new RunningTask(task, claim, createComputation(task));
    PendingState other = cache.claimState(task.key(), claim);
    if (other != null) {
      endRunningTask();
      deferredTasks.add(task);
    } else {
      countScannedRows(task);
    }
    return other;
  }

  private OperatorStatus resumeDeferredTask() {
    PendingState other = startTask(deferredTasks.remove());
    if (other == null) {
      return OperatorStatus.IN_PROGRESS;
    }
    if (other.owner().getPriority() > query.getTaskGroup().getPriority()) {
      // Waiting would give this query the other's lower priority.
      skipUnstartedTask(deferredTasks.removeLast());
      return OperatorStatus.IN_PROGRESS;
    }
    cache.awaitClaim(deferredTasks.getLast().key(), other, context.getWaker()::wake);
    return context.blockOn(WaitReason.PARTIAL_RESULT);
  }

  private StateComputation createComputation(StateTask task) {
    StateReader parts = createReader();
    task.states().forEach(parts::addState);
    StateComputation computation =
        new StateComputation(
            task.fragment().getAggregation(),
            context,
            parts,
            task.lowerStates().isEmpty()
                ? new BatchListSource(List.of())
                : joinStates(task.lowerStates()),
            task.scannedSpans().isEmpty()
                ? new BatchListSource(List.of())
                : task.fragment()
                    .createStateSource(context, Span.createScan(task.scannedSpans(), scan)),
            TaskQueue.collectDomains(task.spans()),
            task.getSourceRowCount(),
            cache);
    task.lowerStates().forEach(state -> computation.addSourceNanos(state.getSourceNanos()));
    return computation;
  }

  private Operator joinStates(List<PartialState> states) {
    StateReader source = createReader();
    states.forEach(source::addState);
    return fragment.joinStates(context, source.createSource());
  }

  private OperatorStatus advanceTask(RunningTask current) {
    OperatorStatus status = current.computation().advance();
    if (status != OperatorStatus.FINISHED) {
      return status;
    }
    PartialState state = current.computation().getState();
    StateTask task = current.task();
    recordComputation(task, state);
    // If the state is evicted, it must be requested as often again.
    cache.resetRequests(task.key().hashCode());
    cache.addResult(
        task.key(),
        state,
        query.getTaskGroup().getTenant(),
        task.fragment().collectJoinedParts(query));
    if (task.spans().size() == 1) {
      var _ =
          new StoredStates(cache, task.key().getFragmentKey(), query)
              .startWrite(task.spans().getFirst(), state);
    }
    (state.isRejected() ? ReuseOutcome.STATE_TOO_LARGE : ReuseOutcome.COMPUTED)
        .recordOutcome(context);
    endRunningTask();
    if (state.isRejected()) {
      skipTask(task);
      return OperatorStatus.IN_PROGRESS;
    }
    if (!task.lowerStates().isEmpty()) {
      FastPath.JOINED_STATES.recordUse();
    } else if (!task.states().isEmpty() && !task.scannedSpans().isEmpty()) {
      FastPath.EXTENDED_STATES.recordUse();
    }
    task.states().forEach(input -> recordReuse(task.fragment(), input));
    task.lowerStates().forEach(input -> recordReuse(fragment.getLowestFragment(), input));
    addState(task.fragment(), state);
    return OperatorStatus.IN_PROGRESS;
  }

  private void recordComputation(StateTask task, PartialState state) {
    ReuseBenefit benefit = task.fragment().getBenefit(cache);
    long inputCost = task.estimateInputCost();
    long cost = benefit.estimateComputationCost(state.getSize(), inputCost);
    if (state.isRejected()) {
      // The query aggregates the input again.
      cost += inputCost;
      if (!StateComputation.isLimitedByPool(state.getSourceRowCount(), cache)) {
        benefit.recordSize(StateSize.createUnreduced(state.getSourceRowCount()));
      }
    } else {
      benefit.recordSize(state.getSize());
    }
    benefit.recordComputation(cost);
    cache.getBudget().recordComputation(cost);
  }

  /**
   * Counts what the query would scan without reuse. That excludes a second scan after a rejection,
   * and the joined tables, which the plan's own joins read.
   */
  private void countScannedRows(StateTask task) {
    inputs.addScannedRows(Span.countRows(task.scannedSpans()));
  }

  private void skipUnstartedTask(StateTask task) {
    countScannedRows(task);
    skipTask(task);
  }

  /** Passes the input of {@code task} to the aggregation without computing its state. */
  private void skipTask(StateTask task) {
    task.states().forEach(state -> reuseState(task.fragment(), state));
    task.lowerStates().forEach(state -> reuseState(fragment.getLowestFragment(), state));
    if (!task.scannedSpans().isEmpty()) {
      rowSource = fragment.createSource(context, Span.createScan(task.scannedSpans(), scan));
    }
  }

  private OperatorStatus passRows(Operator source) {
    OperatorStatus status = source.advance();
    if (status == OperatorStatus.HAS_OUTPUT) {
      aggregation.addInput(rowDictionaries.reserveOrDecodeColumns(source.getOutput()));
    } else if (status == OperatorStatus.FINISHED) {
      rowSource = null;
      source.close();
    }
    return status == OperatorStatus.BLOCKED ? status : OperatorStatus.IN_PROGRESS;
  }

  private void passState(StateBatch state) {
    InputDictionaries dictionaries =
        stateDictionaries.computeIfAbsent(
            state.distinctIndex(), _ -> new InputDictionaries(query.getMemory()));
    aggregation.addState(
        new StateBatch(state.distinctIndex(), dictionaries.reserveOrDecodeColumns(state.rows())));
  }

  private OperatorStatus passJoinedStates(Operator join) {
    OperatorStatus status = join.advance();
    if (status == OperatorStatus.HAS_OUTPUT) {
      passState(new StateBatch(StateBatch.CALL_STATES, join.getOutput()));
      return OperatorStatus.IN_PROGRESS;
    }
    if (status == OperatorStatus.FINISHED) {
      closeStateJoin();
      return OperatorStatus.IN_PROGRESS;
    }
    return status;
  }

  private void closeStateJoin() {
    if (stateJoin != null) {
      stateJoin.close();
      stateJoin = null;
    }
  }

  private void reuseState(Fragment owner, PartialState state) {
    addState(owner, state);
    recordReuse(owner, state);
  }

  private void addState(Fragment owner, PartialState state) {
    if (owner == fragment) {
      getReader().addState(state);
    } else {
      lowerStates.add(state);
    }
  }

  private void recordReuse(Fragment owner, PartialState state) {
    ReuseOutcome.HIT.recordOutcome(context);
    inputs.addReusedRows(state.getSourceRowCount());
    long saving = state.getSize().estimateSaving();
    owner.getBenefit(cache).recordSaving(saving);
    cache.getBudget().recordSaving(saving);
    cache.addReusedRows(state.getSourceRowCount());
  }

  private void endRunningTask() {
    if (running != null) {
      releaseClaim();
      running.computation().close();
      running = null;
    }
  }

  private StateReader createReader() {
    return new StateReader(queue.getDomains(), inputs.getDictionaryVersions());
  }

  private StateReader getReader() {
    return requireNonNull(reader);
  }
}
