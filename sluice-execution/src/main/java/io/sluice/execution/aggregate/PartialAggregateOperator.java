package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.execution.aggregate.grouping.KeyClustering;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.UsedPaths;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.QueryMemory;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A PARTIAL step. It never spills: it emits its groups and starts again when they outgrow the
 * caches or the memory. If that table hardly reduced its input, the following rows pass through as
 * single-row states, and then another table is tried. Clustered keys are emitted sooner; see {@link
 * KeyClustering}. The last tables of a node's instances meet in a {@link TableCombiner}.
 */
final class PartialAggregateOperator implements MergingAggregation {
  /** At this size a table that does not reduce its input is abandoned. */
  private static final int TRIAL_GROUP_COUNT = 1 << 16;

  /** The same for groups that each allocate a list. */
  private static final int TRIAL_LIST_COUNT = 1 << 13;

  private static final int MAX_GROUP_COUNT = 1 << 19;

  /** Hashing a row twice costs more than sending it, unless this many rows form one group. */
  private static final double MIN_REDUCTION = 1.3;

  private static final int PASSED_ROWS_PER_TRIAL_ROW = 32;

  /** A smaller table is not worth emitting when memory is short. */
  private static final long MIN_FLUSH_BYTES = 256 << 10;

  /**
   * The tables of a node's instances share this fraction of the pool, or of a query's or tenant's
   * limit. A table is released only after its flush, during which the exchange and its consumers
   * need the rest.
   */
  private static final int MEMORY_LIMIT_DIVISOR = 4;

  private final AggregationPlan plan;
  private final OperatorContext context;
  private final TableCombiner combiner;
  private final KeyClustering clustering;
  private final UsedPaths usedPaths = new UsedPaths();
  private @Nullable PartialTable table;

  /** Another instance's table, which is being merged into {@link #table}. */
  private @Nullable PartialTable inputTable;

  /** A dense table of this or another instance, which is being emitted or merged. */
  private @Nullable DenseStates denseStates;

  private @Nullable Batch input;
  private @Nullable StateBatch inputState;
  private @Nullable Batch output;
  private boolean inputFinished;
  private boolean flushing;
  private boolean hasInput;

  /** Whether the flush has all rows of the exchange, as states that need no merge. */
  private boolean flushesUniqueKeys;

  /** Whether {@link #denseStates} have every input row of this node. */
  private boolean hasAllDenseRows;

  private int emittedGroupCount;
  private long tableRowCount;
  private long rowsToPassThrough;

  /** Whether the table holds the states of rows that passed through. */
  private boolean passedThrough;

  PartialAggregateOperator(AggregationPlan plan, OperatorContext context) {
    this.plan = plan;
    this.context = context;
    this.clustering = new KeyClustering(plan.keyIndexes);
    int instanceCount = context.getInstanceId().localCount();
    this.combiner =
        instanceCount == 1
            ? new TableCombiner(1)
            : context
                .getQuery()
                .getSharedState(plan, TableCombiner.class, () -> new TableCombiner(instanceCount));
  }

  @Override
  public OperatorStatus advance() {
    if (flushing) {
      return emitGroups();
    }
    if (input != null && rowsToPassThrough > 0) {
      output = getTable().convertToStates(input);
      rowsToPassThrough -= input.getRowCount();
      passedThrough = true;
      input = null;
      return OperatorStatus.HAS_OUTPUT;
    }
    if (input != null) {
      if (passedThrough) {
        releaseTable();
      }
      if (!getTable().addBatch(input)) {
        return continueInput();
      }
      tableRowCount += input.getRowCount();
      clustering.finishBatch(getTable().grouper.getGroups(), getTable().getGroupCount());
      input = null;
    }
    if (inputState != null) {
      if (!getTable().addStateBatch(inputState)) {
        return continueInput();
      }
      tableRowCount += (long) StateBatch.MIN_REDUCTION * inputState.rows().getRowCount();
      inputState = null;
    }
    if (denseStates != null) {
      return readDenseStates(denseStates);
    }
    if (inputFinished) {
      return inputTable == null ? combineTables() : mergeTable(inputTable);
    }
    flushing = tableRowCount > 0 && shouldFlush();
    return flushing ? emitGroups() : OperatorStatus.NEEDS_INPUT;
  }

  @Override
  public void addInput(Batch batch) {
    recordInput();
    input = batch;
    flushing = clustering.startBatch(batch);
  }

  @Override
  public void addState(StateBatch state) {
    recordInput();
    if (passedThrough) {
      releaseTable();
    }
    rowsToPassThrough = 0;
    inputState = state;
  }

  /** Takes ownership of {@code states}, which are the only input. */
  void addDenseStates(DenseStates states) {
    recordInput();
    denseStates = combiner.tryDeposit(states) ? null : states;
  }

  @Override
  public void finishInput() {
    inputFinished = true;
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    releaseTable();
    if (inputTable != null) {
      inputTable.close();
    }
    if (denseStates != null) {
      denseStates.close();
    }
    combiner.closeInstance();
  }

  /**
   * A table that is converting its keys from codes to values may have to leave before the input.
   */
  private OperatorStatus continueInput() {
    flushing = tableRowCount > 0 && !getTable().hasPartialInput() && isMemoryShort();
    return OperatorStatus.IN_PROGRESS;
  }

