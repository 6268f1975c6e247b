package io.sluice.execution.window;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import io.sluice.execution.window.WindowBlock.Position;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Reads the values of {@code lag}, {@code lead} or {@code nth_value} for the next blocks in the
 * order of their source rows. If the offset differs by row, a spilled block is then loaded once for
 * many rows, not once for each.
 */
final class OffsetPrefetch {
  private static final int MAX_TARGET_BYTES = 64 << 20;

  /** A pass aims at this fraction of the peak memory of the query, which has had to spill. */
  private static final int PEAK_MEMORY_DIVISOR = 16;

  /** A {@link Request} in its queue, and its value index. */
  private static final int REQUEST_BYTES = 48;

  /** Queuing a request or serving it, in the units of {@link WindowBuffer#chargeCost}. */
  private static final int REQUEST_COST = 10;

  private static final int NO_VALUE = -1;

  /**
   * Returns the source of the row at {@code offset}, which precedes its partition if there is none.
   */
  @FunctionalInterface
  interface SourceFinder {
    long findSourceRow(WindowBlock block, int offset);
  }

  private record Request(long sourceRow, long partitionStart, int index) {}

  private final Argument value;
  private final SourceFinder sourceFinder;
  private final WindowBuffer buffer;
  private final WindowBuffer.Cursor cursor;
  private final MemoryAccount memory;
  private final StateArena arena;
  private final FlatVector values;

  /** The memory that one pass aims at. It stops reading values at twice as much. */
  private final long targetBytes;

  private final PriorityQueue<Request> requests =
      new PriorityQueue<>(Comparator.comparingLong(Request::sourceRow));

  /**
   * For each row from {@code startRow} to {@code endRow}, its index in {@code values}, or NO_VALUE.
   */
  private int[] valueIndexes = {};

  private long startRow;
  private long endRow;

  /** The pass ends with the first block that reaches this row. */
  private long minEndRow;

  private boolean isCollecting;

  OffsetPrefetch(
      Argument value,
      DataType type,
      SourceFinder sourceFinder,
      WindowBuffer buffer,
      QueryContext query) {
    this.value = value;
    this.sourceFinder = sourceFinder;
    this.buffer = buffer;
    this.cursor = buffer.createCursor();
    this.memory = query.getMemory().createAccount();
    this.arena = new StateArena(memory, query.getMemory().getPool().getPagePool());
    this.targetBytes =
        Math.clamp(
            query.getMemory().getPeakBytes() / PEAK_MEMORY_DIVISOR,
            Batch.TARGET_BYTE_COUNT,
            MAX_TARGET_BYTES);
    this.values = arena.createVector(type);
  }

  /**
   * Starts a pass at {@code row}, unless the last one covers it. Passes end with a block, so the
   * results that refer to the last one's values have been emitted by then.
   */
  boolean tryStartPass(long row) {
    if (row < endRow) {
      return false;
    }
    int valueCount = values.getRowCount();
    // The first pass measures the values of one block. Later ones grow gradually.
    long fittingRowCount =
        targetBytes / (REQUEST_BYTES + values.getUsedBytes() / Math.max(1, valueCount));
    minEndRow = row + Math.max(1, Math.min(2 * (endRow - startRow), fittingRowCount));
    startRow = row;
    endRow = row;
    values.clear();
    isCollecting = true;
    return true;
  }

  /** Continues the pass, if one is in progress. Returns false if the caller must suspend. */
  boolean completePass() {
    return (!isCollecting || collectRequests()) && readValues();
  }

  /** Appends the result for {@code row}, if the completed pass has read it. */
  boolean tryAppendValue(long row, WindowResults target) {
    int index = row < endRow ? valueIndexes[(int) (row - startRow)] : NO_VALUE;
    if (index != NO_VALUE) {
      target.appendRow(values, index);
    }
    return index != NO_VALUE;
  }

  void close() {
    arena.releaseAll();
    memory.releaseAll();
  }

  private boolean collectRequests() {
    while (!buffer.isBeyondEnd(endRow) && endRow < minEndRow) {
      WindowBlock block = buffer.chargeCost(REQUEST_COST) ? cursor.moveTo(endRow) : null;
      if (block == null) {
        return false;
      }
      int previousCount = requests.size();
      for (; endRow < block.endRow; endRow++) {
        int offset = block.getOffset(endRow);
        long sourceRow = sourceFinder.findSourceRow(block, offset);
        long partitionStart = block.getPosition(Position.PARTITION_START, offset);
        if (sourceRow >= partitionStart) {
          requests.add(new Request(sourceRow, partitionStart, (int) (endRow - startRow)));
        }
      }
      memory.reserve((long) REQUEST_BYTES * (requests.size() - previousCount));
      buffer.chargeCost(REQUEST_COST * block.getRowCount());
    }
    valueIndexes = arena.ensureBuffer(valueIndexes, (int) (endRow - startRow));
    Arrays.fill(valueIndexes, NO_VALUE);
    isCollecting = false;
    return true;
  }

  private boolean readValues() {
    for (Request request = requests.peek(); request != null; request = requests.peek()) {
      if (!buffer.chargeCost(REQUEST_COST)) {
        return false;
      }
      if (!buffer.isBeyondEnd(request.sourceRow()) && values.getUsedBytes() < 2 * targetBytes) {
        WindowBlock source = cursor.moveTo(request.sourceRow());
        if (source == null) {
          return false;
        }
        int offset = source.getOffset(request.sourceRow());
        if (source.getPosition(Position.PARTITION_START, offset) == request.partitionStart()) {
          valueIndexes[request.index()] = values.getRowCount();
          values.appendRow(value.getValues(source), value.getIndex(source, offset));
        }
      }
      requests.remove();
      memory.release(REQUEST_BYTES);
    }
    return true;
  }
}
