package io.sluice.columnar.text;

import io.sluice.columnar.BytesVector.GrowthListener;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.AllocationMeter;
import io.sluice.runtime.memory.HeapRegions;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A growable buffer of UTF-8 bytes. */
public final class TextBuffer {
  private static final int MAX_LENGTH = 1 << 30;
  private static final long EIGHT_DIGITS = 100_000_000;
  private static final long ZERO_DIGITS = 0x3030_3030_3030_3030L;
  private static final byte[] EMPTY = {};

  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

  private byte[] bytes = EMPTY;
  private int length;

  private @Nullable GrowthListener growthListener;

  public void setGrowthListener(GrowthListener listener) {
    growthListener = listener;
  }

  /** Returns the backing array, which is replaced on growth. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  /** Truncates the content, or extends it over bytes written after {@link #reserveBytes}. */
  public void setLength(int length) {
    this.length = length;
  }

  public void clear() {
    length = 0;
  }

  /** Returns the backing array with room for {@code byteCount} bytes at {@link #getLength}. */
  public byte[] reserveBytes(long byteCount) {
    if (byteCount > bytes.length - length) {
      growArray(length + byteCount);
    }
    return bytes;
  }

  public void appendByte(int value) {
    reserveBytes(1)[length++] = (byte) value;
  }

  public void appendBytes(byte[] source, int offset, int byteCount) {
    System.arraycopy(source, offset, reserveBytes(byteCount), length, byteCount);
    length += byteCount;
  }

  public void appendText(String text) {
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    appendBytes(encoded, 0, encoded.length);
  }

  public void appendLong(long value) {
    if (value == Long.MIN_VALUE) {
      appendText(Long.toString(value));
      return;
    }
    if (value < 0) {
      appendByte('-');
    }
    appendPadded(Math.abs(value), 1);
  }

  /** Appends a non-negative {@code value} with leading zeros up to {@code minDigitCount}. */
  public void appendPadded(long value, int minDigitCount) {
    int digitCount = Math.max(countDigits(value), minDigitCount);
    if (digitCount > Long.BYTES) {
      long leading = value / EIGHT_DIGITS;
      appendPadded(leading, digitCount - Long.BYTES);
      appendDigits(value - leading * EIGHT_DIGITS, Long.BYTES);
    } else {
      appendDigits(value, digitCount);
    }
  }

  /** Appends {@code separator} and then a {@code value} from 0 to 99 as two digits. */
  public void appendTwoDigits(char separator, int value) {
    int tens = (value * 103) >>> 10;
    LittleEndian.writeInt(
        reserveBytes(Integer.BYTES),
        length,
        separator | ('0' + tens) << 8 | ('0' + value - 10 * tens) << 16);
    length += 3;
  }

  /** Appends the low {@code digitCount} hexadecimal digits of {@code value}. */
  public void appendHex(long value, int digitCount) {
    byte[] target = reserveBytes(digitCount);
    for (int shift = 4 * (digitCount - 1); shift >= 0; shift -= 4) {
      target[length++] = HEX_DIGITS[(int) (value >>> shift) & 15];
    }
  }

  @Override
  public String toString() {
    return new String(bytes, 0, length, StandardCharsets.UTF_8);
  }

  /**
   * Appends {@code first} with at least {@code minDigitCount} digits, which is 2 or 4, and then two
   * values from 0 to 99, each as {@code separator} and two digits.
   */
  void appendThreeFields(long first, int minDigitCount, char separator, int second, int third) {
    long limit = minDigitCount == 2 ? 100 : 10_000;
    if (first >= limit) {
      appendPadded(first / limit, 1);
    }
    long digits =
        splitDigits(((first >= limit ? first % limit : first) * 100 + second) * 100 + third)
            | ZERO_DIGITS;
    byte[] target = reserveBytes(2 * Long.BYTES);
    LittleEndian.writeLong(target, length, digits >>> (Byte.SIZE * (4 - minDigitCount)));
    LittleEndian.writeLong(
        target,
        length + minDigitCount,
        separator * 0x100_0001L | (digits >>> 24 & 0xFF_FF00) | digits >>> 48 << 32);
    length += minDigitCount + 6;
  }

  /** Appends a point and {@code millionths}, from 1 to 999,999, without its trailing zeros. */
  void appendFraction(long millionths) {
    long digits = splitDigits(millionths * 10);
    LittleEndian.writeLong(reserveBytes(Long.BYTES), length, (digits | ZERO_DIGITS) + ('.' - '0'));
    length += Long.BYTES - Long.numberOfLeadingZeros(digits) / Byte.SIZE;
  }

  private void appendDigits(long value, int digitCount) {
    LittleEndian.writeLong(
        reserveBytes(Long.BYTES),
        length,
        (splitDigits(value) | ZERO_DIGITS) >>> (Byte.SIZE * (Long.BYTES - digitCount)));
    length += digitCount;
  }

  /** Splits a value below 10^8 into halves, pairs and digits, each within its lane of a word. */
  private static long splitDigits(long value) {
    long upperHalf = value / 10_000;
    long halves = upperHalf | (value - 10_000 * upperHalf) << 32;
    long upperPairs = ((halves * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
    long pairs = upperPairs | (halves - 100 * upperPairs) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
    return tens | (pairs - 10 * tens) << 8;
  }

  private static int countDigits(long value) {
    // 1233 / 4096 approximates log10(2).
    int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(value)) * 1233) >>> 12;
    return value >= Decimals.getPowerOfTen(estimate) ? estimate + 1 : estimate;
  }

  private void growArray(long capacity) {
    if (capacity > MAX_LENGTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "text of byte_count=%d exceeds the limit of %d".formatted(capacity, MAX_LENGTH));
    }
    int newLength = Math.clamp(2L * bytes.length + 64, (int) capacity, MAX_LENGTH);
    if (growthListener != null) {
      growthListener.prepareGrowth(
          (int) capacity,
          (int) (HeapRegions.measureArray(newLength) - HeapRegions.measureArray(bytes.length)));
    }
    bytes = AllocationMeter.growArray(bytes, newLength);
  }
}
