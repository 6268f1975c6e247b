package io.sluice.function.number;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Int64Vector;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConstantDivisorTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 999_999_999, Integer.MAX_VALUE, 1L << 60, Long.MAX_VALUE})
  void floorsQuotientsOfDivisorsNearPowersOfTwo(long upper) {
    for (int bitCount = 2; bitCount < Long.SIZE; bitCount++) {
      long power = 1L << bitCount;
      for (long divisor : new long[] {power >>> 1, (power >>> 1) + 1, power - 2, power - 1}) {
        for (long lower : new long[] {-upper, -1, 0, upper - 1}) {
          assertQuotients(lower, upper, divisor);
        }
      }
    }
  }

  private static void assertQuotients(long lower, long upper, long divisor) {
    long[] values = {lower, lower + 1, upper - 1, upper};
    Int64Vector dividends = new Int64Vector(values);
    dividends.setBounds(lower, upper);
    Int64Vector quotients = new Int64Vector(new long[values.length]);
    new ConstantDivisor(divisor).divideRows(dividends, 0, 1, 0, quotients);
    assertThat(quotients.getValues())
        .as("lower=%d upper=%d divisor=%d", lower, upper, divisor)
        .containsExactly(
            Arrays.stream(values).map(value -> Math.floorDiv(value, divisor)).toArray());
  }
}
