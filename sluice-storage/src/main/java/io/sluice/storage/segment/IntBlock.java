package io.sluice.storage.segment;

/**
 * Reads the ints of up to {@link EncodedColumn#BLOCK_ROW_COUNT} rows in place, from the block that
 * {@link IntBlockWriter} has written at {@code bytes[block]}. Any row is read in constant time.
 *
 * <pre>
 * kind: 2 bits, width: 6, bitmap bytes: 9, residual bytes: 15
 * base: int
 * parameter: int
 * a {@link RankedBitmap}, unless the kind is LINEAR
 * residuals ({@link BitPacking})
 * </pre>
 */
final class IntBlock {
  /** Each row has a residual. The parameter is the slope, and 0 for a plain frame of reference. */
  static final int LINEAR = 0;

  /** Rows with a set bit have a residual. The parameter is the value of the others. */
  static final int SPARSE = 1;

  /** The last row of each run of equal values has a set bit and a residual. */
  static final int RUNS = 2;

  static final int HEADER_BYTES = 3 * Integer.BYTES;

  /**
   * Rows of a LINEAR block that are further apart on average are gathered faster than compressed.
   */
  private static final double MAX_LINEAR_ROW_DISTANCE = VectorKernels.LANES / 4.0;

  private IntBlock() {}

  static void writeHeader(
      byte[] bytes,
      int block,
      int kind,
      int width,
      int bitmapBytes,
      int residualBytes,
      int base,
      int parameter) {
    BitPacking.writeInt(
        bytes, block, kind | (width << 2) | (bitmapBytes << 8) | (residualBytes << 17));
    BitPacking.writeInt(bytes, block + Integer.BYTES, base);
    BitPacking.writeInt(bytes, block + 2 * Integer.BYTES, parameter);
  }

  /** Returns the position after the block. */
  static int locateEnd(byte[] bytes, int block) {
    return locateResiduals(bytes, block) + (BitPacking.readInt(bytes, block) >>> 17);
  }

  /** Returns whether every row has the value 0. */
  static boolean isZero(byte[] bytes, int block) {
    return (BitPacking.readLong(bytes, block) | getParameter(bytes, block)) == 0;
  }

  static int getValue(byte[] bytes, int block, int row) {
    int kind = getKind(bytes, block);
    int parameter = getParameter(bytes, block);
    if (kind == LINEAR) {
      return getStoredValue(bytes, block, row) + (int) BitPacking.computeTrend(parameter, row);
    }
    int bitmap = block + HEADER_BYTES;
    int stored = getStoredValue(bytes, block, RankedBitmap.getRank(bytes, bitmap, row));
    return kind == RUNS
        ? stored
        : parameter ^ ((parameter ^ stored) & -RankedBitmap.getBit(bytes, bitmap, row));
  }

  /**
   * Writes {@code offset + value} of each row in the non-empty {@code [start, end)} to {@code
   * target[shift + row]}.
   *
   * @param isVectorized false in loads, which run before the JIT has compiled the vector kernels.
   *     Those are very slow until then
   */
  static void readValues(
      byte[] bytes,
      int block,
      int start,
      int end,
      int offset,
      int[] target,
      int shift,
      boolean isVectorized) {
    int kind = getKind(bytes, block);
    int parameter = getParameter(bytes, block);
    int bitmap = block + HEADER_BYTES;
    int first = kind == LINEAR ? start : RankedBitmap.getRank(bytes, bitmap, start);
    int limit = kind == LINEAR ? end : RankedBitmap.getRank(bytes, bitmap, end - 1) + 1;
    int slope = kind == LINEAR ? parameter : 0;
    int residuals = locateResiduals(bytes, block);
    int width = getWidth(bytes, block);
    int base = getBase(bytes, block) + offset;
    if (isVectorized) {
      BitPacking.unpackValues(
          bytes, residuals, width, base, slope, first, limit, target, shift + start - first);
    } else {
      BitPacking.unpackScalars(
          bytes, residuals, width, base, slope, first, limit, target, shift + start - first);
    }
    if (kind != LINEAR) {
      RankedBitmap.expandValues(
          bytes,
          bitmap,
          start,
          end,
          kind == SPARSE,
          parameter + offset,
          target,
          shift,
          isVectorized);
    }
  }

  /**
   * Writes {@code offset + value} to {@code target[index]} for the selected rows of this block, the
   * first of which has index {@code start}. Returns the index after the last. May overwrite later
   * elements of {@code target}.
   */
  static int readSelection(
      byte[] bytes, int block, RowSelection selection, int start, int offset, int[] target) {
    int end = selection.findBlockEnd(start);
    if (selection.isRange()) {
      int first = getRowInBlock(selection.getRow(start));
      readValues(bytes, block, first, first + end - start, offset, target, start - first, true);
    } else if (selection.isDense()
        && (getKind(bytes, block) != LINEAR
            || selection.getRow(end - 1) - selection.getRow(start)
                < MAX_LINEAR_ROW_DISTANCE * (end - start))) {
      compressValues(bytes, block, selection, start, end, offset, target);
    } else {
      gatherValues(bytes, block, selection.getRows(), start, end, offset, target);
    }
    return end;
  }

