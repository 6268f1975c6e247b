package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.function.FunctionCatalog;
import io.sluice.function.kernel.Implementation;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.SetFunction;
import io.sluice.plan.Expression.Call;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One set-returning call of a {@code TableFunctionOperator}, with its output column. */
public final class SetCall {
  /** The compiled call. */
  public record Factory(CallSite site, Implementation.SetReturning implementation, DataType type) {
    public static Factory compileCall(Call call) {
      FunctionCatalog.Binding binding = FunctionCatalog.bindCall(call);
      List<CompiledExpression> arguments =
          ExpressionCompiler.compileAll(ExpressionCompiler.convertArguments(call, binding));
      return new Factory(
          new CallSite(arguments, binding.argumentTypes(), call.type(), true),
          (Implementation.SetReturning) binding.implementation(),
          call.type());
    }
  }

  private final Factory factory;
  private final Evaluator[] arguments;
  private final Invocation invocation;
  private final FlatVector output;
  private SetFunction.@Nullable Generator generator;

  public SetCall(Factory factory, EvaluationContext context) {
    this.factory = factory;
    this.arguments = factory.site().createArguments(context);
    this.invocation = factory.site().createInvocation(context);
    this.output = context.createBuffer(factory.type());
  }

  public FlatVector getOutput() {
    return output;
  }

  public void startBatch(Batch input) {
    factory.site().evaluateArguments(arguments, input, invocation);
  }

  /** Appends all values of one input row if that is cheap and leaves room in the output. */
  public boolean tryAppendRow(int rowIndex, int maxRowCount) {
    Row row = invocation.getRow();
    row.moveTo(rowIndex);
    return !row.hasNullArgument()
        && factory
            .implementation()
            .function()
            .tryAppendAll(row, output, maxRowCount - output.getRowCount());
  }

  public void startRow(int rowIndex) {
    Row row = invocation.getRow();
    row.moveTo(rowIndex);
    generator =
        factory.implementation().strict() && row.hasNullArgument()
            ? null
            : factory.implementation().function().createGenerator(row);
  }

  /** Appends values for the current input row up to {@code maxRowCount} output rows. */
  public void appendValues(int maxRowCount) {
    if (generator != null) {
      generator.appendValues(output, maxRowCount);
      generator = output.getRowCount() < maxRowCount ? null : generator;
    }
  }

  /** Restarts the work limit, which applies to one output batch. */
  public void clearOutput(int inputRowCount) {
    output.clear();
    invocation.startBatch(inputRowCount);
  }
}
