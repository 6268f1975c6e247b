package io.sluice.function.number;

import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowRuns;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.function.kernel.Bounds;
import java.util.Arrays;

/** Division by a positive constant as a multiplication, after Granlund and Montgomery. */
public final class ConstantDivisor {
  private static final int NARROW_BITS = 31;

  /** Within this range, no step of {@link #divideRows} overflows. */
  private static final Bounds SAFE_DIVIDENDS = new Bounds(Long.MIN_VALUE / 4, Long.MAX_VALUE / 4);

  private final long divisor;
  private final int evenBitCount;
  private final long multiplier;
  private final int shift;

  public ConstantDivisor(long divisor) {
    this.divisor = divisor;
    this.evenBitCount = Long.numberOfTrailingZeros(divisor);
    this.shift = Math.max(0, 63 - Long.numberOfLeadingZeros(divisor - 1));
    MutableInt128 power = new MutableInt128();
    power.set(1L << shift, 0);
    power.divideMagnitude(divisor);
    this.multiplier = power.getLow() + 1;
  }

  public long getDivisor() {
    return divisor;
  }

  /** Rounds toward negative infinity. */
  long divideFloored(long dividend) {
    long sign = dividend >> 63;
    return divideMagnitude(dividend ^ sign) ^ sign;
  }

  /** Rounds toward zero. */
  long divideTruncated(long dividend) {
    long sign = dividend >> 63;
    return (divideMagnitude((dividend ^ sign) - sign) ^ sign) - sign;
  }

  /**
   * Sets each row of {@code result} to {@code floor((dividend - origin) / divisor) * factor +
   * addend}, and derives its bounds from those of {@code dividends}, whose non-NULL values must not
   * overflow.
   */
  public void divideRows(
      Int64Vector dividends, long origin, long factor, long addend, Int64Vector result) {

    long[] target = result.getValues();
    int count = result.getRowCount();
    Bounds shifted = new Bounds(dividends.getLowerBound(), dividends.getUpperBound()).add(-origin);
    if (shifted.isInside(SAFE_DIVIDENDS)) {
      if (RowRuns.tryMapRows(
          dividends, dividend -> divideFloored(dividend - origin) * factor + addend, result)) {
        return;
      }
      long firstQuotient = divideFloored(shifted.lower());
      long lastQuotient = divideFloored(shifted.upper());
      long first = firstQuotient * factor + addend;
      result.setBounds(first, lastQuotient * factor + addend);
      long base = firstQuotient * divisor;
      if (firstQuotient == lastQuotient) {
        Arrays.fill(target, 0, count, first);
        return;
      }
      // With a divisor near 2^63, the distance from base fits only in an unsigned long.
      if (Long.compareUnsigned((shifted.upper() - base) >>> evenBitCount, 1L << NARROW_BITS) < 0) {
        divideNarrowRows(dividends.getValues(), base + origin, factor, first, target, count);
        return;
      }
    }
    long[] source = dividends.getValues();
    for (int row = 0; row < count; row++) {
      target[row] = divideFloored(source[row] - origin) * factor + addend;
    }
  }

  /** Near {@code base} the product fits in one word, so that this loop vectorizes. */
  private void divideNarrowRows(
      long[] source, long base, long factor, long addend, long[] target, int count) {
    int inputShift = evenBitCount;
    long oddDivisor = divisor >>> inputShift;
    int outputShift = NARROW_BITS + Long.SIZE - Long.numberOfLeadingZeros(oddDivisor - 1);
    long narrowMultiplier = (1L << outputShift) / oddDivisor + 1;
    for (int row = 0; row < count; row++) {
      target[row] =
          ((((source[row] - base) >>> inputShift) * narrowMultiplier) >>> outputShift) * factor
              + addend;
    }
  }

  private long divideMagnitude(long magnitude) {
    return divisor == 1 ? magnitude : Math.unsignedMultiplyHigh(magnitude, multiplier) >>> shift;
  }
}