  private static void compressValues(
      byte[] bytes,
      int block,
      RowSelection selection,
      int start,
      int end,
      int offset,
      int[] target) {
    int blockRow = selection.getRow(start) & -EncodedColumn.BLOCK_ROW_COUNT;
    int firstRow = (selection.getRow(start) - blockRow) & -VectorKernels.LANES;
    // The vectors end before this index's row, so each of their stores fits in the target.
    int lastIndex = Math.clamp(target.length - (long) VectorKernels.LANES, start, end - 1);
    int endRow = (selection.getRow(lastIndex) - blockRow) & -VectorKernels.LANES;
    int index = start;
    if (firstRow < endRow) {
      long[] words = selection.getBitmap().getWords();
      int wordShift = selection.getBitmap().getWordIndex(blockRow);
      if (getKind(bytes, block) == LINEAR) {
        index =
            BitPacking.compressValues(
                bytes,
                locateResiduals(bytes, block),
                getWidth(bytes, block),
                getBase(bytes, block) + offset,
                getParameter(bytes, block),
                words,
                wordShift,
                firstRow,
                endRow,
                target,
                start);
      } else {
        int[] values = selection.getBlockScratch(endRow);
        readValues(bytes, block, firstRow, endRow, offset, values, 0, true);
        index =
            VectorKernels.compressValues(values, words, wordShift, firstRow, endRow, target, start);
      }
    }
    if (index < end) {
      gatherValues(bytes, block, selection.getRows(), index, end, offset, target);
    }
  }

  /**
   * Returns the sum of the non-empty rows {@code [start, end)} of a block without negative values.
   */
  static long sumValues(byte[] bytes, int block, int start, int end) {
    int parameter = getParameter(bytes, block);
    int bitmap = block + HEADER_BYTES;
    long sum = 0;
    switch (getKind(bytes, block)) {
      case LINEAR -> {
        for (int row = start, next; parameter != 0 && row < end; row = next) {
          next = Math.min(end, (row | (BitPacking.TREND_STEP_COUNT - 1)) + 1);
          sum += BitPacking.computeTrend(parameter, row) * (next - row);
        }
        sum += sumStoredValues(bytes, block, start, end);
      }
      case SPARSE -> {
        int first = RankedBitmap.getRank(bytes, bitmap, start);
        int limit =
            RankedBitmap.getRank(bytes, bitmap, end - 1)
                + RankedBitmap.getBit(bytes, bitmap, end - 1);
        sum =
            sumStoredValues(bytes, block, first, limit)
                + (long) parameter * (end - start - (limit - first));
      }
      default -> {
        int run = RankedBitmap.getRank(bytes, bitmap, start);
        for (int row = start, next; row < end; row = next) {
          next = Math.min(end, RankedBitmap.findSetBit(bytes, bitmap, row) + 1);
          sum += (long) getStoredValue(bytes, block, run++) * (next - row);
        }
      }
    }
    return sum;
  }

  static int getRowInBlock(int row) {
    return row & (EncodedColumn.BLOCK_ROW_COUNT - 1);
  }

  private static void gatherValues(
      byte[] bytes, int block, int[] rows, int start, int end, int offset, int[] target) {
    int kind = getKind(bytes, block);
    int residuals = locateResiduals(bytes, block);
    int width = getWidth(bytes, block);
    int base = getBase(bytes, block) + offset;
    int parameter = getParameter(bytes, block);
    if (kind == LINEAR) {
      BitPacking.gatherValues(bytes, residuals, width, base, parameter, rows, start, end, target);
      return;
    }
    int bitmap = block + HEADER_BYTES;
    int defaultValue = parameter + offset;
    int keptBits = kind == RUNS ? -1 : 0;
    for (int index = start; index < end; index++) {
      int row = getRowInBlock(rows[index]);
      int stored =
          base
              + BitPacking.getResidual(
                  bytes, residuals, width, RankedBitmap.getRank(bytes, bitmap, row));
      target[index] =
          defaultValue
              ^ ((defaultValue ^ stored) & (-RankedBitmap.getBit(bytes, bitmap, row) | keptBits));
    }
  }

  private static long sumStoredValues(byte[] bytes, int block, int start, int end) {
    return (long) getBase(bytes, block) * (end - start)
        + BitPacking.sumResiduals(
            bytes, locateResiduals(bytes, block), getWidth(bytes, block), start, end);
  }

  private static int getStoredValue(byte[] bytes, int block, int index) {
    return getBase(bytes, block)
        + BitPacking.getResidual(
            bytes, locateResiduals(bytes, block), getWidth(bytes, block), index);
  }

  private static int getKind(byte[] bytes, int block) {
    return BitPacking.readInt(bytes, block) & 3;
  }

  private static int getWidth(byte[] bytes, int block) {
    return (BitPacking.readInt(bytes, block) >>> 2) & 0x3F;
  }

  private static int locateResiduals(byte[] bytes, int block) {
    return block + HEADER_BYTES + ((BitPacking.readInt(bytes, block) >>> 8) & 0x1FF);
  }

  private static int getBase(byte[] bytes, int block) {
    return BitPacking.readInt(bytes, block + Integer.BYTES);
  }

  private static int getParameter(byte[] bytes, int block) {
    return BitPacking.readInt(bytes, block + 2 * Integer.BYTES);
  }
}
