package io.sluice.execution.window;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.VectorRows;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.UsedPaths;
import io.sluice.function.kernel.Vectors;

/**
 * The running sums and counts of one block, whose differences are those of the frames that end in
 * it.
 */
final class PrefixSums {
  /** A block's sum of such values, and one more such sum, fit in 64 bits. */
  private static final int MAX_VALUE_BITS = 50;

  private static final int MAX_CARRIED_BITS = 61;
  private static final int MIN_ROW_COUNT = 64;

  private final IncrementalSum state;
  private final UsedPaths usedPaths = new UsedPaths();
  private long[] sums = {};
  private int[] counts = {};
  private long[] frameSums = {};
  private long[] frameCounts = {};
  private long loadedStartRow = -1;
  private boolean hasSmallValues;

  PrefixSums(IncrementalSum state) {
    this.state = state;
  }

  /** Returns whether the sums of {@code block} and that of the state are small enough. */
  boolean tryLoadBlock(WindowBlock block, Argument value) {
    if (loadedStartRow != block.startRow) {
      loadedStartRow = block.startRow;
      hasSmallValues =
          block.getRowCount() >= MIN_ROW_COUNT
              && value.findColumn(block) instanceof ColumnVector column
              && trySumRows(column);
    }
    MutableInt128 sum = state.getSum();
    return hasSmallValues
        && state.hasNarrowSum()
        && (sum.getLow() ^ sum.getHigh()) >>> MAX_CARRIED_BITS == 0;
  }

  /**
   * Appends the results from {@code startOffset} on, while their frames are known and end in {@code
   * block}, and returns the next offset. Before and after, the state has the frame of the preceding
   * row, which ends in the block.
   */
  int appendResults(WindowBlock block, FrameFinder frames, int startOffset, FlatVector results) {
    usedPaths.recordUse(FastPath.WINDOW_PREFIX_SUMS);
    long carriedSum = state.getSum().getLow() - sums[block.getOffset(frames.getEnd())];
    long carriedCount = state.getCount() - counts[block.getOffset(frames.getEnd())];
    long[] starts = frames.getStarts();
    long[] ends = frames.getEnds();
    int endOffset = block.getOffset(Math.min(block.endRow, frames.getKnownEndRow()));
    int offset = startOffset;
    for (; offset < endOffset; offset++) {
      long start = starts[offset] - block.startRow;
      long end = Math.max(start, ends[offset] - block.startRow);
      if (end > block.getRowCount() || (start < 0 && starts[offset] != frames.getStart())) {
        break;
      }
      frameSums[offset] = sums[(int) end] + (start < 0 ? carriedSum : -sums[(int) start]);
      frameCounts[offset] = counts[(int) end] + (start < 0 ? carriedCount : -counts[(int) start]);
    }
    state.appendResults(frameSums, frameCounts, startOffset, offset, results);
    return offset;
  }

  private boolean trySumRows(ColumnVector column) {
    int rowCount = column.getRowCount();
    if (sums.length <= rowCount) {
      sums = new long[rowCount + 1];
      counts = new int[rowCount + 1];
      frameSums = new long[rowCount];
      frameCounts = new long[rowCount];
    }
    FlatVector values = VectorRows.getValues(column);
    int[] indexes = VectorRows.getIndexes(column);
    for (int row = 0, count = 0; row < rowCount; row++) {
      count += values.isNull(indexes[row]) ? 0 : 1;
      counts[row + 1] = count;
    }
    if (state.onlyCounts()) {
      return true;
    }
    long[] lowWords = Vectors.getLowWords(values);
    long[] highWords = values instanceof Int128Vector wide ? wide.getHighWords() : null;
    long excessBits = 0;
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      long mask = counts[row] - (long) counts[row + 1];
      long word = lowWords[indexes[row]] & mask;
      excessBits |= (word ^ (word >> 63)) >>> MAX_VALUE_BITS;
      excessBits |= highWords == null ? 0 : (highWords[indexes[row]] & mask) ^ (word >> 63);
      sum += word;
      sums[row + 1] = sum;
    }
    return excessBits == 0;
  }
}
