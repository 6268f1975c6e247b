package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.plan.FunctionNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tracks the values whose type in PostgreSQL is {@code numeric(p, s)}, and not plain {@code
 * numeric}. The data type does not tell, because a literal or a sum also has a fixed scale.
 */
final class DeclaredPrecisions {
  private static final Set<String> BRANCHING_FUNCTIONS =
      Set.of(FunctionNames.CASE, FunctionNames.COALESCE, "greatest", "least");

  private final Set<Expression> values = new HashSet<>();

  /** Notes that {@code value}, if it is a decimal, has a declared precision. */
  void declarePrecision(Expression value) {
    if (value.type().isDecimal()) {
      values.add(value);
    }
  }

  /** Notes that {@code column} has the values of all {@code sources}, which have its data type. */
  void combinePrecisions(List<? extends Expression> sources, Expression column) {
    if (sources.stream().allMatch(this::hasPrecision)) {
      values.add(column);
    } else {
      values.remove(column);
    }
  }

  /** Notes that {@code columns} have the values of all {@code rows}. */
  void combineRows(
      List<? extends List<? extends Expression>> rows, List<? extends Expression> columns) {
    for (int index = 0; index < columns.size(); index++) {
      List<Expression> sources = new ArrayList<>();
      for (List<? extends Expression> row : rows) {
        sources.add(row.get(index));
      }
      combinePrecisions(sources, columns.get(index));
    }
  }

  boolean hasPrecision(Expression value) {
    return value.type().isDecimal()
        && (values.contains(value)
            || (value instanceof Expression.Call call && keepsPrecision(call)));
  }

  private boolean keepsPrecision(Expression.Call call) {
    return BRANCHING_FUNCTIONS.contains(call.name())
        && call.arguments().stream()
            .filter(argument -> argument.type().isDecimal())
            .allMatch(this::hasPrecision);
  }
}
