package io.sluice.execution.operator;

import io.sluice.columnar.Batch;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.AllocationMeter;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.Quantum;
import io.sluice.runtime.scheduler.StepCancellation;
import io.sluice.runtime.scheduler.Task;
import io.sluice.runtime.scheduler.TaskHandle;
import io.sluice.runtime.scheduler.TaskStatus;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.scheduler.Waker;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one stage instance, and is the only code that yields.
 *
 * <p>A cursor moves down the operator tree when an operator needs input, and up with each batch or
 * end of input. Every operator above the cursor is therefore waiting for input, so a run can always
 * start at the sink: the descent finds where the previous run stopped, and lets each operator on
 * the way act on a spill request. A parked instance keeps no cursor and no stack.
 */
public final class Driver implements Task, OperatorContext {
  /** The runs after a very wide row in which operators may still copy, hash or encode it. */
  private static final int WIDE_ROW_RUN_COUNT = 64;

  /** The objects that an operator has for one column, whatever its rows. */
  private static final int BYTES_PER_COLUMN = 256;

  /** The objects of an operator, whatever its columns. */
  private static final long BYTES_PER_OPERATOR = 384;

  private final OperatorTree tree;
  private final QueryContext query;
  private final InstanceId instanceId;
  private final InstanceListener listener;

  private final TaskHandle handle;
  private final Waker waker = this::wakeInstance;

  /** Null unless {@link #startTimer} was called. */
  private @Nullable InstanceTimer timer;

  /** By position in the tree; null before the first run and after the operator is closed. */
  private final @Nullable Operator[] operators;

  private @Nullable Map<Integer, ScanFilter> scanFilters;

  /** By position, the rest of an output that is passed on in parts. Null until there is one. */
  private @Nullable WideBatchSplitter @Nullable [] splitters;

  /** Null until an operator receives large strings. */
  private @Nullable WideInputReservations wideInputs;

  /** By the position of their producer. Null until an operator may retain a dictionary. */
  private @Nullable InputDictionaries @Nullable [] inputDictionaries;

  /** The permission to advance a source of an overdrawn attempt once; null if none is requested. */
  private @Nullable CompletableFuture<?> continuation;

  /**
   * Holds {@link #BYTES_PER_OPERATOR} and {@link #BYTES_PER_COLUMN} while the operators are open.
   */
  private @Nullable MemoryAccount columnMemory;

  private boolean opened;
  private int remainingLongRunCount;
  private long outputRowCount;
  private long expectedRowCount;
  private long stepCount;
  private boolean hasEnded;
  private volatile @Nullable InstanceProfile profile;
  private volatile boolean cancelled;
  private volatile @Nullable WaitReason waitReason;

  /** Creates an idle instance, which {@link #start} or {@link #cancel} schedules. */
  public Driver(
      OperatorTree tree,
      QueryContext query,
      InstanceId instanceId,
      InstanceListener listener,
      @Nullable InstanceProfile profile) {
    this.tree = tree;
    this.query = query;
    this.instanceId = instanceId;
    this.listener = listener;
    this.profile = profile;
    this.operators = new Operator[tree.getOperatorCount()];
    this.handle = query.getTaskGroup().createTask(this);
  }

  /** Measures the instance's time by reason. Must precede its start. */
  public void startTimer(Clock clock, long attemptStartNanos) {
    timer = new InstanceTimer(clock, attemptStartNanos);
  }

  /** Returns the times by {@link TimeReason} so far. Another thread gets approximate values. */
  public long[] measureTimes() {
    return Objects.requireNonNull(timer).measureTimes(waitReason, hasEnded);
  }

  public void start() {
    handle.wake();
  }

  /** Replaces {@link #start} if the caller arranges for an event to wake the instance. */
  public void parkBeforeStart(WaitReason reason) {
    waitReason = reason;
    if (profile != null) {
      profile.startRun(null);
    }
  }

  /** Makes the instance close its operators and end. Any thread may call this at any time. */
  public void cancel() {
    cancelled = true;
    wakeInstance();
  }

  private void wakeInstance() {
    if (timer != null) {
      timer.recordWake();
    }
    handle.wake();
  }

  /** Returns what the instance waits for, or null if it is not parked. */
  public @Nullable WaitReason getWaitReason() {
    return waitReason;
  }

  /** Measures the instance from now on, unless it already is measured. */
  public void startProfile(Clock clock) {
    if (profile == null) {
      profile = new InstanceProfile(tree, clock);
    }
  }

  /** Returns the rows passed to the sink. During a run, another thread may get an older value. */
  public long getOutputRowCount() {
    return outputRowCount;
  }

  /**
   * Returns a count that rises when the instance gets further, but not when it only wakes and parks
   * again. During a run, another thread may get an older value.
   */
  public long getStepCount() {
    return stepCount;
  }

