package io.sluice.function.number;

import static org.assertj.core.api.Assertions.assertThat;

import ch.obermuhlner.math.big.BigDecimalMath;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.expression.ConstantEvaluator;
import io.sluice.plan.Expression;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares with arbitrary precision, which checks the error bounds of the estimates. */
class DecimalMathTest {
  private static final MathContext PRECISION = new MathContext(70);
  private static final DataType ARGUMENT_TYPE = DataType.createDecimal(38, 20);

  @Test
  void roundsCorrectlyAtEveryMagnitude() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 1_000; index++) {
      BigDecimal value = BigDecimal.valueOf(random.nextLong(2, 1L << 59), random.nextInt(21));
      BigDecimal logarithm = BigDecimalMath.log(value, PRECISION);
      BigDecimal exponent = BigDecimal.valueOf(random.nextLong(-300_000, 500_000), 4);
      BigDecimal factor = exponent.divide(logarithm, 3, RoundingMode.DOWN);
      assertRounded(value.sqrt(PRECISION), "sqrt", value);
      assertRounded(logarithm, "ln", value);
      assertRounded(exponent.pow(index % 9), "power", exponent, BigDecimal.valueOf(index % 9));
      assertRounded(
          BigDecimalMath.log(BigDecimal.TWO, PRECISION).divide(logarithm, PRECISION),
          "log",
          value,
          BigDecimal.TWO);
      assertRounded(BigDecimalMath.exp(exponent, PRECISION), "exp", exponent);
      assertRounded(
          BigDecimalMath.exp(logarithm.multiply(factor), PRECISION), "power", value, factor);
    }
  }

  private static void assertRounded(BigDecimal expected, String name, BigDecimal... arguments) {
    List<Expression> constants =
        Stream.of(arguments)
            .<Expression>map(argument ->
                new Expression.Constant(
                    Decimals.fromBigDecimal(argument, ARGUMENT_TYPE), ARGUMENT_TYPE))
            .toList();
    Value actual =
        ConstantEvaluator.evaluate(
            new Expression.Call(name, constants, DecimalTypes.UNCONSTRAINED),
            List.of(),
            FormatSettings.DEFAULT);
    assertThat(Decimals.toBigDecimal(actual, DecimalTypes.UNCONSTRAINED))
        .as("%s%s", name, List.of(arguments))
        .isEqualTo(expected.setScale(DecimalTypes.QUOTIENT_SCALE, RoundingMode.HALF_UP));
  }
}
