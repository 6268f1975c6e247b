package io.sluice.function.number;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.NumericRounding;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.function.kernel.Bounds;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import io.sluice.function.kernel.NumericErrors;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowKernel;
import io.sluice.function.kernel.Vectors;
import io.sluice.plan.Expression;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code round}, {@code trunc}, {@code floor} and {@code ceil}. */
public final class RoundingFunctions {
  /** Replaces {@code floor(a / b)} on decimals, the usual way to compute time buckets. */
  public static final String FLOOR_QUOTIENT = "floor_quotient";

  /** Up to these unscaled dividends, rounding a quotient to its scale never reaches an integer. */
  private static final Bounds EXACT_DIVIDENDS =
      new Bounds(-10_000_000_000_000_000L, 10_000_000_000_000_000L);

  /** The power of ten that adds zeros, and the products from which it is computed. */
  private static final int BYTES_PER_ADDED_DIGIT = 16;

  /** A double that is rounded to at most this many digits has a fixed scale, and may overflow. */
  private static final int MAX_FIXED_DOUBLE_SCALE = 10;

  static final long UNDECIDED = Long.MIN_VALUE;

  private RoundingFunctions() {}

  /**
   * Returns {@code call}, with a fixed scale if it is {@code floor(a / b)} of decimals that have
   * one. The type of the quotient does not tell that it is bounded.
   */
  public static Expression.Call narrowResultType(Expression.Call call) {
    return call.name().equals("floor")
            && call.getArgument(0) instanceof Expression.Call quotient
            && quotient.name().equals("/")
            && quotient.type().isDecimal()
        ? new Expression.Call(
            call.name(),
            call.arguments(),
            DecimalTypes.getWholeQuotientType(
                quotient.getArgument(0).type(), quotient.getArgument(1).type()))
        : call;
  }

  public static void registerFunctions(Registry registry) {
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

  /** PostgreSQL cannot round a double to digits. Here that overload converts it to numeric. */
  private static void addFunctions(
      Registry registry, String names, RoundingMode mode, boolean takesDigits) {
    Supplier<Kernel> factory = () -> call -> roundDecimals(call, mode);
    registry.addKernel(names + "(float8) float8", () -> call -> roundDoubles(call, mode));
    registry.addKernel(
        names + (takesDigits ? "(numeric, int4?) numeric" : "(numeric) numeric"),
        RoundingFunctions::getResultType,
        factory);
    if (takesDigits) {
      registry.addKernel(names + "(int8, int4) numeric", RoundingFunctions::getResultType, factory);
      registry.addKernel(
          names + "(float8, int4) numeric", RoundingFunctions::getResultType, factory);
    }
  }

  private static DataType getResultType(
      List<DataType> types, IntFunction<@Nullable Value> literals) {
    DataType source = DecimalTypes.convertToDecimal(types.getFirst());
    Value digits = types.size() > 1 ? literals.apply(1) : Value.fromLong(0);
    if (!(digits instanceof Value.Int64(long count))) {
      return DataType.NUMERIC;
    }
    int scale = Math.clamp(count, 0, Numerics.MAX_DIGIT_COUNT);
    if (types.getFirst().isFloatingPoint() && scale <= MAX_FIXED_DOUBLE_SCALE) {
      return DataType.createDecimal(DataType.MAX_DECIMAL_PRECISION, scale);
    }
    return source.kind() == TypeKind.NUMERIC
        ? source
        : DecimalTypes.createExactType(DecimalTypes.getIntegerDigits(source) + 1, scale);
  }

  /**
   * Rounds values that fit in 64 bits by multiplication, if the result's scale is the digit count.
   */
  private static FlatVector roundDecimals(Invocation call, RoundingMode mode) {
    if (mode == RoundingMode.HALF_UP
        && call.getType(0).isFloatingPoint()
        && call.getResultType().kind() == TypeKind.NUMERIC
        && call.isScalar(1)) {
      return roundToNumerics(call);
    }
    if (involvesNumeric(call)) {
      return RowKernel.applyFunction(call, row -> roundNumeric(row, mode));
    }
    int scale = call.getResultType().scale();
    int droppedDigits = call.getType(0).scale() - scale;
    boolean fixed =
        call.getArgumentCount() == 1 || (call.isScalar(1) && call.getScalarLong(1) == scale);
    long[] source =
        fixed && droppedDigits > 0 && droppedDigits <= DataType.MAX_INT64_DECIMAL_PRECISION
            ? DecimalArithmetic.findNarrowValues(call, 0)
            : null;
    if (source == null) {
      return RowKernel.applyFunction(call, row -> roundDecimal(row, mode));
    }
    return dropDigits(call, source, droppedDigits, mode);
  }

  /** Returns the unscaled {@code source} values without their last {@code droppedDigits}. */
  static FlatVector dropDigits(
      Invocation call, long[] source, int droppedDigits, RoundingMode mode) {
    long unit = Decimals.getPowerOfTen(droppedDigits);
    // The magnitude is rounded up if its remainder reaches the threshold for its sign.
    long positiveThreshold =
        mode == RoundingMode.HALF_UP ? unit / 2 : mode == RoundingMode.CEILING ? 1 : unit;
    long negativeThreshold =
        mode == RoundingMode.HALF_UP ? unit / 2 : mode == RoundingMode.FLOOR ? 1 : unit;
    ConstantDivisor divisor = new ConstantDivisor(unit);
    FlatVector result = call.startFixedWidthResult();
    long[] target = Vectors.getLowWords(result);
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      long quotient = divisor.divideTruncated(source[row]);
      long remainder = source[row] - quotient * unit;
      target[row] =
          quotient
              + ((positiveThreshold - 1 - remainder) >>> 63)
              - ((negativeThreshold - 1 + remainder) >>> 63);
    }
    return Vectors.extendSigns(result);
  }

