package io.sluice.execution.aggregate.holistic;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.LittleEndian;
import io.sluice.execution.aggregate.accumulator.Accumulator;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.scheduler.StepCancellation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A function of all rows of a group, in sorted order. Each group has a list of elements, and its
 * state is those elements if they are words, or else the encoded batches that hold its rows.
 */
public final class HolisticAccumulator extends Accumulator {
  /** The word comparisons of one step. */
  private static final long STEP_BUDGET = 1 << 16;

  /** The fixed cost of a result, in word comparisons. */
  private static final int GROUP_COST = 64;

  /** The cost of adding one element to a result, in word comparisons. */
  private static final int ELEMENT_COST = 8;

  /** The objects and first arrays of the store, the sorter, the lists and the finisher. */
  private static final int FIXED_BYTES = 2560;

  private final ElementStore store;
  private final Finisher finisher;
  private final ElementSorter sorter;
  private final ElementLists lists;
  private final FlatVector results;
  private long[] batchElements = {};
  private long resultBytes;
  private @Nullable BatchBuilder stateRows;

  /** {@link #results} holds this range of groups. Work may have started on the next one. */
  private int preparedStart;

  private int preparedEnd;

  /** The elements of that group that the finisher has received, or -1 if it has not started. */
  private int finishedCount = -1;

  private boolean needsAllRanks;

  public HolisticAccumulator(
      ElementStore store, Finisher finisher, DataType resultType, StateArena arena) {
    super(arena);
    arena.reserveBytes(FIXED_BYTES);
    this.store = store;
    this.finisher = finisher;
    this.sorter = new ElementSorter(store, arena);
    this.lists = new ElementLists(arena);
    this.results = arena.createVector(resultType);
  }

  public ElementStore getStore() {
    return store;
  }

  public ElementLists getLists() {
    return lists;
  }

  public Finisher getFinisher() {
    return finisher;
  }

  /** Passes elements to the finisher, and reserves what the growing result needs. */
  public void addSortedElements(long[] elements, int start, int end, long firstRank) {
    finisher.addElements(store, elements, start, end, firstRank);
    long addedBytes = finisher.estimateResultBytes() - resultBytes;
    if (addedBytes > 0) {
      arena.reserveBytes(addedBytes);
      resultBytes += addedBytes;
    }
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    lists.ensureGroupCount(groupCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    lists.clearGroups(groupCount);
    discardResults(0);
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    discardResults(0);
    batchElements = arena.ensureBuffer(batchElements, groups.getRowCount());
    store.encodeRows(inputs, groups.getRowCount(), batchElements);
    if (groups.hasRuns()) {
      for (int run = 0; run < groups.getRunCount(); run++) {
        int start = groups.getRunStart(run);
        int count = groups.getRunEnd(run) - start;
        lists.appendElements(groups.getRunGroup(run), batchElements, start, count);
      }
      return;
    }
    lists.distributeElements(groups.getGroupIds(), batchElements, groups.getRowCount());
  }

  @Override
  public void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    BytesVector encoded = (BytesVector) flattenVector(states[0]);
    if (store instanceof WordElements) {
      mergeWords(encoded, groups);
      return;
    }
    ColumnVector[] columns = new ColumnVector[store.getColumnTypes().size()];
    GroupAssignment group = new GroupAssignment();
    for (int row = 0; row < groups.getRowCount(); row++) {
      ByteBuffer state =
          ByteBuffer.wrap(encoded.getData(), encoded.getOffset(row), encoded.getLength(row));
      while (state.hasRemaining()) {
        Batch rows = BatchCodec.decodeBatch(state, store.getColumnTypes());
        Arrays.setAll(columns, rows::getColumn);
        group.setSingleGroup(groups.getGroupIds()[row], rows.getRowCount());
        addRows(columns, group);
      }
    }
  }

  @Override
  public int limitGroupCount(int startGroup, int count) {
    long remainingRowCount = limitRowCount(Integer.MAX_VALUE, store.getMeanRowBytes());
    int groupCount = 0;
    while (groupCount < count && remainingRowCount > 0) {
      remainingRowCount -= lists.getLength(startGroup + groupCount++);
    }
    return groupCount;
  }

  @Override
  public void appendStates(int startGroup, int count, FlatVector[] targets) {
    BytesVector target = (BytesVector) targets[0];
    if (store instanceof WordElements) {
      appendWords(startGroup, count, target);
      return;
    }
    if (stateRows == null) {
      stateRows = new BatchBuilder(store.getColumnTypes(), arena::createVector);
    }
    for (int group = startGroup; group < startGroup + count; group++) {
      int byteCount = 0;
      for (int start = 0; start < lists.getLength(group); ) {
        Batch batch = readRows(group, start, stateRows);
        start += batch.getRowCount();
        int batchBytes = BatchCodec.getEncodedBytes(batch);
        byte[] data = target.reserveData((long) byteCount + batchBytes);
        int offset = target.getDataLength() + byteCount;
        BatchCodec.encodeBatch(batch, ByteBuffer.wrap(data, offset, batchBytes));
        byteCount += batchBytes;
      }
      target.appendReserved(byteCount);
    }
  }

