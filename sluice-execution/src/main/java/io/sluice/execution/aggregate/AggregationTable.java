package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.hash.KeyTable;
import io.sluice.execution.hash.VectorRows;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The groups of an aggregation that are in memory. The table lives until its arena is released.
 *
 * <p>A method that adds rows may return false after a bounded amount of work; the caller then
 * repeats the call with the same batch. A batch that is read stays valid until the next call.
 */
final class AggregationTable {
  /** The value of {@link #pendingDistinctIndex} between batches. */
  private static final int NONE = -1;

  private final AggregationPlan plan;
  private final StateArena arena;
  private final KeyGrouper grouper;
  private final Aggregator[] aggregators;
  private final DistinctSet[] distinctSets;
  private final ColumnVector[] keys;
  private int pendingDistinctIndex = NONE;
  private int[] groupIds = {};

  /** The output columns after the keys, or null before their first use. */
  private FlatVector @Nullable [] resultColumns;

  private FlatVector @Nullable [][] stateColumns;
  private long outputBytes;

  AggregationTable(AggregationPlan plan, QueryContext query, StateArena arena) {
    this.plan = plan;
    this.arena = arena;
    this.grouper = new KeyGrouper(plan.keyLayouts, arena);
    this.keys = new ColumnVector[plan.keyIndexes.length];
    this.aggregators = new Aggregator[plan.specs.length];
    for (int call = 0; call < aggregators.length; call++) {
      aggregators[call] = plan.specs[call].createAggregator(query, arena);
    }
    this.distinctSets = new DistinctSet[plan.distinctInputs.length];
    for (int index = 0; index < distinctSets.length; index++) {
      distinctSets[index] = new DistinctSet(plan.distinctInputs[index], keys.length > 0, arena);
    }
    ensureGroupCount(grouper.getGroupCount());
  }

  int getGroupCount() {
    return grouper.getGroupCount();
  }

  /** Returns whether another batch could exceed the range of some id. */
  boolean isFull() {
    int entryCount = getGroupCount();
    for (DistinctSet distinctSet : distinctSets) {
      entryCount = Math.max(entryCount, distinctSet.getEntryCount());
    }
    return entryCount >= KeyTable.MAX_KEY_COUNT - Batch.MAX_ROW_COUNT;
  }

  /** Adds a batch of the plan's input. */
  boolean addBatch(Batch batch) {
    if (pendingDistinctIndex == NONE) {
      if (!assignGroups(batch, plan.keyIndexes)) {
        return false;
      }
      if (plan.readsStates) {
        mergeStates(batch);
      } else {
        addRows(batch, grouper.getGroups());
      }
      pendingDistinctIndex = 0;
    }
    for (; pendingDistinctIndex < distinctSets.length; pendingDistinctIndex++) {
      DistinctSet distinctSet = distinctSets[pendingDistinctIndex];
      if (!distinctSet.addRows(batch, grouper.getGroups())) {
        return false;
      }
      addDistinctValues(
          pendingDistinctIndex, distinctSet.getNewValues(), distinctSet.getNewValueGroups());
    }
    pendingDistinctIndex = NONE;
    return true;
  }

  /** Adds pairs of keys and values of a DISTINCT input, which the caller has deduplicated. */
  boolean addDistinctPairs(int inputIndex, Batch pairs) {
    if (!assignGroups(pairs, VectorRows.getIdentity())) {
      return false;
    }
    ColumnVector[] values = sliceColumns(pairs, keys.length, pairs.getColumnCount() - keys.length);
    addDistinctValues(inputIndex, new Batch(pairs.getRowCount(), values), grouper.getGroups());
    return true;
  }

  /** Returns each row of {@code batch} as the state of its own group. The table has no groups. */
  Batch convertToStates(Batch batch) {
    int rowCount = batch.getRowCount();
    ensureGroupCount(rowCount);
    for (Aggregator aggregator : aggregators) {
      aggregator.clearGroups(rowCount);
    }
    GroupAssignment groups = grouper.getGroups();
    groups.setGroupIds(VectorRows.getIdentity(), rowCount);
    addRows(batch, groups);
    ColumnVector[] columns = new ColumnVector[plan.stateRowTypes.size()];
    for (int key = 0; key < keys.length; key++) {
      columns[key] = batch.getColumn(plan.keyIndexes[key]);
    }
    return writeStates(0, rowCount, false, columns);
  }

  /** Returns the next results from {@code startGroup} on, or null after preparatory work. */
  @Nullable Batch readResults(int startGroup) {
    int count = limitGroupCount(startGroup);
    for (int call = 0; call < aggregators.length && count > 0; call++) {
      count = aggregators[call].getAccumulator().prepareResults(startGroup, count);
    }
    if (count == 0) {
      return null;
    }
    if (resultColumns == null) {
      resultColumns = createVectors(plan.resultTypes);
    }
    ColumnVector[] columns = readKeys(startGroup, count, keys.length + aggregators.length);
    for (int call = 0; call < aggregators.length; call++) {
      resultColumns[call].clear();
      aggregators[call].appendResults(startGroup, count, resultColumns[call]);
      columns[keys.length + call] = resultColumns[call];
    }
    return reserveOutput(new Batch(count, columns));
  }

