package io.sluice.execution.aggregate;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation of decomposable calls whose output is the rows of {@link StateBatch}es. It neither
 * spills nor blocks, and fails with SQLSTATE 53200 when memory runs short.
 */
public final class StateBuilder implements MergingAggregation {
  private final AggregationPlan plan;
  private final MemoryAccount memory;
  private final StateArena arena;
  private final CompleteTable table;

  private @Nullable Batch input;
  private @Nullable StateBatch inputState;
  private @Nullable Batch output;
  private boolean isInputFinished;
  private int emittedGroupCount;
  private int distinctIndex = StateBatch.CALL_STATES;

  public StateBuilder(AggregationPlan plan, OperatorContext context) {
    this.plan = plan;
    this.memory = context.createMemoryAccount();
    this.arena = new StateArena(memory, context.getQuery().getMemory().getPool().getPagePool());
    this.table = new CompleteTable(plan, context.getQuery(), arena);
  }

  @Override
  public OperatorStatus advance() {
    if (arena.isExhausted() || table.isFull()) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "a state of reserved_bytes=" + arena.getReservedBytes() + " does not fit in memory");
    }
    if ((input != null && !table.addBatch(input))
        || (inputState != null && !table.addStateBatch(inputState))) {
      return OperatorStatus.IN_PROGRESS;
    }
    input = null;
    inputState = null;
    return isInputFinished ? emitState() : OperatorStatus.NEEDS_INPUT;
  }

  @Override
  public void addInput(Batch batch) {
    input = batch;
  }

  @Override
  public void addState(StateBatch state) {
    inputState = state;
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
  }

  @Override
  public Batch getOutput() {
    return requireNonNull(output);
  }

  /** Returns the {@link StateBatch#distinctIndex} of the output. */
  public int getDistinctIndex() {
    return distinctIndex;
  }

  public List<DataType> getOutputTypes() {
    return distinctIndex == StateBatch.CALL_STATES
        ? plan.stateRowTypes
        : plan.getPairTypes(distinctIndex);
  }

  @Override
  public void close() {
    arena.releaseAll();
    memory.releaseAll();
  }

  private OperatorStatus emitState() {
    if (emittedGroupCount < table.getGroupCount()) {
      output = table.readStates(emittedGroupCount, true);
      emittedGroupCount += output.getRowCount();
      return OperatorStatus.HAS_OUTPUT;
    }
    for (distinctIndex = Math.max(distinctIndex, 0);
        distinctIndex < plan.distinctInputs.length;
        distinctIndex++) {
      output = table.readDistinctPairs(distinctIndex);
      if (output != null) {
        return OperatorStatus.HAS_OUTPUT;
      }
    }
    return OperatorStatus.FINISHED;
  }
}