  @Override
  public int prepareResults(int startGroup, int count) {
    if (startGroup < preparedStart || startGroup > preparedEnd) {
      discardResults(startGroup);
    } else if (startGroup < preparedEnd) {
      return Math.min(count, preparedEnd - startGroup);
    }
    results.clear();
    preparedStart = startGroup;
    long budget = STEP_BUDGET;
    while (preparedEnd < startGroup + count
        && budget > 0
        && results.getUsedBytes() < Batch.TARGET_BYTE_COUNT) {
      budget = advanceGroup(preparedEnd, budget);
    }
    return preparedEnd - startGroup;
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    for (int group = startGroup; group < startGroup + count; ) {
      // A window's frame is completed in one step, however many rows it has.
      StepCancellation.checkCancellation();
      int preparedCount = prepareResults(group, startGroup + count - group);
      if (preparedCount > 0) {
        target.appendRange(results, group - preparedStart, preparedCount);
        group += preparedCount;
      }
    }
  }

  /** Does the next step toward the result of {@code group}, and returns the remaining budget. */
  private long advanceGroup(int group, long budget) {
    int length = lists.getLength(group);
    if (length == 0) {
      results.appendNull();
      preparedEnd++;
      return budget - 1;
    }
    long[] list = lists.getList(group);
    if (finishedCount < 0) {
      long[] ranks = finisher.startGroup(length);
      needsAllRanks = ranks == null;
      sorter.startSort(list, length, ranks);
      finishedCount = 0;
    }
    long remainingBudget = sorter.advanceSort(budget);
    if (!sorter.isFinished()) {
      return remainingBudget;
    }
    int end = needsAllRanks ? findBatchEnd(list, finishedCount, length) : length;
    addSortedElements(list, finishedCount, end, finishedCount);
    remainingBudget -= needsAllRanks ? (long) ELEMENT_COST * (end - finishedCount) : 0;
    finishedCount = end;
    if (end == length) {
      finisher.appendResult(results);
      finishedCount = -1;
      preparedEnd++;
    }
    return remainingBudget - GROUP_COST;
  }

  private void mergeWords(BytesVector states, GroupAssignment groups) {
    discardResults(0);
    batchElements = arena.ensureBuffer(batchElements, Batch.MAX_ROW_COUNT);
    int[] ids = groups.getGroupIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      if (states.getLength(row) == Long.BYTES) {
        lists.appendElement(
            ids[row], LittleEndian.readLong(states.getData(), states.getOffset(row)));
        continue;
      }
      for (int offset = states.getOffset(row), end = states.getOffset(row + 1); offset < end; ) {
        int count = Math.min((end - offset) / Long.BYTES, batchElements.length);
        for (int index = 0; index < count; index++, offset += Long.BYTES) {
          batchElements[index] = LittleEndian.readLong(states.getData(), offset);
        }
        lists.appendElements(ids[row], batchElements, 0, count);
      }
    }
  }

  private void appendWords(int startGroup, int count, BytesVector target) {
    for (int group = startGroup; group < startGroup + count; group++) {
      int length = lists.getLength(group);
      byte[] data = target.reserveData((long) Long.BYTES * length);
      if (length > 0) {
        long[] list = lists.getList(group);
        int offset = target.getDataLength();
        for (int index = 0; index < length; index++) {
          LittleEndian.writeLong(data, offset + Long.BYTES * index, list[index]);
        }
      }
      target.appendReserved(Long.BYTES * length);
    }
  }

  /** Returns the end of the first batch of {@code elements[start, end)}, by their actual sizes. */
  private int findBatchEnd(long[] elements, int start, int end) {
    int maxEnd = start + Math.min(end - start, Batch.MAX_ROW_COUNT);
    int batchEnd = start;
    for (long byteCount = 0; batchEnd < maxEnd && byteCount < Batch.TARGET_BYTE_COUNT; batchEnd++) {
      byteCount += store.countStringBytes(elements[batchEnd]);
    }
    return batchEnd;
  }

  private Batch readRows(int group, int start, BatchBuilder rows) {
    long[] list = lists.getList(group);
    int end = findBatchEnd(list, start, lists.getLength(group));
    rows.clear();
    Batch batch = rows.viewBatch();
    for (int column = 0; column < batch.getColumnCount(); column++) {
      for (int index = start; index < end; index++) {
        store.appendValue(list[index], column, rows.getColumn(column));
      }
    }
    batch.setRowCount(end - start);
    return batch;
  }

  private void discardResults(int group) {
    preparedStart = group;
    preparedEnd = group;
    finishedCount = -1;
  }
}
