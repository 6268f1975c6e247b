package io.sluice.sql.budget;

import io.sluice.columnar.Layout;
import io.sluice.function.json.JsonExtraction;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import java.util.Set;

/**
 * Decides which row-independent expressions a coordinator may evaluate. Workers evaluate all
 * others, in steps and within the memory pool.
 */
public final class ConstantCost {
  private static final int MAX_NODE_COUNT = 64;

  /** The functions of byte strings whose time and result grow no faster than their arguments. */
  private static final Set<String> LINEAR_FUNCTIONS =
      Set.of(
          FunctionNames.CAST,
          FunctionNames.CASE,
          FunctionNames.COALESCE,
          FunctionNames.EQUAL,
          FunctionNames.NOT_EQUAL,
          FunctionNames.IN,
          FunctionNames.IS_NULL,
          FunctionNames.IS_NOT_NULL,
          "nullif",
          "||",
          "concat",
          "lower",
          "upper",
          "left",
          "right",
          "substr",
          "btrim",
          "md5",
          "->",
          "->>",
          JsonExtraction.STORED_TEXT,
          JsonExtraction.STORED_DOCUMENT,
          "array",
          "subscript",
          "array_position",
          "date_trunc",
          "date_part",
          "extract",
          "timezone",
          "to_char",
          "to_date",
          "to_timestamp",
          "make_timestamptz");

  /** The functions whose time for one {@code numeric} can reach a second. */
  private static final Set<String> COSTLY_NUMERIC_FUNCTIONS =
      Set.of("exp", "ln", "log", "log10", "power", "pow", "^", "factorial");

  private ConstantCost() {}

  /**
   * Returns whether the cost of {@code expression} is at most linear in the size of its parameters.
   */
  public static boolean isBounded(Expression expression) {
    return Expressions.countNodes(expression) <= MAX_NODE_COUNT && isLinear(expression);
  }

  private static boolean isLinear(Expression expression) {
    if (!(expression instanceof Expression.Call call)) {
      return true;
    }
    if (call.type().isDecimal() && COSTLY_NUMERIC_FUNCTIONS.contains(call.name())) {
      return false;
    }
    boolean hasBoundedWidth =
        hasBoundedWidth(call) && call.arguments().stream().allMatch(ConstantCost::hasBoundedWidth);
    return (hasBoundedWidth || LINEAR_FUNCTIONS.contains(call.name()))
        && call.arguments().stream().allMatch(ConstantCost::isLinear);
  }

  private static boolean hasBoundedWidth(Expression expression) {
    return expression.type().getLayout() != Layout.BYTES || expression.type().isDecimal();
  }
}
