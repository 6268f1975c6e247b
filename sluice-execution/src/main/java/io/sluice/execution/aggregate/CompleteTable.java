package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowSelector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.aggregate.accumulator.Accumulator;
import io.sluice.execution.aggregate.accumulator.CountAccumulator;
import io.sluice.execution.aggregate.call.Aggregator;
import io.sluice.execution.aggregate.distinct.CodedDistinctSet;
import io.sluice.execution.aggregate.distinct.DistinctLists;
import io.sluice.execution.aggregate.distinct.DistinctSet;
import io.sluice.execution.aggregate.distinct.HashedDistinctSet;
import io.sluice.execution.aggregate.distinct.ListDistinctSet;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.aggregate.grouping.RowFilter;
import io.sluice.execution.aggregate.holistic.ElementLists;
import io.sluice.execution.aggregate.holistic.HolisticAccumulator;
import io.sluice.execution.hash.KeyTable;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.StateArena;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table that sees all rows of its groups, and so evaluates DISTINCT itself. */
final class CompleteTable extends AggregationTable {

  private final DistinctSet[] distinctSets;

  /** For each DISTINCT input and group, the values that arrived as counts, and so have no pairs. */
  private final GroupWords[] countsWithoutPairs;

  private final List<ElementLists> holisticLists = new ArrayList<>();
  private boolean hasPendingBatch;
  private FlatVector @Nullable [] resultColumns;
  private int[] pairGroupIds = {};
  private RowSelector @Nullable [] topStates;
  private @Nullable BytesVector spilledLists;

  CompleteTable(AggregationPlan plan, QueryContext query, StateArena arena) {
    super(plan, query, arena);
    this.distinctSets = new DistinctSet[plan.distinctInputs.length];
    this.countsWithoutPairs = new GroupWords[distinctSets.length];
    for (int index = 0; index < distinctSets.length; index++) {
      countsWithoutPairs[index] = new GroupWords(arena, 0);
      distinctSets[index] = createDistinctSet(index);
    }
    for (Aggregator aggregator : aggregators) {
      if (!plan.writesStates
          && aggregator.getAccumulator() instanceof HolisticAccumulator holistic) {
        holistic.getLists().permitOverflow();
        holisticLists.add(holistic.getLists());
      }
    }
  }

  boolean hasHolisticCalls() {
    return !holisticLists.isEmpty();
  }

  /** Returns whether a list has overflowed, or another batch could exceed the range of some id. */
  boolean isFull() {
    for (int index = 0; index < holisticLists.size(); index++) {
      if (holisticLists.get(index).hasOverflowed()) {
        return true;
      }
    }
    return getEntryCount() >= KeyTable.MAX_KEY_COUNT - Batch.MAX_ROW_COUNT;
  }

  /** Returns the size of the largest structure: the groups, or the values of a DISTINCT input. */
  int getEntryCount() {
    int entryCount = getGroupCount();
    for (DistinctSet distinctSet : distinctSets) {
      entryCount = Math.max(entryCount, distinctSet.getEntryCount());
    }
    return entryCount;
  }

  /** Adds a batch of the plan's input. */
  boolean addBatch(Batch batch) {
    if (!hasPendingBatch) {
      if (!assignGroups(batch, plan.keyIndexes)) {
        return false;
      }
      addToPlainCalls(batch);
    }
    hasPendingBatch = !advanceDistinctInputs(index -> addToDistinctSet(index, batch));
    return !hasPendingBatch;
  }

  @Override
  boolean addDistinctInput(int inputIndex, ColumnVector[] values) {
    return distinctSets[inputIndex].addRows(values, grouper.getGroups());
  }

  @Override
  boolean hasPartialInput() {
    return hasPendingBatch || super.hasPartialInput();
  }

