package io.sluice.execution.join;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A conjunct of a join condition that compares a value of the left row with one of the right row.
 * Strictness is ignored, because the whole condition is still evaluated on each candidate. The
 * conjunct may also accept a NULL operand, as {@code end_time IS NULL OR end_time > t} does.
 *
 * @param rightIsGreater whether a match requires {@code right >= left}, or else {@code right <=
 *     left}
 */
record RangeBound(
    JoinExpression left, JoinExpression right, DataType type, boolean rightIsGreater) {

  static List<RangeBound> findBounds(Expression condition, int leftColumnCount) {
    List<RangeBound> bounds = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      List<Expression> disjuncts = new ArrayList<>(Expressions.splitDisjuncts(conjunct));
      Set<Expression> openEnds = new HashSet<>();
      disjuncts.removeIf(disjunct ->
          disjunct instanceof Expression.Call test
              && test.name().equals(FunctionNames.IS_NULL)
              && openEnds.add(test.getArgument(0)));
      if (disjuncts.size() == 1
          && disjuncts.getFirst() instanceof Expression.Call call
          && call.arguments().containsAll(openEnds)
          && !Expressions.isVolatile(call)) {
        switch (call.name()) {
          case FunctionNames.LESS, FunctionNames.LESS_OR_EQUAL ->
              addBound(call.getArgument(0), call.getArgument(1), openEnds, leftColumnCount, bounds);
          case FunctionNames.GREATER, FunctionNames.GREATER_OR_EQUAL ->
              addBound(call.getArgument(1), call.getArgument(0), openEnds, leftColumnCount, bounds);
          default -> {}
        }
      }
    }
    return List.copyOf(bounds);
  }

  /** Returns the value with which a left or right row satisfies the bound in every pair. */
  Value getPassingValue(boolean isRight) {
    return getExtremeValue(type, isRight == rightIsGreater);
  }

  /**
   * Returns whether {@code side} of a bound is a column, in which NULL may stand for an extreme.
   */
  static boolean isColumn(JoinExpression side) {
    Expression operand = side.expression().getSource();
    return operand instanceof Expression.ColumnReference
        || (operand instanceof Expression.Call call
            && call.name().equals(FunctionNames.COALESCE)
            && call.getArgument(0) instanceof Expression.ColumnReference column
            && List.of(closeEnd(column, false), closeEnd(column, true)).contains(operand));
  }

  private static Expression closeEnd(Expression end, boolean isGreatest) {
    return Expressions.createCall(
        FunctionNames.COALESCE,
        end.type(),
        end,
        new Expression.Constant(getExtremeValue(end.type(), isGreatest), end.type()));
  }

  private static Value getExtremeValue(DataType type, boolean isGreatest) {
    return type.isFloatingPoint()
        ? Value.fromDouble(isGreatest ? Double.NaN : Double.NEGATIVE_INFINITY)
        : Value.fromLong(isGreatest ? Long.MAX_VALUE : Long.MIN_VALUE);
  }

  private static void addBound(
      Expression lesser,
      Expression greater,
      Set<Expression> openEnds,
      int leftColumnCount,
      List<RangeBound> bounds) {
    DataType type = lesser.type();
    boolean comparable =
        type.equals(greater.type()) || (type.isInteger() && greater.type().isInteger());
    if (comparable && openEnds.isEmpty() && type.isDecimal() && type.getLayout() != Layout.INT64) {
      // Rounding keeps the order, apart from its strictness.
      addBound(
          Expressions.createCall(FunctionNames.CAST, DataType.DOUBLE, lesser),
          Expressions.createCall(FunctionNames.CAST, DataType.DOUBLE, greater),
          openEnds,
          leftColumnCount,
          bounds);
      return;
    }
    if (!comparable || type.getLayout() != Layout.INT64) {
      return;
    }
    // A NULL beside an open end takes that end's value, so that it matches only such ends.
    Expression closedLesser =
        openEnds.isEmpty() ? lesser : closeEnd(lesser, !openEnds.contains(lesser));
    Expression closedGreater =
        openEnds.isEmpty() ? greater : closeEnd(greater, openEnds.contains(greater));
    if (JoinExpression.readsOnlyLeft(lesser, leftColumnCount)
        && JoinExpression.readsOnlyRight(greater, leftColumnCount)) {
      bounds.add(
          new RangeBound(
              JoinExpression.compile(closedLesser),
              JoinExpression.compile(closedGreater),
              type,
              true));
    } else if (JoinExpression.readsOnlyLeft(greater, leftColumnCount)
        && JoinExpression.readsOnlyRight(lesser, leftColumnCount)) {
      bounds.add(
          new RangeBound(
              JoinExpression.compile(closedGreater),
              JoinExpression.compile(closedLesser),
              type,
              false));
    }
  }
}
