package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.collectColumns;
import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.createPredicate;
import static io.sluice.plan.Expressions.isCall;
import static io.sluice.plan.Expressions.isVolatile;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The relations and conjuncts of a tree of inner joins. A set of relations is a bit mask.
 *
 * <p>Equalities between columns are kept as classes of equal columns, so that two relations can be
 * joined on an equality that the query only implies.
 */
final class JoinGraph {
  static final int MAX_RELATION_COUNT = Long.SIZE - 1;

  private static final double GROUPED_BUILD_FACTOR = 0.1;

  private final CardinalityEstimator estimator;

  /** In descending order of base row count, so that facts precede their dimensions. */
  private final List<LogicalPlan> relations;

  private final Map<ColumnReference, Long> relationMasks = new HashMap<>();
  private final List<EqualColumns> classes = new ArrayList<>();
  private final List<Conjunct> conjuncts = new ArrayList<>();

  private record EqualColumns(Set<ColumnReference> columns, long mask, double distinctCount) {}

  private record Conjunct(Expression expression, long mask, double selectivity) {}

  JoinGraph(
      List<LogicalPlan> relations, List<Expression> conditions, CardinalityEstimator estimator) {
    this.estimator = estimator;
    this.relations = new ArrayList<>(relations);
    this.relations.sort(
        Comparator.comparingDouble(relation -> -estimator.estimatePlan(relation).baseRowCount()));
    for (int index = 0; index < relations.size(); index++) {
      for (ColumnReference column : this.relations.get(index).getOutputs()) {
        relationMasks.put(column, 1L << index);
      }
    }
    ExpressionSimplifier.removeRepetitions(conditions).forEach(this::addCondition);
  }

  int getRelationCount() {
    return relations.size();
  }

  /** Returns one relation, with the equalities that the classes imply between its own columns. */
  LogicalPlan createRelation(int index) {
    List<Expression> equalities = new ArrayList<>();
    for (EqualColumns equal : classes) {
      List<ColumnReference> columns = selectColumns(equal, 1L << index);
      for (int next = 1; next < columns.size(); next++) {
        equalities.add(createPredicate(FunctionNames.EQUAL, columns.getFirst(), columns.get(next)));
      }
    }
    return Plans.addFilter(relations.get(index), equalities);
  }

  /**
   * Returns the factor of the rows of {@code mask} in the choice of the build input. Footers
   * overestimate the groups of a table, which also index faster than its own repeated keys.
   */
  double weighBuildInput(long mask, long otherMask) {
    if (Long.bitCount(mask) > 1 || Long.bitCount(otherMask) > 1) {
      return 1;
    }
    LogicalPlan relation = relations.get(Long.numberOfTrailingZeros(mask));
    LogicalPlan other = relations.get(Long.numberOfTrailingZeros(otherMask));
    return Plans.collectDefinitions(relation, new HashMap<>()) instanceof LogicalPlan.Aggregate
            && Plans.isFilteredScan(other)
            && estimator.estimateBaseRowCount(other) >= estimator.estimateScannedRowCount(relation)
        ? GROUPED_BUILD_FACTOR
        : 1;
  }

