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

  /** The low bits of an entry, which hold its count. */
  public static final int COUNT_BITS = 44;

  public static final long COUNT_MASK = (1L << COUNT_BITS) - 1;

  /** The bits of a normal double that the rounding drops. */
  private static final int DROPPED_BITS = 45;

  private static final int MANTISSA_BITS = 52;

  /** The buckets below those of normal doubles: 128 for each power of two of a subnormal. */
  private static final long SUBNORMAL_BUCKET_COUNT =
      (long) MANTISSA_BITS << (MANTISSA_BITS - DROPPED_BITS);

  private static final long MIN_NORMAL_BITS = Double.doubleToLongBits(Double.MIN_NORMAL);
  private static final long INFINITY_BITS = Double.doubleToLongBits(Double.POSITIVE_INFINITY);
  private static final long NAN_BITS = Double.doubleToLongBits(Double.NaN);
  private static final long MAX_FINITE_BITS = INFINITY_BITS - (1L << DROPPED_BITS);

  private PercentileSketch() {}

  /** Returns the entry, with a count of 0, of the double with {@code bits}. NaN is the greatest. */
  public static long findBucket(long bits) {
    long magnitude = bits & Long.MAX_VALUE;
    long index;
    if (magnitude < MIN_NORMAL_BITS) {
      double normalized = Math.scalb(Double.longBitsToDouble(magnitude), MANTISSA_BITS);
      index = roundBits(Double.doubleToRawLongBits(normalized));
    } else if (magnitude > INFINITY_BITS) {
      return (SUBNORMAL_BUCKET_COUNT + roundBits(NAN_BITS)) << COUNT_BITS;
    } else {
      index =
          SUBNORMAL_BUCKET_COUNT
              + roundBits(
                  magnitude == INFINITY_BITS ? magnitude : Math.min(magnitude, MAX_FINITE_BITS));
    }
    return (bits < 0 ? -index : index) << COUNT_BITS;
  }

  private static long roundBits(long magnitude) {
    return (magnitude + (1L << (DROPPED_BITS - 1))) >>> DROPPED_BITS;
  }

  /** Returns the rounded double that the bucket of {@code entry} stands for. */
  private static double decodeBucket(long entry) {
    long index = Math.abs(entry >> COUNT_BITS);
    long normalBits = (index - SUBNORMAL_BUCKET_COUNT) << DROPPED_BITS;
    double magnitude =
        normalBits >= MIN_NORMAL_BITS
            ? Double.longBitsToDouble(normalBits)
            : Math.scalb(Double.longBitsToDouble(index << DROPPED_BITS), -MANTISSA_BITS);
    return entry < 0 ? -magnitude : magnitude;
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
        return decodeBucket(entry);
      }
    }
    return Double.NaN;
  }
}
