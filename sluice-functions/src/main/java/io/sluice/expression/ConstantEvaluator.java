package io.sluice.expression;

import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expression.Parameter;
import java.util.List;

/** Evaluates row-independent expressions that are not worth keeping in compiled form. */
public final class ConstantEvaluator {
  private ConstantEvaluator() {}

  public static Value evaluate(
      Expression expression, List<Value> parameters, FormatSettings formatSettings) {
    return switch (expression) {
      case Constant constant -> constant.value();
      case Parameter parameter -> parameters.get(parameter.index());
      default ->
          ExpressionCompiler.compile(expression).evaluateConstant(parameters, formatSettings);
    };
  }
}
