package io.sluice.columnar;

import org.jspecify.annotations.Nullable;

/**
 * Numbers as non-negative int codes. An integer is {@code base + code * step}. A double is the one
 * nearest to {@code (base + code) / step}, where the step is a power of ten up to {@link
 * #MAX_DIVISOR}. The code of a NULL row is unspecified. A producer reuses one instance for all its
 * batches.
 */
public final class PackedRows implements DeferredRows {
  public static final long MAX_DIVISOR = 1_000_000;

  /** Stands for a sum that is not known. */
  public static final long NO_SUM = Long.MIN_VALUE;

  /** The stored codes of a column. */
  public interface CodeSource {
    int getCode(int row);

    /**
     * Writes the codes of {@code count} rows from {@code firstRow} to the start of {@code target}.
     */
    void readCodes(int firstRow, int count, int[] target);

    /** Returns the sum of the codes of at most a batch of rows, or {@link #NO_SUM}. */
    long sumCodes(int startRow, int endRow);

    /** See {@link PackedRows#findResidualSum}. */
    default long findResidualSum(int startRow, int endRow) {
      return NO_SUM;
    }
  }

  private long base;
  private long step = 1;
  private boolean isFloatingPoint;
  private boolean isSorted;
  private int rowCount;
  private int[] codes = {};

  /** Null once {@link #codes} has the rows. */
  private @Nullable CodeSource source;

  private int firstSourceRow;

  /** Declares the meaning of the codes. Initially, each is its own integer value. */
  public void setEncoding(long base, long step, boolean isFloatingPoint, boolean isSorted) {
    this.base = base;
    this.step = step;
    this.isFloatingPoint = isFloatingPoint;
    this.isSorted = isSorted;
  }

  /** Replaces the content with {@code rowCount} rows, and returns the code array to fill. */
  public int[] resetRows(int rowCount) {
    this.rowCount = rowCount;
    this.source = null;
    if (codes.length < rowCount) {
      codes = new int[Math.max(rowCount, Math.min(2 * rowCount, Batch.MAX_ROW_COUNT))];
    }
    return codes;
  }

  /** Replaces the content with a range of {@code source}, which is read only on demand. */
  public void deferRows(CodeSource source, int firstRow, int rowCount) {
    this.source = source;
    this.firstSourceRow = firstRow;
    this.rowCount = rowCount;
  }

  /** Returns the code of each row. The caller must not modify the array. */
  public int[] getCodes() {
    if (source instanceof CodeSource stored) {
      stored.readCodes(firstSourceRow, rowCount, resetRows(rowCount));
    }
    return codes;
  }

  public long getBase() {
    return base;
  }

  public long getStep() {
    return step;
  }

  public boolean isFloatingPoint() {
    return isFloatingPoint;
  }

  @Override
  public void writeRows(long[] target) {
    if (isFloatingPoint) {
      PackedKernels.decodeDoubles(getCodes(), rowCount, (double) base, (double) step, target);
    } else {
      PackedKernels.decodeIntegers(getCodes(), rowCount, base, step, target);
    }
  }

  @Override
  public long readRow(int row) {
    int code = source == null ? codes[row] : source.getCode(firstSourceRow + row);
    return decodeWord(code, base, step, isFloatingPoint);
  }

  /** Returns the integer, or the bits of the double, that {@code code} stands for. */
  public static long decodeWord(int code, long base, long step, boolean isFloatingPoint) {
    return isFloatingPoint
        ? Double.doubleToRawLongBits((double) (base + code) / (double) step)
        : base + code * step;
  }

  /** The rows must be integers. */
  @Override
  public long sumRows(int startRow, int endRow) {
    return base * (endRow - startRow) + step * sumCodes(startRow, endRow);
  }

  /** Returns the sum of the codes of the rows {@code [startRow, endRow)}. */
  public long sumCodes(int startRow, int endRow) {
    long sum =
        source == null
            ? NO_SUM
            : source.sumCodes(firstSourceRow + startRow, firstSourceRow + endRow);
    return sum == NO_SUM ? PackedKernels.sumCodes(getCodes(), startRow, endRow) : sum;
  }

  /**
   * Returns the stored sum of {@link PackedKernels#computeResiduals} for some doubles, or {@link
   * #NO_SUM}.
   */
  public long findResidualSum(int startRow, int endRow) {
    return source == null
        ? NO_SUM
        : source.findResidualSum(firstSourceRow + startRow, firstSourceRow + endRow);
  }

  @Override
  public boolean isSorted() {
    return isSorted;
  }
}
