package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.splitConjuncts;

import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.expression.ConstantEvaluator;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.sql.budget.ConstantCost;
import io.sluice.sql.budget.PlanningBudget;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Estimates the share of rows that satisfy a predicate. */
final class SelectivityEstimator {
  private static final double UNKNOWN_SELECTIVITY = 0.25;
  private static final double PATTERN_SELECTIVITY = 0.1;
  private static final double MIN_RANGE_SELECTIVITY = 0.001;

  /** The distinct count that an equality assumes for a value about which nothing is known. */
  private static final double DEFAULT_DISTINCT_COUNT = 20;

  private final Function<Expression, ColumnDomain> domains;
  private final List<Value> sampleParameters;

  SelectivityEstimator(Function<Expression, ColumnDomain> domains, List<Value> sampleParameters) {
    this.domains = domains;
    this.sampleParameters = sampleParameters;
  }

  /** Conjuncts count as independent, except the bounds of one column, which form a range. */
  double estimateSelectivity(Expression predicate) {
    if (Expressions.isCall(predicate, FunctionNames.PREFILTER)) {
      return estimateSelectivity(((Call) predicate).getArgument(0));
    }
    double selectivity = 1;
    Map<ColumnReference, Range> ranges = new LinkedHashMap<>();
    for (Expression conjunct : splitConjuncts(predicate)) {
      ColumnTest test = ColumnTest.matchConjunct(conjunct);
      Range range = test == null ? null : estimateRange(test);
      if (test != null && range != null) {
        ranges.merge(test.column(), range, Range::intersectRange);
      } else {
        selectivity *= estimateConjunct(conjunct);
      }
    }
    for (Range range : ranges.values()) {
      selectivity *= Math.max(range.end() - range.start(), MIN_RANGE_SELECTIVITY);
    }
    return selectivity;
  }

  private double estimateConjunct(Expression conjunct) {
    if (!(conjunct instanceof Call(String name, List<Expression> arguments, _))) {
      return conjunct.equals(Expressions.FALSE) ? 0 : UNKNOWN_SELECTIVITY;
    }
    return switch (name) {
      case FunctionNames.OR ->
          1
              - arguments.stream()
                  .mapToDouble(operand -> 1 - estimateSelectivity(operand))
                  .reduce(1, (first, second) -> first * second);
      case FunctionNames.NOT -> 1 - estimateSelectivity(arguments.getFirst());
      case FunctionNames.EQUAL, FunctionNames.IN ->
          Math.min(1, (arguments.size() - 1) / getDistinctCount(arguments.getFirst()));
      case FunctionNames.NOT_EQUAL -> Math.max(0.5, 1 - 1 / getDistinctCount(arguments.getFirst()));
      case FunctionNames.IS_NULL -> domains.apply(arguments.getFirst()).nullFraction();
      case FunctionNames.IS_NOT_NULL -> 1 - domains.apply(arguments.getFirst()).nullFraction();
      case FunctionNames.LIKE -> PATTERN_SELECTIVITY;
      default -> UNKNOWN_SELECTIVITY;
    };
  }

  private double getDistinctCount(Expression expression) {
    double distinctCount = domains.apply(expression).distinctCount();
    return expression instanceof ColumnReference && Double.isFinite(distinctCount)
        ? Math.max(1, distinctCount)
        : DEFAULT_DISTINCT_COUNT;
  }

  private @Nullable Range estimateRange(ColumnTest test) {
    boolean isUpperBound;
    switch (test.comparison()) {
      case LESS, LESS_OR_EQUAL -> isUpperBound = true;
      case GREATER, GREATER_OR_EQUAL -> isUpperBound = false;
      default -> {
        return null;
      }
    }
    double share =
        domains.apply(test.column()).getShareBelow(evaluateSample(test.operands().getFirst()));
    if (Double.isNaN(share)) {
      return null;
    }
    return isUpperBound ? new Range(0, share) : new Range(share, 1);
  }

  /** Returns a row-independent {@code operand} in the sampled execution, or NaN. */
  double evaluateSample(Expression operand) {
    if (!ConstantCost.isBounded(operand)) {
      return Double.NaN;
    }
    PlanningBudget.checkDeadline();
    try {
      return ColumnDomain.convertToNumber(
          operand.type(),
          ConstantEvaluator.evaluate(operand, sampleParameters, FormatSettings.DEFAULT));
    } catch (QueryException _) {
      // The plan serves other parameter values too. Execution reports the error for these.
      return Double.NaN;
    }
  }

  /** A part of a column's values, as shares from 0 to 1. */
  private record Range(double start, double end) {
    Range intersectRange(Range other) {
      return new Range(Math.max(start, other.start), Math.min(end, other.end));
    }
  }
}
