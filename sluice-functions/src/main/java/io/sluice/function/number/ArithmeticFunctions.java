package io.sluice.function.number;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.NumericRounding;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.function.kernel.Implementation;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import io.sluice.function.kernel.NumericErrors;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.ResultTyper;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowKernel;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The arithmetic and bitwise operators. */
public final class ArithmeticFunctions {
  private ArithmeticFunctions() {}

  public static void registerFunctions(Registry registry) {
    for (String type : List.of("int4", "int8", "int2")) {
      registerIntegerOperators(registry, type);
    }
    registerDecimalOperators(registry);
    for (String operands :
        List.of(
            "(float8, float8) float8",
            "(float4, float4) float4",
            "(float4, float8) float8",
            "(float8, float4) float8")) {
      for (char operator : "+-*/".toCharArray()) {
        registry.addKernel(
            operator + operands, () -> call -> FloatArithmetic.computeRows(call, operator));
      }
    }
    for (String type : List.of("float8", "float4")) {
      String operand = "(" + type + ") " + type;
      registry.addOverload("+" + operand, null, new Implementation.Identity());
      registry.addKernel(
          "-" + operand, () -> call -> FloatArithmetic.changeSigns(call, -1, Long.MIN_VALUE));
      registry.addKernel(
          "abs; @" + operand, () -> call -> FloatArithmetic.changeSigns(call, Long.MAX_VALUE, 0));
    }
    registry.addKernel("+(date, int4) date", () -> call -> IntegerArithmetic.addRows(call, 1, 1));
    registry.addKernel("+(int4, date) date", () -> call -> IntegerArithmetic.addRows(call, 1, 1));
    registry.addKernel("-(date, date) int4", () -> call -> IntegerArithmetic.addRows(call, 1, -1));
    registry.addKernel("-(date, int4) date", () -> call -> IntegerArithmetic.addRows(call, 1, -1));
  }

  private static void registerIntegerOperators(Registry registry, String type) {
    String binary = "(%s, %s) %s".replace("%s", type);
    String unary = "(%s) %s".replace("%s", type);
    String shift = "(%s, int4) %s".replace("%s", type);
    registry.addKernel("+" + binary, () -> call -> IntegerArithmetic.addRows(call, 1, 1));
    registry.addKernel("-" + binary, () -> call -> IntegerArithmetic.addRows(call, 1, -1));
    registry.addKernel("*" + binary, () -> IntegerArithmetic::multiplyRows);
    registry.addKernel("/" + binary, () -> new IntegerDivisionKernel(false));
    registry.addKernel("%; mod" + binary, () -> new IntegerDivisionKernel(true));
    registry.addOverload("+" + unary, null, new Implementation.Identity());
    registry.addKernel("-" + unary, () -> call -> IntegerArithmetic.scaleRows(call, -1));
    registry.addKernel("abs; @" + unary, () -> IntegerArithmetic::removeSigns);
    registry.addRowFunction("&" + binary, row -> row.returnLong(row.getLong(0) & row.getLong(1)));
    registry.addRowFunction("|" + binary, row -> row.returnLong(row.getLong(0) | row.getLong(1)));
    registry.addRowFunction("#" + binary, row -> row.returnLong(row.getLong(0) ^ row.getLong(1)));
    registry.addRowFunction("~" + unary, row -> row.returnLong(~row.getLong(0)));
    registry.addRowFunction("<<" + shift, row -> row.returnLong(shiftBits(row, true)));
    registry.addRowFunction(">>" + shift, row -> row.returnLong(shiftBits(row, false)));
  }

