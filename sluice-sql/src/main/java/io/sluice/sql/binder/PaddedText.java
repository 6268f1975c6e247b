package io.sluice.sql.binder;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextParser;
import io.sluice.function.ResolvedFunction;
import io.sluice.function.kernel.TypeModifiers;
import io.sluice.plan.Expression;
import io.sluice.runtime.error.QueryException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Combines {@code character(n)} with other strings. Its values are stored without padding, and
 * {@code varchar} is text, so a trailing space that would need either distinction is an error.
 */
final class PaddedText {
  /** The type of {@code character} values that have no common length. */
  static final DataType UNBOUNDED = DataType.TEXT.withPadding(-1);

  /** The argument that each of these functions only compares, and never returns. */
  private static final Map<String, Integer> COMPARED_INDEXES_BY_FUNCTION =
      Map.of("nullif", 1, "array_remove", 1, "array_replace", 1);

  /** The functions that return their arguments' elements in the string type of the first one. */
  private static final Set<String> ARRAY_FUNCTIONS =
      Set.of("||", "array_append", "array_prepend", "array_cat", "array_remove", "array_replace");

  private final TypeResolver types;
  private final ParameterTable parameters;
  private final Set<Expression> tableColumns = new HashSet<>();
  private boolean hasVarchar;
  private boolean hasStringParameter;

  PaddedText(TypeResolver types, ParameterTable parameters) {
    this.types = types;
    this.parameters = parameters;
  }

  /** Notes that from here on, a text value of the statement may be {@code varchar}. */
  void declareVarchar() {
    hasVarchar = true;
  }

  /** Notes that a parameter, and so any text value but a table's column, may be {@code varchar}. */
  void declareStringParameter() {
    hasStringParameter = true;
  }

  void declareTableColumn(Expression column) {
    tableColumns.add(column);
  }

  /** Returns the string {@code value} as text, with its padding. */
  Expression restorePadding(Expression value) {
    int length = value.type().padding();
    return length > 0
        ? types.resolveCall("rpad", value, TypeResolver.createInteger(length))
        : types.convertType(value, DataType.TEXT);
  }

  /** Converts the string {@code branch} of a construct such as CASE to {@link #UNBOUNDED}. */
  Expression convertBranch(Expression branch) {
    return types.convertType(
        types.resolveCall(TypeModifiers.REQUIRE_UNPADDED, restorePadding(branch)), UNBOUNDED);
  }

  /**
   * Converts the operand and the constant items of IN, if some are {@code character(n)}. As in
   * PostgreSQL, the first typed value decides whether trailing spaces count, unless one is a name.
   */
  List<Expression> unifyInList(List<Expression> values) {
    List<Expression> typed =
        values.stream().filter(value -> !TypeResolver.isUntyped(value)).toList();
    if (typed.stream().noneMatch(value -> value.type().isBlankPadded())
        || typed.stream().anyMatch(value -> value.type().kind() != TypeKind.TEXT)) {
      return values;
    }
    boolean ignoresSpaces =
        typed.getFirst().type().isBlankPadded()
            && typed.stream().noneMatch(types.getNameValues()::isName);
    return values.stream()
        .map(value ->
            types.convertType(
                ignoresSpaces && value.type().equals(DataType.TEXT)
                    ? types.resolveCall("rtrim", value)
                    : value,
                ignoresSpaces ? UNBOUNDED : DataType.TEXT))
        .toList();
  }

  /** Converts the elements of the text array {@code array} to {@link #UNBOUNDED}. */
  Expression convertElements(Expression array) {
    if (array.type().getElementType().element() != null) {
      throw QueryException.createUnsupported(
          "a cast of an array of several dimensions to bpchar[]");
    }
    return types.convertType(
        types.resolveCall(TypeModifiers.REQUIRE_UNPADDED, array), DataType.createArray(UNBOUNDED));
  }

