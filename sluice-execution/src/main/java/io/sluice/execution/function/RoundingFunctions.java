package io.sluice.execution.function;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.columnar.decimal.MutableInt128;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** {@code round}, {@code trunc}, {@code floor} and {@code ceil}. */
final class RoundingFunctions {
  /** Replaces {@code floor(a / b)} on decimals, the usual way to compute time buckets. */
  static final String FLOOR_QUOTIENT = "floor_quotient";

  private RoundingFunctions() {}

  static void registerFunctions(Registry registry) {
    addFunctions(registry, "round", RoundingMode.HALF_UP, true);
    addFunctions(registry, "trunc", RoundingMode.DOWN, true);
    addFunctions(registry, "floor", RoundingMode.FLOOR, false);
    addFunctions(registry, "ceil; ceiling", RoundingMode.CEILING, false);
    registry.addKernel(
        FLOOR_QUOTIENT + "(numeric, numeric) numeric", () -> RoundingFunctions::floorQuotients);
    registry.addRowFunction(
        "sign(numeric) numeric",
        (_, _) -> DataType.createDecimal(1, 0),
        row -> row.returnLong(row.getDecimal(0).signum()));
  }

  /**
   * PostgreSQL cannot round a double to digits. Here averages of integers are doubles where it has
   * numerics, so that overload exists and returns the numeric that PostgreSQL would.
   */
  private static void addFunctions(
      Registry registry, String names, RoundingMode mode, boolean takesDigits) {
    RowFunction function = row -> roundDecimal(row, mode);
    registry.addKernel(names + "(float8) float8", () -> call -> roundDoubles(call, mode));
    registry.addRowFunction(
        names + (takesDigits ? "(numeric, int4?) numeric" : "(numeric) numeric"),
        RoundingFunctions::getResultType,
        function);
    if (takesDigits) {
      registry.addRowFunction(
          names + "(int8, int4) numeric", RoundingFunctions::getResultType, function);
      registry.addRowFunction(
          names + "(float8, int4) numeric", RoundingFunctions::getResultType, function);
    }
  }

  private static DataType getResultType(
      List<DataType> types, IntFunction<@Nullable Value> literals) {
    DataType source = DecimalTypes.convertToDecimal(types.getFirst());
    Value digits = types.size() > 1 ? literals.apply(1) : Value.fromLong(0);
    int scale =
        digits instanceof Value.Int64(long count)
            ? Math.clamp(count, 0, Math.max(source.scale(), DecimalTypes.QUOTIENT_SCALE))
            : source.scale();
    return DecimalTypes.createType(
        types.getFirst().isFloatingPoint()
            ? DataType.MAX_DECIMAL_PRECISION
            : DecimalTypes.getIntegerDigits(source) + 1,
        scale);
  }

  private static void roundDecimal(Row row, RoundingMode mode) {
    DataType type = row.getCall().getResultType();
    int digits = Math.clamp(row.getInt(1, 0), -DataType.MAX_DECIMAL_PRECISION - 1, type.scale());
    MutableInt128 value;
    int scale;
    if (row.getType(0).isFloatingPoint()) {
      value = row.startNumber(0);
      scale = NumericCasts.convertToDecimal(row.getDouble(0), false, value);
    } else {
      value = row.getUnscaled(0);
      scale = row.getType(0).scale();
    }
    if (digits < scale) {
      value.scaleDown(scale - digits, mode);
    }
    if (!value.scaleUp(type.scale() - Math.min(digits, scale))) {
      throw NumericErrors.createOverflowError(type);
    }
    row.returnUnscaled(value);
  }

  private static FlatVector roundDoubles(Invocation call, RoundingMode mode) {
    Int64Vector result = call.startInt64Result();
    long[] source = call.getLongs(0);
    long[] target = result.getValues();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      double value = Double.longBitsToDouble(source[row]);
      target[row] =
          Double.doubleToRawLongBits(
              switch (mode) {
                case FLOOR -> Math.floor(value);
                case CEILING -> Math.ceil(value);
                case DOWN -> Math.copySign(Math.floor(Math.abs(value)), value);
                default -> Math.rint(value);
              });
    }
    return result;
  }

  private static FlatVector floorQuotients(Invocation call) {
    ConstantDivisor divisor = findConstantDivisor(call);
    long[] dividends = divisor == null ? null : DecimalArithmetic.findNarrowValues(call, 0);
    if (divisor == null || dividends == null) {
      return new RowKernel(row ->
          row.returnDecimal(
              row.getDecimal(0).divide(ArithmeticFunctions.getDivisor(row), 0, RoundingMode.FLOOR)))
          .computeRows(call);
    }
    FlatVector result = call.startFixedWidthResult();
    int count = call.getRowCount();
    long[] target =
        result instanceof Int128Vector words
            ? words.getLowWords()
            : ((Int64Vector) result).getValues();
    for (int row = 0; row < count; row++) {
      target[row] = divisor.divideFloored(dividends[row]);
    }
    if (result instanceof Int128Vector words) {
      for (int row = 0; row < count; row++) {
        words.getHighWords()[row] = target[row] >> 63;
      }
    }
    return result;
  }

  /** Returns a scalar divisor at the scale of the dividend, if that is a positive long. */
  private static @Nullable ConstantDivisor findConstantDivisor(Invocation call) {
    int exponent = call.getType(0).scale() - call.getType(1).scale();
    if (!call.isScalar(1) || exponent < 0) {
      return null;
    }
    MutableInt128 divisor = call.getRow().getUnscaled(1);
    return divisor.scaleUp(exponent) && divisor.fitsInLong() && divisor.getLow() > 0
        ? new ConstantDivisor(divisor.getLow())
        : null;
  }
}
