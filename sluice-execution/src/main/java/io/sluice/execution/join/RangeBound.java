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

  /** Returns whether the right operand is a column, in which NULL may mean an open end. */
  boolean isRightColumn() {
    Expression operand = right.expression().getSource();
    return operand instanceof Expression.ColumnReference
        || (operand instanceof Expression.Call call
            && call.name().equals(FunctionNames.COALESCE)
            && call.getArgument(0) instanceof Expression.ColumnReference column
            && operand.equals(closeEnd(column, rightIsGreater)));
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
    Expression closedLesser = openEnds.contains(lesser) ? closeEnd(lesser, false) : lesser;
    Expression closedGreater = openEnds.contains(greater) ? closeEnd(greater, true) : greater;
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
