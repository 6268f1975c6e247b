package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.PagedObjects;
import io.sluice.execution.state.StateArena;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A function of all rows of a group, in sorted order. Each group has a list of elements, and its
 * state is the sequence of encoded batches that hold its rows.
 */
final class HolisticAccumulator extends Accumulator {
  /** Computes the result of a group that has rows. */
  interface Finisher {
    /** Returns the ascending positions that {@link #appendResult} reads, or null for all. */
    default int @Nullable [] listRanks(int elementCount) {
      return null;
    }

    void appendResult(ElementStore store, long[] elements, int elementCount, FlatVector target);
  }

  /** The word comparisons of one step. */
  private static final long STEP_BUDGET = 1 << 16;

  /** The fixed cost of a result, in word comparisons. */
  private static final int GROUP_COST = 64;

  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int INITIAL_LIST_LENGTH = 4;

  private final ElementStore store;
  private final Finisher finisher;
  private final ElementSorter sorter;
  private final PagedObjects<long[]> lists;
  private final PagedLongs lengths;
  private long[] batchElements = {};

  /** The groups in this range are sorted. The sorter may have started on the next one. */
  private int sortedStart;

  private int sortedEnd;
  private boolean sortStarted;

  HolisticAccumulator(ElementStore store, Finisher finisher, StateArena arena) {
    super(arena);
    this.store = store;
    this.finisher = finisher;
    this.sorter = new ElementSorter(store);
    this.lists = new PagedObjects<>(arena);
    this.lengths = new PagedLongs(arena, 0);
  }

  @Override
  void ensureGroupCount(int groupCount) {
    lengths.ensureLength(groupCount);
  }

  @Override
  void clearGroups(int groupCount) {
    lengths.resetPrefix(groupCount);
    restartSorting(0);
  }

  @Override
  void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    restartSorting(0);
    batchElements = arena.ensureBuffer(batchElements, groups.getRowCount());
    store.encodeRows(inputs, groups.getRowCount(), batchElements);
    if (groups.hasRuns()) {
      for (int run = 0; run < groups.getRunCount(); run++) {
        int start = groups.getRunStart(run);
        int count = groups.getRunEnd(run) - start;
        int length = getLength(groups.getRunGroup(run));
        long[] list = extendList(groups.getRunGroup(run), length, count);
        System.arraycopy(batchElements, start, list, length, count);
      }
      return;
    }
    int[] ids = groups.getGroupIds();
    for (int row = 0, rowCount = groups.getRowCount(); row < rowCount; row++) {
      int length = getLength(ids[row]);
      extendList(ids[row], length, 1)[length] = batchElements[row];
    }
  }

  @Override
  void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    BytesVector encoded = (BytesVector) flattenVector(states[0]);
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
  int limitGroupCount(int startGroup, int count) {
    long remainingRowCount = limitRowCount(Integer.MAX_VALUE, store.getMeanRowBytes());
    int groupCount = 0;
    while (groupCount < count && remainingRowCount > 0) {
      remainingRowCount -= getLength(startGroup + groupCount++);
    }
    return groupCount;
  }

  @Override
  void appendStates(int startGroup, int count, FlatVector[] targets) {
    BytesVector target = (BytesVector) targets[0];
    BatchBuilder rows = new BatchBuilder(store.getColumnTypes());
    for (int group = startGroup; group < startGroup + count; group++) {
      int byteCount = 0;
      for (int start = 0; start < getLength(group); start += Batch.MAX_ROW_COUNT) {
        Batch batch = readRows(group, start, rows);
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
  int prepareResults(int startGroup, int count) {
    if (startGroup < sortedStart || startGroup > sortedEnd) {
      restartSorting(startGroup);
    }
    long budget = STEP_BUDGET;
    while (sortedEnd < startGroup + count && budget > 0) {
      int length = getLength(sortedEnd);
      if (length > 1) {
        if (!sortStarted) {
          sorter.startSort(getList(sortedEnd), length, finisher.listRanks(length));
        }
        budget = sorter.advanceSort(budget);
        sortStarted = !sorter.isFinished();
      }
      budget -= GROUP_COST;
      sortedEnd += sortStarted ? 0 : 1;
    }
    return Math.min(count, sortedEnd - startGroup);
  }

  @Override
  void appendResults(int startGroup, int count, FlatVector target) {
    int preparedCount = 0;
    while (preparedCount < count) {
      preparedCount = prepareResults(startGroup, count);
    }
    for (int group = startGroup; group < startGroup + count; group++) {
      if (getLength(group) == 0) {
        target.appendNull();
      } else {
        finisher.appendResult(store, getList(group), getLength(group), target);
      }
    }
  }

  private Batch readRows(int group, int start, BatchBuilder rows) {
    int end = Math.min(getLength(group), start + Batch.MAX_ROW_COUNT);
    long[] list = getList(group);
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

  private void restartSorting(int group) {
    sortedStart = group;
    sortedEnd = group;
    sortStarted = false;
  }

  private int getLength(int group) {
    return (int) lengths.getLong(group);
  }

  private long[] getList(int group) {
    return Objects.requireNonNull(lists.getElement(group));
  }

  private long[] extendList(int group, int length, int addedCount) {
    int newLength = Math.addExact(length, addedCount);
    lengths.setLong(group, newLength);
    long[] list = lists.getElement(group);
    return list != null && newLength <= list.length ? list : growList(group, list, newLength);
  }

  private long[] growList(int group, long @Nullable [] list, int minLength) {
    int capacity = Math.clamp(minLength * 2L, INITIAL_LIST_LENGTH, Integer.MAX_VALUE - 8);
    arena.reserveBytes((long) Long.BYTES * capacity);
    long[] grown = list == null ? new long[capacity] : Arrays.copyOf(list, capacity);
    arena.reserveBytes(list == null ? ARRAY_HEADER_BYTES : (long) -Long.BYTES * list.length);
    lists.setElement(group, grown);
    return grown;
  }
}
