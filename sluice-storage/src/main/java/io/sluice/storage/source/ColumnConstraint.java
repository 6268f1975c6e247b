package io.sluice.storage.source;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Column;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.plan.ScanPredicate.Comparison;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** A scan predicate with the values of one execution. Immutable and thread-safe. */
public final class ColumnConstraint {
  private final Column column;
  private final Comparison comparison;

  /** The distinct non-NULL operands in ascending order. */
  private final FlatVector operands;

  /** One bit for each length, modulo 64, that a string equal to an operand may have. */
  private final long operandLengthBits;

  public ColumnConstraint(Column column, Comparison comparison, List<Value> values) {
    this.column = column;
    this.comparison = comparison;
    this.operands = column.type().createVector();
    if (values.size() > 1) {
      Set<Value> sorted =
          new TreeSet<>((left, right) -> ValueOrder.compareValues(column.type(), left, right));
      sorted.addAll(values);
      values = List.copyOf(sorted);
    }
    for (Value value : values) {
      if (!value.isNull()) {
        operands.appendValue(value);
      }
    }
    long lengthBits = column.type().hasBitwiseEquality() ? 0 : -1;
    for (int row = 0;
        operands instanceof BytesVector strings && row < operands.getRowCount();
        row++) {
      lengthBits |= 1L << strings.getLength(row);
    }
    this.operandLengthBits = lengthBits;
  }

  public Column getColumn() {
    return column;
  }

  public Comparison getComparison() {
    return comparison;
  }

  /** Returns the distinct non-NULL operands in ascending order. */
  public FlatVector getOperands() {
    return operands;
  }

  /** Returns whether the constraint lists the values that it accepts. */
  public boolean isEnumeration() {
    return comparison == Comparison.EQUAL || comparison == Comparison.IN;
  }

  /** Returns an upper bound of the number of values that satisfy the constraint. */
  public int countAcceptedValues() {
    return isEnumeration() ? operands.getRowCount() : Integer.MAX_VALUE;
  }

  /** Returns whether the value in {@code row} of {@code values} satisfies the constraint. */
  public boolean matchesRow(FlatVector values, int row) {
    if (values.isNull(row) || comparison == Comparison.IS_NULL) {
      return values.isNull(row) && comparison == Comparison.IS_NULL;
    }
    if (values instanceof BytesVector strings
        && (isEnumeration() || comparison == Comparison.NOT_EQUAL)
        && ((operandLengthBits >>> strings.getLength(row)) & 1) == 0) {
      return comparison == Comparison.NOT_EQUAL && operands.getRowCount() > 0;
    }
    return mayMatchRange(values, values, row);
  }

  /** Returns false only if no row of {@code run} satisfies the constraint. */
  public boolean mayMatchRun(ColumnBounds bounds, int run) {
    return bounds.needsVerification(run) || mayMatchVerifiedRun(bounds, run);
  }

  /** The same, provided that the statistics of {@code run} are right. */
  boolean mayMatchVerifiedRun(ColumnBounds bounds, int run) {
    if (comparison == Comparison.IS_NULL) {
      return bounds.mayHaveNulls(run);
    }
    return !bounds.hasOnlyNulls(run) && mayMatchRange(bounds.getMins(), bounds.getMaxes(), run);
  }

  /** Tests the inclusive range in {@code row} of both vectors, in which NULL is unbounded. */
  private boolean mayMatchRange(FlatVector mins, FlatVector maxes, int row) {
    if (comparison == Comparison.IS_NOT_NULL || operands.getRowCount() == 0) {
      return comparison == Comparison.IS_NOT_NULL;
    }
    // A NULL maximum needs no special case, because NULL is ordered above every operand.
    return switch (comparison) {
      case LESS -> mins.isNull(row) || compareToOperand(mins, row, 0) < 0;
      case LESS_OR_EQUAL -> mins.isNull(row) || compareToOperand(mins, row, 0) <= 0;
      case GREATER -> compareToOperand(maxes, row, 0) > 0;
      case GREATER_OR_EQUAL -> compareToOperand(maxes, row, 0) >= 0;
      case NOT_EQUAL -> compareToOperand(mins, row, 0) != 0 || compareToOperand(maxes, row, 0) != 0;
      default -> {
        int operand = mins.isNull(row) ? 0 : findFirstOperandAtLeast(mins, row);
        yield operand < operands.getRowCount() && compareToOperand(maxes, row, operand) >= 0;
      }
    };
  }

  private int findFirstOperandAtLeast(FlatVector values, int row) {
    int low = 0;
    int high = operands.getRowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareToOperand(values, row, middle) > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int compareToOperand(FlatVector values, int row, int operand) {
    return ValueOrder.compareRows(column.type(), values, row, operands, operand);
  }
}
