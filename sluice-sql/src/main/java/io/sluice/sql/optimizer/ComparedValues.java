package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Gives compared values one type. A comparison itself accepts any two integer types. */
final class ComparedValues {
  private ComparedValues() {}

  static boolean haveCommonType(List<Expression> values) {
    DataType type = values.getFirst().type();
    return values.stream()
        .allMatch(value -> type.isInteger() ? value.type().isInteger() : value.type().equals(type));
  }

  /** Requires {@link #haveCommonType}. The added casts cannot fail. */
  static List<Expression> convertToCommonType(List<Expression> values) {
    DataType type =
        Collections.max(Expressions.getTypes(values), Comparator.comparing(DataType::kind));
    return values.stream().map(value -> Expressions.convertType(value, type)).toList();
  }
}
