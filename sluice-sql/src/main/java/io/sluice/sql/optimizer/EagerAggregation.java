package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.collectColumns;
import static io.sluice.plan.Expressions.combineConjuncts;

import io.sluice.columnar.Layout;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.JoinType;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Join;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates facts by their join keys before joining a dimension whose strings are grouping keys,
 * such as a customer's name and address. The strings are then copied, hashed and compared once for
 * each group instead of once for each fact.
 */
final class EagerAggregation {

  /** Fewer combinations of keys are grouped by their dictionary codes, at little cost. */
  private static final double MIN_COMBINATION_COUNT = 1 << 15;

  /** The threshold for one string key. Each further one halves it. */
  private static final double MIN_FACTS_PER_DIMENSION_ROW = 3;

  /** A join that keeps a smaller share of the facts is better done first. */
  private static final double MIN_MATCHED_SHARE = 0.25;

  private static final double MIN_LARGE_DIMENSION_ROW_COUNT = 1 << 20;
  private static final double MIN_FACTS_PER_DISTINCT_VALUE = 4;

  private static final Set<String> SAFE_DECIMAL_OPERATORS = Set.of("+", "-", "*");

  private final Aggregate aggregate;
  private final CardinalityEstimator estimator;

  /** The columns that projections above the joins define, in terms of the joins' outputs. */
  private final Map<ColumnReference, Expression> definitions = new HashMap<>();

  private final List<LogicalPlan> relations = new ArrayList<>();
  private final List<Expression> conditions = new ArrayList<>();

  private EagerAggregation(Aggregate aggregate, CardinalityEstimator estimator) {
    this.aggregate = aggregate;
    this.estimator = estimator;
    Plans.flattenJoins(
        Plans.collectDefinitions(aggregate.input(), definitions),
        JoinGraph.MAX_RELATION_COUNT,
        relations,
        conditions);
  }

  static LogicalPlan aggregateEagerly(
      LogicalPlan plan, ColumnAllocator allocator, CardinalityEstimator estimator) {
    LogicalPlan rewritten =
        PlanRewriter.mapInputs(plan, input -> aggregateEagerly(input, allocator, estimator));
    if (!(rewritten instanceof Aggregate aggregate)
        || !AggregateSplit.canSplitAroundDistinctCounts(aggregate)
        || Plans.isVolatile(aggregate)) {
      return rewritten;
    }
    if (!AggregateSplit.canSplit(aggregate)) {
      return Objects.requireNonNullElse(
          new EagerAggregation(aggregate, estimator).splitAggregate(allocator), aggregate);
    }
    if (UnnestAggregation.trySplit(aggregate, allocator) instanceof LogicalPlan unnested) {
      return unnested;
    }
    LogicalPlan split =
        aggregate.keys().isEmpty()
            ? null
            : new EagerAggregation(aggregate, estimator).splitAggregate(allocator);
    return split != null
        ? split
        : Objects.requireNonNullElse(
            JoinKeyAggregation.trySplit(aggregate, allocator, estimator), aggregate);
  }

  /** Returns null if the rewrite does not apply or does not pay. */
  private @Nullable LogicalPlan splitAggregate(ColumnAllocator allocator) {
    relations.sort(Comparator.comparingDouble(relation -> -estimator.estimateRowCount(relation)));
    LogicalPlan dimension =
        relations.stream().skip(1).filter(this::hasCostlyKeys).findFirst().orElse(null);
    if (dimension == null) {
      return null;
    }
    List<LogicalPlan> facts = listConnectedRelations(dimension);
    Set<ColumnReference> factColumns = new HashSet<>();
    facts.forEach(relation -> factColumns.addAll(relation.getOutputs()));
    List<Expression> lowerConditions = new ArrayList<>();
    List<Expression> upperConditions = new ArrayList<>();
    conditions.forEach(
        each -> (Plans.readsOnly(each, factColumns) ? lowerConditions : upperConditions).add(each));
    // The join with the dimension may guard such a condition.
    if (lowerConditions.stream().anyMatch(PartialCalls::failsOnOrdinaryValues)) {
      return null;
    }
    Set<ColumnReference> lowerKeys = new LinkedHashSet<>();
    upperConditions.forEach(condition -> collectColumns(condition, lowerKeys));
    // A dimension that closes a cycle also filters the pairs of the relations that it connects.
    if (facts.stream().filter(fact -> !Collections.disjoint(fact.getOutputs(), lowerKeys)).count()
        != 1) {
      return null;
    }
    for (ColumnReference key : aggregate.keys()) {
      Expression value = resolveColumns(key);
      // Grouping by the columns of a computed key, such as a timestamp for its day, reduces little.
      if (value instanceof Call && Plans.readsAny(value, factColumns)) {
        return null;
      }
      collectColumns(value, lowerKeys);
    }
    lowerKeys.retainAll(factColumns);
    Set<ColumnReference> distinctOperands = AggregateSplit.listDistinctOperands(aggregate);
    if (!AggregateSplit.canSplit(aggregate) && !isWorthGroupingBy(distinctOperands, dimension)) {
      return null;
    }
    lowerKeys.addAll(distinctOperands);
    Set<ColumnReference> operands = AggregateSplit.listOperands(aggregate);
    double factCount = estimateJoinedRowCount(facts, lowerConditions);
    if (!lowerKeys.stream().allMatch(key -> key.type().hasBitwiseEquality())
        || !operands.stream()
            .map(this::resolveColumns)
            .allMatch(value -> Plans.readsOnly(value, factColumns) && isSafeToPush(value))
        || Math.scalb(factCount, listStringKeys(dimension).size() - 1)
            < MIN_FACTS_PER_DIMENSION_ROW * estimator.estimateRowCount(dimension)
        || estimateJoinedRowCount(relations, conditions) < MIN_MATCHED_SHARE * factCount) {
      return null;
    }
    AggregateSplit split = new AggregateSplit(aggregate, allocator);
    List<LogicalPlan> upperRelations = new ArrayList<>(relations);
    facts.forEach(upperRelations::remove);
    upperRelations.add(
        split.addLowerAggregate(
            Plans.defineColumns(joinRelations(facts, lowerConditions), operands, definitions),
            List.copyOf(lowerKeys)));
    return split.addUpperAggregate(
        Plans.defineColumns(
            joinRelations(upperRelations, upperConditions),
            new LinkedHashSet<>(aggregate.keys()),
            definitions));
  }

