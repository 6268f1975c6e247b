package io.sluice.function.number;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PowerTest {
  private static final MathContext PRECISION = new MathContext(40);

  private final Random random = new Random(1);

  /** An exponent of {@code numerator / 4} has a reference of two square roots and a product. */
  @Test
  void isNearlyCorrectlyRounded() {
    for (int iteration = 0; iteration < 20_000; iteration++) {
      double distance = Math.scalb(random.nextDouble(), random.nextInt(-18, 30));
      double base = random.nextBoolean() ? 1 + distance : 1 / (1 + distance);
      int limit = (int) Math.min(1e8, 4 * 690 / Math.abs(Math.log(base)));
      int numerator = random.nextInt(-limit, limit + 1) >> random.nextInt(8);

      double actual = Power.computePower(base, numerator / 4.0);
      BigDecimal expected =
          new BigDecimal(base).sqrt(PRECISION).sqrt(PRECISION).pow(numerator, PRECISION);
      assertThat(
              new BigDecimal(actual)
                  .subtract(expected)
                  .divide(new BigDecimal(Math.ulp(actual)), PRECISION)
                  .doubleValue())
          .as("error in ulps of power(%s, %d / 4)", base, numerator)
          .isBetween(-0.52, 0.52);
    }
  }

  @Test
  void returnsExactPowersAndSpecialValues() {
    double[] values = {
      0,
      -0.0,
      1,
      -1,
      2,
      -2,
      4,
      16,
      0.25,
      1024,
      1e300,
      Double.MIN_VALUE,
      Double.POSITIVE_INFINITY,
      Double.NaN
    };
    for (double base : values) {
      for (double exponent : values) {
        double expected = StrictMath.pow(base, exponent);
        double actual = Power.computePower(base, exponent);
        assertThat(
                Double.compare(actual, expected) == 0
                    || Math.abs(actual - expected) <= Math.ulp(expected))
            .as("power(%s, %s) = %s", base, exponent, actual)
            .isTrue();
      }
    }
    for (int exponent = 0; exponent <= 22; exponent++) {
      assertThat(Power.computePower(10, exponent)).isEqualTo(Double.parseDouble("1e" + exponent));
    }
    assertThat(Power.computePower(81, 0.25)).isEqualTo(3);
  }
}
