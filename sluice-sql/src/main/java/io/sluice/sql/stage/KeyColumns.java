package io.sluice.sql.stage;

import static io.sluice.plan.Expressions.createCall;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the columns to compute so that expressions can serve as keys that compare bitwise. */
final class KeyColumns {
  private final ColumnAllocator allocator;
  private final Map<Expression, ColumnReference> computed = new LinkedHashMap<>();

  KeyColumns(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns a column whose bits are equal exactly when the values of {@code key} are. */
  ColumnReference addKey(Expression key) {
    Expression normalized =
        key.type().hasBitwiseEquality()
            ? key
            : createCall(FunctionNames.NORMALIZE_KEY, key.type(), key);
    return normalized instanceof ColumnReference column
        ? column
        : computed.computeIfAbsent(normalized, _ -> allocator.allocateColumn(key.type()));
  }

  List<ColumnReference> addKeys(List<? extends Expression> keys) {
    return keys.stream().map(this::addKey).toList();
  }

  /** Adds the collected columns to {@code input}. */
  Fragment computeKeys(Fragment input) {
    List<Assignment<Expression>> assignments = new ArrayList<>();
    computed.forEach((value, column) -> assignments.add(new Assignment<>(column, value)));
    return input.addColumns(input.columns(), assignments);
  }
}
