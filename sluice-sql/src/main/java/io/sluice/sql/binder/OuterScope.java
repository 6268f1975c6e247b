package io.sluice.sql.binder;

import io.sluice.plan.Expression.ColumnReference;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An enclosing query's scope as one subquery sees it. Records the columns that it hands out. */
final class OuterScope {
  private final Scope scope;
  private final @Nullable OuterScope parent;
  private final UnaryOperator<ColumnReference> columnMapper;
  private final Set<ColumnReference> capturedColumns = new LinkedHashSet<>();

  /** {@code columnMapper} gives the column that stands for a field where the subquery runs. */
  OuterScope(
      Scope scope, @Nullable OuterScope parent, UnaryOperator<ColumnReference> columnMapper) {
    this.scope = scope;
    this.parent = parent;
    this.columnMapper = columnMapper;
  }

  /**
   * Resolves a name in the innermost scope that has {@code tableName} or, without one, the name.
   */
  @Nullable ColumnReference findColumn(
      @Nullable String tableName, String name, boolean ignoreCase) {
    Scope.Field field = scope.findField(tableName, name, ignoreCase);
    if (field != null) {
      ColumnReference column = columnMapper.apply(field.column());
      capturedColumns.add(column);
      return column;
    }
    return parent == null || (tableName != null && scope.tableNames().contains(tableName))
        ? null
        : parent.findColumn(tableName, name, ignoreCase);
  }

  boolean containsTable(String tableName) {
    return scope.tableNames().contains(tableName)
        || (parent != null && parent.containsTable(tableName));
  }

  Set<ColumnReference> getCapturedColumns() {
    return capturedColumns;
  }
}
