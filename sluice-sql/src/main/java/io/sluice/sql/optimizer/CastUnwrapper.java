package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.createCall;
import static io.sluice.plan.Expressions.createPredicate;
import static io.sluice.plan.Expressions.isRowIndependent;
import static io.sluice.plan.FunctionNames.CAST;
import static io.sluice.plan.FunctionNames.EQUAL;
import static io.sluice.plan.FunctionNames.GREATER;
import static io.sluice.plan.FunctionNames.GREATER_OR_EQUAL;
import static io.sluice.plan.FunctionNames.LESS;
import static io.sluice.plan.FunctionNames.LESS_OR_EQUAL;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expression.Constant;
import java.util.List;

/**
 * Moves a cast from the column side of a comparison to its fixed side, where it runs once and
 * leaves a comparison that storage can prune with.
 */
final class CastUnwrapper {
  private CastUnwrapper() {}

  /** Returns a predicate that is equivalent to {@code left name right}. */
  static Expression createComparison(String name, Expression left, Expression right) {
    Expression plain = createPredicate(name, removeWidening(left), removeWidening(right));
    if (!(left instanceof Call cast && cast.name().equals(CAST)) || !isRowIndependent(right)) {
      return plain;
    }
    Expression column = cast.getArgument(0);
    TypeKind source = column.type().kind();
    TypeKind target = cast.type().kind();
    if (source == TypeKind.DATE && target == TypeKind.TIMESTAMP) {
      Expression lastDate = castTo(DataType.DATE, right);
      Expression lastEarlierDate = castTo(DataType.DATE, addMicros(right, -1));
      return createRange(name, column, GREATER, lastEarlierDate, LESS_OR_EQUAL, lastDate, plain);
    }
    if (source == TypeKind.TIMESTAMP && target == TypeKind.DATE) {
      Expression start = castTo(DataType.TIMESTAMP, right);
      Expression end = addMicros(start, Intervals.MICROS_PER_DAY);
      return createRange(name, column, GREATER_OR_EQUAL, start, LESS, end, plain);
    }
    if (column instanceof ColumnReference
        && source == TypeKind.TIMESTAMP
        && target == TypeKind.TIMESTAMPTZ) {
      return addLocalTimeBound(name, column, castTo(DataType.TIMESTAMP, right), plain);
    }
    return plain;
  }

  /**
   * Rewrites a comparison with one value, given the test for "not below the value" ({@code
   * lowerName}, {@code lower}) and the test for "not above it".
   */
  private static Expression createRange(
      String name,
      Expression column,
      String lowerName,
      Expression lower,
      String upperName,
      Expression upper,
      Expression original) {
    Expression notBelow = createPredicate(lowerName, column, lower);
    Expression notAbove = createPredicate(upperName, column, upper);
    return switch (name) {
      case GREATER_OR_EQUAL -> notBelow;
      case LESS_OR_EQUAL -> notAbove;
      case LESS -> createPredicate(upperName, column, lower);
      case GREATER -> createPredicate(lowerName, column, upper);
      case EQUAL -> combineConjuncts(List.of(notBelow, notAbove));
      default -> original;
    };
  }

  /**
   * Adds a bound in local time that {@code original} implies. Conversion between local time and
   * instants is not monotonic around a change of offset, which never exceeds one day.
   */
  private static Expression addLocalTimeBound(
      String name, Expression column, Expression localTime, Expression original) {
    long marginMicros = Intervals.MICROS_PER_DAY;
    Expression bound =
        switch (name) {
          case GREATER, GREATER_OR_EQUAL ->
              createPredicate(GREATER_OR_EQUAL, column, addMicros(localTime, -marginMicros));
          case LESS, LESS_OR_EQUAL ->
              createPredicate(LESS_OR_EQUAL, column, addMicros(localTime, marginMicros));
          default -> null;
        };
    return bound == null ? original : combineConjuncts(List.of(bound, original));
  }

  /** Removes a cast to a wider integer type, since comparisons accept any two integer types. */
  private static Expression removeWidening(Expression expression) {
    if (expression instanceof Call call && call.name().equals(CAST) && call.type().isInteger()) {
      Expression argument = call.getArgument(0);
      if (argument.type().isInteger()
          && argument.type().kind().compareTo(call.type().kind()) <= 0) {
        return removeWidening(argument);
      }
    }
    return expression;
  }

  private static Expression castTo(DataType type, Expression value) {
    return createCall(CAST, type, value);
  }

  private static Expression addMicros(Expression timestamp, long micros) {
    Expression interval = new Constant(new Value.Int128(0, micros), DataType.INTERVAL);
    return createCall("+", DataType.TIMESTAMP, timestamp, interval);
  }
}
