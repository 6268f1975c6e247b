package io.sluice.function.number;

import static org.assertj.core.api.Assertions.assertThat;

import ch.obermuhlner.math.big.BigDecimalMath;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.NumericRounding;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.expression.ConstantEvaluator;
import io.sluice.plan.Expression;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares with arbitrary precision, which checks the error bounds of the estimates. */
class DecimalMathTest {
  private static final MathContext PRECISION = new MathContext(90);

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

  @Test
  void roundsCorrectlyBeyondTheDigitsOfTheEstimates() {
    SplittableRandom random = new SplittableRandom(2);
    for (int index = 0; index < 100; index++) {
      BigDecimal value =
          BigDecimal.valueOf(random.nextLong(2, 1L << 59), random.nextInt(14, 25)).setScale(50);
      BigDecimal logarithm = BigDecimalMath.log(value, PRECISION);
      BigDecimal exponent = BigDecimal.valueOf(random.nextLong(-20_000, 20_000), 4).setScale(50);
      assertRounded(logarithm, "ln", value);
      assertRounded(BigDecimalMath.exp(exponent, PRECISION), "exp", exponent);
      assertRounded(
          BigDecimalMath.exp(logarithm.multiply(exponent), PRECISION), "power", value, exponent);
    }
  }

  /** The expected results are PostgreSQL 18's. The first ones are almost halfway between two. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          exp | -0.000000000000000067000000000000000000 | 0.999999999999999933000000000000002245
          exp | 0.000000000000000067000000000000000000 | 1.000000000000000067000000000000002245
          ln | 1.0000000000000000670000000000000000000000 | 0.0000000000000000669999999999999977555000
          exp | 1.0 | 2.7182818284590452
          exp | -40.0 | 0.000000000000000004248354255291589
          exp | 30.5 | 17619017951355.631
          ln | 2.0 | 0.6931471805599453
          ln | 1.001 | 0.0009995003330835332
          ln | 123456789.0 | 18.631401766168018
          ln | 0.00001 | -11.512925464970228
          log | 2.0, 1024.0 | 10.0000000000000000
          log | 1.01, 3.0 | 110.40962404966895
          log | 1000.0, 1.001 | 0.0001446924931062136
          sqrt | 2.0 | 1.414213562373095
          sqrt | 20000.0 | 141.4213562373095
          sqrt | 0.00002 | 0.0044721359549995794
          sqrt | 99999999.0 | 9999.9999499999999
          power | 2.0, 10 | 1024.0000000000000
          power | 1.5, -3 | 0.2962962962962963
          power | 0.1, 20 | 0.000000000000000000010000000000000000
          power | 1.0001, 10000 | 2.7181459268252249
          power | 2.0, 0.5 | 1.4142135623730950
          power | 0.5, 30.5 | 0.0000000006585445079827192
          power | 1234.5, 4.5 | 81603713833922.144
          """)
  void returnsTheDigitsOfPostgres(String name, String arguments, String expected) {
    BigDecimal[] numbers =
        Stream.of(arguments.split(", ", -1)).map(BigDecimal::new).toArray(BigDecimal[]::new);
    assertThat(evaluateCall(name, numbers).toPlainString()).isEqualTo(expected);
  }

  /**
   * The scale is that of an operand, or else leaves about 16 significant digits: PostgreSQL derives
   * it from an estimate of the magnitude.
   */
  @Test
  void computesExactlyOnBothSidesOf128Bits() {
    Random random = new Random(3);
    Supplier<BigDecimal> drawNumber =
        () ->
            new BigDecimal(
                new BigInteger(random.nextInt(random.nextBoolean() ? 66 : 132), random)
                    .multiply(BigInteger.valueOf(random.nextBoolean() ? 1 : -5)),
                random.nextInt(1 << random.nextInt(7)));
    for (int index = 0; index < 3_000; index++) {
      BigDecimal left = drawNumber.get();
      BigDecimal right = drawNumber.get();

      assertThat(evaluateCall("+", left, right)).isEqualTo(left.add(right));
      assertThat(evaluateCall("-", left, right)).isEqualTo(left.subtract(right));
      assertThat(evaluateCall("*", left, right)).isEqualTo(left.multiply(right));
      assertThat(evaluateCall("round", left)).isEqualTo(left.setScale(0, RoundingMode.HALF_UP));
      assertThat(evaluateCall("floor", left)).isEqualTo(left.setScale(0, RoundingMode.FLOOR));
      if (right.signum() != 0) {
        assertThat(evaluateCall("/", left, right))
            .isEqualTo(NumericRounding.divideNumbers(left, right));
      }
    }
  }

  private static void assertRounded(BigDecimal expected, String name, BigDecimal... arguments) {
    BigDecimal result = evaluateCall(name, arguments);
    String description = name + List.of(arguments);
    int operandScale = Stream.of(arguments).mapToInt(BigDecimal::scale).max().orElseThrow();
    int integerDigitCount = expected.precision() - expected.scale();
    assertThat(result.scale())
        .as(description)
        .isBetween(
            Math.max(operandScale, 15 - integerDigitCount),
            Math.max(operandScale, 18 - integerDigitCount));
    assertThat(result)
        .as(description)
        .isEqualTo(expected.setScale(result.scale(), RoundingMode.HALF_UP));
  }

  private static BigDecimal evaluateCall(String name, BigDecimal... arguments) {
    List<Expression> constants =
        Stream.of(arguments)
            .<Expression>map(argument ->
                new Expression.Constant(Numerics.encodeValue(argument), DataType.NUMERIC))
            .toList();
    Value actual =
        ConstantEvaluator.evaluate(
            new Expression.Call(name, constants, DataType.NUMERIC),
            List.of(),
            FormatSettings.DEFAULT);
    return Decimals.toBigDecimal(actual, DataType.NUMERIC);
  }
}
