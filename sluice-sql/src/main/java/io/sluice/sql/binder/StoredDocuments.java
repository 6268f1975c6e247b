package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import java.util.HashMap;
import java.util.Map;

/**
 * The JSON columns of tables, which are stored as written and have the type {@code jsonb}. The
 * conversion costs about a microsecond for each small document, so it is part of each use, where the
 * optimizer can replace it or run it on fewer rows.
 */
final class StoredDocuments {
  private final Map<Expression, Expression> valuesByColumn = new HashMap<>();

  void declareColumn(ColumnReference column, DataType sqlType) {
    if (!column.type().equals(sqlType)) {
      valuesByColumn.put(column, Expressions.convertType(column, sqlType));
    }
  }

  /** Returns the value that SQL sees in {@code column}, which may be any column. */
  Expression convertColumn(Expression column) {
    return column instanceof ColumnReference ? valuesByColumn.getOrDefault(column, column) : column;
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
