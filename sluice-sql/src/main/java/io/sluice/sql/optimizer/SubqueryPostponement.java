package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.SortKey;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Sort;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Under ORDER BY and LIMIT, evaluates a subquery of the select list only for the rows whose rank is
 * within the limit, if it would otherwise compare all pairs of rows. The sort and the limit stay,
 * because the subquery's result can break ties.
 */
final class SubqueryPostponement {
  private SubqueryPostponement() {}

  static LogicalPlan postponeSubqueries(LogicalPlan plan, ColumnAllocator allocator) {
    LogicalPlan node = PlanRewriter.mapInputs(plan, input -> postponeSubqueries(input, allocator));
    if (!(node instanceof Limit(Sort sort, var offset, Expression limit))
        || limit == null
        || sort.keys().isEmpty()) {
      return node;
    }
    List<ColumnReference> keys = sort.keys().stream().map(SortKey::column).toList();
    LogicalPlan source = null;
    LogicalPlan current = sort.input();
    while (current instanceof Project
        || (current instanceof DependentJoin join && !join.isLateral())) {
      LogicalPlan input = current.getInputs().getFirst();
      if (!Plans.getOutputSet(input).containsAll(keys)) {
        break;
      }
      if (current instanceof DependentJoin join && OuterValues.comparesPairs(join)) {
        source = input;
      }
      current = input;
    }
    if (source == null || Plans.isCorrelated(source) || Plans.dependsOnIteration(source)) {
      return node;
    }
    return PlanRewriter.replaceNode(
        node, source, keepFirstRanks(source, sort.keys(), offset, limit, allocator));
  }

  /**
   * Returns the rows of {@code source} that a limit can keep, however ties on {@code keys} break.
   */
  static LogicalPlan keepFirstRanks(
      LogicalPlan source,
      List<SortKey> keys,
      @Nullable Expression offset,
      Expression limit,
      ColumnAllocator allocator) {
    ColumnReference rank = allocator.allocateColumn(DataType.BIGINT);
    Expression lastRank =
        Expressions.createCall(
            "+",
            DataType.BIGINT,
            DomainPushdown.checkRowCount("offset", offset),
            DomainPushdown.checkRowCount("limit", limit));
    return new LogicalPlan.Filter(
        LogicalPlan.Window.createRanking(source, List.of(), keys, "rank", rank),
        Expressions.createPredicate(FunctionNames.LESS_OR_EQUAL, rank, lastRank));
  }
}
