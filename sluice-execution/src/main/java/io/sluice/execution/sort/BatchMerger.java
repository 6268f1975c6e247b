package io.sluice.execution.sort;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorStatus;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted streams of batches by key prefixes. It follows the {@link Operator} protocol with
 * one input for each stream, except that a batch must stay valid until its own input is requested
 * again. The caller reserves {@link #getRetainedBytes}.
 */
public final class BatchMerger implements Operator {
  private static final int NO_INPUT = -1;

  /** The id of a row is its input, followed by this many bits of its index in the batch. */
  private static final int ROW_BITS =
      Integer.SIZE - Integer.numberOfLeadingZeros(Batch.MAX_ROW_COUNT - 1);

  private static final int ROW_MASK = (1 << ROW_BITS) - 1;

  private static final int[] NO_INTS = {};

  private final SortOrder order;
  private final Input[] inputs;

  private final SegmentMerger segments;
  private int finishedCount;
  private int requestedInput;

  private int[] mergedIds = NO_INTS;
  private @Nullable Batch mergedBatch;
  private @Nullable Batch output;

  /** The current batch of one stream. */
  private static final class Input {
    private static final long[] NO_PREFIXES = {};

    final Batch batch;
    final @Nullable FlatVector[] decodedColumns;
    long[] prefixes = NO_PREFIXES;
    long[] suffixes = NO_PREFIXES;

    /** How many rows of this batch's mean size make an output batch. */
    int maxOutputRowCount = Batch.MAX_ROW_COUNT;

    int row;
    boolean isFinished;

    Input(int columnCount) {
      batch = new Batch(columnCount);
      decodedColumns = new FlatVector[columnCount];
    }

    int getRemainingRowCount() {
      return batch.getRowCount() - row;
    }
  }

  public BatchMerger(SortOrder order, int inputCount) {
    this.order = order;
    this.inputs = new Input[inputCount];
    this.segments = new SegmentMerger(inputCount, this::compareRows);
    Arrays.setAll(inputs, _ -> new Input(order.getTypes().size()));
  }

  @Override
  public OperatorStatus advance() {
    if (finishedCount == inputs.length) {
      return OperatorStatus.FINISHED;
    }
    if (requestedInput != NO_INPUT) {
      return OperatorStatus.NEEDS_INPUT;
    }
    output = mergeBatch();
    requestedInput = findEmptyInput(0);
    return OperatorStatus.HAS_OUTPUT;
  }

  @Override
  public int getRequestedInput() {
    return requestedInput;
  }

  @Override
  public void addInput(Batch batch) {
    Input input = inputs[requestedInput];
    int rowCount = batch.getRowCount();
    long usedBytes = 1;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      FlatVector column = flattenColumn(input, batch, index);
      input.batch.setColumn(index, column);
      usedBytes += column.getUsedBytes();
    }
    input.batch.setRowCount(rowCount);
    input.maxOutputRowCount =
        Math.clamp((long) Batch.TARGET_BYTE_COUNT * rowCount / usedBytes, 1, Batch.MAX_ROW_COUNT);
    if (input.prefixes.length < rowCount) {
      input.prefixes = new long[rowCount];
      input.suffixes = new long[rowCount];
    }
    order.computePrefixes(input.batch, input.prefixes);
    order.computeSuffixes(input.batch, input.prefixes, input.suffixes);
    input.row = 0;
    requestedInput = findEmptyInput(requestedInput);
  }

  @Override
  public void finishInput() {
    inputs[requestedInput] = new Input(0);
    finishedCount++;
    inputs[requestedInput].isFinished = true;
    requestedInput = findEmptyInput(requestedInput);
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  /** Returns the bytes of the merger's own buffers, which exclude the input batches. */
  public long getRetainedBytes() {
    long byteCount = (long) Integer.BYTES * mergedIds.length + segments.getRetainedBytes();
    for (Input input : inputs) {
      byteCount += 2L * Long.BYTES * input.prefixes.length;
      for (FlatVector column : input.decodedColumns) {
        byteCount += column == null ? 0 : column.getRetainedBytes();
      }
    }
    return mergedBatch == null ? byteCount : byteCount + mergedBatch.getRetainedBytes();
  }

  private static FlatVector flattenColumn(Input input, Batch batch, int index) {
    if (batch.getColumn(index) instanceof FlatVector flat) {
      return flat;
    }
    FlatVector buffer = input.decodedColumns[index];
    if (buffer == null) {
      buffer = batch.getColumn(index).getLayout().createVector();
      input.decodedColumns[index] = buffer;
    }
    return batch.getColumn(index).flattenInto(buffer);
  }

  private int findEmptyInput(int startIndex) {
    for (int index = startIndex; index < inputs.length; index++) {
      if (!inputs[index].isFinished && inputs[index].getRemainingRowCount() == 0) {
        return index;
      }
    }
    return NO_INPUT;
  }

  private Batch mergeBatch() {
    int activeCount = inputs.length - finishedCount;
    for (Input input : inputs) {
      if (activeCount == 1 && !input.isFinished && input.row == 0) {
        input.row = input.batch.getRowCount();
        return input.batch;
      }
    }
    int maxOutputRowCount = Batch.MAX_ROW_COUNT;
    for (Input input : inputs) {
      maxOutputRowCount = Math.min(maxOutputRowCount, input.maxOutputRowCount);
    }
    int count = 0;
    do {
      addSegments(findLimitRow(Math.max(1, (maxOutputRowCount - count) / activeCount)));
      int endCount = count + segments.getRowCount();
      if (mergedIds.length < endCount) {
        mergedIds = Arrays.copyOf(mergedIds, Math.min(2 * endCount, Batch.MAX_ROW_COUNT));
      }
      segments.drainIds(mergedIds, count);
      count = endCount;
    } while (2 * count < maxOutputRowCount && findEmptyInput(0) == NO_INPUT);
    return gatherRows(count);
  }

  /** Returns the least of the rows that end the next {@code rowCount} rows of each input. */
  private int findLimitRow(int rowCount) {
    int limitId = -1;
    for (int index = 0; index < inputs.length; index++) {
      Input input = inputs[index];
      if (!input.isFinished) {
        int id =
            (index << ROW_BITS) + input.row + Math.min(rowCount, input.getRemainingRowCount()) - 1;
        limitId = limitId < 0 || compareRows(id, limitId) < 0 ? id : limitId;
      }
    }
    return limitId;
  }

  /** Moves the row {@code limitId} and the rows that precede it to {@link #segments}. */
  private void addSegments(int limitId) {
    for (int index = 0; index < inputs.length; index++) {
      Input input = inputs[index];
      int endRow =
          index == limitId >>> ROW_BITS ? (limitId & ROW_MASK) + 1 : findEndRow(index, limitId);
      if (endRow > input.row) {
        segments.addSegment(input.prefixes, input.suffixes, input.row, endRow, index << ROW_BITS);
        input.row = endRow;
      }
    }
  }

  private int findEndRow(int inputIndex, int limitId) {
    int low = inputs[inputIndex].row;
    int high = inputs[inputIndex].batch.getRowCount();
    for (int row = low; low < high; row = (low + high) >>> 1) {
      if (compareRows((inputIndex << ROW_BITS) + row, limitId) < 0) {
        low = row + 1;
      } else {
        high = row;
      }
    }
    return low;
  }

  private int compareRows(int leftId, int rightId) {
    Input left = inputs[leftId >>> ROW_BITS];
    Input right = inputs[rightId >>> ROW_BITS];
    int leftRow = leftId & ROW_MASK;
    int rightRow = rightId & ROW_MASK;
    int result = Long.compare(left.prefixes[leftRow], right.prefixes[rightRow]);
    if (result == 0) {
      result = Long.compare(left.suffixes[leftRow], right.suffixes[rightRow]);
    }
    return result != 0 ? result : order.compareRows(left.batch, leftRow, right.batch, rightRow);
  }

  private Batch gatherRows(int count) {
    if (mergedBatch == null) {
      mergedBatch = new BatchBuilder(order.getTypes()).viewBatch();
    }
    for (int index = 0; index < mergedBatch.getColumnCount(); index++) {
      gatherColumn(index, count, (FlatVector) mergedBatch.getColumn(index));
    }
    mergedBatch.setRowCount(count);
    return mergedBatch;
  }

  private void gatherIntegers(int columnIndex, int count, Int64Vector target) {
    long[][] sources = new long[inputs.length][];
    boolean[][] sourceNulls = new boolean[inputs.length][];
    boolean mayHaveNulls = false;
    for (int index = 0; index < inputs.length; index++) {
      Batch batch = inputs[index].batch;
      if (batch.getColumnCount() > 0
          && batch.getColumn(columnIndex) instanceof Int64Vector source) {
        sources[index] = source.getValues();
        sourceNulls[index] = source.mayHaveNulls() ? source.getNulls() : null;
        mayHaveNulls |= source.mayHaveNulls();
      }
    }
    long[] values = target.resetRows(count);
    for (int index = 0; index < count; index++) {
      values[index] = sources[mergedIds[index] >>> ROW_BITS][mergedIds[index] & ROW_MASK];
    }
    if (mayHaveNulls) {
      boolean[] nulls = target.getWritableNulls();
      for (int index = 0; index < count; index++) {
        boolean[] flags = sourceNulls[mergedIds[index] >>> ROW_BITS];
        nulls[index] = flags != null && flags[mergedIds[index] & ROW_MASK];
      }
    }
  }

  private void gatherColumn(int columnIndex, int count, FlatVector target) {
    if (target instanceof Int64Vector longs) {
      gatherIntegers(columnIndex, count, longs);
      return;
    }
    target.clear();
    for (int index = 0; index < count; index++) {
      int id = mergedIds[index];
      FlatVector source = (FlatVector) inputs[id >>> ROW_BITS].batch.getColumn(columnIndex);
      int row = id & ROW_MASK;
      if (source instanceof BytesVector strings && !strings.isNull(row)) {
        ((BytesVector) target)
            .appendBytes(strings.getData(), strings.getOffset(row), strings.getLength(row));
      } else if (source instanceof Int128Vector words && !words.isNull(row)) {
        ((Int128Vector) target).appendWords(words.getHighWords()[row], words.getLowWords()[row]);
      } else {
        target.appendRow(source, row);
      }
    }
  }
}
