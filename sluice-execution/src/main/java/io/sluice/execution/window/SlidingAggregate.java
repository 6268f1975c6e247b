package io.sluice.execution.window;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;

/**
 * An aggregate over frames whose start moves, in amortized constant time for each row and without
 * an inverse function: the two-stack queue of sliding-window aggregation.
 *
 * <p>A split row divides the frame. The <em>back</em> aggregates the rows from the split to the
 * frame's end as that advances. The <em>front</em> has, for each row before the split, the state of
 * the rows from there to the split. When the frame's start passes the split, the split moves to the
 * frame's end. To bound memory, the front holds per-row states only for the block at the frame's
 * start, and one state for each later block. Short frames are simply aggregated row by row.
 */
final class SlidingAggregate implements WindowFunction {
  /** The number of rows whose front and back states are merged together. */
  private static final int MERGE_ROW_COUNT = 256;

  /** Adding this many rows in a vectorized loop costs less than moving three single states. */
  private static final int MAX_DIRECT_ROW_COUNT = 64;

  /** Wider rows are not copied once for each frame that has them. */
  private static final int MAX_DIRECT_ROW_BYTES = 512;

  private static final int STATE_COST = 6;

  /** The bytes of a state that are written and merged at the cost of 1. */
  private static final int STATE_BYTES_PER_COST = 8;

  /** The objects of this function and of its three aggregators, whatever their rows. */
  private static final int FIXED_BYTES = 6 << 10;

  private final List<DataType> stateTypes;
  private final FrameFinder frames;
  private final WindowBuffer buffer;
  private final WindowBuffer.Cursor cursor;
  private final MemoryAccount memory;
  private final StateArena arena;
  private final RangeAggregator back;
  private final RangeAggregator front;
  private final RangeAggregator merger;
  private final GroupAssignment groups = new GroupAssignment();

  /** The states of the front's blocks after the first: totals, and then those up to the split. */
  private final List<BlockState> blockStates = new ArrayList<>();

  private long blockStateBytes;

  /** The row up to which {@code blockStates} has totals. */
  private long totalsEnd;

  /** The number of leading {@code blockStates} that are still totals. */
  private int totalCount;

  /** The first of {@code blockStates} that lies after the frame's start. */
  private int nextBlockState;

  /** Entry {@code i} is the state from row {@code rowStatesEnd - 1 - i} to the split. */
  private final FlatVector[] rowStates;

  private long rowStatesEnd;
  private final FlatVector[] pendingFronts;
  private final FlatVector[] pendingBacks;

  /** The merger's group for each row of the pending states. */
  private final int[] stateGroups = new int[MERGE_ROW_COUNT];

  private int pendingCount;

  private record BlockState(long startRow, FlatVector[] state) {}

  SlidingAggregate(
      WindowAggregate aggregate, FrameFinder frames, WindowBuffer buffer, QueryContext query) {
    this.stateTypes = aggregate.stateTypes();
    this.frames = frames;
    this.buffer = buffer;
    this.cursor = buffer.createCursor();
    this.memory = buffer.createFunctionAccount();
    memory.reserve(FIXED_BYTES);
    this.arena = new StateArena(memory, query.getMemory().getPool().getPagePool());
    this.back = new RangeAggregator(aggregate, buffer, query);
    this.front = new RangeAggregator(aggregate, buffer, query);
    this.merger = new RangeAggregator(aggregate, buffer, query);
    this.rowStates = createStates();
    this.pendingFronts = createStates();
    this.pendingBacks = createStates();
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    while (target.needsResult(block)) {
      int count = mergeFrames(block, target.getEndOffset());
      if (count == 0) {
        return false;
      }
      merger.getAggregator().appendResults(0, count, target.getValues());
    }
    return true;
  }

  /**
   * Replaces {@code states} with those of the frames of one or more rows from {@code startOffset};
   * false means: suspend.
   */
  boolean computeStates(WindowBlock block, int startOffset, FlatVector[] states) {
    int count = mergeFrames(block, startOffset);
    if (count > 0) {
      clearStates(states);
      merger.getAggregator().appendStates(0, count, states);
    }
    return count > 0;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    return Math.min(frames.getFirstNeededRow(), frames.getStart());
  }

  @Override
  public void close() {
    back.close();
    front.close();
    merger.close();
    memory.releaseAll();
  }

  /**
   * Makes the frames of some rows from {@code startOffset} the merger's groups, and returns their
   * count; 0 means: suspend.
   */
  private int mergeFrames(WindowBlock block, int startOffset) {
    int maxCount = Math.min(MERGE_ROW_COUNT, block.getRowCount() - startOffset);
    while (pendingCount < maxCount
        && countStringBytes(pendingFronts) + countStringBytes(pendingBacks)
            < Batch.TARGET_BYTE_COUNT) {
      if (!buffer.chargeCost(STATE_COST)
          || !frames.findFrame(block, startOffset + pendingCount)
          || !addFrame(block)) {
        return 0;
      }
    }
    return mergePendingGroups(block);
  }

  /** Makes the current frame the next group of the merger; false means: suspend. */
  private boolean addFrame(WindowBlock block) {
    if (pendingCount == 0) {
      merger.resetGroups(Math.min(MERGE_ROW_COUNT, block.getRowCount()), 0);
    }
    long start = frames.getStart();
    long end = frames.getEnd();
    if (end - start <= MAX_DIRECT_ROW_COUNT
        && start >= block.startRow
        && end <= block.endRow
        && block.getByteCount()
            <= (MAX_DIRECT_ROW_BYTES - merger.getAggregator().measureConstants())
                * block.getRowCount()) {
      merger.listRows(block, start, end, pendingCount);
    } else if (!addPendingStates()) {
      return false;
    }
    pendingCount++;
    return true;
  }

