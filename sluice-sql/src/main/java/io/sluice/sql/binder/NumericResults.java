package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The results that are computed in double precision but are {@code numeric} in PostgreSQL.
 *
 * <p>Most become {@code numeric}. A decimal has a fixed scale, so results that can span more than
 * 38 digits stay doubles: {@code exp}, {@code power} and the variance of wide types. So does the
 * average of integers. Those, and what is computed from them, still round halves away from zero.
 */
final class NumericResults {
  private static final Set<String> SCALAR_FUNCTIONS = Set.of("sqrt", "ln", "log", "log10");
  private static final Set<String> DEVIATIONS = Set.of("stddev", "stddev_samp", "stddev_pop");
  private static final Set<String> VARIANCES = Set.of("variance", "var_samp", "var_pop");

  /** A deviation has at most one more digit than its arguments. */
  private static final int MAX_DEVIATION_DIGITS =
      DecimalTypes.getIntegerDigits(DecimalTypes.UNCONSTRAINED) - 1;

  private static final Set<String> POWERS = Set.of("exp", "power", "pow", "^");

  /** The calls that return numeric for numeric arguments. */
  private static final Set<String> CLOSED_FUNCTIONS =
      Set.of(
          "+",
          "-",
          "*",
          "/",
          "%",
          "abs",
          "mod",
          "nullif",
          "greatest",
          "least",
          FunctionNames.COALESCE,
          FunctionNames.CASE,
          "sum",
          "avg",
          "min",
          "max",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  /** The doubles that stand for numeric values. */
  private final Set<Expression> numericDoubles = new HashSet<>();

  /**
   * Returns {@code result}, the value of the function {@code name} for the unconverted {@code
   * arguments}, with its final type.
   */
  Expression convertResult(String name, List<Expression> arguments, Expression result) {
    if (!result.type().isFloatingPoint() || arguments.stream().anyMatch(this::isTrueDouble)) {
      return result;
    }
    List<DataType> types = Expressions.getTypes(arguments);
    if (returnsNumeric(name, types)) {
      return Expressions.createCall(FunctionNames.CAST, DecimalTypes.UNCONSTRAINED, result);
    }
    boolean hasFraction = !types.stream().allMatch(DataType::isInteger);
    if (CLOSED_FUNCTIONS.contains(name)
        || DEVIATIONS.contains(name)
        || VARIANCES.contains(name)
        || (hasFraction && (POWERS.contains(name) || SCALAR_FUNCTIONS.contains(name)))) {
      numericDoubles.add(result);
    }
    return result;
  }

  /** Notes that {@code column} has the values of {@code source}. */
  void copyType(Expression source, ColumnReference column) {
    if (isNumericDouble(source)) {
      numericDoubles.add(column);
    }
  }

  boolean isNumericDouble(Expression value) {
    return value.type().isFloatingPoint() && numericDoubles.contains(value);
  }

  private boolean isTrueDouble(Expression value) {
    return value.type().isFloatingPoint() && !numericDoubles.contains(value);
  }

  private static boolean returnsNumeric(String name, List<DataType> types) {
    if (types.isEmpty()
        || !types.stream().allMatch(type -> type.isNumeric() && !type.isFloatingPoint())) {
      return false;
    }
    if (SCALAR_FUNCTIONS.contains(name)) {
      return types.size() > 1 || !types.getFirst().isInteger();
    }
    int digitCount = DecimalTypes.getIntegerDigits(DecimalTypes.convertToDecimal(types.getFirst()));
    return (DEVIATIONS.contains(name) && digitCount <= MAX_DEVIATION_DIGITS)
        || (VARIANCES.contains(name) && 2 * digitCount <= MAX_DEVIATION_DIGITS);
  }
}
