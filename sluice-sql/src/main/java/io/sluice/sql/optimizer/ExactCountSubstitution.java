package io.sluice.sql.optimizer;

import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.ScanPredicate;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/**
 * Counts exactly where {@code approx_count_distinct} reads one tenant. A tenant's values are codes
 * of shared dictionaries, and setting a bit for each costs less than hashing it into a sketch.
 *
 * <p>The result changes, so the choice depends on the statement alone, never on an estimate, and is
 * made before any subplan is copied.
 */
final class ExactCountSubstitution {
  private ExactCountSubstitution() {}

  static LogicalPlan substituteCounts(LogicalPlan plan, CardinalityEstimator tables) {
    LogicalPlan rewritten = PlanRewriter.mapInputs(plan, input -> substituteCounts(input, tables));
    if (!(rewritten instanceof LogicalPlan.Aggregate aggregate)
        || aggregate.calls().stream().noneMatch(call -> isReplaceable(call.value()))
        || !selectsTenant(aggregate.input(), Set.of(), tables)) {
      return rewritten;
    }
    return new LogicalPlan.Aggregate(
        aggregate.input(),
        aggregate.keys(),
        aggregate.calls().stream()
            .map(call -> new Assignment<>(call.column(), replaceCall(call.value())))
            .toList());
  }

  private static boolean isReplaceable(AggregateCall call) {
    return call.name().equals("approx_count_distinct")
        && call.arguments().getFirst() instanceof ColumnReference column
        && column.type().hasBitwiseEquality();
  }

  private static AggregateCall replaceCall(AggregateCall call) {
    return isReplaceable(call)
        ? new AggregateCall(
            "count", call.arguments(), true, call.filter(), call.orderKeys(), call.type())
        : call;
  }

  /** {@code fixedColumns} are those that a filter above {@code plan} equates with a value. */
  private static boolean selectsTenant(
      LogicalPlan plan, Set<ColumnReference> fixedColumns, CardinalityEstimator tables) {
    if (plan instanceof LogicalPlan.Scan scan) {
      return fixedColumns.stream().anyMatch(column -> tables.isTenantColumn(scan, column));
    }
    Set<ColumnReference> columns = new HashSet<>(fixedColumns);
    if (plan instanceof LogicalPlan.Filter filter) {
      Expressions.splitConjuncts(filter.predicate()).stream()
          .map(ColumnTest::matchConjunct)
          .filter(Objects::nonNull)
          .filter(test -> test.comparison() == ScanPredicate.Comparison.EQUAL)
          .forEach(test -> columns.add(test.column()));
    }
    return plan.getInputs().stream().anyMatch(input -> selectsTenant(input, columns, tables));
  }
}
