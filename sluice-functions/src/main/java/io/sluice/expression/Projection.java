package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A compiled list of expressions. A subexpression that equals an earlier expression of the list
 * reads that result, which follows the input columns in the batch that the evaluators see.
 */
public final class Projection {
  /** Bounds a step of this operator, and of the one that consumes each computed value. */
  private static final int MAX_COMPUTED_VALUE_COUNT = 1 << 16;

  private final List<CompiledExpression> expressions = new ArrayList<>();
  private final int inputCount;
  private final int rowLimit;

  public Projection(List<Expression> sources) {
    Set<ColumnReference> columns = new HashSet<>();
    sources.forEach(source -> Expressions.collectColumns(source, columns));
    inputCount = columns.stream().mapToInt(column -> column.index() + 1).max().orElse(0);
    Map<Expression, Expression> computed = new HashMap<>();
    for (Expression source : sources) {
      Expression rewritten =
          Expressions.rewriteBottomUp(source, node -> computed.getOrDefault(node, node));
      if (rewritten instanceof Call
          && !Expressions.isRowIndependent(rewritten)
          && !Expressions.isVolatile(rewritten)) {
        computed.put(
            rewritten, new ColumnReference(inputCount + expressions.size(), source.type()));
      }
      expressions.add(ExpressionCompiler.compile(rewritten));
    }
    rowLimit =
        Integer.highestOneBit(Math.ceilDiv(MAX_COMPUTED_VALUE_COUNT, Math.max(1, computed.size())));
  }

  /** Returns the most rows to project at once. */
  public int getRowLimit() {
    return rowLimit;
  }

  /** Returns a function from an input batch to a reused output batch. */
  public UnaryOperator<Batch> createProjector(EvaluationContext context) {
    Evaluator[] evaluators = CompiledExpression.createEvaluators(expressions, context);
    Batch extended = new Batch(inputCount + evaluators.length);
    Batch output = new Batch(evaluators.length);
    return input -> {
      extended.setRowCount(input.getRowCount());
      output.setRowCount(input.getRowCount());
      for (int index = 0; index < inputCount; index++) {
        extended.setColumn(index, input.getColumn(index));
      }
      for (int index = 0; index < evaluators.length; index++) {
        ColumnVector column = evaluators[index].evaluate(extended);
        extended.setColumn(inputCount + index, column);
        output.setColumn(index, column);
      }
      return output;
    };
  }
}
