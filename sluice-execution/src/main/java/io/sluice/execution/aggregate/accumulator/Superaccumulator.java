package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.LittleEndian;
import io.sluice.execution.state.StateArena;
import java.math.BigInteger;

/**
 * The exact sum of any doubles, as a fixed-point number that covers only the exponents seen so far
 * (a Kulisch accumulator). Each limb has a weight of 32 bits and room for delayed carries.
 */
final class Superaccumulator {
  private static final int OBJECT_BYTES = 64;
  private static final int LIMB_BITS = 32;
  private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
  private static final int MAX_PENDING_TERM_COUNT = 1 << 30;
  private static final int FRACTION_BITS = 52;

  /** The encoding is the non-finite sum and the first limb's position, followed by the limbs. */
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private final StateArena arena;

  /** Limb {@code i} has the weight {@code 2^(32 * (firstLimb + i))}. */
  private long[] limbs = {};

  private int firstLimb;
  private int pendingTermCount;

  /** The sum of the infinities and NaNs, which does not depend on their order. */
  private double nonFiniteSum;

  Superaccumulator(StateArena arena) {
    this.arena = arena;
    arena.reserveBytes(OBJECT_BYTES);
  }

  void addDouble(double value) {
    if (!Double.isFinite(value)) {
      nonFiniteSum += value;
      return;
    }
    addScaledDouble(value, 0);
  }

  /** Adds {@code value * 2^scaleExponent}, where {@code value} is finite. */
  void addScaledDouble(double value, int scaleExponent) {
    int exponent = Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - FRACTION_BITS;
    addTerm((long) Math.scalb(value, -exponent), exponent + scaleExponent);
  }

  /** Adds {@code mantissa * 2^exponent}. */
  void addTerm(long mantissa, int exponent) {
    if (mantissa == 0) {
      return;
    }
    int position = Math.floorDiv(exponent, LIMB_BITS);
    int shift = Math.floorMod(exponent, LIMB_BITS);
    coverLimbs(position, position + 3);
    int index = position - firstLimb;
    long upper = mantissa >> (LIMB_BITS - shift);
    limbs[index] += (mantissa << shift) & LIMB_MASK;
    limbs[index + 1] += upper & LIMB_MASK;
    limbs[index + 2] += upper >> LIMB_BITS;
    if (++pendingTermCount == MAX_PENDING_TERM_COUNT) {
      propagateCarries();
    }
  }

  /** Returns 0, or else the infinity or NaN that is the sum. */
  double getNonFiniteSum() {
    return nonFiniteSum;
  }

  Dyadic getFiniteSum() {
    BigInteger mantissa = BigInteger.ZERO;
    for (int index = limbs.length - 1; index >= 0; index--) {
      mantissa = mantissa.shiftLeft(LIMB_BITS).add(BigInteger.valueOf(limbs[index]));
    }
    return new Dyadic(mantissa, firstLimb * LIMB_BITS);
  }

  int getEncodedBytes() {
    return HEADER_BYTES + Long.BYTES * limbs.length;
  }

  long getRetainedBytes() {
    return OBJECT_BYTES + (long) Long.BYTES * limbs.length;
  }

  void encodeSum(byte[] data, int offset) {
    LittleEndian.writeLong(data, offset, Double.doubleToRawLongBits(nonFiniteSum));
    LittleEndian.writeInt(data, offset + Long.BYTES, firstLimb);
    for (int index = 0; index < limbs.length; index++) {
      LittleEndian.writeLong(data, offset + HEADER_BYTES + Long.BYTES * index, limbs[index]);
    }
  }

  void addEncodedSum(byte[] data, int offset, int length) {
    nonFiniteSum += Double.longBitsToDouble(LittleEndian.readLong(data, offset));
    int position = LittleEndian.readInt(data, offset + Long.BYTES);
    for (int index = HEADER_BYTES; index < length; index += Long.BYTES) {
      addTerm(LittleEndian.readLong(data, offset + index), LIMB_BITS * position++);
    }
  }

  private void propagateCarries() {
    coverLimbs(firstLimb, firstLimb + limbs.length + 1);
    for (int index = 0; index < limbs.length - 1; index++) {
      limbs[index + 1] += limbs[index] >> LIMB_BITS;
      limbs[index] &= LIMB_MASK;
    }
    pendingTermCount = 0;
  }

  private void coverLimbs(int startPosition, int endPosition) {
    if (limbs.length == 0) {
      firstLimb = startPosition;
    }
    int start = Math.min(firstLimb, startPosition);
    int length = Math.max(firstLimb + limbs.length, endPosition) - start;
    if (length > limbs.length) {
      arena.reserveBytes((long) Long.BYTES * (length - limbs.length));
      long[] widened = new long[length];
      System.arraycopy(limbs, 0, widened, firstLimb - start, limbs.length);
      limbs = widened;
      firstLimb = start;
    }
  }
}
