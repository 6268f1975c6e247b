package io.sluice.storage.segment;

import static io.sluice.storage.segment.EncodedColumn.BLOCK_ROW_COUNT;

import io.sluice.columnar.PackedKernels;
import io.sluice.columnar.PackedRows;
import java.nio.ByteBuffer;

/**
 * The codes of a {@link PackedColumn} with the sum of each full block, so that a sum over such a
 * block does not read it. The word of a block of doubles has the sum of its codes in the low half
 * and that of its residuals in the high half, or is {@link PackedRows#NO_SUM} if they do not fit.
 */
final class SummedCodes implements PackedRows.CodeSource {
  private final CodeArray codes;
  private final long[] blockSums;
  private final boolean isFloatingPoint;

  SummedCodes(CodeArray codes, long[] blockSums, boolean isFloatingPoint) {
    this.codes = codes;
    this.blockSums = blockSums;
    this.isFloatingPoint = isFloatingPoint;
  }

  /** Returns the word of each full block among the first {@code rowCount} of {@code codes}. */
  static long[] sumBlocks(
      int[] codes, int rowCount, long base, long step, boolean isFloatingPoint) {
    long[] sums = new long[rowCount / BLOCK_ROW_COUNT];
    for (int block = 0; block < sums.length; block++) {
      int start = block * BLOCK_ROW_COUNT;
      long codeSum = 0;
      for (int row = start; row < start + BLOCK_ROW_COUNT; row++) {
        codeSum += codes[row];
      }
      long residualSum =
          isFloatingPoint
              ? PackedKernels.trySumResiduals(codes, start, start + BLOCK_ROW_COUNT, base, step)
              : 0;
      boolean fits =
          !isFloatingPoint || (codeSum >>> Integer.SIZE == 0 && residualSum == (int) residualSum);
      sums[block] = fits ? (residualSum << Integer.SIZE) | codeSum : PackedRows.NO_SUM;
    }
    return sums;
  }

  static long[] decodeSums(ByteBuffer input) {
    long[] sums = new long[input.getInt()];
    input.asLongBuffer().get(sums);
    input.position(input.position() + Long.BYTES * sums.length);
    return sums;
  }

  void encodeSums(ByteBuffer output) {
    output.putInt(blockSums.length).asLongBuffer().put(blockSums);
    output.position(output.position() + Long.BYTES * blockSums.length);
  }

  long getSumBytes() {
    return (long) Long.BYTES * blockSums.length;
  }

  @Override
  public int getCode(int row) {
    return codes.getCode(row);
  }

  @Override
  public void readCodes(int firstRow, int count, int[] target) {
    codes.readCodes(firstRow, count, target);
  }

  @Override
  public long sumCodes(int startRow, int endRow) {
    long word = findWord(startRow, endRow);
    if (word == PackedRows.NO_SUM) {
      return codes.sumCodes(startRow, endRow);
    }
    return isFloatingPoint ? Integer.toUnsignedLong((int) word) : word;
  }

  @Override
  public long findResidualSum(int startRow, int endRow) {
    long word = findWord(startRow, endRow);
    return word == PackedRows.NO_SUM ? word : word >> Integer.SIZE;
  }

  private long findWord(int startRow, int endRow) {
    int block = startRow / BLOCK_ROW_COUNT;
    boolean isBlock = startRow % BLOCK_ROW_COUNT == 0 && endRow - startRow == BLOCK_ROW_COUNT;
    return isBlock && block < blockSums.length ? blockSums[block] : PackedRows.NO_SUM;
  }
}
