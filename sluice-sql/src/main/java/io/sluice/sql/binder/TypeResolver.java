package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.function.FunctionCatalog;
import io.sluice.function.ResolvedFunction;
import io.sluice.function.kernel.TypeCoercion;
import io.sluice.function.number.RoundingFunctions;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.budget.PlanningBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Resolves overloads and inserts the conversions that they need. */
final class TypeResolver {
  private final ParameterTable parameters;

  private final UnaryOperator<Expression> copier;

  private final Map<DataType, String> aliasNames = new HashMap<>();
  private final NameValues nameValues = new NameValues();
  private final DeclaredPrecisions precisions = new DeclaredPrecisions();
  private final PaddedText paddedText;
  private final DisplayForms displayForms = new DisplayForms(this);

  TypeResolver(ParameterTable parameters, UnaryOperator<Expression> copier) {
    this.parameters = parameters;
    this.paddedText = new PaddedText(this, parameters);
    this.copier = copier;
  }

  NameValues getNameValues() {
    return nameValues;
  }

  DeclaredPrecisions getPrecisions() {
    return precisions;
  }

  PaddedText getPaddedText() {
    return paddedText;
  }

  DisplayForms getDisplayForms() {
    return displayForms;
  }

  /** Notes a cast to the type {@code name}, whose values have {@code representation}. */
  void declareAliasCast(String name, DataType representation) {
    aliasNames.putIfAbsent(representation, name);
  }

  /** Returns the name of a type that {@code value} may have although its data type is another. */
  @Nullable String findAliasName(Expression value) {
    return aliasNames.get(value.type().getScalarType());
  }

  /** Gives {@code column} the part of the SQL type of {@code source} that a data type omits. */
  void copyDeclaredType(Expression source, Expression column) {
    displayForms.copyForm(source, column);
    nameValues.copyType(source, column);
    precisions.combinePrecisions(List.of(source), column);
  }

  /** Pins and returns the text of the literal {@code expression}, or null for anything else. */
  @Nullable String readLiteral(Expression expression) {
    return parameters.readText(expression);
  }

  static boolean isUntyped(Expression expression) {
    return expression.type().kind() == TypeKind.UNKNOWN;
  }

  static Expression createText(String text) {
    PlanningBudget.chargeMemory(text.length());
    return new Constant(Value.fromText(text), DataType.TEXT);
  }

  static Expression createInteger(int value) {
    return new Constant(Value.fromLong(value), DataType.INTEGER);
  }

  Call resolveCall(String name, Expression... arguments) {
    return resolveCall(name, List.of(arguments));
  }

  /** Resolves a scalar or set-returning function or an operator. */
  Call resolveCall(String name, List<Expression> operands) {
    List<Expression> arguments = new ArgumentAdapter(this).adaptArguments(name, operands);
    ResolvedFunction function =
        FunctionCatalog.resolveCall(
            name,
            Expressions.getTypes(arguments),
            index -> parameters.readConstant(arguments.get(index)));
    List<Expression> typed = assignDecimalTypes(arguments, function.argumentTypes());
    if (!typed.equals(arguments)) {
      return resolveCall(name, typed);
    }
    return RoundingFunctions.narrowResultType(
        new Call(
            function.name(),
            convertAll(
                paddedText.convertUntypedArguments(function, arguments), function.argumentTypes()),
            function.resultType()));
  }

  /**
   * Returns the element of the array {@code values} at the index of {@code key} in {@code keys}.
   */
  Expression findEntry(Expression key, Expression keys, Expression values) {
    return resolveCall("subscript", values, resolveCall("array_position", keys, key));
  }

  /**
   * Compares as {@code =} does. The result has the type of {@code value} unless that operator
   * converts it.
   */
  Expression resolveNullif(Expression value, Expression excluded) {
    DataType type = value.type();
    DataType other = excluded.type();
    if (other.padding() > 0 && isUntypedOfOtherLength(value, other.padding())) {
      return resolveNullif(value, convertType(excluded, PaddedText.UNBOUNDED));
    }
    if (type.kind() == TypeKind.TIMESTAMP && other.kind() == TypeKind.TIMESTAMPTZ) {
      // A local time that daylight saving skips does not survive the conversion and its inverse.
      return Expressions.createCall(
          FunctionNames.CASE,
          type,
          resolveCall(FunctionNames.EQUAL, copier.apply(value), excluded),
          Expressions.createNull(type),
          value);
    }
    if (type.kind() == TypeKind.DECIMAL && (other.isInteger() || other.isDecimal())) {
      DataType compared = DecimalTypes.getComparedType(type, DecimalTypes.convertToDecimal(other));
      Expression result =
          convertType(
              resolveCall("nullif", convertType(value, compared), convertType(excluded, compared)),
              type);
      precisions.combinePrecisions(List.of(value), result);
      return result;
    }
    boolean widens =
        type.isNumeric()
            && other.isNumeric()
            && (type.kind() == TypeKind.REAL) != (other.kind() == TypeKind.REAL);
    Call call =
        resolveCall("nullif", widens ? convertType(value, DataType.DOUBLE) : value, excluded);
    boolean keepsType =
        type.isFloatingPoint()
            || type.isDateOrTimestamp()
            || (type.isBlankPadded() && other.isBlankPadded())
            || (type.isInteger() && other.isInteger())
            || (type.kind() == TypeKind.DECIMAL && !other.isFloatingPoint());
    return keepsType ? convertType(call, type) : call;
  }