  /**
   * Returns the next states from {@code startGroup} on.
   *
   * @param omitDistinct whether DISTINCT calls get empty states, because their pairs are spilled
   */
  Batch readStates(int startGroup, boolean omitDistinct) {
    int count = limitGroupCount(startGroup);
    ColumnVector[] columns = readKeys(startGroup, count, plan.stateRowTypes.size());
    return writeStates(startGroup, count, omitDistinct, columns);
  }

  /** Removes and returns the next pairs of a DISTINCT input, or returns null at their end. */
  @Nullable Batch readDistinctPairs(int inputIndex) {
    DistinctSet distinctSet = distinctSets[inputIndex];
    long rowBytes = grouper.getMaxKeyBytes() + distinctSet.getMaxValueBytes();
    int maxCount = Accumulator.limitRowCount(Batch.MAX_ROW_COUNT, rowBytes);
    groupIds = arena.ensureBuffer(groupIds, maxCount);
    ColumnVector[] values = new ColumnVector[plan.distinctInputs[inputIndex].layouts().length];
    int count = distinctSet.readNextPairs(groupIds, values, maxCount);
    if (count == 0) {
      return null;
    }
    ColumnVector[] columns = new ColumnVector[keys.length + values.length];
    grouper.readKeys(groupIds, count, columns);
    System.arraycopy(values, 0, columns, keys.length, values.length);
    return reserveOutput(new Batch(count, columns));
  }

  private boolean assignGroups(Batch batch, int[] keyIndexes) {
    for (int key = 0; key < keys.length; key++) {
      keys[key] = batch.getColumn(keyIndexes[key]);
    }
    boolean assigned = grouper.assignGroups(keys, batch.getRowCount());
    ensureGroupCount(getGroupCount());
    return assigned;
  }

  private void ensureGroupCount(int groupCount) {
    for (Aggregator aggregator : aggregators) {
      aggregator.ensureGroupCount(groupCount);
    }
  }

  private void addRows(Batch batch, GroupAssignment groups) {
    for (int call = 0; call < aggregators.length; call++) {
      if (!plan.distinctCalls[call]) {
        aggregators[call].addRows(batch, groups);
      }
    }
  }

  private void mergeStates(Batch batch) {
    int column = keys.length;
    for (int call = 0; call < aggregators.length; call++) {
      int columnCount = plan.specs[call].stateTypes.size();
      aggregators[call].mergeStates(sliceColumns(batch, column, columnCount), grouper.getGroups());
      column += columnCount;
    }
  }

  private void addDistinctValues(int inputIndex, Batch values, GroupAssignment groups) {
    if (values.getRowCount() > 0) {
      for (int call : plan.distinctInputs[inputIndex].callIndexes()) {
        aggregators[call].addRows(values, groups);
      }
    }
  }

  private int limitGroupCount(int startGroup) {
    int count = Math.min(getGroupCount() - startGroup, Batch.MAX_ROW_COUNT);
    count = Accumulator.limitRowCount(count, grouper.getMaxKeyBytes());
    for (Aggregator aggregator : aggregators) {
      count = aggregator.getAccumulator().limitGroupCount(startGroup, count);
    }
    return count;
  }

  private ColumnVector[] readKeys(int startGroup, int count, int columnCount) {
    groupIds = arena.ensureBuffer(groupIds, count);
    for (int index = 0; index < count; index++) {
      groupIds[index] = startGroup + index;
    }
    ColumnVector[] columns = new ColumnVector[columnCount];
    grouper.readKeys(groupIds, count, columns);
    return columns;
  }

  private Batch writeStates(
      int startGroup, int count, boolean omitDistinct, ColumnVector[] columns) {
    if (stateColumns == null) {
      stateColumns = new FlatVector[aggregators.length][];
      for (int call = 0; call < aggregators.length; call++) {
        stateColumns[call] = createVectors(plan.specs[call].stateTypes);
      }
    }
    int column = keys.length;
    for (int call = 0; call < aggregators.length; call++) {
      for (FlatVector vector : stateColumns[call]) {
        vector.clear();
        columns[column++] = vector;
      }
      if (omitDistinct && plan.distinctCalls[call]) {
        // Merging skips a row whose first state column is NULL.
        for (FlatVector vector : stateColumns[call]) {
          for (int row = 0; row < count; row++) {
            vector.appendNull();
          }
        }
      } else {
        aggregators[call].appendStates(startGroup, count, stateColumns[call]);
      }
    }
    return reserveOutput(new Batch(count, columns));
  }

  private Batch reserveOutput(Batch output) {
    long addedBytes = output.getRetainedBytes() - outputBytes;
    if (addedBytes > 0) {
      arena.reserveBytes(addedBytes);
      outputBytes += addedBytes;
    }
    return output;
  }

  private static FlatVector[] createVectors(List<DataType> types) {
    FlatVector[] vectors = new FlatVector[types.size()];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = types.get(index).createVector();
    }
    return vectors;
  }

  private static ColumnVector[] sliceColumns(Batch batch, int firstColumn, int count) {
    ColumnVector[] columns = new ColumnVector[count];
    for (int index = 0; index < count; index++) {
      columns[index] = batch.getColumn(firstColumn + index);
    }
    return columns;
  }
}
