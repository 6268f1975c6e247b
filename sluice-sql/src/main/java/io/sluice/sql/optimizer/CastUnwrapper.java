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
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import java.util.ArrayList;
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
    if (!(left instanceof Call cast && cast.name().equals(CAST))
        || !isRowIndependent(right)
        || Expressions.isVolatile(left)) {
      return plain;
    }
    Expression column = cast.getArgument(0);
    TypeKind source = column.type().kind();
    TypeKind target = cast.type().kind();
    if (source == TypeKind.DATE && target == TypeKind.TIMESTAMP) {
      return createRange(
          name,
          column,
          castTo(DataType.DATE, findEndOfDay(right)),
          castTo(DataType.DATE, right),
          plain);
    }
    if (source == TypeKind.TIMESTAMP && target == TypeKind.DATE) {
      Expression start = castTo(DataType.TIMESTAMP, right);
      return createRange(name, column, start, findEndOfDay(start), plain);
    }
    if (column instanceof ColumnReference
        && source == TypeKind.TIMESTAMP
        && target == TypeKind.TIMESTAMPTZ) {
      return addLocalTimeBound(name, column, castTo(DataType.TIMESTAMP, right), plain);
    }
    return plain;
  }

  /**
   * Turns the two bounds that replaced {@code timestamp::date = day} back into that conjunct. With
   * {@code isNegated}, {@code tests} are the disjuncts of a negated conjunction.
   */
  static List<Expression> restoreDayComparisons(List<Expression> tests, boolean isNegated) {
    List<Expression> restored = new ArrayList<>();
    for (Expression test : tests) {
      if (!restored.isEmpty()
          && restored.getLast() instanceof Call first
          && first.name().equals(isNegated ? LESS : GREATER_OR_EQUAL)
          && first.getArgument(1) instanceof Call start
          && start.name().equals(CAST)
          && start.type().equals(DataType.TIMESTAMP)
          && start.getArgument(0).type().equals(DataType.DATE)
          && test.equals(
              createPredicate(
                  isNegated ? GREATER : LESS_OR_EQUAL,
                  first.getArgument(0),
                  findEndOfDay(start)))) {
        Expression day = castTo(DataType.DATE, first.getArgument(0));
        restored.set(
            restored.size() - 1,
            createPredicate(
                isNegated ? FunctionNames.NOT_EQUAL : EQUAL, day, start.getArgument(0)));
      } else {
        restored.add(test);
      }
    }
    return restored;
  }

  /**
   * Rewrites a comparison with one value, which covers the column's values {@code first} to {@code
   * last}.
   */
  private static Expression createRange(
      String name, Expression column, Expression first, Expression last, Expression original) {
    return switch (name) {
      case GREATER_OR_EQUAL, LESS -> createPredicate(name, column, first);
      case LESS_OR_EQUAL, GREATER -> createPredicate(name, column, last);
      case EQUAL ->
          combineConjuncts(
              List.of(
                  createPredicate(GREATER_OR_EQUAL, column, first),
                  createPredicate(LESS_OR_EQUAL, column, last)));
      default -> original;
    };
  }

  /** Returns the last microsecond of the 24 hours from {@code start}. */
  private static Expression findEndOfDay(Expression start) {
    return addMicros(start, Intervals.MICROS_PER_DAY - 1);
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
