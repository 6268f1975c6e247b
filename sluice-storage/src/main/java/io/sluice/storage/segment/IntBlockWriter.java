package io.sluice.storage.segment;

/**
 * The encoding that is chosen for one {@link IntBlock}. It knows the block's size before the block
 * is written, so a column is allocated once.
 *
 * @param min the smallest value of the rows
 * @param max the largest value of the rows
 * @param storedCount the number of residuals
 */
record IntBlockWriter(
    int rowCount, int min, int max, int kind, int width, int base, int parameter, int storedCount) {
  /** Each kind costs a pass over the rows, so it is tried only if this many rows suggest it. */
  private static final int SAMPLE_COUNT = 16;

  private static final int MIN_SAMPLE_MATCH_COUNT = SAMPLE_COUNT / 4;

  /** A bitmap doubles the time to unpack a block, so it must shrink it to this share. */
  private static final double MAX_BITMAP_SIZE_SHARE = 0.75;

  /** Chooses the encoding of the non-empty {@code values[start, end)}. */
  static IntBlockWriter chooseEncoding(int[] values, int start, int end) {
    int min = Integer.MAX_VALUE;
    int max = Integer.MIN_VALUE;
    for (int index = start; index < end; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    int rowCount = end - start;
    int width = BitPacking.computeWidth((long) max - min);
    var frame = new IntBlockWriter(rowCount, min, max, IntBlock.LINEAR, width, min, 0, rowCount);
    if (width <= 1 || rowCount < 2 * SAMPLE_COUNT) {
      return frame;
    }
    IntBlockWriter linear = frame.trySlope(values, start);
    IntBlockWriter sparse = frame.trySparse(values, start);
    IntBlockWriter runs = frame.tryRuns(values, start);
    IntBlockWriter ranked = sparse.countBytes() <= runs.countBytes() ? sparse : runs;
    return ranked.countBytes() <= MAX_BITMAP_SIZE_SHARE * linear.countBytes() ? ranked : linear;
  }

  int countBytes() {
    return IntBlock.HEADER_BYTES + countBitmapBytes() + BitPacking.countBytes(storedCount, width);
  }

  /**
   * Writes the rows from {@code values[start]} at {@code bytes[block]}, and may overwrite the
   * padding after them.
   *
   * @param scratch has room for the rows
   */
  void writeBlock(int[] values, int start, int[] scratch, byte[] bytes, int block) {
    int bitmapBytes = countBitmapBytes();
    int residuals = block + IntBlock.HEADER_BYTES + bitmapBytes;
    IntBlock.writeHeader(
        bytes,
        block,
        kind,
        width,
        bitmapBytes,
        BitPacking.countBytes(storedCount, width),
        base,
        parameter);
    if (kind != IntBlock.LINEAR) {
      writeBitmap(values, start, scratch, bytes, block + IntBlock.HEADER_BYTES);
      BitPacking.packValues(scratch, 0, storedCount, base, width, bytes, residuals);
    } else if (parameter != 0) {
      for (int row = 0; row < rowCount; row++) {
        scratch[row] = values[start + row] - (int) BitPacking.computeTrend(parameter, row);
      }
      BitPacking.packValues(scratch, 0, rowCount, base, width, bytes, residuals);
    } else if (width > 0) {
      BitPacking.packValues(values, start, rowCount, base, width, bytes, residuals);
    }
  }

  private int countBitmapBytes() {
    return kind == IntBlock.LINEAR ? 0 : RankedBitmap.countBytes(rowCount);
  }

  /** Also copies the values of the rows with a set bit to {@code stored}. */
  private void writeBitmap(int[] values, int start, int[] stored, byte[] bytes, int bitmap) {
    int rank = 0;
    for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
      int firstRank = rank;
      long word = 0;
      for (int row = firstRow, end = Math.min(rowCount, firstRow + Long.SIZE); row < end; row++) {
        int value = values[start + row];
        int omitted =
            kind == IntBlock.SPARSE
                ? parameter
                : row + 1 < rowCount ? values[start + row + 1] : ~value;
        int bit = countDifference(value, omitted);
        word |= (long) bit << row;
        stored[rank] = value;
        rank += bit;
      }
      RankedBitmap.writeWord(bytes, bitmap, firstRow, firstRank, word);
    }
  }

  /** Tries residuals from the line through the first and the last row. */
  private IntBlockWriter trySlope(int[] values, int start) {
    long rise = (long) values[start + rowCount - 1] - values[start];
    int slope =
        Math.clamp(
            (rise << BitPacking.SLOPE_FRACTION_BITS) / (rowCount - 1),
            Integer.MIN_VALUE,
            Integer.MAX_VALUE);
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int firstRow = 0; firstRow < rowCount; firstRow += BitPacking.TREND_STEP_COUNT) {
      int stepMin = Integer.MAX_VALUE;
      int stepMax = Integer.MIN_VALUE;
      int end = start + Math.min(rowCount, firstRow + BitPacking.TREND_STEP_COUNT);
      for (int index = start + firstRow; index < end; index++) {
        stepMin = Math.min(stepMin, values[index]);
        stepMax = Math.max(stepMax, values[index]);
      }
      long trend = BitPacking.computeTrend(slope, firstRow);
      low = Math.min(low, stepMin - trend);
      high = Math.max(high, stepMax - trend);
      if (BitPacking.computeWidth(high - low) >= width) {
        return this;
      }
    }
    return new IntBlockWriter(
        rowCount,
        min,
        max,
        IntBlock.LINEAR,
        BitPacking.computeWidth(high - low),
        (int) low,
        slope,
        rowCount);
  }

  /** Tries to omit the most frequent value of a sample. */
  private IntBlockWriter trySparse(int[] values, int start) {
    int stride = rowCount / SAMPLE_COUNT;
    int frequentValue = 0;
    int maxMatchCount = 0;
    for (int sample = 0; sample < SAMPLE_COUNT / 2; sample++) {
      int value = values[start + sample * stride];
      int matchCount = 0;
      for (int other = sample; other < SAMPLE_COUNT; other++) {
        matchCount += 1 - countDifference(value, values[start + other * stride]);
      }
      frequentValue = matchCount > maxMatchCount ? value : frequentValue;
      maxMatchCount = Math.max(maxMatchCount, matchCount);
    }
    if (maxMatchCount < MIN_SAMPLE_MATCH_COUNT) {
      return this;
    }
    // The frame excludes the omitted value, which may be a distant code of NULL.
    int substitute = frequentValue == min ? max : min;
    int low = substitute;
    int high = substitute;
    int otherCount = 0;
    for (int index = start; index < start + rowCount; index++) {
      int difference = countDifference(values[index], frequentValue);
      int value = substitute ^ ((substitute ^ values[index]) & -difference);
      low = Math.min(low, value);
      high = Math.max(high, value);
      otherCount += difference;
    }
    return new IntBlockWriter(
        rowCount,
        min,
        max,
        IntBlock.SPARSE,
        BitPacking.computeWidth((long) high - low),
        low,
        frequentValue,
        otherCount);
  }

  private IntBlockWriter tryRuns(int[] values, int start) {
    int matchCount = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      int index = start + sample * (rowCount / SAMPLE_COUNT);
      matchCount += 1 - countDifference(values[index], values[index + 1]);
    }
    if (matchCount < MIN_SAMPLE_MATCH_COUNT) {
      return this;
    }
    int runCount = 1;
    for (int index = start + 1; index < start + rowCount; index++) {
      runCount += countDifference(values[index - 1], values[index]);
    }
    return new IntBlockWriter(rowCount, min, max, IntBlock.RUNS, width, min, 0, runCount);
  }

  /** Returns 1 if the arguments differ and otherwise 0, without a branch. */
  private static int countDifference(int left, int right) {
    return ((left - right) | (right - left)) >>> 31;
  }
}