  /** Adds the counts of a counted state, or subtracts its values, which the set counts again. */
  void adjustDistinctCounts(StateBatch state) {
    Batch rows = state.rows();
    int[] groupIds = grouper.getGroups().getGroupIds();
    if (state.distinctIndex() == StateBatch.CALL_STATES) {
      for (int index = 0; index < distinctSets.length; index++) {
        int call = plan.distinctInputs[index].callIndexes()[0];
        long[] counts =
            ((Int64Vector)
                    aggregators[call]
                        .getAccumulator()
                        .flattenVector(rows.getColumn(plan.spilledStateIndexes[call])))
                .getValues();
        for (int row = 0; row < rows.getRowCount(); row++) {
          addDistinctCount(index, groupIds[row], counts[row]);
        }
      }
    } else {
      ColumnVector values = rows.getColumn(keyCount);
      boolean mayHaveNulls = values.mayHaveNulls();
      int valueCount = 0;
      for (int row = 0, lastRow = rows.getRowCount() - 1; row <= lastRow; row++) {
        valueCount += mayHaveNulls && values.isNull(row) ? 0 : 1;
        if (row == lastRow || groupIds[row + 1] != groupIds[row]) {
          addDistinctCount(0, groupIds[row], -valueCount);
          valueCount = 0;
        }
      }
    }
  }

  /** Completes the DISTINCT calls, unless the table is spilled instead. */
  boolean finishInput() {
    return advanceDistinctInputs(index -> distinctSets[index].finishInput());
  }

  /** Adds pairs of keys and values of a DISTINCT input, which the caller has deduplicated. */
  boolean addDistinctPairs(int inputIndex, Batch pairs) {
    if (!assignGroups(pairs, VectorRows.getIdentity())) {
      return false;
    }
    ColumnVector[] values = sliceColumns(pairs, keyCount, pairs.getColumnCount() - keyCount);
    addDistinctValues(inputIndex, values, grouper.getGroups());
    return true;
  }

  /** Returns the next results from {@code startGroup} on, or null after preparatory work. */
  @Nullable Batch readResults(int startGroup) {
    int count = prepareResults(startGroup, Batch.MAX_ROW_COUNT);
    return count == 0 ? null : writeResults(startGroup, count);
  }

  /** Does preparatory work, and returns how many groups from {@code startGroup} on are ready. */
  int prepareResults(int startGroup, int maxCount) {
    int count = Math.min(maxCount, limitGroupCount(startGroup));
    for (int call = 0; call < aggregators.length && count > 0; call++) {
      count = aggregators[call].getAccumulator().prepareResults(startGroup, count);
    }
    return count;
  }

  /** Returns the results of those prepared groups that {@code filter} keeps, or null for none. */
  @Nullable Batch readTopResults(int startGroup, int count, TopGroupFilter filter) {
    int selectedCount =
        filter.selectRows(
            column ->
                column < keyCount
                    ? readKeys(startGroup, count, keyCount)[column]
                    : readCallResults(column - keyCount, startGroup, count),
            count);
    if (selectedCount == 0) {
      return null;
    }
    if (selectedCount > count / 2) {
      return writeResults(startGroup, count);
    }
    int[] groups = filter.getRows();
    for (int index = 0; index < selectedCount; index++) {
      groups[index] += startGroup;
    }
    ColumnVector[] columns = new ColumnVector[keyCount + aggregators.length];
    grouper.readKeys(groups, selectedCount, columns);
    for (int call = 0; call < aggregators.length; call++) {
      FlatVector results = resetResultColumn(call);
      for (int index = 0; index < selectedCount; index++) {
        aggregators[call].appendResults(groups[index], 1, results);
      }
      columns[keyCount + call] = results;
    }
    return createOutput(selectedCount, columns);
  }

  /** Returns the results of {@code states}, each of which is a whole group. The table has none. */
  Batch convertToResults(Batch states) {
    ColumnVector[] columns = assignOwnGroups(states, keyCount + aggregators.length);
    for (int call = 0; call < aggregators.length; call++) {
      columns[keyCount + call] = convertCall(call, states);
    }
    return createOutput(states.getRowCount(), columns);
  }

