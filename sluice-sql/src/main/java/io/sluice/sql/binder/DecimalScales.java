package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.function.number.NumberTemplateParser;
import io.sluice.function.number.ScaleFunctions;
import io.sluice.function.number.SizeFormatting;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expression.Parameter;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the trailing zeros that PostgreSQL prints for each value of a decimal expression.
 *
 * <p>An expression whose values do not all print as its type says has a <em>companion</em>. That of
 * a decimal is its display scale, an integer that is undefined where the decimal is NULL. That of
 * an array has the same elements as jsonb numbers. Only conversions to text or JSON read
 * companions.
 */
final class DecimalScales {
  private final BindContext context;
  private final TypeResolver types;
  private final Map<ColumnReference, Expression> companions = new HashMap<>();

  DecimalScales(BindContext context) {
    this.context = context;
    this.types = context.getTypes();
  }

  /** Marks {@code value} as the result of an explicit cast, which has the scale of its type. */
  static Expression fixScale(Expression value) {
    return Expressions.createCall(FunctionNames.CAST, value.type(), value);
  }

  /** Returns {@code value} without the mark of {@link #fixScale}. */
  static Expression removeMark(Expression value) {
    return isMarked(value) ? ((Call) value).getArgument(0) : value;
  }

  /** Returns whether {@code value} is a decimal or an array of them. */
  static boolean hasDecimals(Expression value) {
    return value.type().getScalarType().kind() == TypeKind.DECIMAL;
  }

  static boolean isArray(Expression value) {
    return value.type().kind() == TypeKind.ARRAY;
  }

  void defineCompanion(ColumnReference column, Expression companion) {
    companions.put(column, companion);
  }

  boolean hasCompanion(Expression value) {
    return findCompanion(value) != null;
  }

  /** Returns whether {@code value} has display scales other than the scale of its type. */
  boolean hasOwnScale(Expression value) {
    return value.type().getScalarType().omitsTrailingZeros() || hasCompanion(value);
  }

  /** Returns the companion of {@code value}, or null if its type determines its text. */
  @Nullable Expression findCompanion(Expression value) {
    if (!hasDecimals(value)) {
      return null;
    }
    Expression companion =
        switch (value) {
          case ColumnReference column -> companions.get(column);
          case Constant _ -> null;
          case Parameter parameter -> findLiteralCompanion(parameter);
          case Call call -> Expressions.isVolatile(call) ? null : findCallCompanion(call);
        };
    return !value.type().omitsTrailingZeros() && getTypeScale(value).equals(companion)
        ? null
        : companion;
  }

  /** Returns the companion of a number or an array of numbers, also if its type determines it. */
  Expression buildCompanion(Expression value) {
    return Objects.requireNonNullElseGet(findCompanion(value), () -> buildDefault(value));
  }

  /** Returns {@code value} as a jsonb number, or as an array of them. */
  Expression convertToNumbers(Expression value) {
    return convertToNumbers(value, buildCompanion(value));
  }

  /** Returns {@code expression}, with companions if it is a call that reads a decimal's text. */
  Expression rewriteConversion(Expression expression) {
    if (!(expression instanceof Call(String name, List<Expression> operands, DataType type))) {
      return expression;
    }
    if (name.equals(ScaleFunctions.SCALE)) {
      return restrictScale(operands.getFirst());
    }
    if (name.equals("pg_size_pretty")
        && findCompanion(operands.getFirst()) instanceof Expression scale) {
      return types.resolveCall(SizeFormatting.WITH_SCALE, operands.getFirst(), scale);
    }
    boolean buildsJson = ArgumentAdapter.JSON_FUNCTIONS.contains(name);
    boolean buildsText =
        type.getScalarType().kind() == TypeKind.TEXT
            && (name.equals(FunctionNames.CAST) || ArgumentAdapter.TEXT_FUNCTIONS.contains(name));
    if (!buildsJson && !buildsText) {
      return expression;
    }
    List<Expression> arguments = new ArrayList<>(operands);
    for (int index = 0; index < arguments.size(); index++) {
      if (findCompanion(arguments.get(index)) instanceof Expression companion) {
        Expression numbers = convertToNumbers(arguments.get(index), companion);
        boolean isKey = name.endsWith("_object") && index % 2 == 0;
        arguments.set(
            index,
            (buildsText || isKey) && !isArray(numbers)
                ? types.convertType(numbers, DataType.TEXT)
                : numbers);
      }
    }
    return new Call(name, arguments, type);
  }

