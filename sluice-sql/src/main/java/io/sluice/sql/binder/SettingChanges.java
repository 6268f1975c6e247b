package io.sluice.sql.binder;

import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import io.sluice.sql.ast.QueryBody.Select;
import io.sluice.sql.ast.QueryBody.SelectItem;
import io.sluice.sql.ast.QueryNode;
import io.sluice.sql.ast.TableNode;
import io.sluice.sql.catalog.VisibleCatalog;
import io.sluice.sql.logical.LogicalPlan;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements that may call {@code set_config}. The coordinator evaluates the calls, so the
 * query has either no FROM clause, or {@code FROM pg_settings WHERE name = constant}, with which
 * clients skip a setting that the server lacks.
 */
final class SettingChanges {
  /** {@code set_config} with the constant of that condition as a fourth argument. */
  static final String FILTERED_FUNCTION = "set_config.filtered";

  private static final Set<String> SETTING_TABLES = Set.of("pg_settings", "pg_show_all_settings");

  private SettingChanges() {}

  /** Returns {@code query} with calls that do not read the row of {@code pg_settings}. */
  static QueryNode resolveSettingName(QueryNode query) {
    if (!(query.body() instanceof Select select
        && findSettingName(query, select) instanceof ExpressionNode name)) {
      return query;
    }
    return query.withBody(
        select.withItems(select.items().stream().map(item -> resolveItem(item, name)).toList()));
  }

  /**
   * Requires that the {@code changeCount} calls in {@code query} are evaluated for its only row,
   * and that {@code plan} reads no other table, which it would do with the old tenant.
   */
  static void checkCalls(QueryNode query, LogicalPlan plan, int changeCount) {
    if (changeCount > 0
        && !(query.body() instanceof Select select
            && query.limit() == null
            && query.offset() == null
            && select.having() == null
            && select.qualify() == null
            && ((select.from().isEmpty() && select.where() == null)
                || findSettingName(query, select) != null)
            && select.items().stream().filter(item -> findCall(item) != null).count() == changeCount
            && countScans(plan) == select.from().size())) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "set_config is supported only as an item of a SELECT that reads no table, or pg_settings WHERE name = constant");
    }
  }

  private static SelectItem resolveItem(SelectItem item, ExpressionNode name) {
    FunctionCall call = findCall(item);
    if (call == null) {
      return item;
    }
    List<ExpressionNode> arguments =
        Stream.concat(
                call.arguments().stream().map(argument -> isNameColumn(argument) ? name : argument),
                Stream.of(name))
            .toList();
    return new SelectItem(
        new FunctionCall(FILTERED_FUNCTION, arguments, call.modifiers(), call.position()),
        ColumnNames.deriveName(item));
  }

  private static @Nullable FunctionCall findCall(SelectItem item) {
    return item.expression() instanceof FunctionCall call
            && call.name().equals("set_config")
            && call.arguments().size() == 3
        ? call
        : null;
  }

  private static @Nullable ExpressionNode findSettingName(QueryNode query, Select select) {
    return query.namedQueries().isEmpty()
            && select.from().size() == 1
            && isSettingTable(select.from().getFirst())
            && select.where()
                instanceof OperatorCall(String symbol, List<ExpressionNode> operands, _)
            && symbol.equals(FunctionNames.EQUAL)
            && isNameColumn(operands.getFirst())
        ? operands.getLast()
        : null;
  }

  private static boolean isSettingTable(TableNode table) {
    return switch (table) {
      case TableNode.NamedTable named ->
          SETTING_TABLES.contains(named.parts().getLast())
              && (named.parts().size() == 1
                  || named.parts().getFirst().equals(VisibleCatalog.SYSTEM_SCHEMA));
      case TableNode.TableFunction function -> SETTING_TABLES.contains(function.call().name());
      default -> false;
    };
  }

  private static boolean isNameColumn(ExpressionNode node) {
    return node instanceof ColumnName column && column.parts().getLast().equals("name");
  }

  /** A scan of a stored table counts twice, so that it cannot stand for {@code pg_settings}. */
  private static int countScans(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Scan _ -> 2;
      case LogicalPlan.VirtualScan _ -> 1;
      default -> plan.getInputs().stream().mapToInt(SettingChanges::countScans).sum();
    };
  }
}
