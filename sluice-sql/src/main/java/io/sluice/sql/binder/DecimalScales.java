package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.function.kernel.TypeModifiers;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Tracks the number of fractional digits that PostgreSQL gives each value of a decimal expression,
 * where it is not the scale of the type. A conversion to text within the same expression uses it.
 */
final class DecimalScales {
  private final TypeResolver types;
  private final UnaryOperator<Expression> copier;

  /** By decimal expression, the integer expression of its scale. */
  private final IdentityHashMap<Expression, Supplier<Expression>> scales = new IdentityHashMap<>();

  /** Creates a tracker; {@code copier} counts a further use of an expression. */
  DecimalScales(TypeResolver types, UnaryOperator<Expression> copier) {
    this.types = types;
    this.copier = copier;
  }

  /** Notes that {@code result} is the unconstrained cast of {@code text}. */
  void recordParsing(Expression text, Expression result) {
    scales.put(result, () -> types.resolveCall(TypeModifiers.PARSE_SCALE, copier.apply(text)));
  }

  /**
   * Notes that {@code result} is a call whose arguments, before conversion, were {@code arguments}.
   */
  void recordCall(List<Expression> arguments, Expression.Call result) {
    if (result.type().kind() != TypeKind.DECIMAL) {
      return;
    }
    boolean varies = arguments.stream().anyMatch(scales::containsKey);
    Supplier<Expression> scale =
        switch (result.name()) {
          case "+", "-", "%", "mod", "abs" ->
              varies ? () -> types.resolveCall("greatest", buildScales(arguments)) : null;
          case "*" -> varies ? () -> types.resolveCall("+", buildScales(arguments)) : null;
          case "round", "trunc" ->
              arguments.size() == 2 && !Expressions.isRowIndependent(arguments.getLast())
                  ? () -> copier.apply(result.getArgument(1))
                  : null;
          case FunctionNames.CASE, FunctionNames.COALESCE, "greatest", "least" ->
              () -> buildChosenScale(arguments, result);
          default -> null;
        };
    if (scale != null && arguments.stream().allMatch(this::hasKnownScale)) {
      scales.put(result, scale);
    }
  }

  /** Returns the text of {@code value} if its scale varies, and otherwise {@code value} itself. */
  Expression formatValue(Expression value) {
    return scales.containsKey(value) && !Expressions.isVolatile(value)
        ? types.resolveCall(TypeModifiers.FORMAT_DECIMAL, value, buildScale(value))
        : value;
  }

  /** Undoes {@link #formatValue} if the scale depends on the arguments of a grouping key. */
  static Expression discardScale(Expression expression, Predicate<Expression> isKey) {
    return expression instanceof Expression.Call call
            && call.name().equals(TypeModifiers.FORMAT_DECIMAL)
            && containsKey(call.getArgument(0), isKey)
        ? Expressions.createCall(FunctionNames.CAST, DataType.TEXT, call.getArgument(0))
        : expression;
  }

  private static boolean containsKey(Expression value, Predicate<Expression> isKey) {
    return value instanceof Expression.Call call
        && call.type().kind() == TypeKind.DECIMAL
        && (isKey.test(call)
            || call.arguments().stream().anyMatch(argument -> containsKey(argument, isKey)));
  }

  private boolean hasKnownScale(Expression value) {
    return TypeResolver.isUntyped(value)
        ? value instanceof Expression.Constant
        : !value.type().omitsTrailingZeros() || scales.containsKey(value);
  }

  private Expression buildChosenScale(List<Expression> arguments, Expression.Call choice) {
    List<Expression> branches = new ArrayList<>();
    int stride = choice.name().equals(FunctionNames.CASE) ? 2 : 1;
    for (int index = 0; index < arguments.size() - 1; index += stride) {
      Expression argument = choice.getArgument(index);
      branches.add(
          copier.apply(
              stride == 2
                  ? argument
                  : Expressions.createPredicate(FunctionNames.EQUAL, argument, choice)));
      branches.add(buildScale(arguments.get(index + stride - 1)));
    }
    branches.add(buildScale(arguments.getLast()));
    return branches.size() == 1
        ? branches.getFirst()
        : new Expression.Call(FunctionNames.CASE, branches, DataType.INTEGER);
  }

  private List<Expression> buildScales(List<Expression> values) {
    return values.stream().map(this::buildScale).toList();
  }

  private Expression buildScale(Expression value) {
    Supplier<Expression> scale = scales.get(value);
    return scale != null ? scale.get() : TypeResolver.createInteger(value.type().scale());
  }
}
