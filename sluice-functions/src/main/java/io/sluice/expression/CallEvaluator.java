package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import org.jspecify.annotations.Nullable;

/** Evaluates the arguments of a function and applies its kernel. */
final class CallEvaluator extends Evaluator {
  private final CallSite site;
  private final Kernel kernel;
  private final Evaluator[] arguments;
  private final Invocation invocation;

  /** The result for the resumable row {@link #resultRowId}. */
  private @Nullable FlatVector result;

  private long resultRowId;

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
    long rowId = context.getResumableRowId();
    if (result == null || rowId == EvaluationContext.NOT_RESUMABLE || rowId != resultRowId) {
      boolean hasValues = site.evaluateArguments(arguments, batch, invocation);
      context.startCall();
      result = hasValues ? invocation.applyKernel(kernel) : invocation.createNullResult();
      resultRowId = rowId;
    }
    return result;
  }
}
