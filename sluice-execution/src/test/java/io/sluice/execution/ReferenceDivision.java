package io.sluice.execution;

import java.math.BigDecimal;
import java.math.BigInteger;

/** PostgreSQL's quotient of numerics, in integer arithmetic and without the code under test. */
public final class ReferenceDivision {
  private static final BigInteger BASE = BigInteger.valueOf(10_000);

  /** The first nonzero digit of a number in base 10,000, and its power of that base. */
  private record LeadingDigit(int digit, int weight) {}

  private ReferenceDivision() {}

  /** Throws {@link ArithmeticException} if {@code divisor} is zero. */
  public static BigDecimal divideNumbers(BigDecimal dividend, BigDecimal divisor) {
    LeadingDigit first = findLeadingDigit(dividend);
    LeadingDigit second = findLeadingDigit(divisor);
    int weight = first.weight() - second.weight() - (first.digit() <= second.digit() ? 1 : 0);
    int scale = Math.max(16 - 4 * weight, Math.max(dividend.scale(), divisor.scale()));
    BigInteger numerator =
        dividend.abs().movePointRight(scale + divisor.scale()).toBigIntegerExact();
    BigInteger denominator = divisor.unscaledValue().abs();
    BigInteger magnitude = numerator.shiftLeft(1).add(denominator).divide(denominator.shiftLeft(1));
    return new BigDecimal(
        dividend.signum() * divisor.signum() < 0 ? magnitude.negate() : magnitude, scale);
  }

  private static LeadingDigit findLeadingDigit(BigDecimal number) {
    if (number.signum() == 0) {
      return new LeadingDigit(0, 0);
    }
    int weight = -Math.ceilDiv(number.scale(), 4);
    BigInteger digits = number.abs().movePointRight(-4 * weight).toBigIntegerExact();
    for (; digits.compareTo(BASE) >= 0; weight++) {
      digits = digits.divide(BASE);
    }
    return new LeadingDigit(digits.intValueExact(), weight);
  }
}
