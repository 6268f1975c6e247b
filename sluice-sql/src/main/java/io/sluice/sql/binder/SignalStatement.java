package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.expression.ConstantEvaluator;
import io.sluice.plan.Expression;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import io.sluice.sql.ast.QueryBody.Select;
import io.sluice.sql.ast.QueryBody.SelectItem;
import io.sluice.sql.ast.QueryNode;
import io.sluice.sql.ast.TableNode.NamedTable;
import io.sluice.sql.ast.TypeName;
import io.sluice.sql.session.BackendSignal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that calls {@code pg_cancel_backend} or {@code pg_terminate_backend}. Workers cannot
 * reach client connections, so its plan returns the process ids, and the coordinator sends the
 * signals. A constant argument, or the constant in {@code FROM pg_stat_activity WHERE pid =
 * constant}, needs no worker.
 *
 * @param processId a row-independent integer, or null if the plan must run
 * @param targets the query of the process ids
 */
public record SignalStatement(
    @Nullable Expression processId, boolean terminate, boolean omitsMissing, QueryNode targets) {
  private static final String TERMINATE_FUNCTION = "pg_terminate_backend";

  /** Returns the signal of one execution. */
  public BackendSignal evaluateSignal(List<Value> parameters) {
    return new BackendSignal(
        processId == null
            ? null
            : ConstantEvaluator.evaluate(processId, parameters, FormatSettings.DEFAULT),
        terminate,
        omitsMissing);
  }

  static boolean isSignalFunction(String name) {
    return name.equals(TERMINATE_FUNCTION) || name.equals("pg_cancel_backend");
  }

  /** Binds {@code query} if its only item is a signal function, and otherwise returns null. */
  static @Nullable SignalStatement bindSignal(QueryNode query, Environment environment) {
    if (!(query.body() instanceof Select select
        && query.orderBy().isEmpty()
        && query.offset() == null
        && !select.distinct()
        && select.distinctOn().isEmpty()
        && select.groupingSets().isEmpty()
        && select.having() == null
        && select.qualify() == null
        && select.items().size() == 1
        && select.items().getFirst().expression() instanceof FunctionCall call
        && isSignalFunction(call.name())
        && call.modifiers().equals(ExpressionNode.CallModifiers.NONE)
        && call.arguments().size() == 1)) {
      return null;
    }
    ExpressionNode argument = call.arguments().getFirst();
    ExpressionNode node = query.limit() == null ? findProcessId(select, argument) : null;
    Expression processId =
        node != null && isSimple(node)
            ? QueryBlock.createWithoutInput(environment)
                .createBinder(Clause.WHERE)
                .bindAsType(node, DataType.INTEGER, call.name())
            : null;
    SelectItem item =
        new SelectItem(
            new ExpressionNode.Cast(
                argument, new TypeName("int4", List.of(), false, call.position()), call.position()),
            ColumnNames.deriveName(select.items().getFirst()));
    return new SignalStatement(
        processId,
        call.name().equals(TERMINATE_FUNCTION),
        processId != null && !select.from().isEmpty(),
        query.withBody(select.withItems(List.of(item))));
  }

  /** Returns whether {@code node} has a value that the coordinator knows without running a plan. */
  private static boolean isSimple(ExpressionNode node) {
    return switch (node) {
      case ExpressionNode.Literal _, ExpressionNode.Placeholder _ -> true;
      case ExpressionNode.Cast cast -> isSimple(cast.operand());
      case FunctionCall call -> call.name().equals("pg_backend_pid");
      default -> false;
    };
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
