package io.sluice.execution.aggregate;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Layout;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.Arrays;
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

  /** A computed string key of each group, so that DISTINCT values need not repeat it. */
  private @Nullable BytesVector keyValues;

  private @Nullable Dictionary keyDictionary;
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

  /** Returns the dictionary that this builder has created for its output, if any. */
  public @Nullable Dictionary getKeyDictionary() {
    return keyDictionary;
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

  private void collectKeys(Batch states) {
    if (emittedGroupCount == 0
        && plan.distinctInputs.length > 0
        && Arrays.equals(plan.keyLayouts, new Layout[] {Layout.BYTES})
        && !(states.getColumn(0) instanceof DictionaryVector encoded
            && encoded.getDictionary().getDomainId() != Dictionary.NO_DOMAIN)) {
      keyValues = new BytesVector();
      arena.reserveBytes((long) Long.BYTES * table.getGroupCount());
      keyValues.setGrowthListener((_, addedBytes) -> arena.reserveBytes(addedBytes));
    }
    if (keyValues != null) {
      keyValues.appendRange(states.getColumn(0), 0, states.getRowCount());
    }
  }

  private void encodeKeys(Batch pairs) {
    if (keyDictionary != null) {
      DictionaryVector keys = new DictionaryVector();
      int rowCount = pairs.getRowCount();
      System.arraycopy(
          table.getPairGroupIds(), 0, keys.resetRows(keyDictionary, rowCount), 0, rowCount);
      pairs.setColumn(0, keys);
    }
  }

  private OperatorStatus emitState() {
    if (emittedGroupCount < table.getGroupCount()) {
      output = table.readStates(emittedGroupCount, true);
      collectKeys(output);
      emittedGroupCount += output.getRowCount();
      return OperatorStatus.HAS_OUTPUT;
    }
    if (keyValues != null && keyDictionary == null) {
      // A cached state retains the dictionary, so its listener must not reference this builder.
      keyValues.setGrowthListener((_, _) -> {});
      keyDictionary = new Dictionary(keyValues, true);
    }
    for (distinctIndex = Math.max(distinctIndex, 0);
        distinctIndex < plan.distinctInputs.length;
        distinctIndex++) {
      output = table.readDistinctPairs(distinctIndex);
      if (output != null) {
        encodeKeys(output);
        return OperatorStatus.HAS_OUTPUT;
      }
    }
    return OperatorStatus.FINISHED;
  }
}
