package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.aggregate.accumulator.Accumulator;
import io.sluice.execution.aggregate.distinct.CodeBitmaps;
import io.sluice.execution.aggregate.distinct.ValueLog;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.aggregate.grouping.RowFilter;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A table that sees any part of its groups' rows, and so only lists DISTINCT values. Those that
 * went to {@link CodeBitmaps} follow in further rows, whose other states are empty.
 */
final class PartialTable extends AggregationTable {
  /** With more groups, the further rows cost more than the bitmaps save. */
  private static final int MAX_BITMAP_GROUP_COUNT = 1024;

  /** One thread merges larger tables more slowly than several emit them. */
  static final int MAX_MERGED_GROUP_COUNT = 1 << 15;

  /** A larger table with under two rows for each group shares few of them with another table. */
  private static final int MAX_UNREDUCED_GROUP_COUNT = 1 << 12;

  private final MemoryAccount memory;

  /** The lists of percentiles leave while they are in the cache. */
  private static final int MAX_COLLECTED_ROW_COUNT = 1 << 17;

  private final CodeBitmaps[] bitmaps;
  private final ValueLog[] logs;
  private final BytesVector[] lists;
  private long addedRowCount;

  private boolean isComplete;

  /**
   * As the argument of {@link #addTable}: the groups that are merged, and the states of the next.
   */
  private int mergedGroupCount;

  private @Nullable Batch unmergedStates;

  PartialTable(AggregationPlan plan, QueryContext query, MemoryAccount memory) {
    super(plan, query, new StateArena(memory, query.getMemory().getPool().getPagePool()));
    this.memory = memory;
    this.logs = new ValueLog[plan.distinctInputs.length];
    this.lists = new BytesVector[logs.length];
    this.bitmaps = new CodeBitmaps[logs.length];
    Arrays.setAll(bitmaps, _ -> new CodeBitmaps(arena));
    Arrays.setAll(logs, index -> new ValueLog(plan.distinctInputs[index].layouts()[0], arena));
    Arrays.setAll(lists, _ -> arena.createBytesVector());
  }

  MemoryAccount getMemory() {
    return memory;
  }

  void close() {
    arena.releaseAll();
    memory.releaseAll();
  }

  boolean isCheapToMerge() {
    return !plan.collectsRows
        && getGroupCount() <= MAX_MERGED_GROUP_COUNT
        && (getGroupCount() <= MAX_UNREDUCED_GROUP_COUNT
            || addedRowCount == 0
            || addedRowCount >= 2L * getGroupCount())
        && !hasLoggedValues()
        && !arena.isExhausted();
  }

  /**
   * Merges some groups of {@code other}, which {@link #isCheapToMerge}, and returns whether none
   * was left. The bitmaps that cannot be merged remain in {@code other}.
   */
  boolean addTable(PartialTable other) {
    int startGroup = other.mergedGroupCount;
    if (startGroup == other.getGroupCount()) {
      return true;
    }
    if (other.unmergedStates == null) {
      other.unmergedStates = other.readStates(startGroup);
    }
    Batch states = other.unmergedStates;
    if (states == null || !assignGroups(states, VectorRows.getIdentity())) {
      return false;
    }
    mergePlainCalls(states, plan.partialStateIndexes);
    for (int index = 0; index < bitmaps.length; index++) {
      bitmaps[index].moveBitmaps(other.bitmaps[index], startGroup, grouper.getGroups());
    }
    other.mergedGroupCount += states.getRowCount();
    addedRowCount += startGroup == 0 ? other.addedRowCount : 0;
    other.unmergedStates = null;
    return false;
  }

  /**
   * Declares that no other table has rows, and returns whether the states are then those of {@link
   * Batch#hasUniqueKeys}.
   */
  boolean tryComplete() {
    isComplete = plan.convertsUniqueStates || (plan.countsDistinctValues && !hasLoggedValues());
    return isComplete;
  }

  boolean isFull() {
    if (plan.collectsRows
        && addedRowCount
            >= Math.min(MAX_COLLECTED_ROW_COUNT, arena.getMaxArrayBytes() / Long.BYTES)) {
      return true;
    }
    for (ValueLog log : logs) {
      if (log.isFull()) {
        return true;
      }
    }
    return false;
  }

  boolean addBatch(Batch batch) {
    if (!assignGroups(batch, plan.keyIndexes)) {
      return false;
    }
    addRows(batch, true);
    addedRowCount += batch.getRowCount();
    return true;
  }

