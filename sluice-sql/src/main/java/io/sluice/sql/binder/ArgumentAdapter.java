package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.function.json.JsonFunctions;
import io.sluice.function.kernel.TypeModifiers;
import io.sluice.function.string.QuotingFunctions;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Converts the arguments of which a function sees another form than the stored one. */
final class ArgumentAdapter {
  /** The functions that see the elements of all dimensions of an array. */
  private static final Set<String> ELEMENT_FUNCTIONS =
      Set.of("unnest", "cardinality", "array_to_string", "@>", "<@", "&&");

  /** PostgreSQL compares a text argument of these functions in the type of the elements. */
  private static final Set<String> ELEMENT_SEARCH_FUNCTIONS =
      Set.of("array_position", "array_positions", "array_remove", "array_replace");

  /** The functions that see the padding of a first argument of type {@code character(n)}. */
  private static final Set<String> PADDING_FUNCTIONS =
      Set.of(FunctionNames.LIKE, "ilike", "similar_to", "~", "~*", "!~", "!~*", "octet_length");

  private static final Set<String> COMPARISONS =
      Set.of(
          FunctionNames.EQUAL,
          FunctionNames.NOT_EQUAL,
          FunctionNames.LESS,
          FunctionNames.LESS_OR_EQUAL,
          FunctionNames.GREATER,
          FunctionNames.GREATER_OR_EQUAL,
          FunctionNames.IS_NOT_DISTINCT_FROM,
          FunctionNames.IN,
          "nullif");

  static final Set<String> INEQUALITIES =
      Set.of(
          FunctionNames.LESS,
          FunctionNames.LESS_OR_EQUAL,
          FunctionNames.GREATER,
          FunctionNames.GREATER_OR_EQUAL);

  /** The operators that only jsonb has. Structs and maps are json, so they accept json too. */
  private static final Set<String> JSONB_OPERATORS = Set.of("@>", "<@", "?", "?|", "?&");

  /** The functions of a first argument of one JSON type. They accept the other type too. */
  private static final Pattern DOCUMENT_FUNCTIONS =
      Pattern.compile(
          "jsonb?_(array_(elements|length)|each|extract_path|object_keys|typeof)[\\w.]*");

  /** The functions other than {@link #INEQUALITIES} that order their arguments or elements. */
  private static final Set<String> ORDERING_FUNCTIONS =
      Set.of("greatest", "least", "array_sort", "width_bucket");

  /** The functions that return one of their arguments, in the common type of all. */
  private static final Set<String> SELECTING_FUNCTIONS =
      Set.of(FunctionNames.COALESCE, "greatest", "least");

  /** The functions that convert their arguments to text, if they return text. */
  private static final Set<String> TEXT_FUNCTIONS =
      Set.of(
          "||",
          "concat",
          "concat_ws",
          "format",
          "quote_literal",
          "quote_nullable",
          QuotingFunctions.FORMAT_ROW,
          "array_to_string");

  private static final Set<String> JSON_FUNCTIONS =
      Set.of(
          "to_json",
          "to_jsonb",
          "array_to_json",
          "json_build_array",
          "jsonb_build_array",
          "json_build_object",
          "jsonb_build_object");

  /** The functions of two arguments that have no overload for doubles in PostgreSQL. */
  private static final Set<String> NUMERIC_ONLY_FUNCTIONS = Set.of("round", "trunc", "log");

  private static final Pattern LOCAL_TIME = Pattern.compile("(?i)[\\d:. ]+(?:[ap]m *)?");

  private final TypeResolver types;

  ArgumentAdapter(TypeResolver types) {
    this.types = types;
  }

