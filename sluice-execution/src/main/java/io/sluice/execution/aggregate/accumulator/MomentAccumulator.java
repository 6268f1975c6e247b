package io.sluice.execution.aggregate.accumulator;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.StateArena;
import io.sluice.function.aggregate.AggregateFunction;
import io.sluice.function.aggregate.AggregateFunction.Family;

/**
 * Variance, covariance, correlation and regression, from exact sums of values and of products.
 *
 * <p>A product is exactly its rounded value plus the error that a fused multiply-add gives, and
 * each has its own sum. The textbook formulas then run in exact arithmetic, where they do not
 * cancel. As in SQL, the first argument is Y and the second is X.
 */
public final class MomentAccumulator extends FloatAccumulator {
  /** Indexes of {@link #sums}. The errors of a product are at the index after it. */
  private static final int Y = 0;

  private static final int YY = 1;
  private static final int X = 3;
  private static final int XX = 4;
  private static final int XY = 6;

  /** The error of a smaller product can underflow. */
  private static final double MIN_EXACT_PRODUCT = 0x1p-968;

  private final AggregateFunction function;
  private long[] products = {};
  private long[] errors = {};

  public MomentAccumulator(AggregateFunction function, StateArena arena) {
    super(function.getFamily() == Family.UNIVARIATE ? YY + 2 : XY + 2, arena);
    this.function = function;
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    long[][] columns = decodeColumns(inputs);
    counts.countRows(groups);
    sums[Y].addValues(columns[0], groups);
    addProducts(YY, columns[0], columns[0], groups);
    if (columns.length > 1) {
      sums[X].addValues(columns[1], groups);
      addProducts(XX, columns[1], columns[1], groups);
      addProducts(XY, columns[1], columns[0], groups);
    }
  }

  @Override
  public int prepareResults(int startGroup, int count) {
    return Math.min(count, COSTLY_RESULT_COUNT);
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    if (function == AggregateFunction.REGR_COUNT) {
      counts.appendResults(startGroup, count, target);
    } else {
      super.appendResults(startGroup, count, target);
    }
  }

  @Override
  void appendResult(int group, long rowCount, Int64Vector target) {
    switch (function) {
      case REGR_AVGX -> target.appendDouble(computeQuotient(sums[X], group, rowCount));
      case REGR_AVGY -> target.appendDouble(computeQuotient(sums[Y], group, rowCount));
      case REGR_SXX -> appendComoment(group, X, X, 1, target);
      case REGR_SYY -> appendComoment(group, Y, Y, 1, target);
      case REGR_SXY -> appendComoment(group, X, Y, 1, target);
      case COVAR_POP -> appendComoment(group, X, Y, rowCount, target);
      case COVAR_SAMP -> appendComoment(group, X, Y, rowCount - 1, target);
      case VARIANCE, VAR_POP, VAR_SAMP, STDDEV, STDDEV_POP, STDDEV_SAMP ->
          appendComoment(group, Y, Y, function.getDegreesOfFreedom(rowCount), target);
      default -> appendRegression(group, target);
    }
  }

  private void addProducts(int sumIndex, long[] left, long[] right, GroupAssignment groups) {
    int rowCount = groups.getRowCount();
    products = arena.ensureBuffer(products, rowCount);
    errors = arena.ensureBuffer(errors, rowCount);
    long errorBits = 0;
    boolean hasExtremeProduct = false;
    for (int row = 0; row < rowCount; row++) {
      double leftValue = longBitsToDouble(left[row]);
      double rightValue = longBitsToDouble(right[row]);
      double product = leftValue * rightValue;
      products[row] = doubleToRawLongBits(product);
      errors[row] = doubleToRawLongBits(Math.fma(leftValue, rightValue, -product));
      errorBits |= errors[row];
      hasExtremeProduct |= isExtremeProduct(leftValue, rightValue);
    }
    if (hasExtremeProduct) {
      addExtremeProducts(sums[sumIndex], left, right, groups);
    }
    sums[sumIndex].addValues(products, groups);
    // The products of integers and of short fractions are exact.
    if (errorBits != 0) {
      sums[sumIndex + 1].addValues(errors, groups);
    }
  }

