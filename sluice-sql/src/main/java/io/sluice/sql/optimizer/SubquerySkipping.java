package io.sluice.sql.optimizer;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.BoundQuery;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Replaces subqueries that can fail with calls of {@link FunctionNames#SKIPPED_SUBQUERY}. A
 * subquery is a join, which runs even if no row reads its value, whereas that call fails only for a
 * row that does.
 *
 * <p>Invariant: like its subquery, each call is a deterministic function of the outer values, which
 * are its arguments. So it prevents no join key and no shared evaluation, and a plan that completes
 * has a result that holds for every such function.
 */
public final class SubquerySkipping {
  /** The same in all references to a WITH query, which therefore skip the same subqueries. */
  private record SubqueryId(int withQueryId, int ordinal) {}

  /** {@code calls} can replace those outputs of {@code plan} that are results of subqueries. */
  private record Rewrite(LogicalPlan plan, Map<ColumnReference, Expression> calls) {}

  private final boolean hasVolatileCall;
  private final IntPredicate isSkipped;
  private final Map<SubqueryId, Integer> indexes = new HashMap<>();
  private SubqueryId nextId = new SubqueryId(-1, 0);

  private SubquerySkipping(BoundQuery query, IntPredicate isSkipped) {
    this.hasVolatileCall = Plans.isVolatile(query.root());
    this.isSkipped = isSkipped;
  }

  /** Returns how many subqueries of {@code query} can be skipped. */
  public static int countSubqueries(BoundQuery query) {
    if (Plans.countNodes(query.root(), DependentJoin.class) == 0) {
      return 0;
    }
    SubquerySkipping pass = new SubquerySkipping(query, _ -> false);
    pass.rewritePlan(query.root());
    return pass.indexes.size();
  }

  /** Skips all of them, except those at {@code requiredIndexes}. */
  public static BoundQuery skipSubqueries(BoundQuery query, Set<Integer> requiredIndexes) {
    SubquerySkipping pass = new SubquerySkipping(query, index -> !requiredIndexes.contains(index));
    return query.withRoot(pass.rewritePlan(query.root()).plan());
  }

  private Rewrite rewritePlan(LogicalPlan plan) {
    if (plan instanceof LogicalPlan.WithReference reference) {
      SubqueryId followingId = nextId;
      nextId = new SubqueryId(reference.queryId(), 0);
      LogicalPlan input = rewritePlan(reference.input()).plan();
      nextId = followingId;
      return new Rewrite(Plans.replaceInput(reference, input), Map.of());
    }
    // A call moves into the branches that read its column, but not across NULL extension.
    List<LogicalPlan> preservedInputs =
        switch (plan) {
          case LogicalPlan.Project _, LogicalPlan.Filter _ -> plan.getInputs();
          case LogicalPlan.Join join -> Plans.getSidesWithoutNullExtension(join);
          case DependentJoin join -> List.of(join.left());
          default -> List.of();
        };
    Map<ColumnReference, Expression> inputCalls = new HashMap<>();
    Map<ColumnReference, Expression> outputCalls = new HashMap<>();
    LogicalPlan node =
        PlanRewriter.mapInputs(
            plan,
            input -> {
              Rewrite rewrite = rewritePlan(input);
              inputCalls.putAll(rewrite.calls());
              if (preservedInputs.stream().anyMatch(preserved -> preserved == input)) {
                outputCalls.putAll(rewrite.calls());
              }
              return rewrite.plan();
            });
    if (plan instanceof DependentJoin join && canSkip(join)) {
      int index = indexes.computeIfAbsent(nextId, _ -> indexes.size());
      nextId = new SubqueryId(nextId.withQueryId(), nextId.ordinal() + 1);
      if (isSkipped.test(index)) {
        List<Assignment<Expression>> calls = createCalls(join, index);
        calls.forEach(call -> outputCalls.put(call.column(), call.value()));
        return new Rewrite(Plans.addProject(((DependentJoin) node).left(), calls), outputCalls);
      }
    }
    if (!preservedInputs.isEmpty() || plan instanceof LogicalPlan.Join) {
      node = PlanRewriter.mapExpressions(node, each -> Plans.substituteColumns(each, inputCalls));
    }
    return new Rewrite(node, outputCalls);
  }

  private static List<Assignment<Expression>> createCalls(DependentJoin join, int index) {
    Set<ColumnReference> outerColumns = Plans.collectReadColumns(join.right());
    if (join.kind() == LogicalPlan.SubqueryKind.ANY) {
      Expressions.collectColumns(join.condition(), outerColumns);
    }
    outerColumns.removeAll(Plans.collectDefinedColumns(join.right()));
    List<Assignment<Expression>> calls = new ArrayList<>();
    for (ColumnReference column : join.getResults()) {
      List<Expression> arguments =
          Plans.concatenateLists(
              List.of(Expressions.createBigint(index), Expressions.createBigint(calls.size())),
              outerColumns);
      calls.add(
          new Assignment<>(
              column,
              new Expression.Call(FunctionNames.SKIPPED_SUBQUERY, arguments, column.type())));
    }
    return calls;
  }

  /**
   * A volatile subquery runs once unless it is correlated; then it is no function of its values. An
   * enclosing one that lost its last outer column would stop repeating its volatile calls.
   */
  private boolean canSkip(DependentJoin join) {
    return !join.isLateral()
        && (canFail(join) || containsFailingNode(join.right()))
        && !Expressions.isVolatile(join.condition())
        && !(hasVolatileCall && Plans.isCorrelated(join))
        && !(Plans.isVolatile(join.right()) && Plans.isCorrelated(join.right()));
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
}
