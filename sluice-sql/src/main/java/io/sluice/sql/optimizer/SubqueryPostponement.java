package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.plan.ScanPredicate;
import io.sluice.plan.SortKey;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Sort;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Under ORDER BY and LIMIT, evaluates a subquery of the select list or of a left join only for the
 * rows whose rank is within the limit. The sort and the limit stay, because the subquery's result
 * can break ties.
 */
final class SubqueryPostponement {
  private static final Set<JoinType> KEEPING_TYPES =
      Set.of(JoinType.LEFT, JoinType.SINGLE, JoinType.MARK);
  private static final Set<String> RANK_FUNCTIONS = Set.of("rank", "row_number");

  /** More rows are ranked by sorting all of them. */
  static final int MAX_PAGE_ROW_COUNT = 1024;

  private SubqueryPostponement() {}

  /** Before decorrelation, postpones the subqueries that would compare all pairs of rows. */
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
   * After push-down, postpones the joins that keep all left rows, unless their right input is only
   * a scan. {@link SemiJoinReduction} then restricts that input to the remaining keys.
   */
  static LogicalPlan postponeJoins(
      LogicalPlan plan, ColumnAllocator allocator, CardinalityEstimator estimator) {
    LogicalPlan node =
        PlanRewriter.mapInputs(plan, input -> postponeJoins(input, allocator, estimator));
    if (!(node instanceof Limit(LogicalPlan sorted, var offset, Expression limit))
        || limit == null
        || !(sorted instanceof Sort sort)
        || sort.keys().isEmpty()) {
      return node;
    }
    List<ColumnReference> keys = sort.keys().stream().map(SortKey::column).toList();
    LogicalPlan source = null;
    for (LogicalPlan current = sort.input();
        (current instanceof Project
                || (current instanceof Join join && KEEPING_TYPES.contains(join.type())))
            && Plans.getOutputSet(current.getInputs().getFirst()).containsAll(keys);
        current = current.getInputs().getFirst()) {
      if (current instanceof Join join
          && !Plans.isFilteredScan(join.right())
          && !Equality.listEqualities(join).isEmpty()) {
        source = join.left();
      }
    }
    if (source == null || Plans.dependsOnIteration(source) || findRankBound(source) != null) {
      return node;
    }
    Filter firstRows = keepFirstRanks(source, sort.keys(), offset, limit, allocator);
    return estimator.evaluateSample(Objects.requireNonNull(findRankBound(firstRows)))
            <= MAX_PAGE_ROW_COUNT
        ? PlanRewriter.replaceNode(node, source, firstRows)
        : node;
  }

  /** Returns the last rank of a plan like those of {@link #keepFirstRanks}, or null. */
  static @Nullable Expression findRankBound(LogicalPlan plan) {
    return plan instanceof Filter(LogicalPlan.Window window, Expression predicate)
            && window.partitionKeys().isEmpty()
            && ColumnTest.matchConjunct(predicate) instanceof ColumnTest test
            && test.comparison() == ScanPredicate.Comparison.LESS_OR_EQUAL
            && window.calls().stream()
                .anyMatch(call ->
                    call.column().equals(test.column())
                        && RANK_FUNCTIONS.contains(call.value().name()))
        ? test.operands().getFirst()
        : null;
  }

  /**
   * Returns the rows of {@code source} that a limit can keep, however ties on {@code keys} break.
   */
  static Filter keepFirstRanks(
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
    return new Filter(
        LogicalPlan.Window.createRanking(source, List.of(), keys, "rank", rank),
        Expressions.createPredicate(FunctionNames.LESS_OR_EQUAL, rank, lastRank));
  }
}
