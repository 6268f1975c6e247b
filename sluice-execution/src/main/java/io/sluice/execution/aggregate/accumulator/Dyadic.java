package io.sluice.execution.aggregate.accumulator;

import java.math.BigInteger;

/** The exact number {@code mantissa * 2^exponent}. */
record Dyadic(BigInteger mantissa, int exponent) {
  static final Dyadic ZERO = fromLong(0, 0);

  /** The bits that are kept, with a sticky lowest bit, before the one rounding to 53. */
  private static final int ROUNDING_BITS = 62;

  static Dyadic fromLong(long mantissa, int exponent) {
    return new Dyadic(BigInteger.valueOf(mantissa), exponent);
  }

  int getSign() {
    return mantissa.signum();
  }

  Dyadic add(Dyadic other) {
    if (getSign() == 0 || other.getSign() == 0) {
      return getSign() == 0 ? other : this;
    }
    int common = Math.min(exponent, other.exponent);
    return new Dyadic(
        mantissa
            .shiftLeft(exponent - common)
            .add(other.mantissa.shiftLeft(other.exponent - common)),
        common);
  }

  Dyadic subtract(Dyadic other) {
    return add(new Dyadic(other.mantissa.negate(), other.exponent));
  }

  Dyadic multiply(Dyadic other) {
    return new Dyadic(mantissa.multiply(other.mantissa), exponent + other.exponent);
  }

  /** Returns the nearest double, or an infinity. */
  double toDouble() {
    return Math.scalb(roundFraction(), getMagnitudeExponent());
  }

  /** Returns the quotient within two ulps, even if the operands exceed the range of a double. */
  double divideToDouble(Dyadic divisor) {
    return Math.scalb(
        roundFraction() / divisor.roundFraction(),
        getMagnitudeExponent() - divisor.getMagnitudeExponent());
  }

  /** Returns the square root of the quotient, even if the quotient itself overflows a double. */
  double computeRootOfQuotient(Dyadic divisor) {
    int rootExponent = Math.max(0, getMagnitudeExponent() - divisor.getMagnitudeExponent()) / 2;
    double scaledQuotient = divideToDouble(divisor.multiply(fromLong(1, 2 * rootExponent)));
    return Math.scalb(Math.sqrt(scaledQuotient), rootExponent);
  }

  private int getMagnitudeExponent() {
    return exponent + mantissa.abs().bitLength();
  }

  /** Returns the rounded value of this number divided by two to its magnitude exponent. */
  private double roundFraction() {
    BigInteger magnitude = mantissa.abs();
    int droppedBits = magnitude.bitLength() - ROUNDING_BITS;
    long kept = magnitude.shiftRight(droppedBits).longValue();
    long sticky = getSign() != 0 && magnitude.getLowestSetBit() < droppedBits ? 1 : 0;
    return getSign() * Math.scalb((double) (kept | sticky), -ROUNDING_BITS);
  }
}
