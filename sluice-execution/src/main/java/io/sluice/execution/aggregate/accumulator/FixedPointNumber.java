package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.decimal.MutableInt128;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A signed integer of 320 bits in two's complement. Its operations wrap, and do not allocate. */
final class FixedPointNumber {
  private static final int WORD_COUNT = 5;

  /** From the lowest word on. */
  private final long[] words = new long[WORD_COUNT];

  void clear() {
    Arrays.fill(words, 0);
  }

  /**
   * Adds the signed 128-bit value {@code high}, {@code low}, shifted left by less than 192 bits.
   */
  void addShifted(long high, long low, int shift) {
    int index = shift >>> 6;
    long sign = high >> 63;
    // Two steps make a shift by 64 bits possible.
    long carry = addWord(index, low << shift, 0);
    carry = addWord(index + 1, high << shift | low >>> 1 >>> ~shift, carry);
    carry = addWord(index + 2, sign << shift | high >>> 1 >>> ~shift, carry);
    for (index += 3; index < WORD_COUNT; index++) {
      carry = addWord(index, sign, carry);
    }
  }

  /** Sets this number to the non-negative {@code source} times the non-negative {@code factor}. */
  void setProduct(FixedPointNumber source, long factor) {
    long carry = 0;
    for (int index = 0; index < WORD_COUNT; index++) {
      long low = source.words[index] * factor;
      words[index] = low + carry;
      carry =
          Math.unsignedMultiplyHigh(source.words[index], factor)
              + MutableInt128.getCarry(low, carry);
    }
  }

  void setMagnitude(FixedPointNumber source) {
    long sign = source.words[WORD_COUNT - 1] >> 63;
    long carry = -sign;
    for (int index = 0; index < WORD_COUNT; index++) {
      long word = source.words[index] ^ sign;
      words[index] = word + carry;
      carry = MutableInt128.getCarry(word, carry);
    }
  }

  /** Subtracts the square of the non-negative {@code source}, which has at most three words. */
  void subtractSquare(FixedPointNumber source) {
    for (int first = 0; first < 3; first++) {
      long factor = source.words[first];
      long borrow = 0;
      for (int index = first; index < WORD_COUNT && factor != 0; index++) {
        long low = source.words[index - first] * factor;
        long subtrahend = low + borrow;
        borrow =
            Math.unsignedMultiplyHigh(source.words[index - first], factor)
                + MutableInt128.getCarry(low, borrow)
                + MutableInt128.getCarry(~words[index], subtrahend);
        words[index] -= subtrahend;
      }
    }
  }

  boolean isNegative() {
    return words[WORD_COUNT - 1] < 0;
  }

  /** Returns the double nearest to this non-negative number. */
  double roundToDouble() {
    int top = WORD_COUNT - 1;
    while (top > 0 && words[top] == 0) {
      top--;
    }
    int shift = Long.numberOfLeadingZeros(words[top]);
    long next = top == 0 ? 0 : words[top - 1];
    long leading = words[top] << shift | next >>> 1 >>> ~shift;
    long dropped = (next << shift) | (leading & 1);
    for (int index = 0; index < top - 1; index++) {
      dropped |= words[index];
    }
    // Rounding to odd at 63 bits makes the conversion's rounding the correct one.
    return Math.scalb(
        (double) (leading >>> 1 | (dropped == 0 ? 0 : 1)), Long.SIZE * top + 1 - shift);
  }

  Dyadic convertToDyadic(int exponent) {
    ByteBuffer bytes = ByteBuffer.allocate(WORD_COUNT * Long.BYTES);
    for (int index = WORD_COUNT - 1; index >= 0; index--) {
      bytes.putLong(words[index]);
    }
    return new Dyadic(new BigInteger(bytes.array()), exponent);
  }

  private long addWord(int index, long addend, long carry) {
    long sum = words[index] + addend;
    long nextCarry =
        MutableInt128.getCarry(words[index], addend) | MutableInt128.getCarry(sum, carry);
    words[index] = sum + carry;
    return nextCarry;
  }
}
