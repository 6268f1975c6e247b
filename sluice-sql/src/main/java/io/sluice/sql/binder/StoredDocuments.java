package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The JSON columns of tables, which are stored as written and have the type {@code jsonb}. The
 * conversion costs about a microsecond for each small document, so it is part of each use, where
 * the optimizer can replace it or run it on fewer rows.
 */
final class StoredDocuments {
  private final Map<Expression, Expression> valuesByColumn = new HashMap<>();

  /** For each result of {@link #projectColumn}, the stored column. */
  private final Map<ColumnReference, ColumnReference> storedColumns = new HashMap<>();

  void declareColumn(ColumnReference column, DataType sqlType) {
    if (!column.type().equals(sqlType)) {
      valuesByColumn.put(column, Expressions.convertType(column, sqlType));
    }
  }

  /** Returns the value that SQL sees in {@code column}, which may be any column. */
  Expression convertColumn(Expression column) {
    return column instanceof ColumnReference ? valuesByColumn.getOrDefault(column, column) : column;
  }

  /**
   * Returns what to select for {@code item}, so that {@link #projectColumn} converts it after the
   * limit.
   */
  Expression postponeConversion(Expression item, PlanBuilder builder) {
    return removeConversion(item) instanceof ColumnReference column && builder.hasColumn(column)
        ? column
        : item;
  }

  /** Returns a column that has the value that SQL sees in {@code column}. */
  ColumnReference projectColumn(ColumnReference column, PlanBuilder builder) {
    if (!(valuesByColumn.get(column) instanceof Expression value)) {
      return column;
    }
    ColumnReference converted = builder.projectExpression(value);
    storedColumns.put(converted, column);
    return converted;
  }

  /**
   * Returns a query in FROM with the stored columns that it selects, which its reader then
   * converts.
   */
  Relation restoreColumns(Relation relation) {
    if (storedColumns.isEmpty()) {
      return relation;
    }
    List<ColumnReference> columns = new ArrayList<>(relation.columns());
    List<ColumnReference> outputs = relation.plan().getOutputs();
    for (int index = 0; index < columns.size(); index++) {
      if (storedColumns.get(columns.get(index)) instanceof ColumnReference stored
          && outputs.contains(stored)
          && !columns.contains(stored)) {
        columns.set(index, stored);
      }
    }
    return new Relation(relation.plan(), columns, relation.names());
  }

  /** Returns the stored column if {@code value} only converts one, and otherwise {@code value}. */
  Expression removeConversion(Expression value) {
    return value instanceof Expression.Call call
            && call.arguments().size() == 1
            && call.getArgument(0) instanceof ColumnReference column
            && call.equals(valuesByColumn.get(column))
        ? column
        : value;
  }
}
