package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import java.util.ArrayList;
import java.util.List;

/** The arguments of the aggregates that build JSON, which may be whole rows. */
final class JsonAggregates {
  private JsonAggregates() {}

  static boolean isJsonAggregate(FunctionCall call) {
    return call.name().startsWith("json");
  }

  static List<Expression> bindArguments(ExpressionBinder binder, FunctionCall call) {
    return call.arguments().stream()
        .map(new ColumnResolver(binder)::resolveJsonArgument)
        .map(binder.getContext().getTypes().getDisplayForms()::formatValue)
        .toList();
  }

  /** Gives an object's key the form of a JSON string, where that is not its cast to text. */
  static List<Expression> convertKey(
      TypeResolver types, FunctionCall call, List<Expression> arguments) {
    if (!buildsObject(call)) {
      return arguments;
    }
    DataType keyType = arguments.getFirst().type();
    if (keyType.kind() == TypeKind.ARRAY
        || keyType.kind() == TypeKind.JSON
        || keyType.kind() == TypeKind.JSONB) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the key of %s must be scalar, not %s".formatted(call.name(), keyType));
    }
    if (!keyType.isDateOrTimestamp() && !keyType.isBlankPadded()) {
      return arguments;
    }
    return List.of(
        types.resolveCall(
            "->>",
            types.resolveCall("to_jsonb", arguments.getFirst()),
            TypeResolver.createInteger(0)),
        arguments.getLast());
  }

  /**
   * Returns the values by which DISTINCT sorts the rows of {@code call}, if the aggregate receives
   * only their text. Those are the columns of a whole row, and an object's key in its own type.
   */
  static List<Expression> listDistinctKeys(
      ExpressionBinder binder, FunctionCall call, List<Expression> arguments) {
    if (!call.modifiers().distinct() || arguments.isEmpty()) {
      return List.of();
    }
    List<Expression> keys = new ArrayList<>();
    if (buildsObject(call)
        && !TypeResolver.isUntyped(arguments.getFirst())
        && arguments.getFirst().type().kind() != TypeKind.NUMERIC) {
      if (Expressions.isVolatile(arguments.getFirst())) {
        throw QueryException.createUnsupported("DISTINCT of a volatile key in " + call.name());
      }
      keys.add(arguments.getFirst());
    }
    ExpressionNode value = call.arguments().getLast();
    // ColumnResolver gives this form to an array of whole rows.
    boolean isRowArray =
        call.name().equals("array_agg")
            && value instanceof FunctionCall conversion
            && conversion.name().equals("to_json")
            && conversion.arguments().size() == 1;
    if (isRowArray || isJsonAggregate(call)) {
      ExpressionNode row = isRowArray ? ((FunctionCall) value).arguments().getFirst() : value;
      if (new ColumnResolver(binder).resolveRowColumns(row) instanceof List<Expression> columns) {
        keys.addAll(columns);
      }
    }
    for (Expression key : keys) {
      if (!hasUniqueText(key.type(), comparesAsJsonb(binder, call))) {
        throw QueryException.createUnsupported(
            "DISTINCT in %s of a row or key with type %s".formatted(call.name(), key.type()));
      }
    }
    return keys;
  }

  /** Returns whether the aggregate sees equal values of {@code type} as equal, but for -0 and 0. */
  private static boolean hasUniqueText(DataType type, boolean isJsonb) {
    if (type.element() instanceof DataType element) {
      return hasUniqueText(element, isJsonb);
    }
    return type.hasBitwiseEquality()
        || type.isFloatingPoint()
        || (isJsonb && type.kind() != TypeKind.INTERVAL);
  }

  /**
   * Returns whether whole rows are converted to jsonb, whose equality ignores trailing zeros. It
   * keeps only the last of two columns with the same name.
   */
  static boolean comparesAsJsonb(ExpressionBinder binder, FunctionCall call) {
    return call.name().equals("jsonb_agg")
        && !new ColumnResolver(binder).hasDuplicateNames(call.arguments().getLast());
  }

  private static boolean buildsObject(FunctionCall call) {
    return isJsonAggregate(call)
        && call.name().endsWith("_object_agg")
        && call.arguments().size() == 2;
  }
}
