package io.sluice.sql.binder;

import io.sluice.columnar.PostgresType;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ArrayConstructor;
import io.sluice.sql.ast.ExpressionNode.Case;
import io.sluice.sql.ast.ExpressionNode.Cast;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.ExpressionNode.FieldAccess;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import io.sluice.sql.ast.ExpressionNode.Slice;
import io.sluice.sql.ast.ExpressionNode.Subquery;
import io.sluice.sql.ast.ExpressionNode.Subscript;
import io.sluice.sql.ast.QueryBody;
import io.sluice.sql.ast.QueryBody.SelectItem;
import io.sluice.sql.ast.QueryNode;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's rules for naming a result column. */
final class ColumnNames {
  private ColumnNames() {}

  static String deriveName(SelectItem item) {
    if (item.alias() != null) {
      return item.alias();
    }
    ExpressionNode node = item.expression();
    String name = findInheritedName(node);
    if (name != null) {
      return name;
    }
    return switch (node) {
      case Cast cast -> {
        PostgresType type = PostgresType.findByName(cast.type().name());
        yield type == null ? cast.type().name() : type.getTypeName();
      }
      case Case _ -> "case";
      default -> "?column?";
    };
  }

  /** Returns the name of a column or function, which passes through casts and ELSE. */
  private static @Nullable String findInheritedName(ExpressionNode node) {
    return switch (node) {
      case ColumnName name -> name.parts().getLast();
      case FieldAccess access -> access.name();
      case FunctionCall call ->
          switch (call.name()) {
            case FunctionCall.JSON_OBJECT -> "json_object";
            case FunctionCall.JSON_ARRAY -> "json_array";
            default -> call.name();
          };
      case Cast cast -> findInheritedName(cast.operand());
      case Subscript subscript -> findInheritedName(subscript.operand());
      case Slice slice -> findInheritedName(slice.operand());
      case Case caseNode ->
          caseNode.otherwise() == null ? null : findInheritedName(caseNode.otherwise());
      case ArrayConstructor _ -> "array";
      case OperatorCall call -> call.symbol().equals("overlaps") ? "overlaps" : null;
      case Subquery subquery ->
          switch (subquery.kind()) {
            case EXISTS -> "exists";
            case ARRAY -> "array";
            case SCALAR -> findFirstName(subquery.query());
          };
      default -> null;
    };
  }

  private static @Nullable String findFirstName(QueryBody body) {
    return switch (body) {
      case QueryNode query -> findFirstName(query.body());
      case QueryBody.SetOperation operation -> findFirstName(operation.operands().getFirst());
      case QueryBody.Values _ -> "column1";
      case QueryBody.Select select when select.items().isEmpty() -> null;
      case QueryBody.Select select -> deriveName(select.items().getFirst());
    };
  }
}
