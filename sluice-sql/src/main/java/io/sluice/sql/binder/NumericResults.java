package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import java.util.List;
import java.util.Set;

/**
 * The functions that are computed in double precision but return {@code numeric} for exact
 * arguments, as in PostgreSQL. A decimal has a fixed scale, so this excludes the functions whose
 * results can span more than 38 digits: {@code exp}, {@code power} and the variance of wide types.
 */
final class NumericResults {
  private static final Set<String> SCALAR_FUNCTIONS = Set.of("sqrt", "ln", "log", "log10");
  private static final Set<String> DEVIATIONS = Set.of("stddev", "stddev_samp", "stddev_pop");
  private static final Set<String> VARIANCES = Set.of("variance", "var_samp", "var_pop");

  /** A deviation has at most one more digit than its arguments. */
  private static final int MAX_DEVIATION_DIGITS =
      DecimalTypes.getIntegerDigits(DecimalTypes.UNCONSTRAINED) - 1;

  private NumericResults() {}

  /** Returns {@code result}, the value of the function {@code name}, with PostgreSQL's type. */
  static Expression convertResult(String name, List<DataType> argumentTypes, Expression result) {
    return result.type().isFloatingPoint() && returnsNumeric(name, argumentTypes)
        ? Expressions.createCall(FunctionNames.CAST, DecimalTypes.UNCONSTRAINED, result)
        : result;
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
