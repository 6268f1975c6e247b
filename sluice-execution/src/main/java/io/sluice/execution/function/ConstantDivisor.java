package io.sluice.execution.function;

import io.sluice.columnar.decimal.MutableInt128;

/** Division by a positive constant as a multiplication, after Granlund and Montgomery. */
final class ConstantDivisor {
  private final long divisor;
  private final long multiplier;
  private final int shift;

  ConstantDivisor(long divisor) {
    this.divisor = divisor;
    this.shift = Math.max(0, 63 - Long.numberOfLeadingZeros(divisor - 1));
    MutableInt128 power = new MutableInt128();
    power.set(1L << shift, 0);
    power.divideMagnitude(divisor);
    this.multiplier = power.getLow() + 1;
  }

  long getDivisor() {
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

  private long divideMagnitude(long magnitude) {
    return divisor == 1 ? magnitude : Math.unsignedMultiplyHigh(magnitude, multiplier) >>> shift;
  }
}
