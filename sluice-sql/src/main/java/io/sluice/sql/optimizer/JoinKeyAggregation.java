package io.sluice.sql.optimizer;

import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.JoinType;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Join;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates facts before their join with a dimension if the query groups by the join key anyway,
 * as in "events per user, with the user's name". The lower aggregate then has no more groups than
 * the result, and the join and the dimension's keys see only those.
 */
final class JoinKeyAggregation {
  private static final double MIN_FACTS_PER_DIMENSION_ROW = 4;

  /** A join that keeps a smaller share of the facts is better done first. */
  private static final double MIN_MATCHED_SHARE = 0.5;

  private final Aggregate aggregate;
  private final Join join;
  private final Map<ColumnReference, Expression> definitions;
  private final boolean factsAreLeft;
  private final Set<ColumnReference> factColumns;

  private JoinKeyAggregation(
      Aggregate aggregate,
      Join join,
      Map<ColumnReference, Expression> definitions,
      boolean factsAreLeft) {
    this.aggregate = aggregate;
    this.join = join;
    this.definitions = definitions;
    this.factsAreLeft = factsAreLeft;
    this.factColumns = Plans.getOutputSet(factsAreLeft ? join.left() : join.right());
  }

  /**
   * Returns the rewritten {@code aggregate}, or null if the rewrite does not apply or does not pay.
   */
  static @Nullable LogicalPlan trySplit(
      Aggregate aggregate, ColumnAllocator allocator, CardinalityEstimator estimator) {
    Map<ColumnReference, Expression> definitions = new HashMap<>();
    if (!(Plans.collectDefinitions(aggregate.input(), definitions) instanceof Join join)
        || !Set.of(JoinType.INNER, JoinType.LEFT, JoinType.RIGHT).contains(join.type())) {
      return null;
    }
    // The plan also serves longer time ranges than the sampled one.
    double leftRowCount = estimator.estimateBaseRowCount(join.left());
    double rightRowCount = estimator.estimateBaseRowCount(join.right());
    LogicalPlan facts = leftRowCount > rightRowCount ? join.left() : join.right();
    if (Math.max(leftRowCount, rightRowCount)
            < MIN_FACTS_PER_DIMENSION_ROW * Math.min(leftRowCount, rightRowCount)
        || estimator.estimateRowCount(join)
            < MIN_MATCHED_SHARE * estimator.estimateRowCount(facts)) {
      return null;
    }
    JoinKeyAggregation rewrite =
        new JoinKeyAggregation(aggregate, join, definitions, leftRowCount > rightRowCount);
    List<ColumnReference> factKeys = rewrite.findFactKeys();
    return factKeys.isEmpty()
            || !aggregate.calls().stream().map(Assignment::value).allMatch(rewrite::canPushCall)
        ? null
        : rewrite.splitAggregate(factKeys, allocator);
  }

  /**
   * Returns the facts' join keys if they are all grouping keys and no other key reads the facts,
   * otherwise none.
   */
  private List<ColumnReference> findFactKeys() {
    List<ColumnReference> factKeys = new ArrayList<>();
    for (Equality equality : Equality.listEqualities(join)) {
      if (!(equality instanceof Equality(ColumnReference left, ColumnReference right, _))
          || !left.type().hasBitwiseEquality()
          || !(aggregate.keys().contains(left) || aggregate.keys().contains(right))) {
        return List.of();
      }
      factKeys.add(factsAreLeft ? left : right);
    }
    boolean hasOtherFactKey =
        aggregate.keys().stream()
            .anyMatch(
                key -> !factKeys.contains(key) && Plans.readsAny(resolveColumns(key), factColumns));
    return hasOtherFactKey || !Equality.listResidualConjuncts(join).isEmpty()
        ? List.of()
        : factKeys.stream().distinct().toList();
  }

  private boolean canPushCall(AggregateCall call) {
    boolean extendsFacts =
        factsAreLeft ? join.type().keepsUnmatchedRightRows() : join.type().keepsUnmatchedLeftRows();
    boolean ignoresExtendedRows =
        (call.arguments().size() == 1 && factColumns.contains(call.arguments().getFirst()))
            || (call.filter() != null
                && Predicates.rejectsNulls(resolveColumns(call.filter()), factColumns));
    return (!extendsFacts || ignoresExtendedRows)
        && Stream.concat(call.arguments().stream(), Stream.ofNullable(call.filter()))
            .map(this::resolveColumns)
            .allMatch(
                operand -> Plans.readsOnly(operand, factColumns) && Predicates.cannotFail(operand));
  }

  private LogicalPlan splitAggregate(List<ColumnReference> factKeys, ColumnAllocator allocator) {
    AggregateSplit split = new AggregateSplit(aggregate, allocator);
    LogicalPlan groups =
        split.addLowerAggregate(
            Plans.defineColumns(
                factsAreLeft ? join.left() : join.right(),
                AggregateSplit.listOperands(aggregate),
                definitions),
            factKeys);
    Join joined =
        new Join(
            join.type(),
            factsAreLeft ? groups : join.left(),
            factsAreLeft ? join.right() : groups,
            join.condition());
    return split.addUpperAggregate(
        Plans.defineColumns(joined, new LinkedHashSet<>(aggregate.keys()), definitions));
  }

  private Expression resolveColumns(Expression expression) {
    return Plans.substituteColumns(expression, definitions);
  }
}
