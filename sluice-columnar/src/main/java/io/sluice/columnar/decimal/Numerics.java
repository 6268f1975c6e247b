package io.sluice.columnar.decimal;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The encoding of {@code numeric} without a precision: two bytes of display scale, and then the
 * unscaled value in two's complement, both big-endian. Of equal values, the one with the least
 * scale has the least bytes.
 */
public final class Numerics {
  /** The limit of the digits on each side of the point, which is PostgreSQL's for the fraction. */
  public static final int MAX_DIGIT_COUNT = 16_383;

  private static final int HEADER_BYTES = 2;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** An encoding of at most this length has an unscaled value of 64 bits. */
  public static final int MAX_NARROW_BYTES = HEADER_BYTES + Long.BYTES;

  /** Sign extension to this density keeps the size of a text proportional to its encoding's. */
  private static final int MAX_FRACTION_DIGITS_PER_BYTE = 4;

  /** The digits in the result of {@link #computeOrderWord}, and the bits that hold them. */
  private static final int ORDERED_DIGIT_COUNT = 14;

  private static final int ORDERED_DIGIT_BITS = 47;

  private Numerics() {}

  /**
   * Returns {@code number} with a scale that is not negative.
   *
   * @throws QueryException with SQLSTATE 22003 if it has more than {@code maxDigitCount} digits on
   *     one side of the point
   */
  public static BigDecimal checkRange(BigDecimal number, int maxDigitCount) {
    long digitCount = Math.max(countIntegerDigits(number), number.scale());
    if (digitCount > maxDigitCount) {
      throw createOverflowError(digitCount, maxDigitCount);
    }
    return number.scale() < 0 ? number.setScale(0) : number;
  }

