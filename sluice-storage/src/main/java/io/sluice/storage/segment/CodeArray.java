package io.sluice.storage.segment;

import static io.sluice.storage.segment.ColumnBody.getBlock;
import static io.sluice.storage.segment.ColumnBody.getBlockEnd;
import static io.sluice.storage.segment.EncodedColumn.BLOCK_ROW_COUNT;
import static io.sluice.storage.segment.IntBlock.getRowInBlock;

import io.sluice.columnar.PackedRows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Function;

/** Non-negative ints as a body of {@link IntBlock}s, with the bounds of each block. */
final class CodeArray implements PackedRows.CodeSource {
  private final int maxCode;

  /** The minimum and maximum of each block, interleaved. */
  private final int[] blockBounds;

  private final ColumnBody body;

  /** Encodes the first {@code count} of {@code codes}, none of which exceeds {@code maxCode}. */
  CodeArray(int[] codes, int count, int maxCode) {
    IntBlockWriter[] writers = new IntBlockWriter[ColumnBody.countBlocks(count)];
    int[] blockOffsets = new int[writers.length + 1];
    this.maxCode = maxCode;
    this.blockBounds = new int[2 * writers.length];
    for (int block = 0; block < writers.length; block++) {
      int start = block * BLOCK_ROW_COUNT;
      writers[block] = IntBlockWriter.chooseEncoding(codes, start, getBlockEnd(start, count));
      blockBounds[2 * block] = writers[block].min();
      blockBounds[2 * block + 1] = writers[block].max();
      blockOffsets[block + 1] = Math.addExact(blockOffsets[block], writers[block].countBytes());
    }
    byte[] bytes = new byte[blockOffsets[writers.length] + BitPacking.PADDING_BYTES];
    int[] scratch = new int[Math.min(count, BLOCK_ROW_COUNT)];
    for (int block = 0; block < writers.length; block++) {
      writers[block].writeBlock(
          codes, block * BLOCK_ROW_COUNT, scratch, bytes, blockOffsets[block]);
    }
    this.body = new ColumnBody(blockOffsets, bytes);
  }

  private CodeArray(int maxCode, int[] blockBounds, ColumnBody body) {
    this.maxCode = maxCode;
    this.blockBounds = blockBounds;
    this.body = body;
  }

  static CodeArray createZeros(int count) {
    int blockCount = ColumnBody.countBlocks(count);
    int[] blockOffsets = new int[blockCount + 1];
    Arrays.setAll(blockOffsets, block -> block * IntBlock.HEADER_BYTES);
    byte[] bytes = new byte[blockOffsets[blockCount] + BitPacking.PADDING_BYTES];
    return new CodeArray(0, new int[2 * blockCount], new ColumnBody(blockOffsets, bytes));
  }

  /** Reads what {@link #encodeHead} has written, and returns a factory that takes the body. */
  static Function<ColumnBody, CodeArray> decodeHead(ByteBuffer input, int rowCount) {
    int maxCode = input.getInt();
    int[] blockBounds = SegmentCodec.decodeInts(input, 2 * ColumnBody.countBlocks(rowCount));
    return body -> new CodeArray(maxCode, blockBounds, body);
  }

  /**
   * Replaces each of the first {@code count} of {@code codes} with its element of {@code table}.
   */
  static void translateCodes(int[] codes, int count, int[] table) {
    for (int row = 0; row < count; row++) {
      codes[row] = table[codes[row]];
    }
  }

  void encodeHead(ByteBuffer output) {
    SegmentCodec.encodeInts(blockBounds, output.putInt(maxCode));
  }

  ColumnBody getBody() {
    return body;
  }

  int getMaxCode() {
    return maxCode;
  }

  @Override
  public int getCode(int row) {
    return IntBlock.getValue(body.getBytes(), body.locateBlock(row), getRowInBlock(row));
  }

  /** Returns a lower bound of the codes of the rows from {@code firstRow} to {@code lastRow}. */
  int getMinCode(int firstRow, int lastRow) {
    int min = Integer.MAX_VALUE;
    for (int block = getBlock(firstRow); block <= getBlock(lastRow); block++) {
      min = Math.min(min, blockBounds[2 * block]);
    }
    return min;
  }

  /** Returns an upper bound of the codes of the rows from {@code firstRow} to {@code lastRow}. */
  int getMaxCode(int firstRow, int lastRow) {
    int max = 0;
    for (int block = getBlock(firstRow); block <= getBlock(lastRow); block++) {
      max = Math.max(max, blockBounds[2 * block + 1]);
    }
    return max;
  }

  /** Writes {@code offset + code} for the selected rows to the start of {@code target}. */
  void readCodes(RowSelection selection, int offset, int[] target) {
    for (int index = 0; index < selection.getRowCount(); ) {
      int block = body.locateBlock(selection.getRow(index));
      index = IntBlock.readSelection(body.getBytes(), block, selection, index, offset, target);
    }
  }

  @Override
  public void readCodes(int firstRow, int count, int[] target) {
    readRange(firstRow, count, 0, target, 0, true);
  }

  @Override
  public long sumCodes(int startRow, int endRow) {
    long sum = 0;
    for (int row = startRow, end; row < endRow; row = end) {
      end = getBlockEnd(row, endRow);
      int first = getRowInBlock(row);
      sum += IntBlock.sumValues(body.getBytes(), body.locateBlock(row), first, first + end - row);
    }
    return sum;
  }

  /** Returns the codes of all {@code rowCount} rows in a new array. */
  int[] copyCodes(int rowCount) {
    int[] codes = new int[rowCount];
    copyCodes(rowCount, 0, codes, 0);
    return codes;
  }

  /** Writes {@code offset + code} for all {@code rowCount} rows, from {@code target[start]} on. */
  void copyCodes(int rowCount, int offset, int[] target, int start) {
    readRange(0, rowCount, offset, target, start, false);
  }

  long getRetainedBytes() {
    return body.getRetainedBytes() + (long) Integer.BYTES * blockBounds.length;
  }

  private void readRange(
      int firstRow, int count, int offset, int[] target, int start, boolean isVectorized) {
    for (int row = firstRow, end; row < firstRow + count; row = end) {
      end = getBlockEnd(row, firstRow + count);
      int first = getRowInBlock(row);
      int shift = start + row - firstRow - first;
      IntBlock.readValues(
          body.getBytes(),
          body.locateBlock(row),
          first,
          first + end - row,
          offset,
          target,
          shift,
          isVectorized);
    }
  }
}
