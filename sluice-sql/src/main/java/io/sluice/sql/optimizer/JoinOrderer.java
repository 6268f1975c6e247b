package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.collectColumns;
import static io.sluice.plan.Expressions.isVolatile;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.JoinType;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.logical.LogicalPlan.Project;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Orders inner joins, places semi joins among them, and chooses the build input of every join. */
final class JoinOrderer {
  /** Building the preserved side costs a flag per row and rules out a broadcast. */
  private static final double SWAP_RATIO = 2;

  /** A semi join that keeps at most this share of a relation runs before the relation's joins. */
  private static final double SELECTIVE_SHARE = 0.5;

  /** Tolerates the error in the estimate of a join on a foreign key. */
  private static final double MAX_PRESERVED_GROWTH = 1.25;

  private final CardinalityEstimator estimator;

  JoinOrderer(CardinalityEstimator estimator) {
    this.estimator = estimator;
  }

  /** Moves semi and anti joins below inner joins where they then see or leave fewer rows. */
  LogicalPlan placeSemiJoins(LogicalPlan plan) {
    LogicalPlan rewritten = PlanRewriter.mapInputs(plan, this::placeSemiJoins);
    if (rewritten instanceof Join join
        && (join.type() == JoinType.SEMI || join.type() == JoinType.ANTI)
        && !isVolatile(join.condition())
        && !PartialCalls.failsOnOrdinaryValues(join.condition())) {
      Set<ColumnReference> columns = collectColumns(join.condition());
      columns.removeAll(Plans.getOutputSet(join.right()));
      LogicalPlan relation = findRelation(join.left(), columns);
      Join lowered = new Join(join.type(), relation, join.right(), join.condition());
      double relationRowCount = estimator.estimateRowCount(relation);
      if (relationRowCount <= estimator.estimateRowCount(join.left())
          || estimator.estimateRowCount(lowered) <= SELECTIVE_SHARE * relationRowCount) {
        return PlanRewriter.replaceNode(join.left(), relation, lowered);
      }
    }
    return rewritten;
  }

  /**
   * Moves left joins above the inner joins that read only their preserved input and add no rows.
   */
  LogicalPlan postponeLeftJoins(LogicalPlan plan) {
    return liftLeftJoins(PlanRewriter.mapInputs(plan, this::postponeLeftJoins));
  }

  LogicalPlan orderJoins(LogicalPlan plan) {
    if (!(plan instanceof Join join)) {
      return PlanRewriter.mapInputs(plan, this::orderJoins);
    }
    if (join.type() != JoinType.INNER) {
      return chooseBuildInput((Join) PlanRewriter.mapInputs(join, this::orderJoins));
    }
    List<LogicalPlan> relations = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    Plans.flattenJoins(join, JoinGraph.MAX_RELATION_COUNT, relations, conditions);
    relations.replaceAll(this::orderJoins);
    return new JoinEnumerator(new JoinGraph(relations, conditions, estimator)).createCheapestPlan();
  }

  private LogicalPlan liftLeftJoins(LogicalPlan plan) {
    if (!(plan instanceof Join inner
            && inner.type() == JoinType.INNER
            && inner.left() instanceof Join outer
            && outer.type() == JoinType.LEFT)
        || Plans.readsAny(inner.condition(), Plans.getOutputSet(outer.right()))
        || isVolatile(inner.condition())
        || isVolatile(outer.condition())) {
      return plan;
    }
    Join lowered = new Join(JoinType.INNER, outer.left(), inner.right(), inner.condition());
    return estimator.estimateRowCount(lowered)
            > MAX_PRESERVED_GROWTH * estimator.estimateRowCount(outer.left())
        ? plan
        : new Join(JoinType.LEFT, liftLeftJoins(lowered), outer.right(), outer.condition());
  }

  private Join chooseBuildInput(Join join) {
    double leftRowCount = estimator.estimateRowCount(join.left());
    double rightRowCount = estimator.estimateRowCount(join.right());
    boolean leftIsMuchSmaller =
        SWAP_RATIO * leftRowCount < rightRowCount && !Equality.listEqualities(join).isEmpty();
    JoinType swapped =
        switch (join.type()) {
          case LEFT -> leftIsMuchSmaller ? JoinType.RIGHT : null;
          case SEMI -> leftIsMuchSmaller ? JoinType.RIGHT_SEMI : null;
          case ANTI -> leftIsMuchSmaller ? JoinType.RIGHT_ANTI : null;
          case RIGHT -> SWAP_RATIO * rightRowCount < leftRowCount ? null : JoinType.LEFT;
          case FULL -> leftRowCount < rightRowCount ? JoinType.FULL : null;
          default -> null;
        };
    return swapped == null
        ? join
        : new Join(swapped, /* left= */ join.right(), /* right= */ join.left(), join.condition());
  }

  /** Returns the deepest input of the joins at the top of {@code plan} that has {@code columns}. */
  private static LogicalPlan findRelation(LogicalPlan plan, Set<ColumnReference> columns) {
    return Plans.findSource(
        plan,
        columns,
        node ->
            !(node instanceof Project
                || (node instanceof Join join && join.type() == JoinType.INNER)));
  }
}
