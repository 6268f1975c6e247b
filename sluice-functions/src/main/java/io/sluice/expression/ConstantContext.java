package io.sluice.expression;

import io.sluice.columnar.Value;
import io.sluice.plan.Expression;
import io.sluice.runtime.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the row-independent expressions that an operator needs before it can start. They share
 * the work limit of one step, and their values stay reserved until the context is closed.
 */
public final class ConstantContext implements AutoCloseable {
  private final ExpressionEnvironment query;
  private @Nullable MemoryAccount memory;
  private @Nullable EvaluationContext evaluation;

  public ConstantContext(ExpressionEnvironment query) {
    this.query = query;
  }

  /** Returns the value of a single {@code expression}. */
  public static Value evaluate(Expression expression, ExpressionEnvironment query) {
    return ExpressionCompiler.compile(expression).evaluateConstant(query);
  }

  public Value evaluate(CompiledExpression expression) {
    if (!(expression.getSource() instanceof Expression.Call)) {
      return expression.evaluateConstant(query.getParameters(), query.getFormatSettings());
    }
    if (evaluation == null) {
      evaluation = new EvaluationContext(query, this::reserveCopy);
    }
    return expression
        .createEvaluator(evaluation)
        .evaluateOperand(ScalarEvaluator.ONE_ROW)
        .getValue(0);
  }

  /** Reserves {@code byteCount} bytes for a value or its copy, until the context is closed. */
  public void reserveCopy(long byteCount) {
    if (memory == null) {
      memory = query.getMemory().createAccount();
    }
    memory.reserve(byteCount);
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.releaseAll();
    }
  }
}
