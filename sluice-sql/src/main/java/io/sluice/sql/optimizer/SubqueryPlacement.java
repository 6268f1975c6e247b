package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.collectColumns;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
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
import java.util.function.Predicate;

/**
 * The binder joins the subqueries of a condition above all its tables. This moves one to the single
 * relation that it concerns, below that relation's joins, in two cases. It is part of a join key.
 * Or its conjunct may guard a {@linkplain PartialCalls partial call} in a join condition, whose
 * keys and bounds are computed for all rows.
 */
final class SubqueryPlacement {
  /** The columns of a partial conjunct, and those of them that its partial calls read. */
  private record PartialConjunct(Set<ColumnReference> columns, Set<ColumnReference> operands) {}

  private final List<PartialConjunct> partialConjuncts = new ArrayList<>();

  private SubqueryPlacement() {}

  static LogicalPlan placeSubqueries(LogicalPlan plan) {
    SubqueryPlacement placement = new SubqueryPlacement();
    Plans.visitNodes(
        plan,
        node -> {
          if (node instanceof Filter || node instanceof Join || node instanceof DependentJoin) {
            PlanRewriter.visitExpressions(node, placement::addPartialConjuncts);
          }
        });
    return placement.rewritePlan(plan);
  }

  private void addPartialConjuncts(Expression predicate) {
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      Set<ColumnReference> operands = new HashSet<>();
      PartialCalls.collectOperands(conjunct, operands);
      if (!operands.isEmpty() && collectColumns(conjunct).size() > 1) {
        partialConjuncts.add(new PartialConjunct(collectColumns(conjunct), operands));
      }
    }
  }

  private LogicalPlan rewritePlan(LogicalPlan plan) {
    LogicalPlan rewritten = PlanRewriter.mapInputs(plan, this::rewritePlan);
    if (rewritten instanceof Join join && PartialCalls.failsOnOrdinaryValues(join.condition())) {
      // The subqueries in the condition of an outer join are already part of its inputs.
      return PlanRewriter.mapInputs(join, SubqueryPlacement::isolateSubqueries);
    }
    if (!(rewritten instanceof Filter(DependentJoin subqueries, Expression predicate))) {
      return rewritten;
    }
    LogicalPlan input = JoinPushdown.narrowJoins(subqueries, predicate);
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(predicate));
    for (Expression conjunct : List.copyOf(conjuncts)) {
      if (!partialConjuncts.isEmpty() && conjuncts.contains(conjunct) && isMovable(conjunct)) {
        input = placeOperand(input, conjunct, this::guardsJoin, conjuncts);
      }
      if (conjuncts.contains(conjunct)
          && conjunct instanceof Expression.Call equality
          && equality.name().equals(FunctionNames.EQUAL)) {
        for (int index = 0; index < 2; index++) {
          Expression partner = equality.getArgument(1 - index);
          if (!Plans.readsOnly(partner, Plans.getOutputSet(findTables(input)))) {
            continue;
          }
          LogicalPlan tables = findTables(input);
          input =
              placeOperand(
                  input,
                  equality.getArgument(index),
                  joined -> isNeededKey(joined, partner, tables, conjuncts),
                  conjuncts);
        }
      }
    }
    return Plans.addFilter(input, conjuncts);
  }

  /**
   * Joins the subqueries of {@code operand} with its relation, if {@code isUseful} accepts the
   * result. Those of {@code conjuncts} that read only that result move with them.
   */
  private static LogicalPlan placeOperand(
      LogicalPlan plan,
      Expression operand,
      Predicate<DependentJoin> isUseful,
      List<Expression> conjuncts) {
    List<DependentJoin> subqueries = new ArrayList<>();
    Set<ColumnReference> inputs = collectColumns(operand);
    LogicalPlan remainder = removeSubqueries(plan, inputs, subqueries);
    if (subqueries.isEmpty()
        || inputs.isEmpty()
        || !subqueries.stream().allMatch(SubqueryPlacement::isMovable)
        || !Plans.getOutputSet(remainder).containsAll(inputs)) {
      return plan;
    }
    LogicalPlan relation = Plans.findJoinInput(remainder, inputs, true);
    if (isJoinOfTables(relation)) {
      // Isolating it would fix the join order, perhaps with a cross product.
      return plan;
    }
    LogicalPlan joined = relation;
    for (DependentJoin subquery : subqueries.reversed()) {
      joined = subquery.withInputs(joined, subquery.right());
    }
    if (!isUseful.test((DependentJoin) joined)) {
      return plan;
    }
    Set<ColumnReference> columns = Plans.getOutputSet(joined);
    List<Expression> moved = new ArrayList<>();
    // The plan above the relation may have guards too, so a partial conjunct moves as a prefilter.
    List<Expression> kept = new ArrayList<>(List.of(Expressions.TRUE));
    PartialCalls.divideConjuncts(
        conjuncts,
        conjunct -> !Expressions.isVolatile(conjunct) && Plans.readsOnly(conjunct, columns),
        moved,
        kept);
    conjuncts.clear();
    conjuncts.addAll(kept.subList(1, kept.size()));
    moved.replaceAll(PartialCalls::sealPrefilter);
    return PlanRewriter.replaceNode(
        remainder, relation, isolateRelation(Plans.addFilter(joined, moved)));
  }

  /** Returns whether a join condition makes a partial call on the columns of {@code relation}. */
  private boolean guardsJoin(LogicalPlan relation) {
    Set<ColumnReference> columns = Plans.getOutputSet(relation);
    return partialConjuncts.stream()
        .anyMatch(partial ->
            !Collections.disjoint(partial.operands(), columns)
                && !columns.containsAll(partial.columns()));
  }

  /**
   * Returns whether {@code partner} belongs to another of {@code tables} than {@code subquery}. A
   * subquery stays above tables that have other keys, whose joins may remove its rows.
   */
  private static boolean isNeededKey(
      DependentJoin subquery, Expression partner, LogicalPlan tables, List<Expression> conjuncts) {
    return !Expressions.isRowIndependent(partner)
        && !Plans.readsAny(partner, Plans.getOutputSet(subquery))
        && !Equality.hasKeysOfBoth(
            tables,
            conjuncts,
            findTables(subquery),
            Plans.findJoinInput(tables, collectColumns(partner), false));
  }

  private static boolean isJoinOfTables(LogicalPlan plan) {
    return plan instanceof Join
        || ((plan instanceof Filter || plan instanceof DependentJoin)
            && isJoinOfTables(plan.getInputs().getFirst()));
  }

  /** Returns the plan below the subqueries at the top of {@code plan}. */
  private static LogicalPlan findTables(LogicalPlan plan) {
    return plan instanceof DependentJoin join && !join.isLateral() ? findTables(join.left()) : plan;
  }

  private static LogicalPlan isolateSubqueries(LogicalPlan plan) {
    return plan instanceof DependentJoin join
        ? isolateRelation(join.withInputs(isolateSubqueries(join.left()), join.right()))
        : plan;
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
    if (!columns.removeAll(Set.copyOf(join.getResults()))) {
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

  /** A correlated subquery would make its partial calls, or compare all pairs, for further rows. */
  private static boolean isMovable(DependentJoin subquery) {
    return isMovable(subquery.condition())
        && !OuterValues.comparesPairs(subquery)
        && (!Plans.isCorrelated(subquery.right())
            || Plans.listExpressions(subquery.right()).stream()
                .allMatch(SubqueryPlacement::isMovable));
  }
}
