package io.sluice.function.number;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.function.kernel.Bounds;
import io.sluice.function.kernel.Conversions;
import io.sluice.function.kernel.Implementation;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.NumericErrors;
import io.sluice.function.kernel.Row;
import io.sluice.runtime.error.QueryException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Conversions among integers, decimals and floating-point numbers. */
public final class NumericCasts {
  /** The significant digits that PostgreSQL keeps when it converts to numeric. */
  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
  private static final int MAX_FACTOR_DIGITS = DataType.MAX_INT64_DECIMAL_PRECISION;

  private NumericCasts() {}

  public static Implementation getCast(DataType source, DataType target) {
    if (source.isFloatingPoint()) {
      return switch (target.kind()) {
        case DOUBLE -> Conversions.IDENTITY;
        case REAL -> Conversions.createRowCast(NumericCasts::narrowDouble);
        case NUMERIC -> Conversions.createRowCast(NumericCasts::convertDoubleToNumeric);
        case DECIMAL -> Conversions.createRowCast(NumericCasts::convertDoubleToDecimal);
        default -> Conversions.createCast(NumericCasts::roundDoubles);
      };
    }
    if (source.kind() == TypeKind.NUMERIC) {
      return Conversions.createRowCast(NumericCasts::convertNumeric);
    }
    if (target.kind() == TypeKind.NUMERIC) {
      return new Implementation.Scalar(() -> NumericCasts::encodeNumerics, true, true);
    }
    if (target.isFloatingPoint()) {
      return new Implementation.Scalar(() -> NumericCasts::convertToFloatingPoint, true, true);
    }
    if (!isLossless(source, target)) {
      return Conversions.createCast(NumericCasts::rescaleRows);
    }
    return source.scale() == target.scale() && source.getLayout() == target.getLayout()
        ? Conversions.IDENTITY
        : new Implementation.Scalar(() -> NumericCasts::rescaleRows, true, true);
  }

  /** Returns the first argument, a number of any type, as its cast to {@code numeric} does. */
  static BigDecimal readNumber(Row row) {
    if (!row.getType(0).isFloatingPoint()) {
      return row.getDecimal(0);
    }
    MutableInt128 unscaled = row.startNumber(0);
    int scale =
        convertToDecimal(row.getDouble(0), row.getType(0).kind() == TypeKind.REAL, unscaled);
    return Numerics.trimScale(unscaled.toBigDecimal(scale));
  }

