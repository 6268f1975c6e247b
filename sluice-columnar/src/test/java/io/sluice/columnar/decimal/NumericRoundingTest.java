package io.sluice.columnar.decimal;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.BytesVector;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class NumericRoundingTest {
  @Test
  void dividesAndEncodesWordsAsBigDecimalsAre() {
    Random random = new Random(1);
    MutableInt128 quotient = new MutableInt128();
    int dividedCount = 0;
    for (int trial = 0; trial < 100_000; trial++) {
      BigDecimal dividend = drawNumber(random);
      BigDecimal divisor = drawNumber(random);
      int scale =
          divisor.signum() == 0
              ? -1
              : NumericRounding.tryDivide(
                  dividend.unscaledValue().longValueExact(),
                  dividend.scale(),
                  divisor.unscaledValue().longValueExact(),
                  divisor.scale(),
                  quotient);
      if (scale >= 0) {
        BigDecimal expected = NumericRounding.divideNumbers(dividend, divisor);
        BytesVector encoded = new BytesVector();
        Numerics.appendUnscaled(quotient, scale, encoded);

        assertThat(encoded.getValue(0))
            .as("%s / %s", dividend, divisor)
            .isEqualTo(Numerics.encodeValue(expected));
        assertThat(Numerics.decodeRow(encoded, 0)).isEqualTo(expected);
        dividedCount++;
      }
    }
    assertThat(dividedCount).isGreaterThan(70_000);
  }

  @Test
  void ordersEncodingsAsTheirValues() {
    Random random = new Random(2);
    List<BigDecimal> numbers =
        Stream.generate(() -> drawNumber(random).pow(random.nextInt(1, 4)))
            .limit(20_000)
            .flatMap(
                number -> Stream.of(number, number.setScale(number.scale() + random.nextInt(30))))
            .sorted()
            .toList();
    for (int index = 1; index < numbers.size(); index++) {
      byte[] lesser = Numerics.encodeValue(numbers.get(index - 1)).toBytes();
      byte[] greater = Numerics.encodeValue(numbers.get(index)).toBytes();
      int order = numbers.get(index - 1).compareTo(numbers.get(index));

      assertThat(
              Integer.signum(
                  Numerics.compareNumbers(lesser, 0, lesser.length, greater, 0, greater.length)))
          .isEqualTo(order);
      assertThat(
              Long.compare(
                  Numerics.computeOrderWord(lesser, 0, lesser.length),
                  Numerics.computeOrderWord(greater, 0, greater.length)))
          .isIn(order, 0);
    }
  }

  private static BigDecimal drawNumber(Random random) {
    long unscaled =
        switch (random.nextInt(4)) {
          case 0 -> Decimals.getPowerOfTen(random.nextInt(19)) + random.nextInt(-1, 2);
          case 1 -> (1L << random.nextInt(Long.SIZE)) + random.nextInt(-1, 2);
          default -> random.nextLong() >> random.nextInt(Long.SIZE);
        };
    return BigDecimal.valueOf(
        random.nextBoolean() ? unscaled : -unscaled, random.nextInt(1 << random.nextInt(7)));
  }
}
