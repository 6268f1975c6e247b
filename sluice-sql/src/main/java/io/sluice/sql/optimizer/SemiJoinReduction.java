package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.createPredicate;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.logical.LogicalPlan.Project;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an aggregate below a join from computing groups that the join would drop. If the join key
 * comes from a small, selective plan, a copy of that plan filters the aggregate's input.
 */
final class SemiJoinReduction {
  /** The most that the copy may keep of the aggregate's input, as a share. */
  private static final double MAX_KEPT_SHARE = 0.25;

  private final CardinalityEstimator estimator;
  private final ColumnAllocator allocator;

  SemiJoinReduction(CardinalityEstimator estimator, ColumnAllocator allocator) {
    this.estimator = estimator;
    this.allocator = allocator;
  }

  LogicalPlan reduceAggregates(LogicalPlan plan) {
    LogicalPlan rewritten = PlanRewriter.mapInputs(plan, this::reduceAggregates);
    if (!(rewritten instanceof Join join) || join.type().keepsUnmatchedRightRows()) {
      return rewritten;
    }
    for (Equality equality : Equality.listEqualities(join)) {
      if (equality
              instanceof Equality(ColumnReference left, ColumnReference right, boolean nullsMatch)
          && !nullsMatch
          && reduceInput(join.right(), right, join.left(), left) instanceof LogicalPlan reduced) {
        return new Join(join.type(), join.left(), reduced, join.condition(), join.mark());
      }
    }
    return join;
  }

  /**
   * Returns {@code plan} with a filtered aggregate, or null if there is none or it does not pay.
   */
  private @Nullable LogicalPlan reduceInput(
      LogicalPlan plan, ColumnReference key, LogicalPlan other, ColumnReference otherKey) {
    LogicalPlan input =
        switch (plan) {
          case Project _, Filter _ ->
              reduceInput(plan.getInputs().getFirst(), key, other, otherKey);
          case Aggregate aggregate when aggregate.keys().contains(key) ->
              addSemiJoin(aggregate.input(), key, other, otherKey);
          default -> null;
        };
    return input == null ? null : Plans.replaceInput((LogicalPlan.Unary) plan, input);
  }

  private @Nullable LogicalPlan addSemiJoin(
      LogicalPlan input, ColumnReference key, LogicalPlan other, ColumnReference otherKey) {
    LogicalPlan source =
        Plans.findSource(
            other,
            List.of(otherKey),
            node ->
                node instanceof Filter
                    || (node instanceof Join join && join.type() == JoinType.SEMI));
    double inputRowCount = estimator.estimateRowCount(input);
    if (Plans.isNondeterministic(source)
        || estimator.estimateScannedRowCount(source) > inputRowCount * 2) {
      return null;
    }
    PlanCopy copy = PlanCopy.createCopy(source, allocator);
    Expression condition = createPredicate(FunctionNames.EQUAL, key, copy.getColumn(otherKey));
    Join reduced = new Join(JoinType.SEMI, input, copy.plan(), condition);
    return estimator.estimateRowCount(reduced) <= MAX_KEPT_SHARE * inputRowCount ? reduced : null;
  }
}
