package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Containment of an element and overlap, for ranges that are constructed in place, as in {@code
 * daterange(a, b) @> day}. They become comparisons of the bounds; there are no range values.
 */
final class RangePredicates {
  private static final Map<String, DataType> ELEMENT_TYPES =
      Map.of(
          "int4range",
          DataType.INTEGER,
          "int8range",
          DataType.BIGINT,
          "daterange",
          DataType.DATE,
          "tsrange",
          DataType.TIMESTAMP,
          "tstzrange",
          DataType.TIMESTAMPTZ);

  /**
   * One end of a range. A NULL {@code value} is unbounded. An exclusive lower bound of a discrete
   * range has its {@code successor}, which for an infinite date is that date again.
   */
  private record Bound(Expression value, boolean inclusive, @Nullable Expression successor) {
    Bound(Expression value, boolean inclusive) {
      this(value, inclusive, null);
    }
  }

  private record Range(Bound lower, Bound upper) {}

  private final ExpressionBinder binder;
  private final BindContext context;
  private final TypeResolver types;

  RangePredicates(ExpressionBinder binder) {
    this.binder = binder;
    this.context = binder.getContext();
    this.types = context.getTypes();
  }

  /** Returns the predicate, or null if {@code call} is not one of these. */
  @Nullable Expression bindOperator(OperatorCall call) {
    ExpressionNode left = call.operands().getFirst();
    ExpressionNode right = call.operands().getLast();
    return switch (call.symbol()) {
      case "@>" -> isRange(left) && !isRange(right) ? testElement(bindRange(left), right) : null;
      case "<@" -> isRange(right) && !isRange(left) ? testElement(bindRange(right), left) : null;
      case "&&" ->
          isRange(left) && isRange(right) ? testOverlap(bindRange(left), bindRange(right)) : null;
      default -> null;
    };
  }

  private static boolean isRange(ExpressionNode node) {
    return node instanceof FunctionCall call
        && ELEMENT_TYPES.containsKey(call.name())
        && call.arguments().size() >= 2
        && call.arguments().size() <= 3;
  }

  private Range bindRange(ExpressionNode node) {
    FunctionCall call = (FunctionCall) node;
    DataType type = Objects.requireNonNull(ELEMENT_TYPES.get(call.name()));
    String brackets =
        call.arguments().size() == 2
            ? "[)"
            : context.getParameters().readText(binder.bindExpression(call.arguments().getLast()));
    if (brackets == null || !brackets.matches("[\\[(][\\])]")) {
      throw BindErrors.createUnsupported(
          "a range whose flags are not one of the literals [], [), (] and ()", call.position());
    }
    Expression lower =
        types.requireType(binder.bindShared(call.arguments().get(0)), type, call.name());
    Expression upper =
        types.requireType(binder.bindShared(call.arguments().get(1)), type, call.name());
    lower = types.resolveCall("check.range", lower, upper);
    boolean includesLower = brackets.startsWith("[");
    boolean discrete = type.isInteger() || type.kind() == TypeKind.DATE;
    return new Range(
        discrete && !includesLower
            ? new Bound(lower, false, types.resolveCall("+", lower, TypeResolver.createInteger(1)))
            : new Bound(lower, includesLower),
        new Bound(upper, brackets.endsWith("]")));
  }

  private Expression testElement(Range range, ExpressionNode node) {
    Bound element =
        new Bound(
            types.requireType(
                binder.bindShared(node), range.lower.value.type(), "a range operator"),
            true);
    return Expressions.createPredicate(
        FunctionNames.CASE,
        Expressions.createPredicate(FunctionNames.IS_NULL, element.value),
        Expressions.createNull(DataType.BOOLEAN),
        Expressions.createPredicate(
            FunctionNames.AND, testOrder(range.lower, element), testOrder(element, range.upper)));
  }

  /** Neither range is empty, and each starts before the other ends. */
  private Expression testOverlap(Range left, Range right) {
    return Expressions.combineConjuncts(
        List.of(
            testOrder(left.lower, left.upper),
            testOrder(right.lower, right.upper),
            testOrder(left.lower, right.upper),
            testOrder(right.lower, left.upper)));
  }

  /** Tests whether some value lies from {@code lower} to {@code upper}. */
  private Expression testOrder(Bound lower, Bound upper) {
    if (lower.successor != null) {
      return Expressions.createPredicate(
          FunctionNames.AND,
          testOrder(new Bound(lower.successor, true), upper),
          testOrder(new Bound(lower.value, false), upper));
    }
    String symbol =
        lower.inclusive && upper.inclusive ? FunctionNames.LESS_OR_EQUAL : FunctionNames.LESS;
    return context.copyExpression(
        Expressions.createPredicate(
            FunctionNames.COALESCE,
            types.resolveCall(symbol, lower.value, upper.value),
            Expressions.TRUE));
  }
}