  /** The same for the groups that {@code filter} keeps. Returns null for none. */
  @Nullable Batch convertToTopResults(Batch states, TopGroupFilter filter) {
    int selectedCount =
        filter.selectRows(
            column -> {
              if (column < keyCount) {
                return states.getColumn(plan.keyIndexes[column]);
              }
              assignOwnGroups(states, keyCount);
              return convertCall(column - keyCount, states);
            },
            states.getRowCount());
    if (selectedCount == 0) {
      return null;
    }
    topStates = topStates == null ? arena.createSelectors(states.getColumnCount()) : topStates;
    ColumnVector[] columns = new ColumnVector[topStates.length];
    for (int index = 0; index < columns.length; index++) {
      columns[index] =
          topStates[index].selectRows(states.getColumn(index), filter.getRows(), 0, selectedCount);
    }
    return convertToResults(new Batch(selectedCount, columns));
  }

  private ColumnVector convertCall(int call, Batch states) {
    int resultColumn = plan.findResultColumn(call);
    if (resultColumn >= 0) {
      return states.getColumn(resultColumn);
    }
    addToPlainCall(call, states);
    return readCallResults(call, 0, states.getRowCount());
  }

  private Batch writeResults(int startGroup, int count) {
    ColumnVector[] columns = readKeys(startGroup, count, keyCount + aggregators.length);
    for (int call = 0; call < aggregators.length; call++) {
      columns[keyCount + call] = readCallResults(call, startGroup, count);
    }
    return createOutput(count, columns);
  }

  private ColumnVector readCallResults(int call, int startGroup, int count) {
    return aggregators[call]
        .getAccumulator()
        .readResults(startGroup, count, resetResultColumn(call));
  }

  private FlatVector resetResultColumn(int call) {
    if (resultColumns == null) {
      resultColumns = createVectors(plan.resultTypes, arena);
    }
    resultColumns[call].clear();
    return resultColumns[call];
  }

  /**
   * Returns the next states from {@code startGroup} on, as those of calls without DISTINCT.
   * Holistic calls get empty states, because their rows are spilled.
   *
   * @param omitDistinct whether the states of DISTINCT calls omit the values that are spilled as
   *     pairs
   */
  Batch readStates(int startGroup, boolean omitDistinct) {
    int count = grouper.limitDecodedKeyCount(limitGroupCount(startGroup));
    ColumnVector[] columns = readKeys(startGroup, count, plan.stateRowTypes.size());
    int column = keyCount;
    for (int call = 0; call < aggregators.length; call++) {
      FlatVector[] states = resetStateColumns(call);
      if (omitDistinct && plan.distinctCalls[call] && plan.countsDistinctValues) {
        GroupWords counts = countsWithoutPairs[plan.getDistinctInputIndex(call)];
        counts.ensureLength(startGroup + count);
        counts.copyRange(startGroup, count, ((Int64Vector) states[0]).resetRows(count), 0);
      } else if (plan.holisticCalls[call] || (omitDistinct && plan.distinctCalls[call])) {
        // Merging skips a row whose first state column is NULL.
        for (FlatVector vector : states) {
          vector.appendNulls(count);
        }
      } else {
        aggregators[call].appendStates(startGroup, count, states);
      }
      System.arraycopy(states, 0, columns, column, states.length);
      column += states.length;
    }
    return createOutput(count, columns);
  }

  /** Removes and returns the next pairs of a DISTINCT input, or returns null at their end. */
  @Nullable Batch readDistinctPairs(int inputIndex) {
    return readDistinctValues(inputIndex, false);
  }

  /** Like {@link #readDistinctPairs}, in the form that {@link #addStateBatch} accepts. */
  @Nullable Batch readDistinctStates(int inputIndex) {
    return readDistinctValues(inputIndex, plan.readsStates);
  }

