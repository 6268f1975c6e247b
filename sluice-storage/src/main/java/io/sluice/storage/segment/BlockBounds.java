package io.sluice.storage.segment;

import static io.sluice.storage.segment.ColumnBody.getBlock;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The signed minimum and maximum of the 64-bit words in each block of rows. */
final class BlockBounds {
  /** Minimums and maximums, interleaved. */
  private final long[] bounds;

  private BlockBounds(long[] bounds) {
    this.bounds = bounds;
  }

  /** Measures {@code rowCount} rows, the first of which is {@code words[start]}. */
  static BlockBounds measureWords(long[] words, int start, int rowCount) {
    long[] bounds = new long[2 * ColumnBody.countBlocks(rowCount)];
    for (int row = 0; row < rowCount; row += EncodedColumn.BLOCK_ROW_COUNT) {
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (int index = start + row, end = start + ColumnBody.getBlockEnd(row, rowCount);
          index < end;
          index++) {
        min = Math.min(min, words[index]);
        max = Math.max(max, words[index]);
      }
      bounds[2 * getBlock(row)] = min;
      bounds[2 * getBlock(row) + 1] = max;
    }
    return new BlockBounds(bounds);
  }

  static BlockBounds decode(ByteBuffer input, int rowCount) {
    long[] bounds = new long[2 * ColumnBody.countBlocks(rowCount)];
    Arrays.setAll(bounds, _ -> input.getLong());
    return new BlockBounds(bounds);
  }

  void encode(ByteBuffer output) {
    Arrays.stream(bounds).forEach(output::putLong);
  }

  long getMin(int firstRow, int lastRow) {
    long min = Long.MAX_VALUE;
    for (int block = getBlock(firstRow); block <= getBlock(lastRow); block++) {
      min = Math.min(min, bounds[2 * block]);
    }
    return min;
  }

  long getMax(int firstRow, int lastRow) {
    long max = Long.MIN_VALUE;
    for (int block = getBlock(firstRow); block <= getBlock(lastRow); block++) {
      max = Math.max(max, bounds[2 * block + 1]);
    }
    return max;
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * bounds.length;
  }
}
