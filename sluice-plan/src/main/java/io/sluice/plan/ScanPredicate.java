package io.sluice.plan;

import java.util.List;

/**
 * A condition on one column that storage uses to prune and that the scan enforces exactly.
 *
 * @param columnIndex the position in {@link PlanNode.Scan#columns}
 * @param operands row-independent expressions in the column's representation, although an integer
 *     may lie outside the column type's range. A NULL operand matches no row. The only operand of
 *     IN may also be an array of such values. The scan may then pass further rows, so its filter
 *     must repeat the condition
 */
public record ScanPredicate(int columnIndex, Comparison comparison, List<Expression> operands) {

  /** IN takes one or more operands, the NULL tests none, and the others one. */
  public enum Comparison {
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    IN,
    IS_NULL,
    IS_NOT_NULL;

    /** Returns whether this is {@code <}, {@code <=}, {@code >} or {@code >=}. */
    public boolean isInequality() {
      return this == LESS || this == LESS_OR_EQUAL || this == GREATER || this == GREATER_OR_EQUAL;
    }
  }
}