  /** Returns whether the product overflows, or it or its error may underflow. */
  private static boolean isExtremeProduct(double left, double right) {
    double magnitude = Math.abs(left * right);
    return magnitude > Double.MAX_VALUE
        || (magnitude < MIN_EXACT_PRODUCT && left != 0 && right != 0);
  }

  /** Adds the extreme products to {@code sum} exactly, and zeroes their buffer entries. */
  private void addExtremeProducts(
      FloatSums sum, long[] left, long[] right, GroupAssignment groups) {
    for (int row = 0; row < groups.getRowCount(); row++) {
      double leftValue = longBitsToDouble(left[row]);
      double rightValue = longBitsToDouble(right[row]);
      if (isExtremeProduct(leftValue, rightValue)
          && Double.isFinite(leftValue)
          && Double.isFinite(rightValue)) {
        sum.addExactProduct(groups.getGroupIds()[row], leftValue, rightValue);
        products[row] = 0;
        errors[row] = 0;
      }
    }
  }

  private void appendComoment(int group, int left, int right, long divisor, Int64Vector target) {
    if (divisor == 0) {
      target.appendNull();
    } else if (!isFinite(group, left) || !isFinite(group, right)) {
      target.appendDouble(Double.NaN);
    } else {
      Dyadic scale =
          Dyadic.fromLong(counts.getCount(group), 0).multiply(Dyadic.fromLong(divisor, 0));
      Dyadic comoment = computeScaledComoment(group, left, right);
      double result =
          function.isDeviation()
              ? comoment.computeRootOfQuotient(scale)
              : comoment.divideToDouble(scale);
      // A negative result that underflows is -0. Adding 0 removes that sign.
      target.appendDouble(checkFinite(result) + 0.0);
    }
  }

  private void appendRegression(int group, Int64Vector target) {
    Dyadic xx = isFinite(group, X) ? computeScaledComoment(group, X, X) : null;
    Dyadic yy = isFinite(group, Y) ? computeScaledComoment(group, Y, Y) : null;
    // A constant variable decides the result even if the other is not finite.
    boolean isConstantY = yy != null && yy.getSign() == 0;
    if ((xx != null && xx.getSign() == 0) || (isConstantY && function == AggregateFunction.CORR)) {
      target.appendNull();
    } else if (isConstantY && function == AggregateFunction.REGR_R2) {
      target.appendDouble(1);
    } else if (xx == null || yy == null) {
      target.appendDouble(Double.NaN);
    } else {
      target.appendDouble(checkFinite(computeRegression(group, xx, yy)));
    }
  }

  private double computeRegression(int group, Dyadic xx, Dyadic yy) {
    Dyadic xy = computeScaledComoment(group, X, Y);
    return switch (function) {
      case CORR -> xy.getSign() * Math.sqrt(xy.multiply(xy).divideToDouble(xx.multiply(yy)));
      case REGR_R2 -> xy.multiply(xy).divideToDouble(xx.multiply(yy));
      case REGR_SLOPE -> xy.divideToDouble(xx);
      default ->
          xx.multiply(sums[Y].getFiniteSum(group))
              .subtract(xy.multiply(sums[X].getFiniteSum(group)))
              .divideToDouble(xx.multiply(Dyadic.fromLong(counts.getCount(group), 0)));
    };
  }

  private boolean isFinite(int group, int variable) {
    return sums[variable].getNonFiniteSum(group) == 0;
  }

  /** Returns the row count times the sum of the products of the deviations from the means. */
  private Dyadic computeScaledComoment(int group, int left, int right) {
    int product = left != right ? XY : left == X ? XX : YY;
    checkFinite(sums[product].getNonFiniteSum(group));
    return sums[product]
        .getFiniteSum(group)
        .add(sums[product + 1].getFiniteSum(group))
        .multiply(Dyadic.fromLong(counts.getCount(group), 0))
        .subtract(sums[left].getFiniteSum(group).multiply(sums[right].getFiniteSum(group)));
  }
}
