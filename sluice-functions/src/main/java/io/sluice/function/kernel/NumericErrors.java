package io.sluice.function.kernel;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.time.Dates;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/** The errors of arithmetic. */
public final class NumericErrors {
  private NumericErrors() {}

  public static QueryException createDivisionByZeroError() {
    return new QueryException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  public static QueryException createOverflowError(DataType type) {
    return switch (type.kind()) {
      case DECIMAL -> Decimals.createOverflowError(type);
      case DATE -> Dates.createRangeError("date");
      case TIMESTAMP, TIMESTAMPTZ -> Dates.createRangeError("timestamp");
      case INTERVAL -> Dates.createRangeError("interval");
      case REAL, DOUBLE ->
          new QueryException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
      default -> new QueryException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type + " out of range");
    };
  }

  public static QueryException createUnderflowError() {
    return new QueryException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
  }

  /** Throws unless {@code value} is within the range of {@code type}. */
  public static void checkRange(MutableInt128 value, DataType type) {
    if (type.kind() == TypeKind.DECIMAL
        ? value.exceedsPrecision(type.precision())
        : !value.fitsInLong() || !Bounds.getTypeRange(type).contains(value.getLow())) {
      throw createOverflowError(type);
    }
  }
}