  /** Returns whether the instance has ended, which another thread may learn late. */
  public boolean hasEnded() {
    return hasEnded;
  }

  @Override
  public @Nullable InstanceProfile getProfile() {
    return profile;
  }

  @Override
  public QueryContext getQuery() {
    return query;
  }

  @Override
  public InstanceId getInstanceId() {
    return instanceId;
  }

  @Override
  public Waker getWaker() {
    return waker;
  }

  @Override
  public OperatorStatus blockOn(WaitReason reason) {
    waitReason = reason;
    return OperatorStatus.BLOCKED;
  }

  @Override
  public void publishScanFilter(int filterId, ScanFilter filter) {
    if (scanFilters == null) {
      scanFilters = new HashMap<>();
    }
    scanFilters.put(filterId, filter);
  }

  @Override
  public @Nullable ScanFilter getScanFilter(int filterId) {
    return scanFilters == null ? null : scanFilters.get(filterId);
  }

  @Override
  public void setExpectedRowCount(long rowCount) {
    expectedRowCount = rowCount;
  }

  @Override
  public long getExpectedRowCount() {
    return expectedRowCount;
  }

  @Override
  public TaskStatus run(Quantum quantum) {
    if (timer != null) {
      timer.startRun(waitReason);
    }
    if (profile != null) {
      profile.startRun(waitReason);
    }
    // An operator may answer the end of one spill operation by only starting the next.
    stepCount += waitReason == WaitReason.SPILL ? 1 : 0;
    waitReason = null;
    QueryException failure = null;
    AllocationMeter meter = AllocationMeter.startRun(query.getMemory());
    try {
      openOperators();
      meter.enableChecks();
      TaskStatus status =
          StepCancellation.runSteps(() -> cancelled, () -> advanceOperators(quantum, meter));
      if (status != TaskStatus.FINISHED) {
        finishTimedRun(quantum);
        return status;
      }
    } catch (RuntimeException | Error exception) {
      // Other tenants share this thread, so even an Error fails only this query.
      failure = QueryException.wrapFailure(exception);
      // An instance is also cancelled when a LIMIT no longer needs it, and its query continues.
      failure = cancelled && failure.getSqlState() == SqlState.QUERY_CANCELED ? null : failure;
    } finally {
      meter.finishRun();
    }
    scanFilters = null;
    splitters = null;
    QueryException closeFailure = closeOperators(0);
    if (columnMemory != null) {
      columnMemory.releaseAll();
    }
    finishTimedRun(quantum);
    hasEnded = true;
    listener.handleInstanceEnd(this, failure != null ? failure : closeFailure);
    return TaskStatus.FINISHED;
  }

  private void finishTimedRun(Quantum quantum) {
    if (timer != null) {
      timer.finishRun(quantum);
    }
  }

  /** Runs for a cancelled instance too, because shared state counts the operators that close. */
  private void openOperators() {
    if (!opened) {
      opened = true;
      for (int position = 0; position < operators.length; position++) {
        operators[position] = tree.getFactory(position).createOperator(this);
        if (profile != null) {
          profile.recordFlags(position);
        }
      }
      if (!cancelled) {
        columnMemory = createMemoryAccount();
        columnMemory.reserve(
            BYTES_PER_OPERATOR * operators.length + BYTES_PER_COLUMN * tree.getColumnCount());
      }
    }
  }

  private TaskStatus advanceOperators(Quantum quantum, AllocationMeter meter) {
    if (remainingLongRunCount > 0) {
      if (!query.getTaskGroup().tryStartLongStep() && !cancelled) {
        return TaskStatus.YIELDED;
      }
      remainingLongRunCount--;
    }
    int position = 0;
    while (!cancelled) {
      Operator operator = getOperator(position);
      WideBatchSplitter splitter = splitters == null ? null : splitters[position];
      OperatorStatus status =
          splitter != null
              ? OperatorStatus.HAS_OUTPUT
              : waitsForMemory(position) ? blockOn(WaitReason.MEMORY) : operator.advance();
      if (profile != null) {
        profile.recordTime(position);
      }
      if (status != OperatorStatus.NEEDS_INPUT) {
        // No output leaves an operator that has caught the failure of an earlier check.
        meter.checkRun();
      }
      switch (status) {
        case NEEDS_INPUT -> {
          // Yielding during a descent could end every run before it reaches any work.
          position = tree.getInput(position, operator.getRequestedInput());
          continue;
        }
        case HAS_OUTPUT -> {
          Batch output = takeOutput(position, splitter);
          position = output == null ? position : passOutput(position, output);
        }
        case IN_PROGRESS -> {}
        case BLOCKED -> {
          if (!advanceIdleSpills(position)) {
            return TaskStatus.BLOCKED;
          }
          waitReason = null;
        }
        case FINISHED -> {
          if (position == 0) {
            return TaskStatus.FINISHED;
          }
          position = passEndOfInput(position);
        }
      }
      stepCount++;
      if (quantum.shouldYield()) {
        return TaskStatus.YIELDED;
      }
    }
    return TaskStatus.FINISHED;
  }

