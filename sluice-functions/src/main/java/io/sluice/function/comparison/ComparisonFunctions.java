package io.sluice.function.comparison;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.function.kernel.Implementation;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowFunction;
import io.sluice.function.kernel.RowKernel;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Comparisons, NULL tests, and the functions that choose among their arguments. */
public final class ComparisonFunctions {
  /** Each candidate of {@link FunctionNames#ROW_IN} is in up to 2 to this power hash tables. */
  public static final int MAX_ROW_IN_FIELD_COUNT = 8;

  private static final Set<String> COMPARISON_NAMES =
      Set.of("=", "<>", "<", "<=", ">", ">=", FunctionNames.IS_NOT_DISTINCT_FROM, FunctionNames.IN);

  private ComparisonFunctions() {}

  public static boolean isComparison(String name) {
    return COMPARISON_NAMES.contains(name);
  }

  public static void registerFunctions(Registry registry) {
    for (Comparison comparison : Comparison.values()) {
      addSpeculable(
          registry,
          comparison.getSymbol() + "(T, T) bool",
          true,
          () -> new ComparisonKernel(comparison));
    }
    addSpeculable(registry, "in(T, T...) bool", false, InKernel::new);
    addSpeculable(registry, FunctionNames.ROW_IN + "(int4, any...) bool", false, RowInKernel::new);
    addSpeculable(registry, "not(bool) bool", true, () -> ComparisonFunctions::negateRows);
    addSpeculable(registry, "is_null(any) bool", false, () -> call -> testNulls(call, 1));
    addSpeculable(registry, "is_not_null(any) bool", false, () -> call -> testNulls(call, 0));
    addSpeculable(
        registry,
        "is_not_distinct_from(T, T) bool",
        false,
        () -> createIdentityTest(new ComparisonKernel(Comparison.EQUAL)));
    addSpeculable(registry, "nullif(T, T) T", false, () -> ComparisonFunctions::nullifyEqualRows);
    addSpeculable(registry, "greatest(T...) T", false, () -> createExtremumKernel(1));
    addSpeculable(registry, "least(T...) T", false, () -> createExtremumKernel(-1));
    registry.addNonStrictFunction("check.range(T, T) T", ComparisonFunctions::checkRange);
    registry.addNonStrictFunction("num_nulls(any...) int4", row -> row.returnLong(countNulls(row)));
    registry.addNonStrictFunction(
        "num_nonnulls(any...) int4",
        row -> row.returnLong(row.getArgumentCount() - countNulls(row)));
  }

  private static void addSpeculable(
      Registry registry, String signature, boolean strict, Supplier<Kernel> factory) {
    registry.addOverload(signature, null, new Implementation.Scalar(factory, strict, true));
  }

