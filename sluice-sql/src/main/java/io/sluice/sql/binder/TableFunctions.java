package io.sluice.sql.binder;

import io.sluice.execution.function.FunctionCatalog;
import io.sluice.plan.Expression.Call;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns of set-returning functions in FROM. Each column is one call; they advance together.
 */
final class TableFunctions {
  /** One column; without a {@code name}, it takes that of the table. */
  record OutputColumn(@Nullable String name, Call call) {}

  private TableFunctions() {}

  /** Returns the columns of {@code node}, or none if it is not a set-returning function. */
  static List<OutputColumn> resolveColumns(ExpressionBinder binder, FunctionCall node) {
    TypeResolver types = binder.getContext().getTypes();
    String name = node.name();
    if (name.equals("unnest") && node.arguments().size() > 1) {
      return binder.bindAll(node.arguments()).stream()
          .map(array -> new OutputColumn(name, types.resolveCall(name, array)))
          .toList();
    }
    if (!FunctionCatalog.isSetReturning(name)) {
      return List.of();
    }
    Call call = types.resolveCall(name, binder.bindAll(node.arguments()));
    return List.of(new OutputColumn(name.contains("_array_elements") ? "value" : null, call));
  }
}