  private static FlatVector encodeNumerics(Invocation call) {
    FlatVector column = call.getColumn(0);
    BytesVector result = (BytesVector) call.startAppendedResult();
    MutableInt128 unscaled = new MutableInt128();
    int scale = call.getType(0).scale();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      if (column.isNull(row)) {
        result.appendNull();
      } else {
        unscaled.loadRow(column, row);
        Numerics.appendUnscaled(unscaled, scale, result);
      }
    }
    return result;
  }

  private static void convertNumeric(Row row) {
    DataType type = row.getCall().getResultType();
    MutableInt128 unscaled = row.startNumber(0);
    int scale =
        type.isInteger() || type.kind() == TypeKind.DECIMAL ? row.tryLoadNumber(0, unscaled) : -1;
    if (scale >= 0 && DecimalArithmetic.rescale(unscaled, type.scale() - scale)) {
      row.returnUnscaled(unscaled);
      return;
    }
    BigDecimal number = row.getDecimal(0);
    if (type.isDecimal()) {
      row.returnDecimal(number);
    } else if (type.isInteger()) {
      MathFunctions.returnInteger(row, number.setScale(0, RoundingMode.HALF_UP).unscaledValue());
    } else {
      double value = type.kind() == TypeKind.REAL ? number.floatValue() : number.doubleValue();
      if (Double.isInfinite(value)) {
        throw NumericErrors.createOverflowError(type);
      }
      if (value == 0 && number.signum() != 0) {
        throw NumericErrors.createUnderflowError();
      }
      row.returnDouble(value);
    }
  }

  private static boolean isLossless(DataType source, DataType target) {
    int sourceDigits = DecimalTypes.getIntegerDigits(DecimalTypes.convertToDecimal(source));
    int targetDigits = DecimalTypes.getIntegerDigits(DecimalTypes.convertToDecimal(target));
    return source.scale() <= target.scale()
        && (target.isInteger() ? sourceDigits < targetDigits : sourceDigits <= targetDigits);
  }

  private static FlatVector rescaleRows(Invocation call) {
    DataType source = call.getType(0);
    DataType target = call.getResultType();
    int exponent = target.scale() - source.scale();
    if (source.getLayout() == Layout.INT64 && exponent >= 0 && exponent <= MAX_FACTOR_DIGITS) {
      if (target.getLayout() == Layout.INT64) {
        return IntegerArithmetic.scaleRows(call, Decimals.getPowerOfTen(exponent));
      }
      if (isLossless(source, target)) {
        return widenRows(call, Decimals.getPowerOfTen(exponent));
      }
    }
    if (exponent < 0
        && -exponent <= MAX_FACTOR_DIGITS
        && target.kind() == TypeKind.BIGINT
        && DecimalArithmetic.findNarrowValues(call, 0) instanceof long[] values) {
      return RoundingFunctions.dropDigits(call, values, -exponent, RoundingMode.HALF_UP);
    }
    FlatVector result = call.startFixedWidthResult();
    FlatVector column = call.getColumn(0);
    MutableInt128 value = new MutableInt128();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      if (!result.isNull(row)) {
        value.loadRow(column, row);
        if (!DecimalArithmetic.rescale(value, exponent)) {
          throw NumericErrors.createOverflowError(target);
        }
        NumericErrors.checkRange(value, target);
      }
      value.storeRow(result, row);
    }
    return result;
  }

  private static FlatVector widenRows(Invocation call, long factor) {
    Int128Vector result = (Int128Vector) call.startFixedWidthResult();
    long[] source = call.getLongs(0);
    long[] high = result.getHighWords();
    long[] low = result.getLowWords();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      high[row] = Math.multiplyHigh(source[row], factor);
      low[row] = source[row] * factor;
    }
    return result;
  }

  private static FlatVector convertToFloatingPoint(Invocation call) {
    Int64Vector result = call.startInt64Result();
    long[] target = result.getValues();
    int count = call.getRowCount();
    // A conversion to real through a double would round twice.
    boolean real = call.getResultType().kind() == TypeKind.REAL;
    if (call.getType(0).isInteger()) {
      long[] source = call.getLongs(0);
      for (int row = 0; row < count; row++) {
        target[row] = Double.doubleToRawLongBits(real ? (float) source[row] : (double) source[row]);
      }
    } else {
      FlatVector column = call.getColumn(0);
      int scale = call.getType(0).scale();
      MutableInt128 value = new MutableInt128();
      for (int row = 0; row < count; row++) {
        value.loadRow(column, row);
        target[row] =
            Double.doubleToRawLongBits(
                real ? value.toBigDecimal(scale).floatValue() : value.toDouble(scale));
      }
    }
    return result;
  }

  private static FlatVector roundDoubles(Invocation call) {
    Int64Vector result = call.startInt64Result();
    long[] source = call.getLongs(0);
    long[] target = result.getValues();
    double lower = (double) Bounds.getTypeRange(call.getResultType()).lower();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      double rounded = Math.rint(Double.longBitsToDouble(source[row]));
      if (!(rounded >= lower && rounded < -lower) && !result.isNull(row)) {
        throw NumericErrors.createOverflowError(call.getResultType());
      }
      target[row] = (long) rounded;
    }
    return result;
  }

  private static void narrowDouble(Row row) {
    double value = row.getDouble(0);
    float narrowed = (float) value;
    if (Float.isInfinite(narrowed) && Double.isFinite(value)) {
      throw NumericErrors.createOverflowError(DataType.REAL);
    }
    if (narrowed == 0 && value != 0) {
      throw NumericErrors.createUnderflowError();
    }
    row.returnDouble(narrowed);
  }

  private static void convertDoubleToNumeric(Row row) {
    MutableInt128 unscaled = row.startNumber(0);
    int scale =
        convertToDecimal(row.getDouble(0), row.getType(0).kind() == TypeKind.REAL, unscaled);
    if (scale >= 0) {
      Numerics.appendTrimmed(unscaled.getLow(), scale, (BytesVector) row.getResult());
    } else {
      row.returnDecimal(unscaled.toBigDecimal(scale));
    }
  }

  private static void convertDoubleToDecimal(Row row) {
    DataType type = row.getCall().getResultType();
    long nearest =
        row.getType(0).kind() == TypeKind.DOUBLE
            ? RoundingFunctions.findNearest(row.getDouble(0), type.scale())
            : RoundingFunctions.UNDECIDED;
    if (nearest != RoundingFunctions.UNDECIDED) {
      row.returnUnscaled(row.startNumber(nearest));
      return;
    }
    MutableInt128 unscaled = row.startNumber(0);
    int scale =
        convertToDecimal(row.getDouble(0), row.getType(0).kind() == TypeKind.REAL, unscaled);
    if (!DecimalArithmetic.rescale(unscaled, type.scale() - scale)) {
      throw NumericErrors.createOverflowError(type);
    }
    row.returnUnscaled(unscaled);
  }

  /** Sets {@code unscaled} to the significant digits of {@code value}, and returns their scale. */
  static int convertToDecimal(double value, boolean real, MutableInt128 unscaled) {
    if (!Double.isFinite(value)) {
      throw QueryException.createUnsupported("numeric value " + value);
    }
    MathContext digits = real ? REAL_DIGITS : DOUBLE_DIGITS;
    // 1233 / 4096 approximates log10(2), so the estimate is the decimal exponent or one less.
    int maxScale = digits.getPrecision() - 1 - ((Math.getExponent(value) * 1233) >> 12);
    for (int scale = maxScale;
        scale >= Math.max(maxScale - 1, 0) && scale <= MAX_FACTOR_DIGITS;
        scale--) {
      double factor = (double) Decimals.getPowerOfTen(scale);
      double nearest = Math.rint(value * factor);
      // The fused operation recovers the rounding error of the product, which decides near a half.
      if (Math.abs(nearest) <= (double) Decimals.getPowerOfTen(digits.getPrecision())) {
        if (Math.abs(Math.fma(value, factor, -nearest)) >= 0.5) {
          break;
        }
        unscaled.set((long) nearest);
        return scale;
      }
    }
    BigDecimal rounded = new BigDecimal(value, digits);
    unscaled.set(rounded.unscaledValue().longValueExact());
    return rounded.scale();
  }
}