  /** Returns the common type of the branches of {@code construct}, such as CASE. */
  DataType findCommonType(String construct, List<Expression> branches) {
    DataType type = TypeCoercion.findCommonType(construct, Expressions.getTypes(branches));
    List<Expression> typed =
        assignDecimalTypes(branches, Collections.nCopies(branches.size(), type));
    if (!typed.equals(branches)) {
      return findCommonType(construct, typed);
    }
    if (type.isBlankPadded()) {
      List<Expression> mismatches =
          branches.stream()
              .filter(branch -> isUntypedOfOtherLength(branch, type.padding()))
              .toList();
      if (mismatches.stream()
          .map(parameters::readText)
          .anyMatch(text -> text != null && text.endsWith(" "))) {
        throw QueryException.createUnsupported(
            construct + " of character(n) and a literal of another length with trailing spaces");
      }
      return mismatches.isEmpty() ? type : PaddedText.UNBOUNDED;
    }
    branches.forEach(branch -> paddedText.checkLiteral(branch, type));
    // All string types convert to each other implicitly, so the first one decides.
    if (type.equals(DataType.TEXT)
        && branches.stream()
            .filter(branch -> !isUntyped(branch))
            .limit(1)
            .anyMatch(branch -> branch.type().isBlankPadded())) {
      return PaddedText.UNBOUNDED;
    }
    return type;
  }

  private boolean isUntypedOfOtherLength(Expression branch, int length) {
    if (!isUntyped(branch) || branch.equals(Expressions.createNull(DataType.UNKNOWN))) {
      return false;
    }
    String text = parameters.readText(branch);
    return text == null || text.codePointCount(0, text.length()) != length;
  }

  /** Converts the branches of {@code construct} to their common type. */
  List<Expression> unifyTypes(String construct, List<Expression> branches) {
    return convertAll(
        branches, Collections.nCopies(branches.size(), findCommonType(construct, branches)));
  }

  List<Expression> convertAll(List<Expression> expressions, List<DataType> types) {
    List<Expression> converted = new ArrayList<>(expressions.size());
    for (int index = 0; index < expressions.size(); index++) {
      DataType type = types.get(index);
      Expression expression = paddedText.guardPlaceholder(expressions.get(index), type);
      boolean losesPadding =
          type.equals(PaddedText.UNBOUNDED)
              && expression.type().kind() == TypeKind.TEXT
              && !expression.type().equals(type);
      converted.add(
          losesPadding ? paddedText.convertBranch(expression) : convertType(expression, type));
    }
    return converted;
  }

  /** Converts {@code expression} to {@code type}; the caller has checked that a cast exists. */
  Expression convertType(Expression expression, DataType type) {
    if (expression.type().equals(type)) {
      return expression;
    }
    if (isUntyped(expression)) {
      return convertType(parameters.assignType(expression, type), type);
    }
    boolean widensNumber =
        expression.type().isNumeric()
            && type.isNumeric()
            && TypeCoercion.canCastImplicitly(expression.type(), type);
    Expression literal = widensNumber ? parameters.reparseLiteral(expression, type) : null;
    return literal != null ? literal : Expressions.createCall(FunctionNames.CAST, type, expression);
  }

  /** Makes an expression of type UNKNOWN text. */
  Expression resolveUntyped(Expression expression) {
    return isUntyped(expression) ? convertType(expression, DataType.TEXT) : expression;
  }

  /** Converts the argument of {@code construct} to {@code type} by an implicit cast. */
  Expression requireType(Expression expression, DataType type, String construct) {
    if (!isUntyped(expression) && !TypeCoercion.canCastImplicitly(expression.type(), type)) {
      throw new QueryException(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type %s, not type %s"
              .formatted(construct, type, expression.type()));
    }
    return convertType(expression, type);
  }

  /** Gives a string literal the numeric type that holds all its digits, which pins it. */
  Expression assignDecimalType(Expression untyped) {
    String text = parameters.readText(untyped);
    if (text == null) {
      return untyped;
    }
    DataType type = NumericLiterals.inferType(text.strip());
    return convertType(
        untyped, type.isInteger() ? TypeCoercion.getUnconstrainedDecimal(type) : type);
  }

  /** A string literal that meets a decimal must not be rounded to that decimal's scale. */
  private List<Expression> assignDecimalTypes(List<Expression> expressions, List<DataType> types) {
    List<Expression> typed = new ArrayList<>(expressions);
    for (int index = 0; index < typed.size(); index++) {
      if (isUntyped(typed.get(index)) && types.get(index).isDecimal()) {
        typed.set(index, assignDecimalType(typed.get(index)));
      } else if (isUntyped(typed.get(index))
          && types.get(index).element() instanceof DataType element
          && element.isDecimal()) {
        typed.set(index, convertType(typed.get(index), DataType.createArray(DataType.NUMERIC)));
      }
    }
    return typed;
  }
}
