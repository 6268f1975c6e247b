package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.collectColumns;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.logical.LogicalPlan.Project;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies a conjunct with a subquery to the one relation that it tests, before that relation's
 * joins, if one of their conditions makes a {@linkplain PartialCalls partial call} on its columns.
 * A join computes its keys and bounds for all rows, so their guards must have run before it.
 */
final class GuardPlacement {
  /** The columns of a partial conjunct, and those of them that its partial calls read. */
  private record PartialConjunct(Set<ColumnReference> columns, Set<ColumnReference> operands) {}

  private final List<PartialConjunct> partialConjuncts = new ArrayList<>();

  private GuardPlacement() {}

  static LogicalPlan placeGuards(LogicalPlan plan) {
    GuardPlacement placement = new GuardPlacement();
    Plans.visitNodes(
        plan,
        node -> {
          if (node instanceof Filter || node instanceof Join || node instanceof DependentJoin) {
            PlanRewriter.visitExpressions(node, placement::addPartialConjuncts);
          }
        });
    return placement.partialConjuncts.isEmpty() ? plan : placement.rewritePlan(plan);
  }

  private void addPartialConjuncts(Expression predicate) {
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      Set<ColumnReference> operands = new HashSet<>();
      collectOperands(conjunct, operands);
      if (!operands.isEmpty() && collectColumns(conjunct).size() > 1) {
        partialConjuncts.add(new PartialConjunct(collectColumns(conjunct), operands));
      }
    }
  }

  private static void collectOperands(Expression expression, Set<ColumnReference> operands) {
    if (expression instanceof Expression.Call call) {
      if (PartialCalls.isPartial(call)) {
        collectColumns(call, operands);
      } else {
        call.arguments().forEach(argument -> collectOperands(argument, operands));
      }
    }
  }

  private LogicalPlan rewritePlan(LogicalPlan plan) {
    LogicalPlan rewritten = PlanRewriter.mapInputs(plan, this::rewritePlan);
    if (rewritten instanceof Join join && PartialCalls.failsOnOrdinaryValues(join.condition())) {
      // The subqueries in the condition of an outer join are already part of its inputs.
      return PlanRewriter.mapInputs(
          join, input -> input instanceof DependentJoin ? isolateRelation(input) : input);
    }
    if (!(rewritten instanceof Filter(DependentJoin subqueries, Expression predicate))) {
      return rewritten;
    }
    LogicalPlan input = JoinPushdown.narrowJoins(subqueries, predicate);
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(predicate));
    for (Expression conjunct : List.copyOf(conjuncts)) {
      if (conjuncts.contains(conjunct)
          && tryPlaceGuard(input, conjunct, conjuncts) instanceof LogicalPlan placed) {
        input = placed;
      }
    }
    return Plans.addFilter(input, conjuncts);
  }

  /**
   * Returns {@code plan} with {@code guard} and the plain conjuncts of its relation applied to that
   * relation, and removes them from {@code conjuncts}. Returns null if the guard stays.
   */
  private @Nullable LogicalPlan tryPlaceGuard(
      LogicalPlan plan, Expression guard, List<Expression> conjuncts) {
    List<DependentJoin> subqueries = new ArrayList<>();
    Set<ColumnReference> inputs = collectColumns(guard);
    LogicalPlan remainder = removeSubqueries(plan, inputs, subqueries);
    if (subqueries.isEmpty()
        || inputs.isEmpty()
        || !isMovable(guard)
        || !subqueries.stream().allMatch(GuardPlacement::isMovable)
        || !Plans.getOutputSet(remainder).containsAll(inputs)) {
      return null;
    }
    LogicalPlan relation = Plans.findJoinInput(remainder, inputs);
    LogicalPlan joined = relation;
    for (DependentJoin subquery : subqueries.reversed()) {
      joined = subquery.withInputs(joined, subquery.right());
    }
    Set<ColumnReference> columns = Plans.getOutputSet(joined);
    if (partialConjuncts.stream()
        .noneMatch(partial ->
            !Collections.disjoint(partial.operands(), columns)
                && !columns.containsAll(partial.columns()))) {
      return null;
    }
    List<Expression> moved =
        conjuncts.stream()
            .filter(conjunct -> isMovable(conjunct) && Plans.readsOnly(conjunct, columns))
            .toList();
    conjuncts.removeAll(moved);
    return PlanRewriter.replaceNode(
        remainder, relation, isolateRelation(Plans.addFilter(joined, moved)));
  }

  /** The join order treats a projection as one relation, even an empty one. */
  private static LogicalPlan isolateRelation(LogicalPlan relation) {
    return new Project(relation, List.of());
  }

  /**
   * Moves the subqueries at the top of {@code plan} that define {@code columns} to {@code
   * subqueries}, and replaces their results in {@code columns} with the columns that they read.
   */
  private static LogicalPlan removeSubqueries(
      LogicalPlan plan, Set<ColumnReference> columns, List<DependentJoin> subqueries) {
    if (!(plan instanceof DependentJoin join) || join.isLateral()) {
      return plan;
    }
    Set<ColumnReference> results =
        join.mark() == null ? Plans.getOutputSet(join.right()) : Set.of(join.mark());
    if (!columns.removeAll(results)) {
      return join.withInputs(removeSubqueries(join.left(), columns, subqueries), join.right());
    }
    subqueries.add(join);
    columns.addAll(Plans.collectReadColumns(join.right()));
    collectColumns(join.condition(), columns);
    columns.removeAll(Plans.collectDefinedColumns(join.right()));
    return removeSubqueries(join.left(), columns, subqueries);
  }

  private static boolean isMovable(Expression conjunct) {
    return !Expressions.isVolatile(conjunct) && !PartialCalls.failsOnOrdinaryValues(conjunct);
  }

  /** A correlated subquery would make its partial calls for further rows. */
  private static boolean isMovable(DependentJoin subquery) {
    return isMovable(subquery.condition())
        && (!Plans.isCorrelated(subquery.right())
            || Plans.listExpressions(subquery.right()).stream()
                .allMatch(GuardPlacement::isMovable));
  }
}
