package io.sluice.execution.projection;

import io.sluice.columnar.DataType;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.expression.CompiledExpression;
import io.sluice.expression.ExpressionCompiler;
import io.sluice.expression.Projection;
import io.sluice.expression.SetCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Compiles the plan nodes that only evaluate expressions. */
public final class ExpressionOperators {
  private ExpressionOperators() {}

  public static OperatorFactory compileFilter(PlanNode.Filter filter) {
    CompiledExpression predicate = ExpressionCompiler.compileFilter(filter.predicate());
    int[] outputIndexes = filter.outputIndexes().stream().mapToInt(Integer::intValue).toArray();
    return context -> new FilterOperator(context, predicate, outputIndexes);
  }

  /** Creates a filter of batches with {@code columnCount} columns, all of which it keeps. */
  public static Operator createFilter(
      OperatorContext context, CompiledExpression predicate, int columnCount) {
    return new FilterOperator(context, predicate, IntStream.range(0, columnCount).toArray());
  }

  public static OperatorFactory compileProject(PlanNode.Project project) {
    Projection projection = new Projection(project.expressions());
    return context -> new ProjectOperator(context, List.of(projection));
  }

  public static OperatorFactory compileExpand(PlanNode.Expand expand) {
    List<Projection> projections = expand.projections().stream().map(Projection::new).toList();
    List<OptionalKeyEncoder.Key> keys = OptionalKeyEncoder.listKeys(expand.projections());
    return context -> new ProjectOperator(context, projections, keys);
  }

  public static OperatorFactory compileValues(PlanNode.ValuesList values) {
    List<List<CompiledExpression>> rows =
        values.rows().stream().map(ExpressionCompiler::compileAll).toList();
    return context -> new ValuesOperator(context, values.types(), rows);
  }

  public static OperatorFactory compileTableFunction(PlanNode.TableFunction node) {
    List<Expression> columns = new ArrayList<>();
    for (DataType type : node.input().getOutputTypes()) {
      columns.add(new Expression.ColumnReference(columns.size(), type));
    }
    int inputCount = columns.size();
    List<SetCall.Factory> calls = new ArrayList<>();
    int arrayIndex = -1;
    for (Expression.Call call : node.calls()) {
      List<Expression> arguments = new ArrayList<>(call.arguments());
      arguments.replaceAll(argument -> projectArgument(argument, columns));
      if (call.name().equals("unnest")
          && arguments.getFirst() instanceof Expression.ColumnReference array
          && array.type().getElementType().equals(call.type())) {
        arrayIndex = array.index();
      }
      calls.add(
          SetCall.Factory.compileCall(new Expression.Call(call.name(), arguments, call.type())));
    }
    List<Projection> projections = List.of(new Projection(columns));
    int unnestedIndex = calls.size() == 1 ? arrayIndex : -1;
    return context ->
        new TableFunctionOperator(
            context,
            new ProjectOperator(context, projections),
            inputCount,
            calls,
            unnestedIndex,
            node.ordinality());
  }

  /** Moves a computed argument to {@code columns}, and returns what the call reads instead. */
  private static Expression projectArgument(Expression argument, List<Expression> columns) {
    if (argument instanceof Expression.ColumnReference || Expressions.isRowIndependent(argument)) {
      return argument;
    }
    columns.add(argument);
    return new Expression.ColumnReference(columns.size() - 1, argument.type());
  }
}
