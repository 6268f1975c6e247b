package io.sluice.function.kernel;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.time.Dates;

/**
 * An inclusive range of 64-bit values. Arithmetic saturates, so a result that may have overflowed
 * is {@linkplain #isInside inside} no other range.
 */
public record Bounds(long lower, long upper) {
  static final Bounds DATES = new Bounds(Dates.MIN_DAY, Dates.MAX_DAY);
  public static final Bounds TIMESTAMPS = new Bounds(Dates.MIN_TIMESTAMP, Dates.MAX_TIMESTAMP);

  private static final Bounds SMALLINTS = new Bounds(Short.MIN_VALUE, Short.MAX_VALUE);
  private static final Bounds INTEGERS = new Bounds(Integer.MIN_VALUE, Integer.MAX_VALUE);
  public static final Bounds BIGINTS = new Bounds(Long.MIN_VALUE, Long.MAX_VALUE);

  /** Returns the values of an integer, narrow decimal, date or timestamp type. */
  public static Bounds getTypeRange(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> SMALLINTS;
      case INTEGER -> INTEGERS;
      case DATE -> DATES;
      case TIMESTAMP, TIMESTAMPTZ -> TIMESTAMPS;
      case DECIMAL -> {
        long limit = Decimals.getPowerOfTen(type.precision()) - 1;
        yield new Bounds(-limit, limit);
      }
      default -> BIGINTS;
    };
  }

  /**
   * Returns the declared bounds, or else those of the low words of all rows, NULL ones included.
   */
  public static Bounds findBounds(FlatVector vector) {
    if (vector instanceof Int64Vector longs && longs.hasBounds()) {
      return new Bounds(longs.getLowerBound(), longs.getUpperBound());
    }
    long[] values = Vectors.getLowWords(vector);
    int count = vector.getRowCount();
    return new Bounds(
        ~RowKernels.findGreatest(values, 0, count, -1),
        RowKernels.findGreatest(values, 0, count, 0));
  }

  /** Returns whether this range lies strictly within {@code other}. */
  public boolean isInside(Bounds other) {
    return lower > other.lower && upper < other.upper;
  }

  public boolean contains(long value) {
    return value >= lower && value <= upper;
  }

  public Bounds add(Bounds other) {
    try {
      return new Bounds(Math.addExact(lower, other.lower), Math.addExact(upper, other.upper));
    } catch (ArithmeticException _) {
      return BIGINTS;
    }
  }

  public Bounds add(long addend) {
    return add(new Bounds(addend, addend));
  }

  public Bounds multiply(long factor) {
    long first = lower * factor;
    long second = upper * factor;
    return Math.multiplyHigh(lower, factor) != first >> 63
            || Math.multiplyHigh(upper, factor) != second >> 63
        ? BIGINTS
        : new Bounds(Math.min(first, second), Math.max(first, second));
  }

  public Bounds multiply(Bounds other) {
    Bounds first = multiply(other.lower);
    Bounds second = multiply(other.upper);
    return new Bounds(Math.min(first.lower, second.lower), Math.max(first.upper, second.upper));
  }

  public void declareOn(Int64Vector vector) {
    vector.setBounds(lower, upper);
  }
}