  /** Returns the display scale of {@code value}, or NULL where that is NULL. */
  Expression restrictScale(Expression value) {
    return restrictCompanion(value, buildCompanion(value));
  }

  /** Returns {@code companion}, or NULL where {@code value} is NULL. */
  static Expression restrictCompanion(Expression value, Expression companion) {
    return Expressions.createCall(
        FunctionNames.CASE,
        companion.type(),
        testNotNull(value),
        companion,
        Expressions.createNull(companion.type()));
  }

  /** Returns the display scale of a number in text or JSON. */
  Expression parseScale(Expression number) {
    return types.resolveCall(ScaleFunctions.PARSE_SCALE, types.convertType(number, DataType.TEXT));
  }

  private Expression convertToNumbers(Expression value, Expression companion) {
    return context.copyExpression(
        isArray(value) ? companion : types.resolveCall(ScaleFunctions.TO_NUMBER, value, companion));
  }

  private Expression buildDefault(Expression value) {
    if (isArray(value)) {
      return types.convertType(
          types.convertType(value, value.type().withScalarType(DataType.TEXT)),
          value.type().withScalarType(DataType.JSONB));
    }
    return value.type().omitsTrailingZeros()
        ? types.resolveCall(ScaleFunctions.SCALE, value)
        : getTypeScale(value);
  }

  private @Nullable Expression findLiteralCompanion(Parameter parameter) {
    ParameterTable parameters = context.getParameters();
    if (!isArray(parameter)) {
      DataType type = parameters.findNumberType(parameter);
      return type == null || type.isFloatingPoint()
          ? null
          : TypeResolver.createInteger(type.scale());
    }
    String text = parameters.readText(parameter);
    return text == null ? null : parseNumbers(TypeResolver.createText(text), parameter.type());
  }

  private @Nullable Expression findCallCompanion(Call call) {
    context.countExpression();
    return switch (call.name()) {
      case FunctionNames.CAST -> isMarked(call) ? null : findCastCompanion(call);
      case "nullif" -> buildCompanion(call.getArgument(0));
      case "round", "trunc" ->
          call.arguments().size() == 2 ? findRoundedScale(call.getArgument(1)) : null;
      case "to_number" -> types.resolveCall(NumberTemplateParser.PARSE_SCALE, call.arguments());
      case "+", "-", "%", "mod", "gcd", "lcm", "abs", "@", "*" -> combineScales(call);
      case FunctionNames.CASE, FunctionNames.COALESCE, "greatest", "least" -> chooseCompanion(call);
      default -> isArray(call) || call.name().equals("subscript") ? moveElements(call) : null;
    };
  }

  private @Nullable Expression findCastCompanion(Call cast) {
    Expression source = cast.getArgument(0);
    DataType sourceType = source.type().getScalarType();
    DataType targetType = cast.type().getScalarType();
    if (sourceType.isFloatingPoint()) {
      return null;
    }
    if (sourceType.isNumeric()) {
      return sourceType.padding() == targetType.padding()
          ? findCompanion(source)
          : buildCompanion(source);
    }
    if (!targetType.omitsTrailingZeros()) {
      return null;
    }
    return isArray(cast) ? parseNumbers(source, cast.type()) : parseScale(source);
  }

