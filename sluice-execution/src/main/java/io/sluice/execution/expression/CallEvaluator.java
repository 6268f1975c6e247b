package io.sluice.execution.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.execution.function.Invocation;
import io.sluice.execution.function.Kernel;

/** Evaluates the arguments of a function and applies its kernel. */
final class CallEvaluator extends Evaluator {
  private final CallSite site;
  private final Kernel kernel;
  private final Evaluator[] arguments;
  private final Invocation invocation;

  CallEvaluator(
      CompiledExpression expression, EvaluationContext context, CallSite site, Kernel kernel) {
    super(expression, context);
    this.site = site;
    this.kernel = kernel;
    this.arguments = site.createArguments(context);
    this.invocation = site.createInvocation(context);
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    return site.evaluateArguments(arguments, batch, invocation)
        ? kernel.computeRows(invocation)
        : invocation.createNullResult();
  }
}
