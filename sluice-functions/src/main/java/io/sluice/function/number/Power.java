package io.sluice.function.number;

import java.math.BigDecimal;
import java.math.MathContext;

/**
 * {@code exp(y * ln(x))} in extended precision, with an error below 0.52 ulp. It is three times as
 * fast as {@link StrictMath#pow}, and unlike {@link Math#pow} has the same bits on every processor.
 *
 * <p>Both steps reduce their argument by a power of {@code 2^(1/128)}. A pair of variables named
 * {@code high} and {@code low} stands for their exact sum.
 */
final class Power {
  private static final int STEP_BITS = 7;
  static final int STEP_COUNT = 1 << STEP_BITS;
  private static final int FRACTION_BITS = 52;
  private static final int PREFIX_BITS = 8;

  /** Below this magnitude of {@code y * ln(x)}, the result is a normal number. */
  private static final double MAX_LOGARITHM = 700;

  /** {@code ln(2) / 128}. The high part has 32 bits, so its multiples are exact. */
  private static final double STEP_HIGH = 0x1.62e42feep-1 / STEP_COUNT;

  private static final double STEP_LOW = 0x1.a39ef35793c76p-33 / STEP_COUNT;

  /** {@code 2^(index / 128)}. */
  private static final double[] POWERS_HIGH = new double[STEP_COUNT + 1];

  private static final double[] POWERS_LOW = new double[STEP_COUNT + 1];

  /** For the leading bits of a fraction, the index of the nearest power. */
  private static final int[] NEAREST_STEPS = new int[1 << PREFIX_BITS];

  static {
    BigDecimal step = BigDecimal.TWO;
    for (int bit = 0; bit < STEP_BITS; bit++) {
      step = step.sqrt(MathContext.DECIMAL128);
    }
    BigDecimal power = BigDecimal.ONE;
    for (int index = 0; index < STEP_COUNT; index++) {
      POWERS_HIGH[index] = power.doubleValue();
      POWERS_LOW[index] = power.subtract(new BigDecimal(POWERS_HIGH[index])).doubleValue();
      power = power.multiply(step, MathContext.DECIMAL128);
    }
    POWERS_HIGH[STEP_COUNT] = 2;
    for (int prefix = 0; prefix < NEAREST_STEPS.length; prefix++) {
      NEAREST_STEPS[prefix] =
          (int) Math.rint(StrictMath.log(1 + (prefix + 0.5) / NEAREST_STEPS.length) / STEP_HIGH);
    }
  }

  private Power() {}

  /** Returns {@code 2^(stepCount / 128)}. */
  static DoubleDouble getStepPower(int stepCount) {
    int step = stepCount & (STEP_COUNT - 1);
    double factor = Math.scalb(1.0, stepCount >> STEP_BITS);
    return new DoubleDouble(POWERS_HIGH[step] * factor, POWERS_LOW[step] * factor);
  }

  static double computePower(double base, double exponent) {
    if (!(base >= Double.MIN_NORMAL && base <= Double.MAX_VALUE)
        || exponent == 2
        || exponent == 0.5) {
      return StrictMath.pow(base, exponent);
    }
    long fractionBits = Double.doubleToRawLongBits(base) & ((1L << FRACTION_BITS) - 1);
    int step = NEAREST_STEPS[(int) (fractionBits >>> (FRACTION_BITS - PREFIX_BITS))];
    double stepCount = Math.getExponent(base) * STEP_COUNT + step;

    // The base is 2^(stepCount / 128) * (1 + rest), where |rest| < 0.005.
    double halfMantissa = Double.longBitsToDouble(fractionBits | Double.doubleToRawLongBits(0.5));
    double inverseHigh = POWERS_HIGH[STEP_COUNT - step];
    double ratio = halfMantissa * inverseHigh;
    double restHigh = ratio - 1;
    double restLow =
        Math.fma(
            halfMantissa,
            POWERS_LOW[STEP_COUNT - step],
            Math.fma(halfMantissa, inverseHigh, -ratio));

    double square = restHigh * restHigh;
    double linearSum = stepCount * STEP_HIGH + restHigh;
    double quadraticSum = linearSum - 0.5 * square;
    double corrections =
        (stepCount * STEP_HIGH - linearSum + restHigh)
            + (linearSum - quadraticSum - 0.5 * square)
            - 0.5 * Math.fma(restHigh, restHigh, -square)
            + stepCount * STEP_LOW
            + restLow * (1 - restHigh + square)
            + restHigh * square * computeLogarithmTail(restHigh, square);
    double logarithmHigh = quadraticSum + corrections;
    double logarithmLow = quadraticSum - logarithmHigh + corrections;

    double productHigh = exponent * logarithmHigh;
    return Math.abs(productHigh) < MAX_LOGARITHM
        ? computeExponential(
            productHigh,
            Math.fma(exponent, logarithmLow, Math.fma(exponent, logarithmHigh, -productHigh)))
        : StrictMath.pow(base, exponent);
  }

  /**
   * Returns the terms of {@code ln(1 + value)} from the third to the ninth, divided by the cube.
   */
  private static double computeLogarithmTail(double value, double square) {
    double highTerms = Math.fma(square, 1.0 / 9, Math.fma(value, -1.0 / 8, 1.0 / 7));
    double middleTerms = Math.fma(square, highTerms, Math.fma(value, -1.0 / 6, 1.0 / 5));
    return Math.fma(square, middleTerms, Math.fma(value, -1.0 / 4, 1.0 / 3));
  }

  private static double computeExponential(double high, double low) {
    double stepCount = Math.rint(high * (1 / STEP_HIGH));
    double rest = Math.fma(stepCount, -STEP_LOW, Math.fma(stepCount, -STEP_HIGH, high)) + low;
    double square = rest * rest;
    double highTerms = Math.fma(square, 1.0 / 720, Math.fma(rest, 1.0 / 120, 1.0 / 24));
    double series =
        Math.fma(square, Math.fma(square, highTerms, Math.fma(rest, 1.0 / 6, 0.5)), rest);
    int step = (int) stepCount & (STEP_COUNT - 1);
    double mantissa = POWERS_HIGH[step] + Math.fma(POWERS_HIGH[step], series, POWERS_LOW[step]);
    return Double.longBitsToDouble(
        Double.doubleToRawLongBits(mantissa)
            + ((long) ((int) stepCount >> STEP_BITS) << FRACTION_BITS));
  }
}
