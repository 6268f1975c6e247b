package io.sluice.execution.aggregate;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowKernels;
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
  private boolean hasUniqueInput;
  private boolean hasCounts;
  private long uncountedPairCount;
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
    if (hasUniqueInput && inputState != null) {
      output = inputState.rows();
      inputState = null;
      return OperatorStatus.HAS_OUTPUT;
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

  /** Before any input, declares that it is states with each group once, which need no table. */
  void expectUniqueStates() {
    hasUniqueInput = true;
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

  /**
   * After the output, returns whether it can be merged as {@linkplain StateBatch#isCounted counted}
   * batches: it has the counts of DISTINCT values, and no pair twice.
   */
  public boolean isCounted() {
    return hasCounts && uncountedPairCount == 0;
  }

  public List<DataType> getOutputTypes() {
    return plan.getStateTypes(distinctIndex);
  }

  @Override
  public void close() {
    arena.releaseAll();
    memory.releaseAll();
  }

  /** Copies some keys if they need a dictionary, and returns whether nothing remains to do. */
  private boolean tryCollectKeys() {
    if (emittedGroupCount > 0
        || keyDictionary != null
        || plan.distinctInputs.length == 0
        || !Arrays.equals(plan.keyLayouts, new Layout[] {Layout.BYTES})) {
      return true;
    }
    int startGroup = keyValues == null ? 0 : keyValues.getRowCount();
    int count = table.grouper.limitDecodedKeyCount(table.limitGroupCount(startGroup));
    ColumnVector keys = table.readKeys(startGroup, count, 1)[0];
    if (keyValues == null) {
      if (keys instanceof DictionaryVector encoded
          && encoded.getDictionary().getDomainId() != Dictionary.NO_DOMAIN) {
        return true;
      }
      keyValues = arena.createBytesVector();
      arena.reserveBytes((long) Long.BYTES * table.getGroupCount());
    }
    keyValues.appendRange(keys, 0, count);
    if (keyValues.getRowCount() == table.getGroupCount()) {
      // A cached state retains the dictionary, so its listener must not reference this builder.
      keyValues.setGrowthListener((_, _) -> {});
      keyDictionary = new Dictionary(keyValues, true);
    }
    return false;
  }

  private long sumCounts(Batch states) {
    int column = plan.spilledStateIndexes[plan.distinctInputs[0].callIndexes()[0]];
    return RowKernels.sumValues(
        ((Int64Vector) states.getColumn(column)).getValues(), 0, states.getRowCount(), 0);
  }

  private static int countValues(Batch pairs) {
    ColumnVector values = pairs.getColumn(pairs.getColumnCount() - 1);
    int valueCount = pairs.getRowCount();
    for (int row = 0; values.mayHaveNulls() && row < pairs.getRowCount(); row++) {
      valueCount -= values.isNull(row) ? 1 : 0;
    }
    return valueCount;
  }

  /**
   * Replaces the key of {@code rows} with codes, and returns their array for the caller to fill.
   */
  private static int[] encodeKeys(Batch rows, Dictionary dictionary) {
    DictionaryVector keys = new DictionaryVector();
    int[] codes = keys.resetRows(dictionary, rows.getRowCount());
    rows.setColumn(0, keys);
    return codes;
  }

  private OperatorStatus emitState() {
    boolean countsValues = plan.findCountedColumn() >= 0;
    if (countsValues && !hasCounts) {
      hasCounts = table.finishInput();
      return OperatorStatus.IN_PROGRESS;
    }
    if (emittedGroupCount < table.getGroupCount()) {
      if (!tryCollectKeys()) {
        return OperatorStatus.IN_PROGRESS;
      }
      output = table.readStates(emittedGroupCount, !countsValues);
      if (countsValues) {
        uncountedPairCount -= sumCounts(output);
      }
      if (keyDictionary != null) {
        RowKernels.fillAscending(
            emittedGroupCount, output.getRowCount(), encodeKeys(output, keyDictionary));
      }
      emittedGroupCount += output.getRowCount();
      return OperatorStatus.HAS_OUTPUT;
    }

    for (distinctIndex = Math.max(distinctIndex, 0);
        distinctIndex < plan.distinctInputs.length;
        distinctIndex++) {
      output = table.readDistinctPairs(distinctIndex);
      if (output != null) {
        if (countsValues) {
          uncountedPairCount += countValues(output);
        }
        if (keyDictionary != null) {
          System.arraycopy(
              table.getPairGroupIds(),
              0,
              encodeKeys(output, keyDictionary),
              0,
              output.getRowCount());
        }
        return OperatorStatus.HAS_OUTPUT;
      }
    }
    return OperatorStatus.FINISHED;
  }
}