  private @Nullable Batch readDistinctValues(int inputIndex, boolean formsLists) {
    DistinctSet distinctSet = distinctSets[inputIndex];
    long rowBytes = grouper.getMaxKeyBytes() + distinctSet.getMaxValueBytes();
    int maxCount =
        grouper.limitDecodedKeyCount(Accumulator.limitRowCount(Batch.MAX_ROW_COUNT, rowBytes));
    pairGroupIds = arena.ensureBuffer(pairGroupIds, maxCount);
    ColumnVector[] values = new ColumnVector[plan.distinctInputs[inputIndex].layouts().length];
    int count = distinctSet.readNextPairs(pairGroupIds, values, maxCount);
    if (count == 0) {
      return null;
    }
    if (formsLists) {
      spilledLists = spilledLists == null ? arena.createBytesVector() : spilledLists;
      DistinctLists.encodeRuns(values[0], pairGroupIds, count, spilledLists);
      values[0] = spilledLists;
      count = spilledLists.getRowCount();
    }
    ColumnVector[] columns = new ColumnVector[keyCount + values.length];
    grouper.readKeys(pairGroupIds, count, columns);
    System.arraycopy(values, 0, columns, keyCount, values.length);
    return createOutput(count, columns);
  }

  /** Returns the group of each row of the last result of {@link #readDistinctPairs}. */
  int[] getPairGroupIds() {
    return pairGroupIds;
  }

  private DistinctSet createDistinctSet(int inputIndex) {
    Layout[] layouts = plan.distinctInputs[inputIndex].layouts();
    DistinctSet.Sink sink = (values, groups) -> addDistinctValues(inputIndex, values, groups);
    HashedDistinctSet hashed = new HashedDistinctSet(layouts, keyCount > 0, sink, arena);
    if (plan.readsStates) {
      return new ListDistinctSet(
          layouts[0],
          hashed,
          sink,
          (group, count) -> addDistinctCount(inputIndex, group, count),
          arena);
    }
    return layouts.length == 1
        ? CodedDistinctSet.createSet(
            hashed, this::getGroupCount, sink, findCountSink(inputIndex), arena)
        : hashed;
  }

  private DistinctSet.@Nullable CountSink findCountSink(int inputIndex) {
    int[] calls = plan.distinctInputs[inputIndex].callIndexes();
    return calls.length == 1
            && aggregators[calls[0]].getAccumulator() instanceof CountAccumulator counts
        ? counts::addCount
        : null;
  }

  private boolean addToDistinctSet(int inputIndex, Batch batch) {
    DistinctSet distinctSet = distinctSets[inputIndex];
    if (plan.readsStates) {
      int[] calls = plan.distinctInputs[inputIndex].callIndexes();
      int column = plan.partialStateIndexes[calls[0]];

      return distinctSet.addRows(sliceColumns(batch, column, 1), grouper.getGroups());
    }
    RowFilter selection = filterDistinctRows(inputIndex, batch);
    return selection.getRowCount() == 0
        || distinctSet.addRows(
            selection.selectColumns(getDistinctColumns(inputIndex, batch)),
            selection.selectGroups(grouper.getGroups()));
  }

  private void addDistinctCount(int inputIndex, int group, long valueCount) {
    countsWithoutPairs[inputIndex].ensureLength(group + 1);
    countsWithoutPairs[inputIndex].addLong(group, valueCount);
    for (int call : plan.distinctInputs[inputIndex].callIndexes()) {
      ((CountAccumulator) aggregators[call].getAccumulator()).addCount(group, valueCount);
    }
  }

  private void addDistinctValues(int inputIndex, ColumnVector[] values, GroupAssignment groups) {
    Batch batch = new Batch(groups.getRowCount(), values);
    for (int call : plan.distinctInputs[inputIndex].callIndexes()) {
      aggregators[call].addRows(batch, groups);
    }
  }
}