  /** Returns whether some condition relates the two disjoint sets. */
  boolean areConnected(long left, long right) {
    for (EqualColumns equal : classes) {
      if (spansBoth(equal.mask(), left, right)) {
        return true;
      }
    }
    for (Conjunct conjunct : conjuncts) {
      if (appliesAtJoin(conjunct, left, right)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the condition for joining the two disjoint sets. */
  Expression createCondition(long left, long right) {
    List<Expression> condition = new ArrayList<>();
    for (EqualColumns equal : classes) {
      if (spansBoth(equal.mask(), left, right)) {
        condition.add(
            createPredicate(
                FunctionNames.EQUAL,
                selectColumns(equal, left).getFirst(),
                selectColumns(equal, right).getFirst()));
      }
    }
    conjuncts.stream()
        .filter(conjunct -> appliesAtJoin(conjunct, left, right))
        .forEach(conjunct -> condition.add(conjunct.expression()));
    return combineConjuncts(condition);
  }

  /** Estimates the join of the relations in {@code mask}; the result is the same for any order. */
  double estimateRowCount(long mask) {
    PlanningBudget.checkDeadline();
    double rowCount = 1;
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      int index = Long.numberOfTrailingZeros(rest);
      CardinalityEstimator.Estimate relation = estimator.estimatePlan(relations.get(index));
      rowCount *= relation.rowCount() / getKeyDivisor(index, mask & ~rest, relation.baseRowCount());
    }
    for (Conjunct conjunct : conjuncts) {
      rowCount *= (conjunct.mask() & ~mask) == 0 ? conjunct.selectivity() : 1;
    }
    return Math.max(1, rowCount);
  }

  /**
   * Returns the key combinations that relation {@code index} shares with the {@code earlier} ones.
   * Columns shared with the same relation form a composite key, which has at most as many values as
   * the relation has rows.
   */
  private double getKeyDivisor(int index, long earlier, double baseRowCount) {
    Map<Long, Double> divisorsByPartner = new TreeMap<>();
    for (EqualColumns equal : classes) {
      if (spansBoth(equal.mask(), 1L << index, earlier)) {
        divisorsByPartner.merge(
            Long.lowestOneBit(equal.mask() & earlier),
            equal.distinctCount(),
            (first, second) -> first * second);
      }
    }
    double divisor = 1;
    for (double partnerDivisor : divisorsByPartner.values()) {
      divisor *= Math.min(partnerDivisor, baseRowCount);
    }
    return divisor;
  }

  private void addCondition(Expression condition) {
    if (condition instanceof Call call
        && call.name().equals(FunctionNames.EQUAL)
        && call.getArgument(0) instanceof ColumnReference first
        && call.getArgument(1) instanceof ColumnReference second) {
      mergeClasses(first, second);
      return;
    }
    long mask = getMask(collectColumns(condition));
    if (Long.bitCount(mask) < 2 || isVolatile(condition)) {
      mask = (1L << relations.size()) - 1;
    }
    conjuncts.add(new Conjunct(condition, mask, estimateSelectivity(condition)));
  }

  private double estimateSelectivity(Expression condition) {
    boolean isEquality =
        isCall(condition, FunctionNames.EQUAL)
            || isCall(condition, FunctionNames.IS_NOT_DISTINCT_FROM);
    return isEquality
        ? 1 / getDistinctCount(((Call) condition).arguments())
        : estimator.estimateSelectivity(condition);
  }

  private void mergeClasses(ColumnReference first, ColumnReference second) {
    Set<ColumnReference> merged = new LinkedHashSet<>();
    for (EqualColumns equal : List.copyOf(classes)) {
      if (equal.columns().contains(first) || equal.columns().contains(second)) {
        merged.addAll(equal.columns());
        classes.remove(equal);
      }
    }
    merged.addAll(List.of(first, second));
    classes.add(new EqualColumns(merged, getMask(merged), getDistinctCount(merged)));
  }

  /** Returns the least upper bound on the distinct values of expressions that are all equal. */
  private double getDistinctCount(Collection<? extends Expression> expressions) {
    double distinctCount = Double.POSITIVE_INFINITY;
    for (Expression expression : expressions) {
      distinctCount = Math.min(distinctCount, estimator.getDomain(expression).distinctCount());
      long mask = getMask(collectColumns(expression));
      if (Long.bitCount(mask) == 1) {
        LogicalPlan relation = relations.get(Long.numberOfTrailingZeros(mask));
        distinctCount = Math.min(distinctCount, estimator.estimatePlan(relation).baseRowCount());
      }
    }
    return distinctCount;
  }

  private List<ColumnReference> selectColumns(EqualColumns equal, long mask) {
    return equal.columns().stream()
        .filter(column -> (getMask(Set.of(column)) & mask) != 0)
        .toList();
  }

  private long getMask(Set<ColumnReference> columns) {
    long mask = 0;
    for (ColumnReference column : columns) {
      mask |= Objects.requireNonNull(relationMasks.get(column));
    }
    return mask;
  }

  private static boolean appliesAtJoin(Conjunct conjunct, long left, long right) {
    return spansBoth(conjunct.mask(), left, right) && (conjunct.mask() & ~(left | right)) == 0;
  }

  private static boolean spansBoth(long mask, long left, long right) {
    return (mask & left) != 0 && (mask & right) != 0;
  }
}
