package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the values of types that compute as another type but have their own text: object
 * identifiers such as {@code regclass}, which are OIDs, and {@code current_time}, which is a time.
 */
final class DisplayForms {
  /** The scalar, aggregate and window functions that return a value of an argument. */
  private static final Set<String> SELECTING_FUNCTIONS =
      Set.of(
          FunctionNames.CASE,
          FunctionNames.COALESCE,
          "nullif",
          "greatest",
          "least",
          "any_value",
          "first_value",
          "last_value",
          "nth_value",
          "lag",
          "lead");

  /** The further functions whose result has the zone offset of a time argument. */
  private static final Set<String> TIME_FUNCTIONS = Set.of("+", "-", "min", "max");

  private final TypeResolver types;
  private final Map<Expression, UnaryOperator<Expression>> formatters = new HashMap<>();

  DisplayForms(TypeResolver types) {
    this.types = types;
  }

  /** Returns {@code value} as an expression whose text {@code formatter} builds. */
  Expression attachFormatter(Expression value, UnaryOperator<Expression> formatter) {
    // The identity call distinguishes it from equal expressions without a formatter.
    Expression tracked = types.resolveCall("greatest", value);
    formatters.put(tracked, formatter);
    return tracked;
  }

  /** Returns {@code value} as an expression that has the text of its data type. */
  Expression detachFormatter(Expression value) {
    return findFormatter(value) == null
        ? value
        : Expressions.createCall(FunctionNames.CAST, value.type(), value);
  }

  /** Notes that {@code target} has the values of {@code source}. */
  void copyFormatter(Expression source, Expression target) {
    UnaryOperator<Expression> formatter = findFormatter(source);
    if (formatter != null) {
      formatters.put(target, formatter);
    }
  }

  /** Notes that {@code result} is that of an aggregate or window function. */
  void deriveFormatter(String function, List<Expression> arguments, Expression result) {
    UnaryOperator<Expression> formatter = findResultFormatter(function, arguments, result.type());
    if (formatter != null) {
      formatters.put(result, formatter);
    }
  }

  /** Returns the text of {@code value} if it has a formatter, and otherwise {@code value}. */
  Expression formatValue(Expression value) {
    UnaryOperator<Expression> formatter = findFormatter(value);
    return formatter == null ? value : formatter.apply(value);
  }

  boolean hasFormatter(Expression value) {
    return findFormatter(value) != null;
  }

  private @Nullable UnaryOperator<Expression> findFormatter(Expression value) {
    if (formatters.isEmpty()) {
      return null;
    }
    UnaryOperator<Expression> formatter = formatters.get(value);
    return formatter == null && value instanceof Expression.Call call
        ? findResultFormatter(call.name(), call.arguments(), call.type())
        : formatter;
  }

  private @Nullable UnaryOperator<Expression> findResultFormatter(
      String function, List<Expression> arguments, DataType resultType) {
    boolean buildsArray = function.equals("array") || function.equals("array_agg");
    boolean keepsOffset = resultType.equals(DataType.TIME) && TIME_FUNCTIONS.contains(function);
    if (buildsArray || keepsOffset || SELECTING_FUNCTIONS.contains(function)) {
      for (Expression argument : arguments) {
        UnaryOperator<Expression> formatter = findFormatter(argument);
        if (formatter != null) {
          return buildsArray
              ? _ -> {
                throw QueryException.createUnsupported(
                    "the text of an array of object identifiers or of current_time");
              }
              : formatter;
        }
      }
    }
    return null;
  }
}
