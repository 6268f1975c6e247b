package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.aggregate.AggregationPlan.DistinctInput;
import io.sluice.execution.aggregate.accumulator.Accumulator;
import io.sluice.execution.aggregate.call.Aggregator;
import io.sluice.execution.aggregate.grouping.KeyGrouper;
import io.sluice.execution.aggregate.grouping.RowFilter;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The groups of an aggregation that are in memory. The table lives until its arena is released.
 *
 * <p>A method that adds rows may return false after a bounded amount of work; the caller then
 * repeats the call with the same batch. A batch that is read stays valid until the next call.
 */
abstract sealed class AggregationTable permits CompleteTable, PartialTable {
  private static final int DISTINCT_INPUTS_PER_STEP = 4;

  /** The objects of an accumulator and its output vectors, before they have any rows. */
  private static final int BYTES_PER_CALL = 512;

  /** The same for a set of DISTINCT values. */
  private static final int BYTES_PER_DISTINCT_INPUT = 2048;

  final AggregationPlan plan;
  final StateArena arena;
  final KeyGrouper grouper;
  final Aggregator[] aggregators;
  final int keyCount;
  private final ColumnVector[] keys;
  private final RowFilter[] distinctFilters;
  private final FlatVector[] @Nullable [] stateColumns;
  private int[] groupIds = {};
  private long outputBytes;
  private boolean hasPendingPairs;
  private int nextDistinctIndex;

  AggregationTable(AggregationPlan plan, QueryContext query, StateArena arena) {
    this.plan = plan;
    this.arena = arena;
    arena.reserveBytes(
        (long) BYTES_PER_CALL * plan.specs.length
            + (long) BYTES_PER_DISTINCT_INPUT * plan.distinctInputs.length);
    this.grouper = new KeyGrouper(plan.keyLayouts, arena);
    this.keyCount = plan.keyIndexes.length;
    this.keys = new ColumnVector[keyCount];
    this.aggregators = new Aggregator[plan.specs.length];
    for (int call = 0; call < aggregators.length; call++) {
      aggregators[call] = plan.specs[call].createAggregator(query, arena);
      aggregators[call].ensureGroupCount(grouper.getGroupCount());
    }
    this.stateColumns = new FlatVector[aggregators.length][];
    this.distinctFilters = new RowFilter[plan.distinctInputs.length];
    for (int index = 0; index < distinctFilters.length; index++) {
      distinctFilters[index] = new RowFilter(plan.distinctInputs[index].layouts().length, arena);
    }
  }

  final int getGroupCount() {
    return grouper.getGroupCount();
  }

  /** Groups the rows of {@code batch} by the columns that {@code keyIndexes} starts with. */
  final boolean assignGroups(Batch batch, int[] keyIndexes) {
    boolean assigned = grouper.assignGroups(loadKeys(batch, keyIndexes), batch.getRowCount());
    ensureGroupCount(getGroupCount());
    return assigned;
  }

  /**
   * Gives each row of {@code batch} an empty group, without recording its keys. Returns {@code
   * columnCount} columns, of which those keys are the first.
   */
  final ColumnVector[] assignOwnGroups(Batch batch, int columnCount) {
    ensureGroupCount(batch.getRowCount());
    for (Aggregator aggregator : aggregators) {
      aggregator.clearGroups(batch.getRowCount());
    }
    grouper.getGroups().setGroupIds(VectorRows.getIdentity(), batch.getRowCount());
    ColumnVector[] columns = new ColumnVector[columnCount];
    for (int key = 0; key < keyCount; key++) {
      columns[key] = batch.getColumn(plan.keyIndexes[key]);
    }
    return columns;
  }

  void ensureGroupCount(int groupCount) {
    for (Aggregator aggregator : aggregators) {
      aggregator.ensureGroupCount(groupCount);
    }
  }

  /** Adds rows or states, as the plan's input has them, to the calls without DISTINCT. */
  final void addToPlainCalls(Batch batch) {
    for (int call = 0; call < aggregators.length; call++) {
      addToPlainCall(call, batch);
    }
  }

  final void addToPlainCall(int call, Batch batch) {
    if (plan.readsStates) {
      mergePlainCall(call, batch, plan.partialStateIndexes);
    } else if (!plan.distinctCalls[call]) {
      aggregators[call].addRows(batch, grouper.getGroups());
    }
  }

  /** Merges a part of the state of other rows. */
  final boolean addStateBatch(StateBatch state) {
    Batch rows = state.rows();
    if (!hasPendingPairs && !assignGroups(rows, VectorRows.getIdentity())) {
      return false;
    }
    if (state.isCounted() && !hasPendingPairs) {
      ((CompleteTable) this).adjustDistinctCounts(state);
    }
    if (state.distinctIndex() != StateBatch.CALL_STATES) {
      hasPendingPairs =
          !addDistinctInput(
              state.distinctIndex(),
              sliceColumns(rows, keyCount, rows.getColumnCount() - keyCount));
      return !hasPendingPairs;
    }
    mergePlainCalls(rows, plan.spilledStateIndexes);
    return true;
  }