  /** Appends the front and back states of the current frame; false means: suspend. */
  private boolean addPendingStates() {
    long start = frames.getStart();
    if (start > back.getStart()) {
      moveSplit(start);
    }
    if (!back.extendRange(frames.getEnd())) {
      return false;
    }
    if (start == back.getStart()) {
      for (FlatVector column : pendingFronts) {
        column.appendNull();
      }
    } else if (prepareFront(start)) {
      for (int index = 0; index < rowStates.length; index++) {
        pendingFronts[index].appendRow(rowStates[index], (int) (rowStatesEnd - 1 - start));
      }
    } else {
      return false;
    }
    stateGroups[pendingBacks[0].getRowCount()] = pendingCount;
    appendState(back, pendingBacks);
    return true;
  }

  /** Appends the state of {@code range}, and charges its size to the step. */
  private void appendState(RangeAggregator range, FlatVector[] states) {
    long previousBytes = countStringBytes(states);
    range.getAggregator().appendStates(0, 1, states);
    buffer.chargeCost((int) ((countStringBytes(states) - previousBytes) / STATE_BYTES_PER_COST));
  }

  private void moveSplit(long start) {
    back.resetGroups(1, frames.getEnd());
    blockStates.clear();
    memory.release(blockStateBytes);
    blockStateBytes = 0;
    totalsEnd = start;
    totalCount = 0;
    nextBlockState = 0;
    rowStatesEnd = start;
  }

  /** Makes {@code rowStates} include row {@code start}; false means: suspend. */
  private boolean prepareFront(long start) {
    if (start >= rowStatesEnd && !startFrontBlock(start)) {
      return false;
    }
    for (long row = rowStatesEnd - 1 - rowStates[0].getRowCount(); row >= start; row--) {
      WindowBlock block = cursor.moveTo(row);
      if (block == null) {
        return false;
      }
      front.addRows(block, row, 1);
      appendState(front, rowStates);
      if (!buffer.chargeCost(STATE_COST) && row > start) {
        return false;
      }
    }
    return true;
  }

  /** Empties {@code rowStates} for the block of {@code start}, and gives the front what follows. */
  private boolean startFrontBlock(long start) {
    WindowBlock block = cursor.moveTo(start);
    if (block == null) {
      return false;
    }
    long end = Math.min(block.endRow, back.getStart());
    totalsEnd = Math.max(totalsEnd, end);
    if (!computeBlockStates()) {
      return false;
    }
    while (nextBlockState < blockStates.size()
        && blockStates.get(nextBlockState).startRow() < end) {
      nextBlockState++;
    }
    resetFront(nextBlockState);
    clearStates(rowStates);
    rowStatesEnd = end;
    return true;
  }

  private boolean computeBlockStates() {
    while (totalsEnd < back.getStart()) {
      WindowBlock block = front.moveTo(totalsEnd);
      if (block == null) {
        return false;
      }
      front.resetGroups(1, totalsEnd);
      long end = Math.min(block.endRow, back.getStart());
      // One block is added at once.
      front.extendRange(end);
      FlatVector[] state =
          stateTypes.stream().map(DataType::createVector).toArray(FlatVector[]::new);
      reserveBlockState(getRetainedBytes(state));
      storeFrontState(state);
      blockStates.add(new BlockState(totalsEnd, state));
      totalCount = blockStates.size();
      totalsEnd = end;
      if (!buffer.chargeCost(STATE_COST)) {
        return false;
      }
    }
    while (totalCount > 0) {
      resetFront(totalCount--);
      FlatVector[] state = blockStates.get(totalCount).state();
      front.mergeState(state);
      storeFrontState(state);
      if (!buffer.chargeCost(4 * STATE_COST)) {
        return false;
      }
    }
    return true;
  }

  private void storeFrontState(FlatVector[] state) {
    long previousBytes = getRetainedBytes(state);
    clearStates(state);
    front.getAggregator().appendStates(0, 1, state);
    reserveBlockState(getRetainedBytes(state) - previousBytes);
  }

  private void reserveBlockState(long byteCount) {
    memory.reserve(byteCount);
    blockStateBytes += byteCount;
  }

  /** Makes the front equal to element {@code index} of {@code blockStates}, if that exists. */
  private void resetFront(int index) {
    front.resetGroups(1, 0);
    if (index < blockStates.size()) {
      front.mergeState(blockStates.get(index).state());
    }
  }

  private int mergePendingGroups(WindowBlock block) {
    merger.flushListedRows(block);
    int stateCount = pendingBacks[0].getRowCount();
    if (stateCount > 0) {
      groups.setGroupIds(stateGroups, stateCount);
      merger.getAggregator().mergeStates(pendingFronts, groups);
      merger.getAggregator().mergeStates(pendingBacks, groups);
    }
    clearStates(pendingFronts);
    clearStates(pendingBacks);
    int groupCount = pendingCount;
    pendingCount = 0;
    return groupCount;
  }

  FlatVector[] createStates() {
    return stateTypes.stream().map(arena::createVector).toArray(FlatVector[]::new);
  }

  static void clearStates(FlatVector[] states) {
    for (FlatVector column : states) {
      column.clear();
    }
  }

  private static long countStringBytes(FlatVector[] states) {
    long byteCount = 0;
    for (FlatVector column : states) {
      byteCount += column instanceof BytesVector strings ? strings.getDataLength() : 0;
    }
    return byteCount;
  }

  private static long getRetainedBytes(FlatVector[] states) {
    long byteCount = 0;
    for (FlatVector column : states) {
      byteCount += column.getRetainedBytes();
    }
    return byteCount;
  }
}
