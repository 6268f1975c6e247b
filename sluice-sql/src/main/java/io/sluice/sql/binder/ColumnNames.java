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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's rules for naming a result column. */
final class ColumnNames {
  /** Stands for a name that only the expansion of a star shows. */
  private static final String STAR_NAME = "*";

  private ColumnNames() {}

  static String deriveName(SelectItem item) {
    return deriveName(item, _ -> "?column?");
  }

  /** {@code nameBinder} returns the column name of a scalar subquery that selects a star. */
  static String deriveName(SelectItem item, Function<QueryNode, String> nameBinder) {
    if (item.alias() != null) {
      return item.alias();
    }
    ExpressionNode node = item.expression();
    String name = findInheritedName(node, nameBinder);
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
  private static @Nullable String findInheritedName(
      ExpressionNode node, Function<QueryNode, String> nameBinder) {
    return switch (node) {
      case ColumnName name -> name.parts().getLast();
      case ExpressionNode.Star _ -> STAR_NAME;
      case FieldAccess access -> access.name();
      case FunctionCall call ->
          switch (call.name()) {
            case FunctionCall.JSON_OBJECT -> "json_object";
            case FunctionCall.JSON_ARRAY -> "json_array";
            default -> call.name();
          };
      case Cast cast -> findInheritedName(cast.operand(), nameBinder);
      case Subscript subscript -> findInheritedName(subscript.operand(), nameBinder);
      case Slice slice -> findInheritedName(slice.operand(), nameBinder);
      case Case caseNode ->
          caseNode.otherwise() == null ? null : findInheritedName(caseNode.otherwise(), nameBinder);
      case ArrayConstructor _ -> "array";
      case OperatorCall call -> call.symbol().equals("overlaps") ? "overlaps" : null;
      case Subquery subquery ->
          switch (subquery.kind()) {
            case EXISTS -> "exists";
            case ARRAY -> "array";
            case SCALAR -> {
              String name = findFirstName(subquery.query());
              yield STAR_NAME.equals(name) ? nameBinder.apply(subquery.query()) : name;
            }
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
      case QueryBody.Select select -> deriveName(select.items().getFirst(), _ -> STAR_NAME);
    };
  }
}