  public static QueryException createOverflowError(long digitCount, int maxDigitCount) {
    return new QueryException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value overflows numeric format: digit_count=%d on one side of the point, above the limit of %d"
            .formatted(digitCount, maxDigitCount));
  }

  /** Returns the digits before the point or, if negative, the zeros after it. */
  public static long countIntegerDigits(BigDecimal number) {
    return number.signum() == 0 ? 0 : (long) number.precision() - number.scale();
  }

  /** Returns {@code number} with the least scale that is not negative. */
  public static BigDecimal trimScale(BigDecimal number) {
    BigDecimal stripped = number.scale() > 0 ? number.stripTrailingZeros() : number;
    return stripped.scale() < 0 ? stripped.setScale(0) : stripped;
  }

  /** Encodes {@code number}, or throws 22003. */
  public static Value encodeValue(BigDecimal number) {
    BytesVector vector = new BytesVector();
    appendNumber(checkRange(number, MAX_DIGIT_COUNT), vector);
    return vector.getValue(0);
  }

  /** Appends {@code number}, whose scale is from 0 to 65,535. */
  public static void appendNumber(BigDecimal number, BytesVector target) {
    BigInteger unscaled = number.unscaledValue();
    if (unscaled.bitLength() < Long.SIZE) {
      appendUnscaled(unscaled.longValue(), number.scale(), target);
      return;
    }
    byte[] digits = unscaled.toByteArray();
    int start = target.getDataLength();
    byte[] data = target.reserveData((long) digits.length + getMaxWrittenLength(number.scale()));
    int end = startValue(digits.length, number.scale(), number.signum() < 0, data, start);
    System.arraycopy(digits, 0, data, end - digits.length, digits.length);
    target.appendReserved(end - start);
  }

  /** Appends {@code unscaled} divided by ten to the power of {@code scale}. */
  public static void appendUnscaled(long unscaled, int scale, BytesVector target) {
    appendUnscaled(unscaled >> 63, unscaled, scale, target);
  }

  /** Like {@link #appendUnscaled(long, int, BytesVector)}, with the least scale for the value. */
  public static void appendTrimmed(long unscaled, int scale, BytesVector target) {
    scale = unscaled == 0 ? 0 : scale;
    for (; scale >= 4 && unscaled % 10_000 == 0; scale -= 4) {
      unscaled /= 10_000;
    }
    for (; scale > 0 && unscaled % 10 == 0; scale--) {
      unscaled /= 10;
    }
    appendUnscaled(unscaled, scale, target);
  }

  /** Like {@link #appendUnscaled(long, int, BytesVector)}, for 128 bits. */
  public static void appendUnscaled(MutableInt128 unscaled, int scale, BytesVector target) {
    appendUnscaled(unscaled.getHigh(), unscaled.getLow(), scale, target);
  }

  /** Returns the room that {@link #writeUnscaled} needs. */
  public static int getMaxWrittenLength(int scale) {
    return HEADER_BYTES
        + Math.max(2 * Long.BYTES, scale / MAX_FRACTION_DIGITS_PER_BYTE)
        + Long.BYTES;
  }

  /** Returns the length of the encoding that {@link #writeUnscaled} writes. */
  public static int getEncodedLength(long high, long low, int scale) {
    return getEncodedLength(
        high == low >> 63 ? countBytes(low) : countBytes(high) + Long.BYTES, scale);
  }

  private static int getEncodedLength(int byteCount, int scale) {
    return HEADER_BYTES + Math.max(byteCount, scale / MAX_FRACTION_DIGITS_PER_BYTE);
  }

  /**
   * Writes an unscaled value of two words at {@code start}, and returns the end of its encoding.
   */
  public static int writeUnscaled(long high, long low, int scale, byte[] data, int start) {
    if (high == low >> 63) {
      int byteCount = countBytes(low);
      int end = startValue(byteCount, scale, low < 0, data, start);
      writeBytes(low, byteCount, data, end);
      return end;
    }
    int highByteCount = countBytes(high);
    int end = startValue(highByteCount + Long.BYTES, scale, high < 0, data, start);
    writeBytes(high, highByteCount, data, end - Long.BYTES);
    writeBytes(low, Long.BYTES, data, end);
    return end;
  }

  private static void appendUnscaled(long high, long low, int scale, BytesVector target) {
    int start = target.getDataLength();
    byte[] data = target.reserveData(getMaxWrittenLength(scale));
    target.appendReserved(writeUnscaled(high, low, scale, data, start) - start);
  }

  /**
   * Loads the unscaled value of {@code data[start, end)} and returns its scale, or returns -1 if it
   * has over 120 bits.
   */
  public static int tryLoadNumber(byte[] data, int start, int end, MutableInt128 unscaled) {
    if (end - start <= MAX_NARROW_BYTES) {
      unscaled.set(decodeUnscaled(data, start, end));
    } else if (end - start < MAX_NARROW_BYTES + Long.BYTES) {
      unscaled.set(
          decodeUnscaled(data, start, end - Long.BYTES), (long) WORDS.get(data, end - Long.BYTES));
    } else {
      return -1;
    }
    return decodeScale(data, start);
  }

  public static BigDecimal decodeRow(BytesVector vector, int row) {
    return decodeNumber(vector.getData(), vector.getOffset(row), vector.getOffset(row + 1));
  }

  /** Decodes {@code data[start, end)}. */
  public static BigDecimal decodeNumber(byte[] data, int start, int end) {
    int scale = decodeScale(data, start);
    int first = start + HEADER_BYTES;
    return end - start > MAX_NARROW_BYTES
        ? new BigDecimal(new BigInteger(data, first, end - first), scale)
        : BigDecimal.valueOf(decodeUnscaled(data, start, end), scale);
  }

  public static int decodeScale(byte[] data, int start) {
    return (data[start] & 0xFF) << Byte.SIZE | (data[start + 1] & 0xFF);
  }

  /** Decodes the unscaled value of an encoding of at most {@link #MAX_NARROW_BYTES}. */
  public static long decodeUnscaled(byte[] data, int start, int end) {
    int first = start + HEADER_BYTES;
    if (first <= data.length - Long.BYTES) {
      return (long) WORDS.get(data, first) >> (Long.SIZE - Byte.SIZE * (end - first));
    }
    long unscaled = data[first];
    for (int index = first + 1; index < end; index++) {
      unscaled = unscaled << Byte.SIZE | (data[index] & 0xFF);
    }
    return unscaled;
  }

  /** Compares the values in {@code left[leftStart, leftEnd)} and in the like range of the right. */
  public static int compareNumbers(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    if (leftEnd - leftStart != rightEnd - rightStart
        || left[leftStart] != right[rightStart]
        || left[leftStart + 1] != right[rightStart + 1]) {
      MutableInt128 first = new MutableInt128();
      MutableInt128 second = new MutableInt128();
      int firstScale = tryLoadNumber(left, leftStart, leftEnd, first);
      int secondScale = tryLoadNumber(right, rightStart, rightEnd, second);
      if ((firstScale | secondScale) >= 0
          && first.scaleUp(secondScale - firstScale)
          && second.scaleUp(firstScale - secondScale)) {
        return first.getHigh() == second.getHigh()
            ? Long.compareUnsigned(first.getLow(), second.getLow())
            : Long.compare(first.getHigh(), second.getHigh());
      }
      return decodeNumber(left, leftStart, leftEnd)
          .compareTo(decodeNumber(right, rightStart, rightEnd));
    }
    int order = Byte.compare(left[leftStart + HEADER_BYTES], right[rightStart + HEADER_BYTES]);
    return order != 0
        ? order
        : Arrays.compareUnsigned(left, leftStart, leftEnd, right, rightStart, rightEnd);
  }

  /**
   * Returns a word that is equal for equal values, and never less for a greater one. It holds the
   * sign, the decimal exponent and the leading digits of the value in {@code data[start, end)}.
   */
  public static long computeOrderWord(byte[] data, int start, int end) {
    long unscaled =
        end - start <= MAX_NARROW_BYTES ? decodeUnscaled(data, start, end) : Long.MAX_VALUE;
    long limit = Decimals.getPowerOfTen(ORDERED_DIGIT_COUNT);
    if (unscaled <= -limit || unscaled >= limit) {
      return computeRoundedOrderWord(data, start, end);
    }
    long magnitude = Math.abs(unscaled);
    // 1233 / 4096 approximates log10(2).
    int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude)) * 1233) >> 12;
    int digitCount = estimate + (magnitude >= Decimals.getPowerOfTen(estimate) ? 1 : 0);
    return unscaled * Decimals.getPowerOfTen(ORDERED_DIGIT_COUNT - digitCount)
        + Long.signum(unscaled) * getExponentBits(digitCount, decodeScale(data, start));
  }

  private static long getExponentBits(int digitCount, int scale) {
    return ((long) digitCount - scale + 2 * MAX_DIGIT_COUNT) << ORDERED_DIGIT_BITS;
  }

  private static long computeRoundedOrderWord(byte[] data, int start, int end) {
    MutableInt128 digits = new MutableInt128();
    int scale = tryLoadNumber(data, start, end, digits);
    if (scale < 0) {
      BigDecimal number =
          decodeNumber(data, start, end)
              .round(new MathContext(ORDERED_DIGIT_COUNT, RoundingMode.DOWN));
      digits.set(number.unscaledValue().longValueExact());
      scale = number.scale();
    }
    if (digits.isZero()) {
      return 0;
    }
    int digitCount = digits.countDigits();
    digits.scaleDown(digitCount - ORDERED_DIGIT_COUNT, RoundingMode.DOWN);
    digits.scaleUp(ORDERED_DIGIT_COUNT - digitCount);
    long exponentBits = getExponentBits(digitCount, scale);
    return digits.getLow() + (digits.isNegative() ? -exponentBits : exponentBits);
  }

  private static int countBytes(long word) {
    return (Long.SIZE - Long.numberOfLeadingZeros(word ^ (word >> 63))) / Byte.SIZE + 1;
  }

  /**
   * Writes the low {@code byteCount} bytes of {@code word} before {@code end}, and zeros after it.
   */
  private static void writeBytes(long word, int byteCount, byte[] data, int end) {
    WORDS.set(data, end - byteCount, word << (Long.SIZE - Byte.SIZE * byteCount));
  }

  /** Writes all of a value but its last {@code byteCount} bytes, and returns its end. */
  private static int startValue(
      int byteCount, int scale, boolean negative, byte[] data, int start) {
    int length = getEncodedLength(byteCount, scale);
    data[start] = (byte) (scale >> Byte.SIZE);
    data[start + 1] = (byte) scale;
    if (length > HEADER_BYTES + byteCount) {
      Arrays.fill(
          data, start + HEADER_BYTES, start + length - byteCount, (byte) (negative ? -1 : 0));
    }
    return start + length;
  }
}
