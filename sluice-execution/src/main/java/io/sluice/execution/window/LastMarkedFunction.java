package io.sluice.execution.window;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.window.WindowBlock.Position;
import io.sluice.plan.WindowCall;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@link WindowCall#LAST_MARKED}. It keeps one value from earlier blocks, and so none of them. */
final class LastMarkedFunction implements WindowFunction {
  private static final int MAX_SHORT_STRING_BYTES = Batch.TARGET_BYTE_COUNT / Batch.MAX_ROW_COUNT;

  private final Argument value;
  private final Argument mark;

  /** The value of {@link #markedRow} if that is in an earlier block. Results may refer to it. */
  private FlatVector carried;

  private FlatVector nextCarried;
  private long markedRow = -1;
  private boolean hasNextCarried;

  LastMarkedFunction(WindowCall call, WindowBuffer buffer, QueryContext query) {
    this.value = new Argument(call.arguments().getFirst(), buffer, query);
    this.mark = new Argument(call.arguments().getLast(), buffer, query);
    this.carried = buffer.getFunctionArena().createVector(call.type());
    this.nextCarried = buffer.getFunctionArena().createVector(call.type());
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    if (hasNextCarried) {
      FlatVector previous = carried;
      carried = nextCarried;
      nextCarried = previous;
      hasNextCarried = false;
    }
    ColumnVector shortValues = findShortValues(block);
    long[] partitionStarts = block.getPositions(Position.PARTITION_START);
    for (int offset = target.getEndOffset(); target.needsResult(block); offset++) {
      markedRow = mark.getLong(block, offset) != 0 ? block.startRow + offset : markedRow;
      if (markedRow < partitionStarts[offset]) {
        target.appendNull();
      } else if (markedRow < block.startRow) {
        target.appendRow(carried, 0);
      } else if (shortValues != null) {
        appendRemainingRows(block, offset, shortValues, target);
      } else {
        value.appendValue(block, block.getOffset(markedRow), target);
      }
    }
    if (target.getEndOffset() == block.getRowCount() && markedRow >= block.startRow) {
      nextCarried.clear();
      nextCarried.appendRow(
          value.getValues(block), value.getIndex(block, block.getOffset(markedRow)));
      hasNextCarried = true;
    }
    return true;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    return block.endRow;
  }

  /** Returns the values in {@code block} if a copy of any one for each row fits in a batch. */
  private @Nullable ColumnVector findShortValues(WindowBlock block) {
    ColumnVector column = value.findColumn(block);
    int maxLength =
        column instanceof DictionaryVector codes ? codes.getDictionary().getMaxStringBytes() : 0;
    if (column instanceof BytesVector strings) {
      for (int row = 0; row < strings.getRowCount(); row++) {
        maxLength = Math.max(maxLength, strings.getLength(row));
      }
    }
    return maxLength <= MAX_SHORT_STRING_BYTES ? column : null;
  }

  /** Appends the results from {@code start} on, given that {@link #markedRow} is in the block. */
  private void appendRemainingRows(
      WindowBlock block, int start, ColumnVector column, WindowResults target) {
    long[] partitionStarts = block.getPositions(Position.PARTITION_START);
    long[] marks = ((Int64Vector) mark.getValues(block)).getValues();
    int[] markIndexes = VectorRows.getIndexes(Objects.requireNonNull(mark.findColumn(block)));
    int count = block.getRowCount() - start;
    int[] sources = target.getRowBuffer(count);
    int markedOffset = block.getOffset(markedRow);
    for (int offset = start; offset < block.getRowCount(); offset++) {
      // Masks take the place of branches, which alternating inputs would make unpredictable.
      markedOffset = Math.max(markedOffset, offset & (int) -marks[markIndexes[offset]]);
      sources[offset - start] =
          markedOffset | (int) ((block.startRow + markedOffset - partitionStarts[offset]) >> 63);
    }
    markedRow = block.startRow + markedOffset;
    target.appendRows(column, count);
  }
}
