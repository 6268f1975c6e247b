package io.sluice.sql.parser;

import static io.sluice.sql.parser.QueryBuilder.createUnsupported;
import static io.sluice.sql.parser.QueryBuilder.findPosition;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.TypeName;
import io.sluice.sql.parser.grammar.SqlParser.ArgumentContext;
import io.sluice.sql.parser.grammar.SqlParser.FunctionCallContext;
import java.util.List;

/** Translates {@code JSON_OBJECT} and {@code JSON_ARRAY} into the builder functions. */
final class JsonConstructors {
  private JsonConstructors() {}

  /** Returns whether {@code call} has syntax that only SQL/JSON functions allow. */
  static boolean hasClause(FunctionCallContext call) {
    return call.ON() != null
        || call.RETURNING() != null
        || call.argument().stream().anyMatch(argument -> argument.jsonValue != null);
  }

  static ExpressionNode buildCall(FunctionCallContext call, ExpressionBuilder builder) {
    int position = findPosition(call);
    String name = call.getStart().getText();
    boolean isObject = name.equals("json_object");
    List<ArgumentContext> arguments = call.argument();
    if (!ParserRunner.JSON_FUNCTIONS.matcher(name).matches()) {
      throw new QueryException(
              SqlState.SYNTAX_ERROR, "function %s does not take SQL/JSON clauses".formatted(name))
          .withPosition(position);
    }
    TypeName type = call.dataType() == null ? null : TypeBuilder.buildType(call.dataType());
    // JSON_ARRAY omits NULLs unless it has NULL ON NULL.
    boolean keepsNulls =
        isObject || (name.equals("json_array") && (call.ON() != null || arguments.isEmpty()));
    if (!keepsNulls
        || (type != null && (type.array() || !type.name().matches("jsonb?")))
        || hasModifier(call)
        || arguments.stream()
            .anyMatch(argument ->
                isObject != (argument.jsonValue != null)
                    || argument.identifier() != null
                    || argument.VARIADIC() != null)) {
      throw createUnsupported("this SQL/JSON syntax in " + name, call.getStart());
    }
    return new ExpressionNode.FunctionCall(
        type == null
            ? (isObject
                ? ExpressionNode.FunctionCall.JSON_OBJECT
                : ExpressionNode.FunctionCall.JSON_ARRAY)
            : type.name() + (isObject ? "_build_object" : "_build_array"),
        arguments.stream()
            .flatMap(argument -> argument.expression().stream())
            .map(builder::visit)
            .toList(),
        position);
  }

  private static boolean hasModifier(FunctionCallContext call) {
    return call.star != null
        || call.DISTINCT() != null
        || call.FILTER() != null
        || call.OVER() != null
        || !call.orderBy().isEmpty()
        || !call.nullTreatment().isEmpty();
  }
}