  /** Returns whether a call that has returned false has added a part of its rows. */
  boolean hasPartialInput() {
    return hasPendingPairs;
  }

  /** Adds values, which have passed the FILTER of a DISTINCT input, to the assigned groups. */
  abstract boolean addDistinctInput(int inputIndex, ColumnVector[] values);

  private ColumnVector[] loadKeys(Batch batch, int[] keyIndexes) {
    for (int key = 0; key < keyCount; key++) {
      keys[key] = batch.getColumn(keyIndexes[key]);
    }
    return keys;
  }

  /** Merges the states of the calls without DISTINCT, which start at {@code stateIndexes}. */
  final void mergePlainCalls(Batch batch, int[] stateIndexes) {
    for (int call = 0; call < aggregators.length; call++) {
      mergePlainCall(call, batch, stateIndexes);
    }
  }

  private void mergePlainCall(int call, Batch batch, int[] stateIndexes) {
    if (!plan.distinctCalls[call]) {
      aggregators[call].mergeStates(
          sliceColumns(batch, stateIndexes[call], plan.specs[call].stateTypes.size()),
          grouper.getGroups());
    }
  }

  /**
   * Applies {@code step} to the next few DISTINCT inputs, and returns whether it has returned true
   * for all of them. The following call then starts again.
   */
  final boolean advanceDistinctInputs(IntPredicate step) {
    int endIndex = Math.min(distinctFilters.length, nextDistinctIndex + DISTINCT_INPUTS_PER_STEP);
    while (nextDistinctIndex < endIndex && step.test(nextDistinctIndex)) {
      nextDistinctIndex++;
    }
    if (nextDistinctIndex < distinctFilters.length) {
      return false;
    }
    nextDistinctIndex = 0;
    return true;
  }

  /** Returns the rows that pass the FILTER of a DISTINCT input. */
  final RowFilter filterDistinctRows(int inputIndex, Batch batch) {
    DistinctInput input = plan.distinctInputs[inputIndex];
    RowFilter selection = selectDistinctRows(inputIndex, batch.getRowCount());
    if (input.filter() != null) {
      selection.retainTrueRows(batch.getColumn(input.filter().index()));
    }
    return selection;
  }

  final RowFilter selectDistinctRows(int inputIndex, int rowCount) {
    distinctFilters[inputIndex].selectAllRows(rowCount);
    return distinctFilters[inputIndex];
  }

  final ColumnVector[] getDistinctColumns(int inputIndex, Batch batch) {
    int[] indexes = plan.distinctInputs[inputIndex].columnIndexes();
    ColumnVector[] columns = new ColumnVector[indexes.length];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = batch.getColumn(indexes[column]);
    }
    return columns;
  }

  /** Returns how many groups from {@code startGroup} on belong in one batch. */
  final int limitGroupCount(int startGroup) {
    int count = Math.min(getGroupCount() - startGroup, plan.maxOutputRowCount);
    count = Accumulator.limitRowCount(count, grouper.getMaxKeyBytes());
    for (Aggregator aggregator : aggregators) {
      count = aggregator.getAccumulator().limitGroupCount(startGroup, count);
    }
    return count;
  }

  /** Returns {@code columnCount} columns, of which the keys of a range of groups are the first. */
  final ColumnVector[] readKeys(int startGroup, int count, int columnCount) {
    groupIds = arena.ensureBuffer(groupIds, count);
    RowKernels.fillAscending(startGroup, count, groupIds);
    ColumnVector[] columns = new ColumnVector[columnCount];
    grouper.readKeys(groupIds, count, columns);
    return columns;
  }

  /** Returns empty vectors for the state of {@code call}. */
  final FlatVector[] resetStateColumns(int call) {
    FlatVector[] vectors = stateColumns[call];
    if (vectors == null) {
      vectors =
          createVectors(
              plan.stateRowTypes.subList(
                  plan.spilledStateIndexes[call], plan.spilledStateIndexes[call + 1]),
              arena);
      stateColumns[call] = vectors;
    }
    for (FlatVector vector : vectors) {
      vector.clear();
    }
    return vectors;
  }

  final Batch createOutput(int rowCount, ColumnVector[] columns) {
    Batch output = new Batch(rowCount, columns);
    long addedBytes = -outputBytes;
    for (ColumnVector column : columns) {
      // The data of strings was reserved when it grew, or belongs to the input.
      addedBytes +=
          column instanceof BytesVector strings
              ? (long) Integer.BYTES * strings.getOffsets().length
              : column.getRetainedBytes();
    }
    if (addedBytes > 0) {
      arena.reserveBytes(addedBytes);
      outputBytes += addedBytes;
    }
    return output;
  }

  static FlatVector[] createVectors(List<DataType> types, StateArena arena) {
    FlatVector[] vectors = new FlatVector[types.size()];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = arena.createVector(types.get(index));
    }
    return vectors;
  }

  static ColumnVector[] sliceColumns(Batch batch, int firstColumn, int count) {
    ColumnVector[] columns = new ColumnVector[count];
    for (int index = 0; index < count; index++) {
      columns[index] = batch.getColumn(firstColumn + index);
    }
    return columns;
  }
}
