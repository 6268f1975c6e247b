package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.function.kernel.TypeModifiers;
import io.sluice.plan.Expression;
import java.util.HashSet;
import java.util.Set;

/** Tracks the values of type {@code name}, which are text but truncate a literal that they meet. */
final class NameValues {
  private final Set<Expression> columns = new HashSet<>();

  /** Notes that {@code column} has the values of {@code source}. */
  void copyType(Expression source, Expression column) {
    if (isName(source)) {
      columns.add(column);
    }
  }

  boolean isName(Expression value) {
    return value instanceof Expression.Call call
        ? call.name().equals(TypeModifiers.TO_NAME) && call.type().equals(DataType.TEXT)
        : columns.contains(value);
  }
}