  /**
   * Returns whether the operator at {@code position} is a source that must not produce, because the
   * attempt has taken from the pool's reserve. The operators above it can still spill and emit.
   */
  private boolean waitsForMemory(int position) {
    if (!query.getMemory().isOverdrawn() || tree.getSubtreeEnd(position) != position + 1) {
      return false;
    }
    if (continuation == null) {
      continuation = query.getMemory().requestContinuation();
      var _ = continuation.whenComplete((_, _) -> wakeInstance());
    }
    if (!continuation.isDone()) {
      return true;
    }
    continuation = null;
    return false;
  }

  /** Lets the operators below a blocked one spill, and returns whether any made progress. */
  private boolean advanceIdleSpills(int blockedPosition) {
    for (int position = blockedPosition + 1;
        position < tree.getSubtreeEnd(blockedPosition);
        position++) {
      Operator operator = operators[position];
      if (operator != null && operator.advanceIdleSpill()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the output of the operator at {@code position}, or its next part if it is too wide.
   * Returns null if that part must wait for a long step.
   */
  private @Nullable Batch takeOutput(int position, @Nullable WideBatchSplitter startedSplitter) {
    WideBatchSplitter splitter = startedSplitter;
    if (splitter == null) {
      Batch output = getOperator(position).getOutput();
      if (!WideBatchSplitter.isTooWide(output)) {
        return output;
      }
      splitter = new WideBatchSplitter(output);
    }
    if (splitters == null) {
      splitters = new WideBatchSplitter[operators.length];
    }
    // The part is a copy for each column, even if the columns share one vector.
    reserveWideInput(tree.getParent(position), splitter.computeRequiredBytes());
    if (splitter.isAtVeryWideRow()) {
      remainingLongRunCount = WIDE_ROW_RUN_COUNT;
      if (!query.getTaskGroup().tryStartLongStep()) {
        splitters[position] = splitter;
        return null;
      }
    }
    Batch part = splitter.takePart();
    splitters[position] = splitter.hasRows() ? splitter : null;
    return part;
  }

  private int passOutput(int position, Batch batch) {
    int parent = tree.getParent(position);
    if (parent == 0) {
      outputRowCount += batch.getRowCount();
    }
    if (profile != null) {
      profile.recordOutput(position, batch.getRowCount());
    }
    Operator consumer = getOperator(parent);
    Batch input =
        batch.hasCodes() && consumer.retainsDictionaries()
            ? getInputDictionaries(position).reserveOrDecodeColumns(batch)
            : batch;
    reserveWideInput(
        parent, WideInputReservations.computeRequiredBytes(input, 0, input.getRowCount()));
    consumer.addInput(input);
    return parent;
  }

  private InputDictionaries getInputDictionaries(int position) {
    if (inputDictionaries == null) {
      inputDictionaries = new InputDictionaries[operators.length];
    }
    InputDictionaries dictionaries = inputDictionaries[position];
    if (dictionaries == null) {
      dictionaries = new InputDictionaries(query.getMemory());
      inputDictionaries[position] = dictionaries;
    }
    return dictionaries;
  }

  private void reserveWideInput(int position, long requiredBytes) {
    if (requiredBytes > 0) {
      if (wideInputs == null) {
        wideInputs = new WideInputReservations(operators.length, createMemoryAccount());
      }
      wideInputs.reserveBytes(position, requiredBytes);
    }
  }

  private int passEndOfInput(int position) {
    QueryException failure = closeOperators(position);
    if (failure != null) {
      throw failure;
    }
    int parent = tree.getParent(position);
    getOperator(parent).finishInput();
    return parent;
  }

  /** Closes the open operators in the subtree at {@code root}, and returns the first failure. */
  private @Nullable QueryException closeOperators(int root) {
    QueryException failure = null;
    for (int position = root; position < tree.getSubtreeEnd(root); position++) {
      Operator operator = operators[position];
      operators[position] = null;
      if (wideInputs != null) {
        wideInputs.releaseBytes(position);
      }
      if (inputDictionaries != null
          && inputDictionaries[position] instanceof InputDictionaries dictionaries) {
        dictionaries.releaseDecodedColumns();
      }
      try {
        if (operator != null) {
          operator.close();
        }
      } catch (RuntimeException exception) {
        failure = failure != null ? failure : QueryException.wrapFailure(exception);
      }
    }
    return failure;
  }

  private Operator getOperator(int position) {
    return Objects.requireNonNull(operators[position], "operator requested an input that ended");
  }
}
