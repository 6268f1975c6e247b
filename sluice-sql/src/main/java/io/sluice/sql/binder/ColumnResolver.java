package io.sluice.sql.binder;

import io.sluice.columnar.TypeKind;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.ExpressionNode.FieldAccess;
import io.sluice.sql.catalog.VisibleCatalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Resolves column names, and the fields of structs, which are JSON objects. A name that matches no
 * column exactly may match one whose name folds to it, as Parquet files often use mixed case.
 */
final class ColumnResolver {
  private final ExpressionBinder binder;
  private final QueryBlock block;

  ColumnResolver(ExpressionBinder binder) {
    this.binder = binder;
    this.block = binder.getBlock();
  }

  Expression resolveName(ColumnName name) {
    return resolvePath(name, true);
  }

  Expression resolveField(FieldAccess access) {
    return resolveField(access, true);
  }

  private Expression resolveField(FieldAccess access, boolean asText) {
    Expression struct =
        switch (access.operand()) {
          case FieldAccess parent -> resolveField(parent, false);
          case ColumnName name -> resolvePath(name, false);
          case ExpressionNode other -> binder.bindExpression(other);
        };
    Expression field =
        TableFunctions.findExpandedField(binder.getContext().getTypes(), struct, access.name());
    return field != null ? field : selectFields(struct, List.of(access.name()), asText);
  }

  /** A path is {@code [[schema.]table.]column[.field]...}; the longest qualifier wins. */
  private Expression resolvePath(ColumnName name, boolean asText) {
    List<String> parts = name.parts();
    for (int columnIndex = Math.min(parts.size() - 1, 2); columnIndex >= 0; columnIndex--) {
      String tableName = columnIndex == 0 ? null : parts.get(columnIndex - 1);
      if (columnIndex == 2 && !VisibleCatalog.hasSchema(parts.getFirst())) {
        continue;
      }
      ColumnReference column = findColumn(tableName, parts.get(columnIndex), false);
      column = column != null ? column : findColumn(tableName, parts.get(columnIndex), true);
      if (column != null) {
        if (binder.getClause().followsGrouping()) {
          block.grouping().recordUse(column, name);
        }
        return selectFields(column, parts.subList(columnIndex + 1, parts.size()), asText);
      }
      if (tableName != null && containsTable(tableName)) {
        throw new QueryException(
            SqlState.UNDEFINED_COLUMN, "column " + String.join(".", parts) + " does not exist");
      }
    }
    if (parts.size() > 1) {
      throw createMissingTableError(parts.get(parts.size() - 2));
    }
    throw containsTable(parts.getFirst())
        ? QueryException.createUnsupported("a whole-row reference")
        : new QueryException(
            SqlState.UNDEFINED_COLUMN, "column \"" + parts.getFirst() + "\" does not exist");
  }

  static QueryException createMissingTableError(String tableName) {
    return new QueryException(
        SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + tableName + "\"");
  }

  private @Nullable ColumnReference findColumn(
      @Nullable String tableName, String name, boolean ignoreCase) {
    Scope.Field field = block.scope().findField(tableName, name, ignoreCase);
    if (field != null) {
      return field.column();
    }
    OuterScope outerScope = block.environment().outerScope();
    return outerScope == null
            || (tableName != null && block.scope().tableNames().contains(tableName))
        ? null
        : outerScope.findColumn(tableName, name, ignoreCase);
  }

  private boolean containsTable(String tableName) {
    OuterScope outerScope = block.environment().outerScope();
    return block.scope().tableNames().contains(tableName)
        || (outerScope != null && outerScope.containsTable(tableName));
  }

  private Expression selectFields(Expression struct, List<String> fieldNames, boolean asText) {
    Expression result = struct;
    for (int index = 0; index < fieldNames.size(); index++) {
      if (result.type().kind() != TypeKind.JSON && result.type().kind() != TypeKind.JSONB) {
        throw new QueryException(
            SqlState.WRONG_OBJECT_TYPE,
            "column notation .%s applied to type %s, which is not a composite type"
                .formatted(fieldNames.get(index), result.type()));
      }
      String operator = asText && index == fieldNames.size() - 1 ? "->>" : "->";
      result =
          binder
              .getContext()
              .getTypes()
              .resolveCall(operator, result, TypeResolver.createText(fieldNames.get(index)));
    }
    return result;
  }
}