  /** Returns whether the result or an argument has no fixed scale. */
  private static boolean involvesNumeric(Invocation call) {
    return call.getResultType().kind() == TypeKind.NUMERIC
        || call.getType(0).kind() == TypeKind.NUMERIC
        || call.getType(call.getArgumentCount() - 1).kind() == TypeKind.NUMERIC;
  }

  private static void roundNumeric(Row row, RoundingMode mode) {
    if (!row.getType(0).isFloatingPoint() && NarrowNumerics.tryRound(row, row.getInt(1, 0), mode)) {
      return;
    }
    BigDecimal number = NumericCasts.readNumber(row);
    int minScale = -1 - (int) Math.max(Numerics.countIntegerDigits(number), 0);
    int scale = Math.clamp(row.getInt(1, 0), minScale, Numerics.MAX_DIGIT_COUNT);
    if (scale > NumericRounding.MAX_ROUNDED_SCALE) {
      row.getCall().chargeWork(scale);
      row.reserveObjects((long) BYTES_PER_ADDED_DIGIT * scale);
    }
    row.returnDecimal(number.setScale(scale, mode));
  }

  /** Rounds doubles to a scalar number of digits, as their casts to {@code numeric} would be. */
  private static FlatVector roundToNumerics(Invocation call) {
    BytesVector result = (BytesVector) call.startAppendedResult();
    Int64Vector column = (Int64Vector) call.getColumn(0);
    long[] source = column.getValues();
    int digits = (int) call.getScalarLong(1);
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      long unscaled = findNearest(Double.longBitsToDouble(source[row]), digits);
      if (column.isNull(row)) {
        result.appendNull();
      } else if (unscaled != UNDECIDED) {
        Numerics.appendUnscaled(unscaled, digits, result);
      } else {
        call.getRow().moveTo(row);
        roundNumeric(call.getRow(), RoundingMode.HALF_UP);
      }
    }
    return result;
  }

  private static void roundDecimal(Row row, RoundingMode mode) {
    DataType type = row.getCall().getResultType();
    int digits = Math.clamp(row.getInt(1, 0), -DataType.MAX_DECIMAL_PRECISION - 1, type.scale());
    MutableInt128 value;
    int scale;
    if (row.getType(0).isFloatingPoint()) {
      long nearest =
          mode == RoundingMode.HALF_UP && digits == type.scale()
              ? findNearest(row.getDouble(0), digits)
              : UNDECIDED;
      if (nearest != UNDECIDED) {
        row.returnUnscaled(row.startNumber(nearest));
        return;
      }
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

  /**
   * Returns {@code value} rounded to {@code digits} and unscaled, or {@link #UNDECIDED} near a
   * half, where the result depends on the conversion to 15 digits.
   */
  static long findNearest(double value, int digits) {
    if (digits < 0 || digits > MAX_FIXED_DOUBLE_SCALE) {
      return UNDECIDED;
    }
    double scaled = value * Decimals.getPowerOfTen(digits);
    double nearest = Math.rint(scaled);
    return Math.abs(scaled) < 1e12 && Math.abs(scaled - nearest) < 0.498
        ? (long) nearest
        : UNDECIDED;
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
    ConstantDivisor divisor = involvesNumeric(call) ? null : findConstantDivisor(call);
    long[] dividends = divisor == null ? null : DecimalArithmetic.findNarrowValues(call, 0);
    if (divisor == null || dividends == null || !call.getBounds(0).isInside(EXACT_DIVIDENDS)) {
      return RowKernel.applyFunction(
          call,
          row ->
              row.returnDecimal(
                  ArithmeticFunctions.computeQuotient(row).setScale(0, RoundingMode.FLOOR)));
    }
    FlatVector result = call.startFixedWidthResult();
    if (result instanceof Int64Vector quotients
        && call.getColumn(0) instanceof Int64Vector column) {
      divisor.divideRows(column, 0, 1, 0, quotients);
      return result;
    }
    int count = call.getRowCount();
    long[] target = Vectors.getLowWords(result);
    for (int row = 0; row < count; row++) {
      target[row] = divisor.divideFloored(dividends[row]);
    }
    return Vectors.extendSigns(result);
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
