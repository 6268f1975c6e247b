package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.execution.aggregate.grouping.KeyClustering;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A PARTIAL step. It never spills: it emits its groups and starts again when they outgrow the
 * caches or the memory. If that table hardly reduced its input, the following rows pass through as
 * single-row states, and then another table is tried. Clustered keys are emitted sooner; see {@link
 * KeyClustering}.
 */
final class PartialAggregateOperator implements MergingAggregation {
  /** At this size a table that does not reduce its input is abandoned. */
  private static final int TRIAL_GROUP_COUNT = 1 << 16;

  private static final int MAX_GROUP_COUNT = 1 << 19;

  /** Hashing a row twice costs more than sending it, unless this many rows form one group. */
  private static final double MIN_REDUCTION = 1.3;

  private static final int PASSED_ROWS_PER_TRIAL_ROW = 32;

  /** A smaller table is not worth emitting when memory is short. */
  private static final long MIN_FLUSH_BYTES = 256 << 10;

  private final AggregationPlan plan;
  private final OperatorContext context;
  private final MemoryAccount memory;
  private final StateArena arena;
  private final KeyClustering clustering;
  private @Nullable PartialTable table;
  private @Nullable Batch input;
  private @Nullable StateBatch inputState;
  private @Nullable Batch output;
  private boolean inputFinished;
  private boolean flushing;
  private boolean hasEmittedEarly;
  private int emittedGroupCount;
  private long tableRowCount;
  private long rowsToPassThrough;

  /** Whether the table holds the states of rows that passed through. */
  private boolean passedThrough;

  PartialAggregateOperator(AggregationPlan plan, OperatorContext context) {
    this.plan = plan;
    this.context = context;
    this.clustering = new KeyClustering(plan.keyIndexes);
    this.memory = context.createMemoryAccount();
    this.arena = new StateArena(memory, context.getQuery().getMemory().getPool().getPagePool());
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
        return OperatorStatus.IN_PROGRESS;
      }
      tableRowCount += input.getRowCount();
      clustering.finishBatch(getTable().grouper.getGroups(), getTable().getGroupCount());
      input = null;
    }
    if (inputState != null) {
      if (!getTable().addStateBatch(inputState)) {
        return OperatorStatus.IN_PROGRESS;
      }
      tableRowCount += (long) StateBatch.MIN_REDUCTION * inputState.rows().getRowCount();
      inputState = null;
    }
    flushing = tableRowCount > 0 && shouldFlush();
    if (flushing) {
      return emitGroups();
    }
    return inputFinished ? OperatorStatus.FINISHED : OperatorStatus.NEEDS_INPUT;
  }

  @Override
  public void addInput(Batch batch) {
    input = batch;
    flushing = clustering.startBatch(batch);
  }

  @Override
  public void addState(StateBatch state) {
    if (passedThrough) {
      releaseTable();
    }
    rowsToPassThrough = 0;
    inputState = state;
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
    memory.releaseAll();
  }

  private boolean shouldFlush() {
    int groupCount = getTable().getGroupCount();
    if (arena.getReservedBytes() >= MIN_FLUSH_BYTES) {
      memory.markSpillable(context.getWaker());
      if (arena.isExhausted()) {
        return true;
      }
    }
    return inputFinished
        || getTable().isFull()
        || groupCount >= MAX_GROUP_COUNT
        || (groupCount >= TRIAL_GROUP_COUNT && !reducesInput());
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
      hasEmittedEarly |= !inputFinished;
      output.setUniqueKeys(plan.convertsUniqueStates && !hasEmittedEarly);
      return OperatorStatus.HAS_OUTPUT;
    }
    output = getTable().readBitmapStates();
    if (output != null) {
      return OperatorStatus.HAS_OUTPUT;
    }
    long passedRowCount =
        reducesInput() || clustering.isClustered() || plan.keyIndexes.length == 0
            ? 0
            : PASSED_ROWS_PER_TRIAL_ROW * tableRowCount;
    releaseTable();
    rowsToPassThrough = passedRowCount;
    return OperatorStatus.IN_PROGRESS;
  }

  private PartialTable getTable() {
    if (table == null) {
      table = new PartialTable(plan, context.getQuery(), arena);
    }
    return table;
  }

  private void releaseTable() {
    table = null;
    output = null;
    clustering.startTable();
    arena.releaseAll();
    flushing = false;
    emittedGroupCount = 0;
    tableRowCount = 0;
    rowsToPassThrough = 0;
    passedThrough = false;
  }
}
