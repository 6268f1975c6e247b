package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An enclosing query's scope as one subquery sees it. Records the columns that it hands out. */
final class OuterScope {
  private final Scope scope;
  private final @Nullable OuterScope parent;

  private final List<ColumnReference> capturedColumns = new ArrayList<>();
  private final @Nullable ExpressionBinder binder;

  /** {@code binder} binds the expression that has the subquery; it is null for a LATERAL item. */
  OuterScope(Scope scope, @Nullable OuterScope parent, @Nullable ExpressionBinder binder) {
    this.scope = scope;
    this.parent = parent;
    this.binder = binder;
  }

  /** Returns the innermost scope that has {@code tableName} or, without one, {@code name}. */
  @Nullable OuterScope findOwner(
      @Nullable String tableName, String name, Predicate<String> exactOnly) {
    boolean isOwner =
        tableName != null
            ? scope.containsTable(tableName)
            : !scope.listMatches(null, name, exactOnly).isEmpty()
                || (binder != null && binder.getBlock().itemAliases().hasItem(name));
    return isOwner ? this : parent == null ? null : parent.findOwner(tableName, name, exactOnly);
  }

  /** Resolves a name that this scope owns. Returns null if its table has no such column. */
  @Nullable ColumnReference captureName(
      @Nullable String tableName, String name, Predicate<String> exactOnly, int position) {
    if (scope.findField(tableName, name, exactOnly) instanceof Scope.Field field) {
      return captureField(field);
    }
    if (tableName != null || binder == null) {
      return null;
    }
    ColumnReference column =
        binder.deferExpression(binder.getBlock().itemAliases().bindItem(binder, name, position));
    capturedColumns.add(column);
    return column;
  }

  /** Returns the column of {@code field}, which belongs to this scope or to a parent. */
  ColumnReference captureField(Scope.Field field) {
    if (parent != null && !scope.fields().contains(field)) {
      return parent.captureField(field);
    }
    ColumnReference column =
        binder != null && binder.getClause().followsGrouping()
            ? binder.getBlock().grouping().findKeyColumn(field.column())
            : field.column();
    capturedColumns.add(column);
    return column;
  }

  /** Returns the innermost scope that has {@code tableName}, or null. */
  @Nullable Scope findScope(String tableName) {
    return scope.containsTable(tableName)
        ? scope
        : parent == null ? null : parent.findScope(tableName);
  }

  /** Adds this scope and its parents to {@code target}, the innermost first. */
  void collectScopes(List<Scope> target) {
    target.add(scope);
    if (parent != null) {
      parent.collectScopes(target);
    }
  }

  /** Binds an aggregate call that the subquery contains but that belongs to an enclosing query. */
  private Expression bindOuterAggregate(FunctionCall call) {
    if (binder == null) {
      if (parent == null) {
        throw new QueryException(
            SqlState.GROUPING_ERROR,
            "aggregate functions are not allowed in FROM clause of their own query level");
      }
      return parent.bindOuterAggregate(call);
    }
    Expression result = binder.bindExpression(call);
    capturedColumns.addAll(Expressions.collectColumns(result));
    return result;
  }

  Checkpoint createCheckpoint() {
    return new Checkpoint();
  }

  /** The state of this scope and its parents before the operands of an aggregate are bound. */
  final class Checkpoint {
    private final int columnCount = capturedColumns.size();
    private final @Nullable Checkpoint parentCheckpoint =
        parent == null ? null : parent.createCheckpoint();

    boolean hasNewCaptures() {
      return capturedColumns.size() > columnCount
          || (parentCheckpoint != null && parentCheckpoint.hasNewCaptures());
    }

    /** Discards the columns that the operands captured, and binds {@code call} one level up. */
    Expression rebindInOuterQuery(FunctionCall call) {
      discardCaptures();
      return bindOuterAggregate(call);
    }

    private void discardCaptures() {
      capturedColumns.subList(columnCount, capturedColumns.size()).clear();
      if (parentCheckpoint != null) {
        parentCheckpoint.discardCaptures();
      }
    }
  }

  List<ColumnReference> getCapturedColumns() {
    return capturedColumns;
  }
}