  /** Converts the untyped {@code arguments} of padded types, and guards those that are returned. */
  List<Expression> convertUntypedArguments(ResolvedFunction function, List<Expression> arguments) {
    boolean returnsPadded =
        function.resultType().equals(UNBOUNDED) || isPaddedArray(function.resultType());
    int comparedIndex = COMPARED_INDEXES_BY_FUNCTION.getOrDefault(function.name(), -1);
    List<Expression> converted = new ArrayList<>(arguments);
    for (int index = 0; index < arguments.size(); index++) {
      Expression argument = arguments.get(index);
      DataType type = function.argumentTypes().get(index);
      if (TypeResolver.isUntyped(argument) && type.getScalarType().isBlankPadded()) {
        if (returnsPadded && index != comparedIndex) {
          checkLiteral(argument, type);
          argument = guardPlaceholder(argument, type);
        }
        converted.set(index, types.convertType(argument, type));
      } else if (argument.type().getScalarType().padding() > 0
          && !argument.type().equals(type)
          && index != comparedIndex
          && ARRAY_FUNCTIONS.contains(function.name())
          && function.resultType().element() != null
          && !arguments.getFirst().type().getScalarType().equals(DataType.TEXT)) {
        throw QueryException.createUnsupported(
            function.name() + " of character(n) and another string type or length");
      }
    }
    return converted;
  }

  /** Makes an untyped placeholder reject the trailing spaces that {@code type} would trim. */
  Expression guardPlaceholder(Expression value, DataType type) {
    if (!type.getScalarType().isBlankPadded()
        || !TypeResolver.isUntyped(value)
        || !(value instanceof Expression.Parameter)
        || types.readLiteral(value) != null) {
      return value;
    } else if (!type.getScalarType().equals(UNBOUNDED)) {
      throw QueryException.createUnsupported("combining character(n) with an untyped parameter");
    }
    Expression typed =
        parameters.assignType(value, type.withScalarType(DataType.UNPADDED_CHARACTER));
    // An earlier use of the placeholder may have assigned text, which accepts trailing spaces.
    Expression text = types.convertType(typed, type.withScalarType(DataType.TEXT));
    return type.element() == null ? convertBranch(text) : convertElements(text);
  }

  /** Fails with 0A000 if {@code type} would change the trailing spaces of an untyped literal. */
  void checkLiteral(Expression value, DataType type) {
    if (type.getScalarType().isBlankPadded()
        && TypeResolver.isUntyped(value)
        && types.readLiteral(value) instanceof String text
        && changesPadding(
            TextParser.parseValue(type.withScalarType(DataType.TEXT), text, ZoneOffset.UTC),
            type)) {
      throw QueryException.createUnsupported(
          "combining character(n) with a literal that has trailing spaces or another length");
    }
  }

  static boolean isPaddedArray(DataType type) {
    return type.element() != null && type.getScalarType().isBlankPadded();
  }

  private static boolean changesPadding(Value value, DataType type) {
    if (value.isNull()) {
      return false;
    } else if (type.element() instanceof DataType elementType) {
      return ArrayCodec.decodeArray(elementType, value).stream()
          .anyMatch(element -> changesPadding(element, elementType));
    }
    String text = value.toText();
    return type.equals(UNBOUNDED)
        ? text.endsWith(" ")
        : text.codePointCount(0, text.length()) != type.padding();
  }

  /**
   * Guards an operand that is compared with {@code character(n)}, where PostgreSQL ignores the
   * trailing spaces of {@code varchar} but not those of text.
   */
  Expression guardOperand(Expression operand) {
    return (hasVarchar || (hasStringParameter && !tableColumns.contains(operand)))
            && (operand.type().equals(DataType.TEXT)
                || DataType.TEXT.equals(operand.type().element()))
        ? types.resolveCall(TypeModifiers.REQUIRE_UNPADDED, operand)
        : operand;
  }
}
