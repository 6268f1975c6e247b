package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds calls whose last argument is {@code VARIADIC array}. */
final class VariadicCalls {
  private static final Pattern VARIADIC_FUNCTIONS =
      Pattern.compile(
          "concat(_ws)?|format|num_(non)?nulls|jsonb?_(build_(array|object)|extract_path(_text)?)");

  private final ParameterTable parameters;
  private final TypeResolver types;

  VariadicCalls(BindContext context) {
    this.parameters = context.getParameters();
    this.types = context.getTypes();
  }

  Expression bindCall(String name, List<Expression> leadingArguments, Expression array) {
    int leadingCount = name.matches("concat_ws|format|.*_path.*") ? 1 : 0;
    if (!VARIADIC_FUNCTIONS.matcher(name).matches() || leadingArguments.size() != leadingCount) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s has no VARIADIC parameter at position=%d"
              .formatted(name, leadingArguments.size() + 1));
    }
    if (name.contains("_path")) {
      Expression document =
          types.requireType(
              leadingArguments.getFirst(),
              name.startsWith("jsonb") ? DataType.JSONB : DataType.JSON,
              name);
      return types.resolveCall(name.endsWith("_text") ? "#>>" : "#>", document, array);
    }
    if (array.type().kind() != TypeKind.ARRAY) {
      throw new QueryException(SqlState.DATATYPE_MISMATCH, "VARIADIC argument must be an array");
    }
    if (name.startsWith("concat")) {
      return types.resolveCall(
          "array_to_string",
          array,
          leadingCount == 0 ? TypeResolver.createText("") : leadingArguments.getFirst());
    }
    boolean isFlat = array.type().getElementType().kind() != TypeKind.ARRAY;
    if (isFlat && name.equals("jsonb_build_array")) {
      return types.resolveCall("to_jsonb", array);
    }
    List<Expression> elements = isFlat ? listElements(array) : null;
    if (elements == null) {
      throw QueryException.createUnsupported(
          name + " of a VARIADIC array that is nested or whose length is not constant");
    }
    if (elements.isEmpty() && name.startsWith("num_")) {
      return TypeResolver.createInteger(0);
    }
    return types.resolveCall(
        name, Stream.concat(leadingArguments.stream(), elements.stream()).toList());
  }

  private @Nullable List<Expression> listElements(Expression array) {
    return array instanceof Expression.Call call && Expressions.isCall(call, "array")
        ? call.arguments()
        : parameters.readElements(array);
  }
}
