package io.sluice.sql.binder;

import io.sluice.columnar.TypeKind;
import io.sluice.function.FunctionCatalog;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of set-returning functions in FROM. Each column is one call; they advance together.
 */
final class TableFunctions {
  /** One column; without a {@code name}, it takes that of the table. */
  record OutputColumn(@Nullable String name, Call call) {}

  /** The fields of the record that {@code _pg_expandarray} returns, which is an array here. */
  private static final List<String> EXPANDED_FIELD_NAMES = List.of("x", "n");

  private TableFunctions() {}

  /**
   * Binds {@code _pg_expandarray}, with which pgjdbc lists the elements of a key and their numbers.
   */
  static Expression bindExpandedArray(QueryBlock block, Expression array) {
    TypeResolver types = block.environment().context().getTypes();
    return types.resolveCall(
        "array",
        types.unifyTypes(
            "ARRAY",
            List.of(
                block.setReturningCalls().addCall(types.resolveCall("unnest", array)),
                block
                    .setReturningCalls()
                    .addCall(
                        types.resolveCall(
                            "generate_subscripts", array, TypeResolver.createInteger(1))))));
  }

  /**
   * Returns a field of a result of {@link #bindExpandedArray}, or null if there is no such field.
   */
  static @Nullable Expression findExpandedField(
      TypeResolver types, Expression expanded, String name) {
    int index = EXPANDED_FIELD_NAMES.indexOf(name);
    return index >= 0 && expanded.type().kind() == TypeKind.ARRAY
        ? types.resolveCall("subscript", expanded, TypeResolver.createInteger(index + 1))
        : null;
  }

  /** Returns the columns of {@code node}, or none if it is not a set-returning function. */
  static List<OutputColumn> resolveColumns(ExpressionBinder binder, FunctionCall node) {
    TypeResolver types = binder.getContext().getTypes();
    String name = node.name();
    if (name.equals("unnest") && node.arguments().size() > 1) {
      return binder.bindAll(node.arguments()).stream()
          .map(array -> new OutputColumn(name, types.resolveCall(name, array)))
          .toList();
    }
    if (FunctionCatalog.isSetReturning(name + ".key")) {
      List<Expression> arguments = binder.bindAll(node.arguments());
      return Stream.of("key", "value")
          .map(
              column -> new OutputColumn(column, types.resolveCall(name + "." + column, arguments)))
          .toList();
    }
    if (!FunctionCatalog.isSetReturning(name)) {
      return List.of();
    }
    Call call = types.resolveCall(name, binder.bindAll(node.arguments()));
    return List.of(new OutputColumn(name.contains("_array_elements") ? "value" : null, call));
  }
}
