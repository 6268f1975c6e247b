package io.sluice.function.aggregate;

import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.LittleEndian;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/**
 * A histogram of doubles that are rounded to 8 significant bits. The rounding is monotonic and
 * counts add up, so a percentile is the rounded exact one, in any order and partitioning.
 *
 * <p>An entry is a word with a bucket in its high bits and a count in the others. The encoded
 * sketch is its little-endian entries in ascending order.
 */
public final class PercentileSketch {
  public static final String AGGREGATE_NAME = "percentile_sketch";

  /** The scalar function that returns percentiles of a sketch. */
  public static final String READER_NAME = "sketch.percentile";

  /** The bits of a double that the rounding drops. */
  public static final int COUNT_BITS = 45;

  public static final long COUNT_MASK = (1L << COUNT_BITS) - 1;

  private static final long INFINITY_BITS = Double.doubleToLongBits(Double.POSITIVE_INFINITY);
  private static final long NAN_BITS = Double.doubleToLongBits(Double.NaN);
  private static final long MAX_FINITE_BUCKET = INFINITY_BITS - (1L << COUNT_BITS);

  private PercentileSketch() {}

  /** Returns the entry, with a count of 0, of the double with {@code bits}. NaN is the greatest. */
  public static long findBucket(long bits) {
    long magnitude = bits & Long.MAX_VALUE;
    if (magnitude > INFINITY_BITS) {
      return NAN_BITS;
    }
    long rounded =
        magnitude == INFINITY_BITS
            ? magnitude
            : Math.min((magnitude + (1L << (COUNT_BITS - 1))) & ~COUNT_MASK, MAX_FINITE_BUCKET);
    return bits < 0 ? -rounded : rounded;
  }

  public static void registerFunctions(Registry registry) {
    registry.addRowFunction(
        READER_NAME + "(bytea, float8) float8",
        row -> row.returnDouble(findPercentile(row, row.getDouble(1))));
    registry.addRowFunction(
        READER_NAME + "(bytea, float8[]) float8[]", PercentileSketch::findPercentiles);
  }

  /** Throws 22003 unless {@code fraction} is from 0 to 1. */
  public static void checkFraction(double fraction) {
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value %s is not between 0 and 1".formatted(fraction));
    }
  }

  private static void findPercentiles(Row row) {
    Int64Vector fractions = (Int64Vector) row.getElements(1);
    Int64Vector results = (Int64Vector) row.startElements();
    for (int index = 0; index < fractions.getRowCount(); index++) {
      if (fractions.isNull(index)) {
        results.appendNull();
      } else {
        results.appendDouble(findPercentile(row, fractions.getDouble(index)));
      }
    }
    row.returnArray(results);
  }

  /** Selects the same rank as {@code percentile_disc}, in the sketch that is the first argument. */
  private static double findPercentile(Row row, double fraction) {
    checkFraction(fraction);
    byte[] data = row.getData(0);
    int lastOffset = row.getEnd(0) - Long.BYTES;
    long rowCount = 0;
    for (int offset = row.getStart(0); offset <= lastOffset; offset += Long.BYTES) {
      rowCount += LittleEndian.readLong(data, offset) & COUNT_MASK;
    }
    long remainingCount = (long) Math.ceil(fraction * (double) rowCount);
    for (int offset = row.getStart(0); offset <= lastOffset; offset += Long.BYTES) {
      long entry = LittleEndian.readLong(data, offset);
      remainingCount -= entry & COUNT_MASK;
      if (remainingCount <= 0) {
        long bucket = entry & ~COUNT_MASK;
        return Math.copySign(Double.longBitsToDouble(Math.abs(bucket)), (double) bucket);
      }
    }
    return Double.NaN;
  }
}