  private @Nullable Expression parseNumbers(Expression texts, DataType arrayType) {
    return arrayType.getElementType().kind() == TypeKind.ARRAY
        ? null
        : types.resolveCall(
            ScaleFunctions.PARSE_NUMBERS,
            types.convertType(texts, DataType.createArray(DataType.TEXT)));
  }

  private Expression findRoundedScale(Expression digitCount) {
    return context.getParameters().readConstant(digitCount) instanceof Value.Int64(long count)
        ? TypeResolver.createInteger(Math.clamp(count, 0, DataType.MAX_DECIMAL_PRECISION))
        : limitScale(
            types.resolveCall("greatest", digitCount, TypeResolver.createInteger(0)),
            DataType.MAX_DECIMAL_PRECISION);
  }

  private Expression combineScales(Call call) {
    List<Expression> scales = call.arguments().stream().map(this::buildCompanion).toList();
    int maxScale = Math.max(call.type().scale(), DecimalTypes.QUOTIENT_SCALE);
    Expression scale =
        call.name().equals("*")
            ? limitScale(types.resolveCall("+", scales), maxScale)
            : types.resolveCall("greatest", scales);
    if (!scales.stream().allMatch(Constant.class::isInstance)) {
      return scale;
    }
    LongStream values = scales.stream().mapToLong(each -> ((Constant) each).value().toLong());
    long value = call.name().equals("*") ? values.sum() : values.max().orElseThrow();
    return TypeResolver.createInteger((int) Math.min(value, maxScale));
  }

  private Expression limitScale(Expression scale, int maxScale) {
    return types.resolveCall("least", scale, TypeResolver.createInteger(maxScale));
  }

  /** Returns the companion of the argument that {@code choice} returns. */
  private @Nullable Expression chooseCompanion(Call choice) {
    int stride = choice.name().equals(FunctionNames.CASE) ? 2 : 1;
    int lastIndex = choice.arguments().size() - 1;
    List<Expression> branches = new ArrayList<>();
    boolean varies = false;
    for (int index = 0; index <= lastIndex; index += stride) {
      Expression first = choice.getArgument(index);
      if (index < lastIndex) {
        branches.add(
            switch (choice.name()) {
              case FunctionNames.CASE -> first;
              case FunctionNames.COALESCE -> testNotNull(first);
              default -> Expressions.createPredicate(FunctionNames.EQUAL, first, choice);
            });
      }
      Expression result = choice.getArgument(Math.min(index + stride - 1, lastIndex));
      Expression companion = findCompanion(result);
      varies |= companion != null;
      branches.add(companion != null ? companion : buildDefault(result));
    }
    if (!varies || branches.size() == 1) {
      return varies ? branches.getFirst() : null;
    }
    return context.copyExpression(
        new Call(FunctionNames.CASE, branches, branches.getLast().type()));
  }

  /** Applies an array function, which only moves and compares elements, to the jsonb numbers. */
  private @Nullable Expression moveElements(Call call) {
    List<Expression> arguments = new ArrayList<>();
    boolean varies = false;
    for (Expression argument : call.arguments()) {
      Expression companion = findCompanion(argument);
      varies |= companion != null;
      arguments.add(
          hasDecimals(argument)
              ? convertToNumbers(argument, companion != null ? companion : buildDefault(argument))
              : argument);
    }
    Call numbers = new Call(call.name(), arguments, call.type().withScalarType(DataType.JSONB));
    return !varies ? null : isArray(call) ? numbers : parseScale(numbers);
  }

  private static Expression testNotNull(Expression value) {
    return Expressions.createPredicate(FunctionNames.IS_NOT_NULL, value);
  }

  private static Expression getTypeScale(Expression value) {
    return TypeResolver.createInteger(value.type().scale());
  }

  private static boolean isMarked(Expression value) {
    return hasDecimals(value)
        && value instanceof Call call
        && call.name().equals(FunctionNames.CAST)
        && call.getArgument(0).type().equals(call.type());
  }
}