  private static void registerDecimalOperators(Registry registry) {
    String binary = "(numeric, numeric) numeric";
    ResultTyper sumTyper = (types, _) -> DecimalTypes.getSumType(types.get(0), types.get(1));
    ResultTyper sameTyper = (types, _) -> types.getFirst();
    registry.addKernel(
        "+" + binary,
        sumTyper,
        () ->
            createDecimalKernel(
                call -> DecimalArithmetic.addRows(call, 1),
                call -> DecimalArithmetic.tryAddNumerics(call, 1),
                row -> NarrowNumerics.tryAdd(row, false),
                BigDecimal::add));
    registry.addKernel(
        "-" + binary,
        sumTyper,
        () ->
            createDecimalKernel(
                call -> DecimalArithmetic.addRows(call, -1),
                call -> DecimalArithmetic.tryAddNumerics(call, -1),
                row -> NarrowNumerics.tryAdd(row, true),
                BigDecimal::subtract));
    registry.addKernel(
        "*" + binary,
        (types, _) -> DecimalTypes.getProductType(types.get(0), types.get(1)),
        () ->
            createDecimalKernel(
                DecimalArithmetic::multiplyRows,
                DecimalArithmetic::tryMultiplyNumerics,
                NarrowNumerics::tryMultiply,
                ArithmeticFunctions::multiplyNumbers));
    registry.addRowFunction(
        "/" + binary,
        row -> {
          if (!NarrowNumerics.tryDivide(row)) {
            row.returnDecimal(computeQuotient(row));
          }
        });
    registry.addRowFunction(
        "%; mod" + binary,
        (types, _) -> DecimalTypes.getComparedType(types.get(0), types.get(1)),
        row ->
            row.returnDecimal(
                row.getDecimal(0).subtract(computeWholeQuotient(row).multiply(row.getDecimal(1)))));
    registry.addRowFunction(
        "div" + binary,
        (types, _) -> DecimalTypes.getWholeQuotientType(types.get(0), types.get(1)),
        row -> row.returnDecimal(computeWholeQuotient(row)));
    registry.addOverload("+(numeric) numeric", sameTyper, new Implementation.Identity());
    registry.addRowFunction("-(numeric) numeric", sameTyper, row -> negateDecimal(row, true));
    registry.addRowFunction("abs; @(numeric) numeric", sameTyper, row -> negateDecimal(row, false));
  }

  /** Creates a kernel that is {@code fixedScaleKernel} unless the result type has no scale. */
  private static Kernel createDecimalKernel(
      Kernel fixedScaleKernel,
      Function<Invocation, @Nullable FlatVector> narrowKernel,
      Predicate<Row> narrowOperator,
      BinaryOperator<BigDecimal> operator) {
    Kernel numericKernel =
        new RowKernel(row -> {
          if (!narrowOperator.test(row)) {
            row.returnDecimal(operator.apply(row.getDecimal(0), row.getDecimal(1)));
          }
        });
    return call -> {
      if (call.getResultType().kind() != TypeKind.NUMERIC) {
        return fixedScaleKernel.computeRows(call);
      }
      FlatVector result = narrowKernel.apply(call);
      return result != null ? result : numericKernel.computeRows(call);
    };
  }

  private static BigDecimal multiplyNumbers(BigDecimal left, BigDecimal right) {
    BigDecimal product = left.multiply(right);
    return product.setScale(
        Math.min(product.scale(), Numerics.MAX_DIGIT_COUNT), RoundingMode.HALF_UP);
  }

  static BigDecimal computeQuotient(Row row) {
    return NumericRounding.divideNumbers(row.getDecimal(0), getDivisor(row));
  }

  private static BigDecimal computeWholeQuotient(Row row) {
    return row.getDecimal(0).divide(getDivisor(row), 0, RoundingMode.DOWN);
  }

  private static BigDecimal getDivisor(Row row) {
    BigDecimal divisor = row.getDecimal(1);
    if (divisor.signum() == 0) {
      throw NumericErrors.createDivisionByZeroError();
    }
    return divisor;
  }

  private static void negateDecimal(Row row, boolean includesPositive) {
    if (row.getType(0).kind() == TypeKind.NUMERIC) {
      row.returnDecimal(includesPositive ? row.getDecimal(0).negate() : row.getDecimal(0).abs());
      return;
    }
    MutableInt128 value = row.getUnscaled(0);
    if (includesPositive || value.isNegative()) {
      value.negate();
    }
    row.returnUnscaled(value);
  }

  private static long shiftBits(Row row, boolean leftward) {
    int distance = row.getInt(1);
    if (row.getType(0).kind() == TypeKind.BIGINT) {
      return leftward ? row.getLong(0) << distance : row.getLong(0) >> distance;
    }
    int shifted = leftward ? row.getInt(0) << distance : row.getInt(0) >> distance;
    return row.getType(0).kind() == TypeKind.SMALLINT ? (short) shifted : shifted;
  }
}
