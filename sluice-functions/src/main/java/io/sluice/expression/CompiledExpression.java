package io.sluice.expression;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expression.Parameter;
import java.util.List;
import java.util.function.LongConsumer;

/** What can be derived from an expression alone. Immutable, and shared by all executions. */
public final class CompiledExpression {
  /** Creates the evaluator of one instance. */
  @FunctionalInterface
  interface EvaluatorFactory {
    Evaluator createEvaluator(CompiledExpression expression, EvaluationContext context);
  }

  private final Expression source;
  private final int[] columnIndexes;
  private final boolean scalar;
  private final boolean speculable;
  private final EvaluatorFactory factory;

  CompiledExpression(
      Expression source,
      int[] columnIndexes,
      boolean scalar,
      boolean speculable,
      EvaluatorFactory factory) {
    this.source = source;
    this.columnIndexes = columnIndexes;
    this.scalar = scalar;
    this.speculable = speculable;
    this.factory = factory;
  }

  public DataType getType() {
    return source.type();
  }

  /** Creates an evaluator, which allocates no buffer before it sees rows. */
  public Evaluator createEvaluator(EvaluationContext context) {
    return factory.createEvaluator(this, context);
  }

  /** Creates an evaluator that passes each increase of its memory to {@code reserver}. */
  public Evaluator createEvaluator(ExpressionEnvironment query, LongConsumer reserver) {
    return new UndividedEvaluator(this, new EvaluationContext(query, reserver));
  }

  /** Returns the value of an expression that reads no column, within the query's memory. */
  public Value evaluateConstant(ExpressionEnvironment query) {
    try (ConstantContext constants = new ConstantContext(query)) {
      return constants.evaluate(this);
    }
  }

  /** Returns the value of an expression that reads no column. */
  public Value evaluateConstant(List<Value> parameters, FormatSettings formatSettings) {
    return switch (source) {
      case Constant constant -> constant.value();
      case Parameter parameter -> parameters.get(parameter.index());
      default ->
          createEvaluator(new EvaluationContext(parameters, formatSettings))
              .evaluateOperand(ScalarEvaluator.ONE_ROW)
              .getValue(0);
    };
  }

  static Evaluator[] createEvaluators(
      List<CompiledExpression> expressions, EvaluationContext context) {
    Evaluator[] evaluators = new Evaluator[expressions.size()];
    for (int index = 0; index < evaluators.length; index++) {
      evaluators[index] = expressions.get(index).createEvaluator(context);
    }
    return evaluators;
  }

  public Expression getSource() {
    return source;
  }

  int[] getColumnIndexes() {
    return columnIndexes;
  }

  /** Returns whether the expression has one value for a whole execution. */
  boolean isScalar() {
    return scalar;
  }

  /** Returns whether evaluation is cheap and fails for all rows or for none. */
  public boolean isSpeculable() {
    return speculable;
  }
}
