package io.sluice.sql.optimizer;

import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.SortKey;
import io.sluice.sql.logical.LogicalPlan;
import java.util.List;

/**
 * The order that the rows of a plan have without an ORDER BY of their consumer, as sort keys.
 *
 * @param plan the original plan, with the ordinal columns that {@code keys} need
 * @param isUnique whether no two rows tie
 * @param isGuaranteed whether PostgreSQL returns the rows in this order whatever its plan. Any
 *     other order is not worth a sort of its own, and serves only consumers that sort anyway
 */
record InputOrder(LogicalPlan plan, List<SortKey> keys, boolean isUnique, boolean isGuaranteed) {
  static InputOrder createUnordered(LogicalPlan plan) {
    boolean hasOneRow = Plans.hasExactlyOneRow(plan);
    return new InputOrder(plan, List.of(), hasOneRow, hasOneRow);
  }

  static InputOrder createNumbered(LogicalPlan plan, ColumnReference ordinal) {
    return new InputOrder(plan, List.of(SortKey.createAscending(ordinal)), true, true);
  }

  InputOrder withPlan(LogicalPlan other) {
    return new InputOrder(other, keys, isUnique, isGuaranteed);
  }

  /**
   * Returns the order of {@code product}, which has the rows of {@code inner} for each of these.
   */
  InputOrder nestOrder(InputOrder inner, LogicalPlan product) {
    return new InputOrder(
        product,
        Plans.concatenateLists(keys, inner.keys),
        isUnique && inner.isUnique,
        isGuaranteed && inner.isGuaranteed);
  }
}