  private static FlatVector negateRows(Invocation call) {
    Int64Vector result = call.startInt64Result();
    long[] source = call.getLongs(0);
    long[] target = result.getValues();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      target[row] = source[row] ^ 1;
    }
    result.setBounds(0, 1);
    return result;
  }

  private static FlatVector testNulls(Invocation call, long valueIfNull) {
    Int64Vector result = call.startInt64Result();
    FlatVector column = call.getColumn(0);
    long[] target = result.getValues();
    int count = call.getRowCount();
    if (column.mayHaveNulls()) {
      boolean[] nulls = column.getNulls();
      for (int row = 0; row < count; row++) {
        target[row] = (nulls[row] ? 0 : 1) ^ valueIfNull;
      }
    } else {
      Arrays.fill(target, 0, count, valueIfNull ^ 1);
    }
    result.setBounds(0, 1);
    return result;
  }

  /** Creates IS NOT DISTINCT FROM: an equality in which NULL is an ordinary value. */
  private static Kernel createIdentityTest(Kernel equality) {
    return call -> {
      FlatVector left = call.getColumn(0);
      FlatVector right = call.getColumn(1);
      if (call.getType(0).kind() == TypeKind.ARRAY) {
        return RowKernel.applyFunction(
            call, row -> row.returnBoolean(compareArguments(row, 0, 1) == 0));
      }
      Int64Vector result = (Int64Vector) equality.computeRows(call);
      if (left.mayHaveNulls() || right.mayHaveNulls()) {
        for (int row = 0; row < call.getRowCount(); row++) {
          if (left.isNull(row) || right.isNull(row)) {
            result.getValues()[row] = left.isNull(row) == right.isNull(row) ? 1 : 0;
          }
        }
      }
      return result;
    };
  }

  private static FlatVector nullifyEqualRows(Invocation call) {
    int count = call.getRowCount();
    FlatVector left = call.getColumn(0);
    FlatVector right = call.getColumn(1);
    DataType type = call.getType(0);
    FlatVector result = call.startAppendedResult();
    result.appendRange(left, 0, count);
    boolean[] nulls = result.getWritableNulls();
    if (left instanceof Int64Vector longs && type.hasBitwiseEquality() && !right.mayHaveNulls()) {
      long[] values = longs.getValues();
      long[] excluded = call.getLongs(1);
      for (int row = 0; row < count; row++) {
        nulls[row] |= values[row] == excluded[row];
      }
    } else {
      for (int row = 0; row < count; row++) {
        nulls[row] |= ValueOrder.compareRows(type, left, row, right, row) == 0;
      }
    }
    return result;
  }

  /** Creates GREATEST for {@code sign} 1 and LEAST for -1. Both ignore NULL arguments. */
  private static Kernel createExtremumKernel(int sign) {
    RowFunction general =
        row -> {
          int best = 0;
          for (int index = 1; index < row.getArgumentCount(); index++) {
            if (!row.isNull(index)
                && (row.isNull(best) || sign * compareArguments(row, index, best) > 0)) {
              best = index;
            }
          }
          row.returnArgument(best);
        };
    return call ->
        call.getResultType().getLayout() == Layout.INT64
            ? findInt64Extremum(call, sign)
            : RowKernel.applyFunction(call, general);
  }

  private static FlatVector findInt64Extremum(Invocation call, int sign) {
    int count = call.getRowCount();
    DataType type = call.getResultType();
    Int64Vector result = (Int64Vector) call.startAppendedResult();
    result.extendRows(count);
    System.arraycopy(call.getLongs(0), 0, result.getValues(), 0, count);
    result.addNullsFrom(call.getColumn(0));
    long[] target = result.getValues();
    for (int index = 1; index < call.getArgumentCount(); index++) {
      FlatVector column = call.getColumn(index);
      long[] values = call.getLongs(index);
      if (!type.isFloatingPoint() && !result.mayHaveNulls() && !column.mayHaveNulls()) {
        for (int row = 0; row < count; row++) {
          target[row] =
              sign > 0 ? Math.max(target[row], values[row]) : Math.min(target[row], values[row]);
        }
        continue;
      }
      for (int row = 0; row < count; row++) {
        if (result.isNull(row)) {
          target[row] = values[row];
          result.getNulls()[row] = column.isNull(row);
        } else if (!column.isNull(row)) {
          boolean better = sign * ValueOrder.compareInt64(type, values[row], target[row]) > 0;
          target[row] = better ? values[row] : target[row];
        }
      }
    }

    return result;
  }

  private static int compareArguments(Row row, int left, int right) {
    return ValueOrder.compareRows(
        row.getType(left),
        row.getVector(left),
        row.getPosition(left),
        row.getVector(right),
        row.getPosition(right));
  }

  /** Returns the lower bound of a range, unless it exceeds the upper one. */
  private static void checkRange(Row row) {
    if (!row.hasNullArgument() && compareArguments(row, 0, 1) > 0) {
      throw new QueryException(
          SqlState.DATA_EXCEPTION,
          "range lower bound must be less than or equal to range upper bound");
    }
    row.returnArgument(0);
  }

  private static long countNulls(Row row) {
    return IntStream.range(0, row.getArgumentCount()).filter(row::isNull).count();
  }
}
