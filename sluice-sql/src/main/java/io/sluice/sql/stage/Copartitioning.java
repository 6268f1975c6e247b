package io.sluice.sql.stage;

import io.sluice.plan.Expression.ColumnReference;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.optimizer.CardinalityEstimator;
import io.sluice.sql.optimizer.Equality;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets two aggregates that are joined partition their groups by a join key, which is one of their
 * grouping keys. The join then needs neither an exchange nor a shared table. One aggregate does the
 * same for a large right input, which is then divided among the workers and not copied to each.
 */
final class Copartitioning {
  /** With fewer values of the key, the join is cheap anyway, and the partitions may be uneven. */
  private static final double MIN_RIGHT_VALUE_COUNT = 1 << 13;

  private static final double MIN_LARGE_ROW_COUNT = 1 << 20;

  /** All groups whose key is NULL go to one partition. */
  private static final double MAX_NULL_FRACTION = 0.02;

  private final CardinalityEstimator estimator;
  private final IdentityHashMap<Aggregate, ColumnReference> partitionKeys = new IdentityHashMap<>();

  Copartitioning(CardinalityEstimator estimator) {
    this.estimator = estimator;
  }

  /** Chooses the key for the inputs of {@code join}, before they are planned. */
  void alignInputs(Join join, List<Equality> equalities) {
    Aggregate left = findAggregate(join.left());
    Aggregate right = findAggregate(join.right());
    if (left == null
        || (right == null && estimator.estimateRowCount(join.right()) < MIN_LARGE_ROW_COUNT)) {
      return;
    }
    for (Equality equality : equalities) {
      if (equality instanceof Equality(ColumnReference leftKey, ColumnReference rightKey, _)
          && left.keys().contains(leftKey)
          && hasFewNulls(left, leftKey)
          && estimator.estimateGroupCount(right == null ? join.right() : right, List.of(rightKey))
              >= MIN_RIGHT_VALUE_COUNT
          && (right == null || (right.keys().contains(rightKey) && hasFewNulls(right, rightKey)))) {
        partitionKeys.put(left, leftKey);
        if (right != null) {
          partitionKeys.put(right, rightKey);
        }
        return;
      }
    }
  }

  /** Returns those of {@code keys} by which {@code aggregate} should partition its groups. */
  List<ColumnReference> selectPartitionKeys(Aggregate aggregate, List<ColumnReference> keys) {
    ColumnReference key = partitionKeys.get(aggregate);
    return key != null && keys.contains(key) ? List.of(key) : keys;
  }

  private boolean hasFewNulls(Aggregate aggregate, ColumnReference key) {
    return estimator.estimateNullFraction(aggregate, key) <= MAX_NULL_FRACTION;
  }

  /** Returns the aggregate below the projections and filters of {@code plan}, if there is one. */
  static @Nullable Aggregate findAggregate(LogicalPlan plan) {
    return switch (plan) {
      case Aggregate aggregate -> aggregate;
      case LogicalPlan.Project project -> findAggregate(project.input());
      case LogicalPlan.Filter filter -> findAggregate(filter.input());
      default -> null;
    };
  }
}
