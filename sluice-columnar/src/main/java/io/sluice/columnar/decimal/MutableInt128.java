package io.sluice.columnar.decimal;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * A reusable signed 128-bit integer, for decimal arithmetic without allocation. An operation that
 * returns false has overflowed and leaves the value unspecified.
 */
public final class MutableInt128 {
  private static final int MAX_WORD_DIGITS = DataType.MAX_INT64_DECIMAL_PRECISION;
  private static final long HALF_WORD_MASK = 0xFFFF_FFFFL;
  private static final long[] POWER_HIGH_WORDS = new long[DataType.MAX_DECIMAL_PRECISION + 1];
  private static final long[] POWER_LOW_WORDS = new long[DataType.MAX_DECIMAL_PRECISION + 1];

  /** A value of up to 104 bits is divided into two doubles at this bit. */
  private static final int LOWER_BITS = 52;

  private static final int SPLIT_BITS = 2 * LOWER_BITS - Long.SIZE;
  private static final int MAX_EXACT_DOUBLE_DIGITS = 22;
  private static final double[] DOUBLE_POWERS = new double[MAX_EXACT_DOUBLE_DIGITS + 1];

  static {
    Arrays.setAll(DOUBLE_POWERS, exponent -> BigInteger.TEN.pow(exponent).doubleValue());
    for (int exponent = 0; exponent < POWER_LOW_WORDS.length; exponent++) {
      BigInteger power = BigInteger.TEN.pow(exponent);
      POWER_HIGH_WORDS[exponent] = power.shiftRight(Long.SIZE).longValue();
      POWER_LOW_WORDS[exponent] = power.longValue();
    }
  }

  private long high;
  private long low;

  /** Returns the carry, 0 or 1, out of the unsigned addition {@code left + right}. */
  public static long getCarry(long left, long right) {
    return ((left & right) | ((left | right) & ~(left + right))) >>> 63;
  }

  public long getHigh() {
    return high;
  }

  public long getLow() {
    return low;
  }

  public void set(long high, long low) {
    this.high = high;
    this.low = low;
  }

  public void set(long value) {
    set(value >> 63, value);
  }

  /** Loads one row of an integer or decimal vector in either layout. */
  public void loadRow(FlatVector vector, int row) {
    if (vector instanceof Int128Vector words) {
      set(words.getHighWords()[row], words.getLowWords()[row]);
    } else {
      set(((Int64Vector) vector).getLong(row));
    }
  }

  /** Overwrites one row of a vector whose layout holds the value. */
  public void storeRow(FlatVector vector, int row) {
    if (vector instanceof Int128Vector words) {
      words.getHighWords()[row] = high;
      words.getLowWords()[row] = low;
    } else {
      ((Int64Vector) vector).getValues()[row] = low;
    }
  }

  public boolean fitsInLong() {
    return high == low >> 63;
  }

  public boolean isNegative() {
    return high < 0;
  }

  public boolean isZero() {
    return (high | low) == 0;
  }

  public void negate() {
    high = low == 0 ? -high : ~high;
    low = -low;
  }

  public boolean add(long otherHigh, long otherLow) {
    long sumHigh = high + otherHigh + getCarry(low, otherLow);
    boolean overflowed = ((high ^ sumHigh) & (otherHigh ^ sumHigh)) < 0;
    set(sumHigh, low + otherLow);
    return !overflowed;
  }

  public boolean multiply(long factor) {
    if (fitsInLong()) {
      set(Math.multiplyHigh(low, factor), low * factor);
      return true;
    }
    boolean negative = (high ^ factor) < 0;
    removeSign();
    long magnitude = Math.abs(factor);
    long upper = high * magnitude;
    long productHigh = upper + Math.unsignedMultiplyHigh(low, magnitude);
    if (Math.unsignedMultiplyHigh(high, magnitude) != 0 || (upper | productHigh) < 0) {
      return false;
    }
    set(productHigh, low * magnitude);
    restoreSign(negative);
    return true;
  }

  public boolean multiply(long otherHigh, long otherLow) {
    if (otherHigh == otherLow >> 63) {
      return multiply(otherLow);
    }
    if (!fitsInLong()) {
      return false;
    }
    long factor = low;
    set(otherHigh, otherLow);
    return multiply(factor);
  }