  private void recordInput() {
    if (!hasInput) {
      hasInput = true;
      combiner.recordFirstInput();
    }
  }

  private OperatorStatus combineTables() {
    if (tableRowCount == 0) {
      releaseTable();
    }
    switch (combiner.chooseAction(table)) {
      case TableCombiner.Merge(PartialTable other) when table == null -> {
        table = other;
        tableRowCount = other.getGroupCount();
      }
      case TableCombiner.Merge(PartialTable other) -> {
        // Otherwise each of many instances would copy the groups of all that ended before it.
        boolean isLarger = other.getGroupCount() > getTable().getGroupCount();
        inputTable = isLarger ? table : other;
        table = isLarger ? other : table;
      }
      case TableCombiner.Emit(boolean hasAllRows) -> {
        flushing = true;
        flushesUniqueKeys =
            hasAllRows
                && context.getInstanceId().isOnOnlyProducerNode()
                && getTable().tryComplete();
      }
      case TableCombiner.TakeDense(DenseStates states, boolean hasAllRows) -> {
        denseStates = states;
        hasAllDenseRows = hasAllRows;
      }
      case TableCombiner.Finish _ -> {
        table = null;
        return OperatorStatus.FINISHED;
      }
    }
    return OperatorStatus.IN_PROGRESS;
  }

  /** The groups enter a table only if they may then merge with those of other instances. */
  private OperatorStatus readDenseStates(DenseStates states) {
    if (!states.reader().hasSlots()) {
      states.close();
      denseStates = null;
    } else if (states.reader().readStates() instanceof Batch rows) {
      if (hasAllDenseRows || states.estimatedGroupCount() > PartialTable.MAX_MERGED_GROUP_COUNT) {
        usedPaths.recordUse(
            hasAllDenseRows ? FastPath.DENSE_COMPLETE_STATES : FastPath.DENSE_UNMERGED_STATES);
        rows.setUniqueKeys(hasAllDenseRows && context.getInstanceId().isOnOnlyProducerNode());
        output = rows;
        combiner.recordOutput();
        return OperatorStatus.HAS_OUTPUT;
      }
      inputState = new StateBatch(StateBatch.CALL_STATES, rows);
    }
    return OperatorStatus.IN_PROGRESS;
  }

  /** The DISTINCT values that this instance's bitmaps cannot take are emitted. */
  private OperatorStatus mergeTable(PartialTable other) {
    if (!getTable().addTable(other)) {
      return OperatorStatus.IN_PROGRESS;
    }
    output = other.readBitmapStates();
    if (output != null) {
      combiner.recordOutput();
      return OperatorStatus.HAS_OUTPUT;
    }
    other.close();
    inputTable = null;
    return OperatorStatus.IN_PROGRESS;
  }

  private boolean isMemoryShort() {
    StateArena arena = getTable().arena;
    if (arena.getReservedBytes() < MIN_FLUSH_BYTES) {
      return false;
    }
    getTable().getMemory().markSpillable(context.getWaker());
    return arena.isExhausted()
        || arena.getReservedBytes() > computeMaxTableBytes()
        || context.displacesCache(arena.getReservedBytes());
  }

  private long computeMaxTableBytes() {
    QueryMemory memory = context.getQuery().getMemory();
    return memory.getMaxBytes() / MEMORY_LIMIT_DIVISOR / context.getInstanceId().localCount();
  }

  private boolean shouldFlush() {
    int groupCount = getTable().getGroupCount();
    return isMemoryShort()
        || getTable().isFull()
        || groupCount >= MAX_GROUP_COUNT
        || (groupCount >= (plan.collectsRows ? TRIAL_LIST_COUNT : TRIAL_GROUP_COUNT)
            && !reducesInput());
  }

  private boolean reducesInput() {
    return tableRowCount >= MIN_REDUCTION * getTable().getGroupCount();
  }

  private OperatorStatus emitGroups() {
    if (emittedGroupCount < getTable().getGroupCount()) {
      output = getTable().readStates(emittedGroupCount);
      if (output == null) {
        return OperatorStatus.IN_PROGRESS;
      }
      emittedGroupCount += output.getRowCount();
      combiner.recordOutput();
      output.setUniqueKeys(flushesUniqueKeys);
      return OperatorStatus.HAS_OUTPUT;
    }
    output = getTable().readBitmapStates();
    if (output != null) {
      return OperatorStatus.HAS_OUTPUT;
    }
    long passedRowCount =
        reducesInput()
                || inputState != null
                || clustering.isClustered()
                || plan.keyIndexes.length == 0
            ? 0
            : PASSED_ROWS_PER_TRIAL_ROW * tableRowCount;
    releaseTable();
    rowsToPassThrough = passedRowCount;
    return OperatorStatus.IN_PROGRESS;
  }

  private PartialTable getTable() {
    if (table == null) {
      table = new PartialTable(plan, context.getQuery(), context.createMemoryAccount());
    }
    return table;
  }

  private void releaseTable() {
    if (table != null) {
      table.close();
    }
    table = null;
    output = null;
    clustering.startTable();
    flushing = false;
    emittedGroupCount = 0;
    tableRowCount = 0;
    rowsToPassThrough = 0;
    passedThrough = false;
  }
}
