package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.expression.ConstantEvaluator;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import io.sluice.sql.ast.QueryBody.Select;
import io.sluice.sql.ast.QueryNode;
import io.sluice.sql.ast.TableNode.NamedTable;
import io.sluice.sql.budget.ConstantCost;
import io.sluice.sql.session.BackendSignal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that calls {@code pg_cancel_backend} or {@code pg_terminate_backend}. Workers cannot
 * reach client connections, so the process id must be known before the statement runs: it is either
 * the argument, or the constant in {@code FROM pg_stat_activity WHERE pid = constant}.
 *
 * @param processId a row-independent integer
 */
public record SignalStatement(Expression processId, boolean terminate) {
  private static final String TERMINATE_FUNCTION = "pg_terminate_backend";

  /** Returns the signal of one execution, or null if its process id is NULL. */
  public @Nullable BackendSignal evaluateSignal(List<Value> parameters) {
    Value value = ConstantEvaluator.evaluate(processId, parameters, FormatSettings.DEFAULT);
    return value.isNull() ? null : new BackendSignal((int) value.toLong(), terminate);
  }

  static boolean isSignalFunction(String name) {
    return name.equals(TERMINATE_FUNCTION) || name.equals("pg_cancel_backend");
  }

  /** Binds {@code query} if it has one of the two forms, and otherwise returns null. */
  static @Nullable SignalStatement bindSignal(QueryNode query, Environment environment) {
    if (!(query.body() instanceof Select select
        && query.limit() == null
        && query.offset() == null
        && select.having() == null
        && select.items().size() == 1
        && select.items().getFirst().expression() instanceof FunctionCall call
        && isSignalFunction(call.name())
        && call.arguments().size() == 1)) {
      return null;
    }
    ExpressionNode node = findProcessId(select, call.arguments().getFirst());
    if (node == null) {
      return null;
    }
    Expression processId =
        QueryBlock.createWithoutInput(environment)
            .createBinder(Clause.WHERE)
            .bindAsType(node, DataType.INTEGER, call.name());
    return Expressions.isRowIndependent(processId) && ConstantCost.isBounded(processId)
        ? new SignalStatement(processId, call.name().equals(TERMINATE_FUNCTION))
        : null;
  }

  /**
   * Creates the result of the statement {@code query}. The outcome is the plan's last parameter.
   */
  static Relation createResult(QueryNode query, BindContext context) {
    Select select = (Select) query.body();
    Expression outcome =
        context
            .getParameters()
            .addParameter(ParameterSource.SessionValue.SIGNAL_OUTCOME, DataType.BOOLEAN);
    PlanBuilder builder = new PlanBuilder(context, PlanBuilder.SINGLE_ROW);
    if (!select.from().isEmpty()) {
      builder.addFilter(outcome);
    }
    List<ColumnReference> columns = List.of(builder.projectExpression(outcome));
    return new Relation(
        builder.buildPlan(), columns, List.of(ColumnNames.deriveName(select.items().getFirst())));
  }

  private static @Nullable ExpressionNode findProcessId(Select select, ExpressionNode argument) {
    if (select.from().isEmpty()) {
      return select.where() == null ? argument : null;
    }
    return select.from().size() == 1
            && select.from().getFirst() instanceof NamedTable table
            && table.parts().getLast().equals("pg_stat_activity")
            && select.where()
                instanceof OperatorCall(String symbol, List<ExpressionNode> operands, _)
            && symbol.equals(FunctionNames.EQUAL)
            && isProcessIdColumn(argument)
            && isProcessIdColumn(operands.getFirst())
        ? operands.getLast()
        : null;
  }

  private static boolean isProcessIdColumn(ExpressionNode node) {
    return node instanceof ColumnName name && name.parts().getLast().equals("pid");
  }
}
