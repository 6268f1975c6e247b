package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.function.kernel.Invocation;
import java.util.List;

/** The compiled arguments of one call. Immutable. */
final class CallSite {
  private final List<CompiledExpression> arguments;
  private final List<DataType> argumentTypes;
  private final boolean[] scalars;
  private final DataType resultType;
  private final boolean strict;

  CallSite(
      List<CompiledExpression> arguments,
      List<DataType> argumentTypes,
      DataType resultType,
      boolean strict) {
    this.arguments = arguments;
    this.argumentTypes = argumentTypes;
    this.resultType = resultType;
    this.strict = strict;
    this.scalars = new boolean[arguments.size()];
    for (int index = 0; index < scalars.length; index++) {
      scalars[index] = arguments.get(index).isScalar();
    }
  }

  Evaluator[] createArguments(EvaluationContext context) {
    return CompiledExpression.createEvaluators(arguments, context);
  }

  Invocation createInvocation(EvaluationContext context) {
    return new Invocation(
        argumentTypes,
        scalars,
        strict,
        resultType,
        context.createBuffer(resultType),
        context.getFormatSettings(),
        context);
  }

  /** Sets the arguments of {@code invocation}; returns false if a scalar makes every row NULL. */
  boolean evaluateArguments(Evaluator[] evaluators, Batch batch, Invocation invocation) {
    invocation.startBatch(batch.getRowCount());
    boolean hasNullScalar = false;
    for (int index = 0; index < evaluators.length; index++) {
      FlatVector argument = evaluators[index].evaluateOperand(batch);
      invocation.setArgument(index, argument);
      hasNullScalar |= scalars[index] && argument.isNull(0);
    }
    return !(strict && hasNullScalar);
  }
}
