package io.sluice.execution.expression;

import io.sluice.execution.operator.OperatorFactory;
import io.sluice.plan.PlanNode;
import java.util.List;

/** Compiles the plan nodes that only evaluate expressions. */
public final class ExpressionOperators {
  private ExpressionOperators() {}

  public static OperatorFactory compileFilter(PlanNode.Filter filter) {
    CompiledExpression predicate = ExpressionCompiler.compile(filter.predicate());
    int[] outputIndexes = filter.outputIndexes().stream().mapToInt(Integer::intValue).toArray();
    return context -> new FilterOperator(context, predicate, outputIndexes);
  }

  public static OperatorFactory compileProject(PlanNode.Project project) {
    Projection projection = new Projection(project.expressions());
    return context -> new ProjectOperator(context, List.of(projection));
  }

  public static OperatorFactory compileExpand(PlanNode.Expand expand) {
    List<Projection> projections = expand.projections().stream().map(Projection::new).toList();
    return context -> new ProjectOperator(context, projections);
  }

  public static OperatorFactory compileValues(PlanNode.ValuesList values) {
    List<List<CompiledExpression>> rows =
        values.rows().stream().map(ExpressionCompiler::compileAll).toList();
    return context -> new ValuesOperator(context, values.types(), rows);
  }

  public static OperatorFactory compileTableFunction(PlanNode.TableFunction node) {
    List<SetCall.Factory> calls = node.calls().stream().map(SetCall.Factory::compileCall).toList();
    return context -> new TableFunctionOperator(context, calls, node.ordinality());
  }
}
