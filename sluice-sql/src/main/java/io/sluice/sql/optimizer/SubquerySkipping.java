package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.BoundQuery;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Replaces subqueries that can fail with calls of {@link FunctionNames#SKIPPED_SUBQUERY}. A
 * subquery is a join, which runs even if no row reads its value, whereas that call fails only for a
 * row that does. The call is volatile, so a plan that completes has a result that holds for any
 * values of the skipped subqueries.
 *
 * <p>A LEFT JOIN LATERAL instead computes a select list that can fail only where it is read.
 *
 * <p>Subqueries are numbered by their position in the bound plan, whichever of them are skipped.
 */
public final class SubquerySkipping {
  private final LogicalPlan root;
  private final ColumnAllocator allocator;
  private final IntPredicate isSkipped;
  private final Map<ColumnReference, Expression> replacements = new HashMap<>();

  /** All references to a WITH query skip the same subqueries, so that they stay alike. */
  private final Map<Integer, Integer> firstIndexesByQueryId = new HashMap<>();

  private int nextIndex;

  private SubquerySkipping(BoundQuery query, IntPredicate isSkipped) {
    this.root = query.root();
    this.allocator = query.allocator();
    this.isSkipped = isSkipped;
  }

  /** Returns how many subqueries of {@code query} can be skipped. */
  public static int countSubqueries(BoundQuery query) {
    if (Plans.countNodes(query.root(), DependentJoin.class) == 0) {
      return 0;
    }
    SubquerySkipping pass = new SubquerySkipping(query, _ -> false);
    pass.rewritePlan(query.root());
    return pass.nextIndex;
  }

  /** Skips all of them, except those at {@code requiredIndexes}. */
  public static BoundQuery skipSubqueries(BoundQuery query, Set<Integer> requiredIndexes) {
    SubquerySkipping pass = new SubquerySkipping(query, index -> !requiredIndexes.contains(index));
    return query.withRoot(pass.inlineReplacements(pass.rewritePlan(query.root())));
  }

  private LogicalPlan rewritePlan(LogicalPlan plan) {
    if (plan instanceof LogicalPlan.WithReference reference
        && firstIndexesByQueryId.putIfAbsent(reference.queryId(), nextIndex)
            instanceof Integer firstIndex) {
      int followingIndex = nextIndex;
      nextIndex = firstIndex;
      LogicalPlan rewritten = PlanRewriter.mapInputs(plan, this::rewritePlan);
      nextIndex = followingIndex;
      return rewritten;
    }
    LogicalPlan node = PlanRewriter.mapInputs(plan, this::rewritePlan);
    if (!(plan instanceof DependentJoin join) || !(canSkip(join) || hasEagerSelectList(join))) {
      return node;
    }
    int index = nextIndex++;
    if (!isSkipped.test(index)) {
      return node;
    } else if (join.isLateral()) {
      return postponeSelectList((DependentJoin) node);
    }
    List<Assignment<Expression>> calls =
        join.getResults().stream()
            .map(column ->
                new Assignment<Expression>(
                    column,
                    Expressions.createCall(
                        FunctionNames.SKIPPED_SUBQUERY,
                        column.type(),
                        Expressions.createBigint(index))))
            .toList();
    calls.forEach(call -> replacements.put(call.column(), call.value()));
    return Plans.addProject(((DependentJoin) node).left(), calls);
  }

  /**
   * An enclosing subquery that lost its last outer column would no longer repeat its volatile calls
   * for each outer row.
   */
  private boolean canSkip(DependentJoin join) {
    return !join.isLateral()
        && (canFail(join) || containsFailingNode(join.right()))
        && !(Plans.isCorrelated(join) && Plans.isVolatile(root));
  }

  /** The condition may make a key of the select list, which is then computed before WHERE. */
  private static boolean hasEagerSelectList(DependentJoin join) {
    if (join.kind() != LogicalPlan.SubqueryKind.LEFT_LATERAL
        || join.condition().equals(Expressions.TRUE)) {
      return false;
    }
    Map<ColumnReference, Expression> definitions = new HashMap<>();
    Plans.collectDefinitions(join.right(), definitions);
    return definitions.values().stream().anyMatch(PartialCalls::failsOnOrdinaryValues)
        && !Plans.isVolatile(join.right());
  }

  /** Computes the select list in the condition, and again for the rows that have a match. */
  private LogicalPlan postponeSelectList(DependentJoin join) {
    Map<ColumnReference, Expression> definitions = new LinkedHashMap<>();
    LogicalPlan source = Plans.collectDefinitions(join.right(), definitions);
    ColumnReference hasMatch = allocator.allocateColumn(DataType.BOOLEAN);
    List<Assignment<Expression>> items = new ArrayList<>();
    definitions.forEach((column, value) ->
        items.add(
            new Assignment<>(
                column,
                Expressions.createCall(
                    FunctionNames.CASE,
                    column.type(),
                    hasMatch,
                    value,
                    Expressions.createNull(column.type())))));
    return Plans.addProject(
        new DependentJoin(
            join.kind(),
            join.left(),
            Plans.addColumn(source, hasMatch, Expressions.TRUE),
            Plans.substituteColumns(join.condition(), definitions),
            null),
        items);
  }

  private static boolean containsFailingNode(LogicalPlan plan) {
    return canFail(plan)
        || plan.getInputs().stream().anyMatch(SubquerySkipping::containsFailingNode);
  }

  private static boolean canFail(LogicalPlan node) {
    return node instanceof LogicalPlan.TableFunction
        || (node instanceof DependentJoin join
            && join.kind() == LogicalPlan.SubqueryKind.SCALAR
            && !Plans.hasExactlyOneRow(join.right()))
        || PartialCalls.hasPartialCall(node)
        || Plans.listOwnExpressions(node).stream().anyMatch(Predicates::needsGuard);
  }

  /** Moves the calls into the branches that read their columns. */
  private LogicalPlan inlineReplacements(LogicalPlan plan) {
    LogicalPlan node = PlanRewriter.mapInputs(plan, this::inlineReplacements);
    return switch (node) {
      case LogicalPlan.Project _, LogicalPlan.Filter _, LogicalPlan.Join _, DependentJoin _ ->
          PlanRewriter.mapExpressions(node, each -> Plans.substituteColumns(each, replacements));
      default -> node;
    };
  }
}
