package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.createCall;
import static io.sluice.plan.Expressions.createNull;
import static io.sluice.plan.Expressions.createPredicate;

import io.sluice.columnar.DataType;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Project;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Computes many sums of {@code x + c}, {@code x - c}, {@code c - x} or {@code x * c} over one
 * integer column from its sum and count. Each term is monotonic, so it overflows for some row
 * exactly if it does for the least or the greatest {@code x}. It is still evaluated for those two.
 */
final class LinearSums {
  /** The rewrite needs four calls of its own. */
  private static final int MIN_SUM_COUNT = 5;

  /** The exact arithmetic for each group costs as much as a term for about this many rows. */
  private static final double MIN_ROWS_PER_GROUP = 256;

  private static final Set<String> OPERATORS = Set.of("+", "-", "*");

  private LinearSums() {}

  private record LinearSum(Assignment<AggregateCall> call, Call term, ColumnReference column) {}

  static LogicalPlan shareSums(
      LogicalPlan plan, ColumnAllocator allocator, CardinalityEstimator estimator) {
    LogicalPlan node =
        PlanRewriter.mapInputs(plan, input -> shareSums(input, allocator, estimator));
    if (!(node instanceof Aggregate aggregate)
        || aggregate.calls().size() < MIN_SUM_COUNT
        || estimator.estimateRowCount(aggregate.input())
            < MIN_ROWS_PER_GROUP * estimator.estimateRowCount(aggregate)) {
      return node;
    }
    List<Assignment<AggregateCall>> calls = new ArrayList<>(aggregate.calls());
    List<Assignment<Expression>> results = new ArrayList<>();
    groupSums(aggregate)
        .forEach((column, sums) -> {
          if (sums.size() >= MIN_SUM_COUNT) {
            List<Assignment<AggregateCall>> shared =
                Stream.of("sum", "count", "min", "max")
                    .map(name -> AggregateSplit.assignCall(name, List.of(column), null, allocator))
                    .toList();
            calls.addAll(shared);
            for (LinearSum sum : sums) {
              calls.remove(sum.call());
              Expression total = createTotal(sum, shared.get(0).column(), shared.get(1).column());
              results.add(
                  new Assignment<>(
                      sum.call().column(),
                      checkExtremes(sum, total, shared.get(2).column(), shared.get(3).column())));
            }
          }
        });
    return results.isEmpty()
        ? node
        : new Project(new Aggregate(aggregate.input(), aggregate.keys(), calls), results);
  }

  private static Map<ColumnReference, List<LinearSum>> groupSums(Aggregate aggregate) {
    Map<ColumnReference, Expression> definitions = new HashMap<>();
    Plans.collectDefinitions(aggregate.input(), definitions);
    Map<ColumnReference, List<LinearSum>> sumsByColumn = new LinkedHashMap<>();
    for (Assignment<AggregateCall> assignment : aggregate.calls()) {
      AggregateCall call = assignment.value();
      if (call.name().equals("sum")
          && !call.distinct()
          && call.filter() == null
          && definitions.get(call.arguments().getFirst()) instanceof Call term
          && OPERATORS.contains(term.name())
          && term.arguments().stream().allMatch(operand -> operand.type().isInteger())
          && term.arguments().stream()
              .anyMatch(operand ->
                  operand instanceof Expression.Parameter
                      || operand instanceof Expression.Constant)) {
        for (Expression operand : term.arguments()) {
          Expression source =
              operand instanceof Call cast && Predicates.isTotalCast(cast)
                  ? cast.getArgument(0)
                  : operand;
          if (source instanceof ColumnReference column) {
            sumsByColumn
                .computeIfAbsent(column, _ -> new ArrayList<>())
                .add(new LinearSum(assignment, term, column));
          }
        }
      }
    }
    return sumsByColumn;
  }

  private static Expression createTotal(
      LinearSum sum, ColumnReference columnSum, ColumnReference valueCount) {
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : sum.term().arguments()) {
      boolean isColumn = !Expressions.isRowIndependent(operand);
      Expression exact = Expressions.convertType(isColumn ? columnSum : operand, DataType.NUMERIC);
      operands.add(
          isColumn || sum.term().name().equals("*")
              ? exact
              : createCall(
                  "*",
                  DataType.NUMERIC,
                  exact,
                  Expressions.convertType(valueCount, DataType.NUMERIC)));
    }
    return Expressions.convertType(
        new Call(sum.term().name(), operands, DataType.NUMERIC), sum.call().column().type());
  }

  /** Returns {@code total}, after evaluating the term for both extremes. */
  private static Expression checkExtremes(
      LinearSum sum, Expression total, ColumnReference minimum, ColumnReference maximum) {
    Expression greatestTerm =
        createCall(
            "greatest",
            sum.term().type(),
            Expressions.replaceColumns(sum.term(), _ -> minimum),
            Expressions.replaceColumns(sum.term(), _ -> maximum));
    return createCall(
        FunctionNames.CASE,
        total.type(),
        createPredicate(FunctionNames.IS_NOT_NULL, greatestTerm),
        total,
        createNull(total.type()));
  }
}
