package io.sluice.columnar.decimal;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MutableInt128Test {
  private static final BigInteger LIMIT = BigInteger.TEN.pow(38);

  private final Random random = new Random(1);

  @Test
  void agreesWithBigInteger() {
    for (int iteration = 0; iteration < 50_000; iteration++) {
      BigInteger left = drawNumber(126);
      BigInteger right = drawNumber(126);
      MutableInt128 operand = convert(right);

      MutableInt128 sum = convert(left);
      assertThat(sum.add(operand.getHigh(), operand.getLow())).isTrue();
      assertThat(sum.toBigDecimal(0).toBigInteger()).isEqualTo(left.add(right));

      MutableInt128 product = convert(left);
      boolean fits =
          product.multiply(operand.getHigh(), operand.getLow()) && !product.exceedsPrecision(38);
      assertThat(fits).isEqualTo(left.multiply(right).abs().compareTo(LIMIT) < 0);
      assertThat(!fits || product.toBigDecimal(0).toBigInteger().equals(left.multiply(right)))
          .isTrue();

      long divisor = drawNumber(63).longValueExact() | 1;
      MutableInt128 quotient = convert(left);
      quotient.divideRounded(divisor);
      assertThat(quotient.toBigDecimal(0))
          .isEqualTo(
              new BigDecimal(left).divide(BigDecimal.valueOf(divisor), 0, RoundingMode.HALF_UP));
    }
  }

  @Test
  void roundsInEveryMode() {
    for (int iteration = 0; iteration < 10_000; iteration++) {
      BigInteger value = drawNumber(126);
      int digitCount = random.nextInt(42);
      for (RoundingMode mode :
          List.of(
              RoundingMode.HALF_UP, RoundingMode.DOWN, RoundingMode.FLOOR, RoundingMode.CEILING)) {
        MutableInt128 rounded = convert(value);
        rounded.scaleDown(digitCount, mode);
        assertThat(rounded.toBigDecimal(0))
            .isEqualTo(new BigDecimal(value, digitCount).setScale(0, mode));
      }
    }
  }

  private BigInteger drawNumber(int maxBitCount) {
    BigInteger magnitude = new BigInteger(random.nextInt(maxBitCount + 1), random);
    return random.nextBoolean() ? magnitude : magnitude.negate();
  }

  private static MutableInt128 convert(BigInteger value) {
    MutableInt128 converted = new MutableInt128();
    converted.set(value.shiftRight(Long.SIZE).longValue(), value.longValue());
    return converted;
  }
}
