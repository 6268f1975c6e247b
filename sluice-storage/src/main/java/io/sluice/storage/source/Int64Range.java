package io.sluice.storage.source;

import io.sluice.columnar.Int64Vector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An inclusive range of signed 64-bit values, which is empty if {@code low > high}. */
public record Int64Range(long low, long high) {
  public static final Int64Range ALL = new Int64Range(Long.MIN_VALUE, Long.MAX_VALUE);
  public static final Int64Range EMPTY = new Int64Range(0, -1);

  /** Returns the values that {@code constraint} accepts, or null unless they are such a range. */
  public static @Nullable Int64Range fromConstraint(ColumnConstraint constraint) {
    if (!(constraint.getOperands() instanceof Int64Vector operands)
        || constraint.getColumn().type().isFloatingPoint()
        || operands.getRowCount() != 1) {
      return null;
    }
    long operand = operands.getLong(0);
    return switch (constraint.getComparison()) {
      case EQUAL, IN -> new Int64Range(operand, operand);
      case LESS -> operand == Long.MIN_VALUE ? EMPTY : new Int64Range(Long.MIN_VALUE, operand - 1);
      case LESS_OR_EQUAL -> new Int64Range(Long.MIN_VALUE, operand);
      case GREATER ->
          operand == Long.MAX_VALUE ? EMPTY : new Int64Range(operand + 1, Long.MAX_VALUE);
      case GREATER_OR_EQUAL -> new Int64Range(operand, Long.MAX_VALUE);
      case NOT_EQUAL, IS_NULL, IS_NOT_NULL -> null;
    };
  }

  /** Returns the union of the non-empty {@code ranges} in ascending order. No two are adjacent. */
  public static List<Int64Range> uniteRanges(List<Int64Range> ranges) {
    List<Int64Range> united = new ArrayList<>();
    for (Int64Range range :
        ranges.stream().sorted(Comparator.comparingLong(Int64Range::low)).toList()) {
      if (united.isEmpty() || range.low() - 1 > united.getLast().high()) {
        united.add(range);
      } else {
        Int64Range last = united.removeLast();
        united.add(new Int64Range(last.low(), Math.max(last.high(), range.high())));
      }
    }
    return united;
  }

  public boolean containsValue(long value) {
    // One unsigned comparison compiles to a conditional move.
    return low <= high && Long.compareUnsigned(value - low, high - low) <= 0;
  }

  public Int64Range intersectRange(Int64Range other) {
    return new Int64Range(Math.max(low, other.low), Math.min(high, other.high));
  }

  /** Returns the share of {@code run} that this range covers, if its values are uniform. */
  public double estimateFraction(ColumnBounds bounds, int run) {
    if (!bounds.isKnown(run)) {
      return 1;
    }
    long min = ((Int64Vector) bounds.getMins()).getLong(run);
    long max = ((Int64Vector) bounds.getMaxes()).getLong(run);
    double coveredCount = (double) Math.min(high, max) - (double) Math.max(low, min) + 1;
    return coveredCount <= 0 ? 0 : Math.min(1, coveredCount / ((double) max - (double) min + 1));
  }
}