  /** Multiplies by ten to the power of {@code digitCount}. */
  public boolean scaleUp(int digitCount) {
    for (int remaining = digitCount; remaining > 0; remaining -= MAX_WORD_DIGITS) {
      if (!multiply(Decimals.getPowerOfTen(Math.min(remaining, MAX_WORD_DIGITS)))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Divides by ten to the power of {@code digitCount}.
   *
   * @param mode HALF_UP, DOWN, FLOOR or CEILING
   */
  public void scaleDown(int digitCount, RoundingMode mode) {
    boolean negative = removeSign();
    boolean inexact = false;
    boolean reachesHalf = false;
    for (int remaining = digitCount; remaining > 0; remaining -= MAX_WORD_DIGITS) {
      long divisor = Decimals.getPowerOfTen(Math.min(remaining, MAX_WORD_DIGITS));
      long remainder = divideMagnitude(divisor);
      inexact |= remainder != 0;
      reachesHalf = remainder >= divisor / 2;
    }
    boolean increments =
        switch (mode) {
          case HALF_UP -> reachesHalf;
          case FLOOR -> inexact && negative;
          case CEILING -> inexact && !negative;
          default -> false;
        };
    if (increments) {
      add(0, 1);
    }
    restoreSign(negative);
  }

  /** Divides by a nonzero {@code divisor} above {@link Long#MIN_VALUE}; halves round outward. */
  public void divideRounded(long divisor) {
    boolean negative = removeSign() != (divisor < 0);
    long magnitude = Math.abs(divisor);
    long remainder = divideMagnitude(magnitude);
    add(0, (magnitude - remainder - 1 - remainder) >>> 63);
    restoreSign(negative);
  }

  /** Divides a non-negative value by a positive {@code divisor} and returns the remainder. */
  public long divideMagnitude(long divisor) {
    long upperQuotient =
        Long.compareUnsigned(high, divisor) < 0 ? 0 : Long.divideUnsigned(high, divisor);
    long upperRemainder = high - upperQuotient * divisor;
    high = upperQuotient;
    long quotient =
        upperRemainder == 0
            ? Long.divideUnsigned(low, divisor)
            : divideWords(upperRemainder, low, divisor);
    long remainder = low - quotient * divisor;
    low = quotient;
    return remainder;
  }

  /** Returns the number of decimal digits, which is 0 for zero. */
  public int countDigits() {
    long sign = high >> 63;
    int bitCount =
        high == sign
            ? Long.SIZE - Long.numberOfLeadingZeros(low ^ sign)
            : 2 * Long.SIZE - Long.numberOfLeadingZeros(high ^ sign);
    // 1233 / 4096 approximates log10(2), so the estimate is the count or one less.
    int estimate = (bitCount * 1233) >> 12;
    return estimate + (exceedsPrecision(estimate) ? 1 : 0);
  }

  /** Returns whether the value has more than {@code precision} decimal digits. */
  public boolean exceedsPrecision(int precision) {
    long magnitudeHigh = high >= 0 ? high : low == 0 ? -high : ~high;
    long magnitudeLow = high >= 0 ? low : -low;
    int order = Long.compareUnsigned(magnitudeHigh, POWER_HIGH_WORDS[precision]);
    return order != 0
        ? order > 0
        : Long.compareUnsigned(magnitudeLow, POWER_LOW_WORDS[precision]) >= 0;
  }

  /** Returns the double nearest to the value divided by ten to the power of {@code scale}. */
  public double toDouble(int scale) {
    if (fitsInLong() && scale <= MAX_WORD_DIGITS && low > -(1L << 53) && low < 1L << 53) {
      return (double) low / Decimals.getPowerOfTen(scale);
    }
    if (scale <= MAX_EXACT_DOUBLE_DIGITS && high >> SPLIT_BITS == high >> 63) {
      // The value is the exact sum of two doubles, and so is the remainder of their division.
      double upper =
          (double) (high << (Long.SIZE - LOWER_BITS) | low >>> LOWER_BITS) * (1L << LOWER_BITS);
      double lower = (double) (low & ((1L << LOWER_BITS) - 1));
      double sum = upper + lower;
      double power = DOUBLE_POWERS[scale];
      double quotient = sum / power;
      double correction = (Math.fma(-quotient, power, sum) + ((upper - sum) + lower)) / power;
      double nearest = quotient + correction * (1 + 0x1p-30);
      if (nearest == quotient + correction * (1 - 0x1p-30)) {
        return nearest;
      }
    }
    return toBigDecimal(scale).doubleValue();
  }

  public BigDecimal toBigDecimal(int scale) {
    return fitsInLong()
        ? BigDecimal.valueOf(low, scale)
        : new BigDecimal(new Value.Int128(high, low).toUnscaled(), scale);
  }

  /**
   * Sets the unscaled value of {@code number} in the decimal {@code type}.
   *
   * @throws QueryException with SQLSTATE 22003 if the result exceeds the precision
   */
  public void setBigDecimal(BigDecimal number, DataType type) {
    Value value = Decimals.fromBigDecimal(number, type);
    if (value instanceof Value.Int128 words) {
      set(words.high(), words.low());
    } else {
      set(value.toLong());
    }
  }

  private boolean removeSign() {
    boolean negative = high < 0;
    restoreSign(negative);
    return negative;
  }

  private void restoreSign(boolean negative) {
    if (negative) {
      negate();
    }
  }

  /** Divides two words by one with Knuth's algorithm D. Requires {@code upper < divisor}. */
  private static long divideWords(long upper, long lower, long divisor) {
    if (divisor <= Integer.MAX_VALUE) {
      long top = (upper << 32) | (lower >>> 32);
      long firstDigit = top / divisor;
      return (firstDigit << 32)
          | ((((top - firstDigit * divisor) << 32) | (lower & HALF_WORD_MASK)) / divisor);
    }
    int shift = Long.numberOfLeadingZeros(divisor);
    long normalized = divisor << shift;
    long top = (upper << shift) | (lower >>> (Long.SIZE - shift));
    long bottom = lower << shift;
    long firstDigit = divideStep(top, bottom >>> 32, normalized);
    long partial = ((top << 32) | (bottom >>> 32)) - firstDigit * normalized;
    return (firstDigit << 32) | divideStep(partial, bottom & HALF_WORD_MASK, normalized);
  }

  /** Returns the 32-bit quotient of {@code top * 2^32 + nextDigit} and a normalized divisor. */
  private static long divideStep(long top, long nextDigit, long divisor) {
    long divisorHigh = divisor >>> 32;
    long divisorLow = divisor & HALF_WORD_MASK;
    long digit = Long.divideUnsigned(top, divisorHigh);
    long remainder = top - digit * divisorHigh;
    while (remainder <= HALF_WORD_MASK
        && (digit > HALF_WORD_MASK
            || Long.compareUnsigned(digit * divisorLow, (remainder << 32) | nextDigit) > 0)) {
      digit--;
      remainder += divisorHigh;
    }
    return digit;
  }
}
