package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.function.kernel.TypeModifiers;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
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
          "array",
          "subscript",
          "slice",
          "unnest",
          "||",
          "array_agg",
          "any_value",
          "first_value",
          "last_value",
          "nth_value",
          "lag",
          "lead");

  /** The further functions whose result has the zone offset of a time argument. */
  private static final Set<String> TIME_FUNCTIONS = Set.of("+", "-", "min", "max");

  /**
   * A declared type, the function that builds the text of its values, and the one that finds the
   * value of an object name.
   */
  private record Form(
      TypeKind kind,
      UnaryOperator<Expression> formatter,
      @Nullable Function<String, Expression> nameParser) {}

  private final TypeResolver types;
  private final Map<Expression, Form> forms = new HashMap<>();

  DisplayForms(TypeResolver types) {
    this.types = types;
  }

  /**
   * Returns {@code value} as an expression of type {@code kind}, whose text {@code formatter}
   * builds.
   */
  Expression attachForm(Expression value, TypeKind kind, UnaryOperator<Expression> formatter) {
    return attachForm(value, kind, formatter, null);
  }

  /** For an object identifier type, {@code nameParser} returns the OID of a name. */
  Expression attachForm(
      Expression value,
      TypeKind kind,
      UnaryOperator<Expression> formatter,
      @Nullable Function<String, Expression> nameParser) {
    // The identity call distinguishes it from equal expressions with another form or none.
    Expression tracked =
        Expressions.createCall(
            TypeModifiers.DECLARE_PREFIX + kind.name().toLowerCase(Locale.ROOT),
            value.type(),
            value);
    forms.put(tracked, new Form(kind, formatter, nameParser));
    return tracked;
  }

  /** Returns {@code value} as an expression that has the text of its data type. */
  Expression detachForm(Expression value) {
    return hasForm(value) ? Expressions.createCall(FunctionNames.CAST, value.type(), value) : value;
  }

  /** Notes that {@code target} has the values of {@code source}. */
  void copyForm(Expression source, Expression target) {
    if (findForm(source) instanceof Form form) {
      forms.put(target, form);
    }
  }

  /** Notes that {@code result} is that of an aggregate or window function. */
  void deriveForm(String function, List<Expression> arguments, Expression result) {
    copyForm(new Expression.Call(function, arguments, result.type()), result);
  }

  /**
   * Replaces the literal names among {@code operands} with OIDs, if one is an object identifier.
   */
  List<Expression> parseNames(List<Expression> operands) {
    for (Expression operand : operands) {
      if (findForm(operand) instanceof Form form
          && form.nameParser() instanceof Function<String, Expression> parser) {
        return operands.stream()
            .map(value ->
                TypeResolver.isUntyped(value)
                        && types.readLiteral(value) instanceof String text
                        && text.chars().anyMatch(Character::isLetter)
                    ? parser.apply(text)
                    : value)
            .toList();
      }
    }
    return operands;
  }

  boolean hasForm(Expression value) {
    return findForm(value) != null;
  }

  /** Returns the type that PostgreSQL gives {@code value}. */
  DataType getDeclaredType(Expression value) {
    return findForm(value) instanceof Form form
        ? value.type().withScalarType(DataType.createScalar(form.kind()))
        : value.type();
  }

  /** Returns the text of {@code value} if it has a form, and otherwise {@code value}. */
  Expression formatValue(Expression value) {
    Form form = findForm(value);
    if (form != null && value.type().kind() == TypeKind.ARRAY) {
      throw QueryException.createUnsupported("the text of type " + getDeclaredType(value));
    }
    return form == null ? value : form.formatter().apply(detachForm(value));
  }

  /** Returns {@code value} in the representation that its declared type has in a result. */
  Expression convertResult(Expression value) {
    DataType type = getDeclaredType(value);
    Expression text = formatValue(value);
    if (type.kind().isObjectIdentifier()) {
      Expression oid = types.resolveCall("||", detachForm(value), TypeResolver.createText(" "));
      text = types.resolveCall("||", oid, text);
    }
    return types.convertType(text, type);
  }

  private @Nullable Form findForm(Expression value) {
    Form form = forms.isEmpty() ? null : forms.get(value);
    if (form != null || forms.isEmpty() || !(value instanceof Expression.Call call)) {
      return form;
    }
    boolean keepsOffset = call.type().equals(DataType.TIME) && TIME_FUNCTIONS.contains(call.name());
    return keepsOffset || SELECTING_FUNCTIONS.contains(call.name())
        ? call.arguments().stream()
            .map(this::findForm)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null)
        : null;
  }
}