  /**
   * The operand of a DISTINCT call divides the lower groups. That still pays if its values repeat,
   * as a session's id does, and every fact would otherwise probe a table that may have to spill.
   */
  private boolean isWorthGroupingBy(Set<ColumnReference> distinctOperands, LogicalPlan dimension) {
    LogicalPlan facts = relations.getFirst();
    return Plans.getOutputSet(facts).containsAll(distinctOperands)
        && estimator.estimateRowCount(dimension) >= MIN_LARGE_DIMENSION_ROW_COUNT
        && estimator.estimateBaseRowCount(facts)
            >= MIN_FACTS_PER_DISTINCT_VALUE * estimator.multiplyDistinctCounts(distinctOperands);
  }

  private double estimateJoinedRowCount(List<LogicalPlan> inputs, List<Expression> conjuncts) {
    return new JoinGraph(inputs, conjuncts, estimator).estimateRowCount((1L << inputs.size()) - 1);
  }

  private boolean hasCostlyKeys(LogicalPlan relation) {
    return estimator.multiplyDistinctCounts(listStringKeys(relation)) >= MIN_COMBINATION_COUNT;
  }

  private List<Expression> listStringKeys(LogicalPlan relation) {
    Set<ColumnReference> columns = Plans.getOutputSet(relation);
    return aggregate.keys().stream()
        .map(this::resolveColumns)
        .filter(key -> key.type().getLayout() == Layout.BYTES)
        .filter(key -> Plans.readsAny(key, columns) && Plans.readsOnly(key, columns))
        .toList();
  }

  /**
   * Returns the largest relation and those that conditions connect to it without {@code excluded}.
   */
  private List<LogicalPlan> listConnectedRelations(LogicalPlan excluded) {
    List<LogicalPlan> connected = new ArrayList<>(List.of(relations.getFirst()));
    Set<ColumnReference> columns = Plans.getOutputSet(relations.getFirst());
    for (int knownCount = 0; knownCount < connected.size(); ) {
      knownCount = connected.size();
      for (LogicalPlan relation : relations) {
        Set<ColumnReference> added = Plans.getOutputSet(relation);
        Set<ColumnReference> both = new HashSet<>(Plans.concatenateLists(columns, added));
        if (relation != excluded
            && both.size() > columns.size()
            && conditions.stream()
                .anyMatch(each ->
                    Plans.readsAny(each, added)
                        && Plans.readsAny(each, columns)
                        && Plans.readsOnly(each, both))) {
          connected.add(relation);
          columns.addAll(added);
        }
      }
    }
    return connected;
  }

  /**
   * Returns whether {@code value} may be evaluated for rows that the join would drop, and be summed
   * in two steps. A sum of floating-point sums would be rounded twice.
   */
  private static boolean isSafeToPush(Expression value) {
    if (!(value instanceof Call call) || Expressions.isRowIndependent(value)) {
      return !value.type().isFloatingPoint();
    }
    return call.type().isDecimal()
        && (SAFE_DECIMAL_OPERATORS.contains(call.name())
            || (call.name().equals("/") && Expressions.isRowIndependent(call.getArgument(1))))
        && call.arguments().stream().allMatch(EagerAggregation::isSafeToPush);
  }

  private Expression resolveColumns(Expression expression) {
    return Plans.substituteColumns(expression, definitions);
  }

  /** Returns a join with all conditions at the top, which {@link JoinOrderer} then orders. */
  private static LogicalPlan joinRelations(List<LogicalPlan> inputs, List<Expression> conjuncts) {
    if (inputs.size() == 1) {
      return Plans.addFilter(inputs.getFirst(), conjuncts);
    }
    return new Join(
        JoinType.INNER,
        joinRelations(inputs.subList(0, inputs.size() - 1), List.of()),
        inputs.getLast(),
        combineConjuncts(conjuncts));
  }
}
