package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.createPredicate;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.logical.LogicalPlan.Project;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an aggregate or a window below a join from computing groups that the join would drop. If
 * the join key comes from a small, selective plan, a copy of that plan filters the aggregate's
 * input.
 */
final class SemiJoinReduction {
  /** The most that the copy may keep of the aggregate's input, as a share. */
  private static final double MAX_KEPT_SHARE = 0.25;

  private final CardinalityEstimator estimator;
  private final ColumnAllocator allocator;

  /** A key of the aggregate's side, and the column of the other side that it must equal. */
  private record KeyPair(ColumnReference key, ColumnReference otherKey) {}

  SemiJoinReduction(CardinalityEstimator estimator, ColumnAllocator allocator) {
    this.estimator = estimator;
    this.allocator = allocator;
  }

  LogicalPlan reduceAggregates(LogicalPlan plan) {
    LogicalPlan rewritten = PlanRewriter.mapInputs(plan, this::reduceAggregates);
    if (!(rewritten instanceof Join join) || join.type().keepsUnmatchedRightRows()) {
      return rewritten;
    }
    List<KeyPair> pairs = new ArrayList<>();
    for (Equality equality : Equality.listEqualities(join)) {
      if (equality
              instanceof Equality(ColumnReference left, ColumnReference right, boolean nullsMatch)
          && !nullsMatch) {
        pairs.add(new KeyPair(right, left));
      }
    }
    // One key may come from a smaller plan than all keys, but only all may be selective.
    List<List<KeyPair>> candidates = new ArrayList<>(pairs.stream().map(List::of).toList());
    if (pairs.size() > 1) {
      candidates.add(pairs);
    }
    for (List<KeyPair> keys : candidates) {
      if (reduceInput(join.right(), join.left(), keys) instanceof LogicalPlan reduced) {
        return new Join(join.type(), join.left(), reduced, join.condition(), join.mark());
      }
    }
    return join;
  }

  /**
   * Returns {@code plan} with a filtered aggregate, or null if there is none or it does not pay.
   */
  private @Nullable LogicalPlan reduceInput(
      LogicalPlan plan, LogicalPlan other, List<KeyPair> keys) {
    LogicalPlan input =
        switch (plan) {
          case Project _, Filter _ -> reduceInput(plan.getInputs().getFirst(), other, keys);
          case Aggregate aggregate
              when keys.stream().map(KeyPair::key).allMatch(aggregate.keys()::contains) ->
              addSemiJoin(aggregate.input(), other, keys);
          case LogicalPlan.Window window
              when !window.assignsRowPositions()
                  && keys.stream().map(KeyPair::key).allMatch(window.partitionKeys()::contains) ->
              addSemiJoin(window.input(), other, keys);
          default -> null;
        };
    return input == null ? null : Plans.replaceInput((LogicalPlan.Unary) plan, input);
  }

  private @Nullable LogicalPlan addSemiJoin(
      LogicalPlan input, LogicalPlan other, List<KeyPair> keys) {
    LogicalPlan source =
        Plans.findSource(
            other,
            keys.stream().map(KeyPair::otherKey).toList(),
            node ->
                node instanceof Filter
                    || (node instanceof Join join && join.type() == JoinType.SEMI));
    double inputRowCount = estimator.estimateRowCount(input);
    if (Plans.isNondeterministic(source)
        || estimator.estimateScannedRowCount(source) > inputRowCount * 2) {
      return null;
    }
    PlanCopy copy = PlanCopy.createCopy(source, allocator);
    List<Expression> equalities =
        keys.stream()
            .<Expression>map(pair ->
                createPredicate(FunctionNames.EQUAL, pair.key(), copy.getColumn(pair.otherKey())))
            .toList();
    Join reduced =
        new Join(JoinType.SEMI, input, copy.plan(), Expressions.combineConjuncts(equalities));
    return estimator.estimateRowCount(reduced) <= MAX_KEPT_SHARE * inputRowCount ? reduced : null;
  }
}