  List<Expression> adaptArguments(String name, List<Expression> arguments) {
    boolean quantified = name.startsWith("any ") || name.startsWith("all ");
    String operator = quantified ? name.substring("any ".length()) : name;
    boolean formats =
        TEXT_FUNCTIONS.contains(name)
            && !(name.equals("||")
                && arguments.stream().anyMatch(value -> value.type().element() != null));
    if (name.equals("collation.key") && arguments.getFirst().type().element() != null) {
      throw QueryException.createUnsupported("an ICU collation of an array");
    }
    List<Expression> adapted =
        new ArrayList<>(
            COMPARISONS.contains(name) ? types.getDisplayForms().parseNames(arguments) : arguments);
    if (arguments.stream().anyMatch(this::isZonedTime)) {
      checkZonedTimeOperands(operator, arguments);
    }
    if (formats || JSON_FUNCTIONS.contains(name)) {
      adapted.replaceAll(types.getDisplayForms()::formatValue);
    }

    if (NUMERIC_ONLY_FUNCTIONS.contains(name)
        && arguments.size() == 2
        && TypeResolver.isUntyped(arguments.getFirst())) {
      Expression number = types.assignDecimalType(arguments.getFirst());
      adapted.set(
          0, TypeResolver.isUntyped(number) ? types.convertType(number, DataType.NUMERIC) : number);
    }
    if (DOCUMENT_FUNCTIONS.matcher(name).matches() && !arguments.isEmpty()) {
      DataType expectedType = name.startsWith("jsonb") ? DataType.JSONB : DataType.JSON;
      if (Set.of(DataType.JSON, DataType.JSONB).contains(arguments.getFirst().type())) {
        adapted.set(0, types.convertType(arguments.getFirst(), expectedType));
      }
    }
    boolean meetsJsonb =
        (COMPARISONS.contains(operator) || ELEMENT_FUNCTIONS.contains(name))
            && arguments.stream()
                .anyMatch(value -> value.type().getScalarType().kind() == TypeKind.JSONB);
    // The operators of arrays compare their elements as = does.
    boolean isJsonbOperator =
        JSONB_OPERATORS.contains(name)
            && arguments.stream().anyMatch(value -> value.type().kind() == TypeKind.JSON);
    if (INEQUALITIES.contains(operator)) {
      adapted.replaceAll(value ->
          ObjectTypes.containsJson(value)
              ? types.resolveCall(JsonFunctions.SORT_KEY, value)
              : value);
    } else if (isJsonbOperator || meetsJsonb) {
      adapted.replaceAll(value ->
          ObjectTypes.containsJson(value)
              ? types.convertType(value, value.type().withScalarType(DataType.JSONB))
              : value);
    } else if (ORDERING_FUNCTIONS.contains(name)
        && arguments.stream().anyMatch(ObjectTypes::containsJson)) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s does not exist for type json; cast the arguments to jsonb".formatted(name));
    }
    if (name.startsWith("quote_")) {
      adapted.replaceAll(
          value -> value.type().isBlankPadded() ? types.convertType(value, DataType.TEXT) : value);
    }

    if (quantified || ELEMENT_FUNCTIONS.contains(name)) {
      adapted.replaceAll(this::flattenArray);
    }
    if (PADDING_FUNCTIONS.contains(operator)
        && !arguments.isEmpty()
        && arguments.getFirst().type().isBlankPadded()) {
      adapted.set(0, types.getPaddedText().restorePadding(arguments.getFirst()));
    }
    if (arguments.stream().anyMatch(argument -> argument.type().isBlankPadded())) {
      if (COMPARISONS.contains(operator)) {
        if (!quantified && arguments.getFirst().type().isBlankPadded() && arguments.size() > 2) {
          adapted.replaceAll(value ->
              TypeResolver.isUntyped(value)
                  ? types.convertType(value, arguments.getFirst().type())
                  : value);
        }
        adapted.replaceAll(types.getPaddedText()::guardOperand);
      } else if (SELECTING_FUNCTIONS.contains(name)) {
        return types.unifyTypes(name.toUpperCase(Locale.ROOT), adapted);
      }
    }
    if (arguments.stream().anyMatch(argument -> PaddedText.isPaddedArray(argument.type()))) {
      if (quantified && COMPARISONS.contains(operator)) {
        adapted.replaceAll(types.getPaddedText()::guardOperand);
      } else if (ELEMENT_SEARCH_FUNCTIONS.contains(name)) {
        adapted.replaceAll(value ->
            value.type().equals(DataType.TEXT)
                ? types.resolveCall(TypeModifiers.REQUIRE_UNPADDED, value)
                : value);
        if (name.equals("array_remove")
            && adapted.size() == 2
            && PaddedText.isPaddedArray(adapted.getFirst().type())
            && adapted.getLast().type().kind() == TypeKind.TEXT) {
          // The value is only compared, so the array keeps its type.
          adapted.set(
              1, types.convertType(adapted.getLast(), adapted.getFirst().type().getScalarType()));
        }
      }
    }
    if (COMPARISONS.contains(name) && arguments.stream().anyMatch(types.getNameValues()::isName)) {
      adapted.replaceAll(value ->
          TypeResolver.isUntyped(value)
              ? types.resolveCall(TypeModifiers.TO_NAME, types.resolveUntyped(value))
              : value);
    }
    return adapted;
  }

  private boolean isZonedTime(Expression value) {
    return types.getDisplayForms().getDeclaredType(value).kind() == TypeKind.TIMETZ;
  }

  /** {@code current_time} computes without its offset, so no result may depend on that. */
  private void checkZonedTimeOperands(String operator, List<Expression> arguments) {
    if (operator.equals("+")
        && arguments.stream().anyMatch(value -> value.type().equals(DataType.DATE))) {
      throw QueryException.createUnsupported("the sum of a date and current_time");
    }
    if (COMPARISONS.contains(operator) || SELECTING_FUNCTIONS.contains(operator)) {
      for (Expression argument : arguments) {
        if (TypeResolver.isUntyped(argument)
            && !(argument instanceof Expression.Constant constant && constant.value().isNull())
            && !(types.readLiteral(argument) instanceof String text
                && LOCAL_TIME.matcher(text).matches())) {
          throw QueryException.createUnsupported(
              "current_time with an untyped operand that may have a time zone");
        }
      }
    }
  }

  private Expression flattenArray(Expression value) {
    DataType element = value.type().element();
    return element != null && element.kind() == TypeKind.ARRAY
        ? flattenArray(Expressions.createCall("array.flatten", element, value))
        : value;
  }
}