  /** Returns the next states from {@code startGroup} on, or null after preparatory work. */
  @Nullable Batch readStates(int startGroup) {
    if (!advanceDistinctInputs(index -> logs[index].sortValues())) {
      return null;
    }
    int count = limitGroupCount(startGroup);
    for (CodeBitmaps bitmap : bitmaps) {
      count = bitmap.limitGroupCount(startGroup, count);
    }
    for (ValueLog log : logs) {
      count = log.limitGroupCount(startGroup, count);
    }
    return writeStates(startGroup, count, readKeys(startGroup, count, plan.partialColumnCount));
  }

  /** Returns the next lists of the values in bitmaps, or null at their end. */
  @Nullable Batch readBitmapStates() {
    for (int index = 0; index < bitmaps.length && !isComplete; index++) {
      if (bitmaps[index].hasUnreadWords()) {
        int[] groupIds =
            new int
                [Accumulator.limitRowCount(
                    Math.min(getGroupCount(), MAX_BITMAP_GROUP_COUNT), grouper.getMaxKeyBytes())];
        int count = bitmaps[index].readNextLists(groupIds, lists[index]);
        if (count > 0) {
          return writeListStates(index, groupIds, count);
        }
      }
    }
    return null;
  }

  /** Returns each row of {@code batch} as the state of its own group. The table has no groups. */
  Batch convertToStates(Batch batch) {
    int rowCount = batch.getRowCount();
    ColumnVector[] columns = assignOwnGroups(batch, plan.partialColumnCount);
    for (ValueLog log : logs) {
      log.clearValues();
    }

    addRows(batch, false);
    for (ValueLog log : logs) {
      // One step sorts more than a batch.
      log.sortValues();
    }

    return writeStates(0, rowCount, columns);
  }

  @Override
  void ensureGroupCount(int groupCount) {
    super.ensureGroupCount(groupCount);
    for (ValueLog log : logs) {
      log.ensureGroupCount(groupCount);
    }
  }

  private boolean hasLoggedValues() {
    for (ValueLog log : logs) {
      if (!log.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private void addRows(Batch batch, boolean groupsPersist) {
    addToPlainCalls(batch);
    for (int index = 0; index < logs.length; index++) {
      addToLog(
          index, getDistinctColumns(index, batch), filterDistinctRows(index, batch), groupsPersist);
    }
  }

  @Override
  boolean addDistinctInput(int inputIndex, ColumnVector[] values) {
    addToLog(inputIndex, values, selectDistinctRows(inputIndex, values[0].getRowCount()), true);
    return true;
  }

  private void addToLog(
      int index, ColumnVector[] columns, RowFilter selection, boolean groupsPersist) {
    selection.retainNonNullRows(columns[0]);
    if (selection.getRowCount() == 0) {
      return;
    }
    GroupAssignment groups = selection.selectGroups(grouper.getGroups());
    ColumnVector[] values = selection.selectColumns(columns);
    if (!groupsPersist) {
      logs[index].passValues(values[0], groups);
    } else if (getGroupCount() > MAX_BITMAP_GROUP_COUNT
        || !bitmaps[index].tryAddRows(values[0], groups, getGroupCount())) {
      logs[index].addRows(values, groups);
    }
  }

  private Batch writeListStates(int inputIndex, int[] groupIds, int count) {
    ColumnVector[] columns = new ColumnVector[plan.partialColumnCount];
    grouper.readKeys(groupIds, count, columns);
    for (int call = 0; call < aggregators.length; call++) {
      FlatVector[] states =
          plan.distinctCalls[call] ? new FlatVector[] {new BytesVector()} : resetStateColumns(call);
      for (FlatVector state : states) {
        state.appendNulls(count);
      }
      System.arraycopy(states, 0, columns, plan.partialStateIndexes[call], states.length);
    }
    for (int call : plan.distinctInputs[inputIndex].callIndexes()) {
      columns[plan.partialStateIndexes[call]] = lists[inputIndex];
    }
    return createOutput(count, columns);
  }

  private Batch writeStates(int startGroup, int count, ColumnVector[] columns) {
    for (int call = 0; call < aggregators.length; call++) {
      if (!plan.distinctCalls[call]) {
        FlatVector[] states = resetStateColumns(call);
        aggregators[call].appendStates(startGroup, count, states);
        System.arraycopy(states, 0, columns, plan.partialStateIndexes[call], states.length);
      }
    }
    for (int index = 0; index < logs.length; index++) {
      lists[index].clear();
      if (isComplete) {
        bitmaps[index].appendCounts(startGroup, count, lists[index]);
      } else {
        logs[index].appendLists(startGroup, count, lists[index]);
      }
      for (int call : plan.distinctInputs[index].callIndexes()) {
        columns[plan.partialStateIndexes[call]] = lists[index];
      }
    }
    return createOutput(count, columns);
  }
}
