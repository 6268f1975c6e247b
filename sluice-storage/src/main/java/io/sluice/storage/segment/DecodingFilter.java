package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Int64Range;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows that satisfy a constraint after decoding them. Numbers that fit in 64 bits are
 * compared as <em>keys</em>, whose signed order is that of the values.
 */
final class DecodingFilter implements RowFilter {
  private final EncodedColumn column;
  private final ColumnConstraint constraint;
  private final DataType type;
  private long @Nullable [] operandKeys;
  private boolean hasStarted;
  private long searchedRowCount;

  /** A bit for the hash of each operand of a list, so that few other keys need a search. */
  private long[] operandHashBits = {};

  DecodingFilter(EncodedColumn column, ColumnConstraint constraint) {
    this.column = column;
    this.constraint = constraint;
    this.type = constraint.getColumn().type();
  }

  /** Keeps the rows whose integer lies in {@code range}, skipping blocks by their bounds. */
  static RowFilter createRangeFilter(EncodedColumn column, Int64Range range) {
    return selection -> {
      long min = column.getLowerBound(selection.getFirstRow(), selection.getLastRow());
      long max = column.getUpperBound(selection.getFirstRow(), selection.getLastRow());
      if (max < range.low() || min > range.high()) {
        selection.clear();
      } else if (min < range.low() || max > range.high() || column.mayHaveNulls()) {
        ColumnBuffer buffer = selection.getFilterWorkspace().getBuffer(Layout.INT64);
        Int64Vector values = (Int64Vector) column.readRows(selection, buffer);
        long[] words = values.getValues();
        int[] matches = selection.getScratch();
        for (int row = 0; row < values.getRowCount(); row++) {
          matches[row] = range.containsValue(words[row]) && !values.isNull(row) ? 1 : 0;
        }
        selection.retainCodeRange(matches, 1, 1);
      }
    };
  }

  /** Returns whether {@code constraint} accepts only the bits of its single operand. */
  static boolean testsEquality(ColumnConstraint constraint) {
    return constraint.isEnumeration() && comparesBits(constraint);
  }

  /** Returns whether {@code constraint} tests if a value has, or lacks, the bits of one operand. */
  static boolean comparesBits(ColumnConstraint constraint) {
    return (constraint.isEnumeration() || constraint.getComparison() == Comparison.NOT_EQUAL)
        && constraint.getOperands().getRowCount() == 1
        && constraint.getColumn().type().hasBitwiseEquality();
  }

  @Override
  public void narrowSelection(RowSelection selection) {
    FilterWorkspace workspace = selection.getFilterWorkspace();
    if (!hasStarted) {
      operandKeys = copyOperandKeys(workspace);
      hasStarted = true;
    }
    if (excludesBounds(selection.getFirstRow(), selection.getLastRow())) {
      selection.clear();
      return;
    }
    FlatVector values =
        (FlatVector) column.readRows(selection, workspace.getBuffer(type.getLayout()));
    int rowCount = values.getRowCount();
    int[] matches = selection.getScratch();
    int nullOutcome = constraint.getComparison() == Comparison.IS_NULL ? 1 : 0;
    if (nullOutcome == 1 || constraint.getComparison() == Comparison.IS_NOT_NULL) {
      Arrays.fill(
          matches, 0, rowCount, constraint.getComparison() == Comparison.IS_NOT_NULL ? 1 : 0);
    } else if (operandKeys != null && findKeys(values, workspace::getKeys) instanceof long[] keys) {
      compareKeys(keys, operandKeys, rowCount, matches);
    } else if (comparesBits(constraint)) {
      FlatVector operands = constraint.getOperands();
      boolean expectsEqual = constraint.isEnumeration();
      for (int row = 0; row < rowCount; row++) {
        matches[row] = ValueInterner.areEqual(values, row, operands, 0) == expectsEqual ? 1 : 0;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        matches[row] = constraint.matchesRow(values, row) ? 1 : 0;
      }
    }
    if (values.mayHaveNulls()) {
      boolean[] nulls = values.getNulls();
      for (int row = 0; row < rowCount; row++) {
        matches[row] ^= (matches[row] ^ nullOutcome) & (nulls[row] ? 1 : 0);
      }
    }
    selection.retainCodeRange(matches, 1, 1);
  }

  /**
   * Returns whether the constraint lists integers, none of which is within the bounds of the rows.
   */
  private boolean excludesBounds(int firstRow, int lastRow) {
    if (operandKeys == null
        || !constraint.isEnumeration()
        || type.getLayout() != Layout.INT64
        || type.isFloatingPoint()) {
      return false;
    }
    int index = Arrays.binarySearch(operandKeys, column.getLowerBound(firstRow, lastRow));
    return index < 0
        && index == Arrays.binarySearch(operandKeys, column.getUpperBound(firstRow, lastRow));
  }

  private long @Nullable [] copyOperandKeys(FilterWorkspace workspace) {
    FlatVector operands = constraint.getOperands();
    if (operands.getRowCount() == 0 || type.getLayout() == Layout.BYTES) {
      return null;
    }
    // The keys and their hash bits.
    workspace.reserveState(2L * Long.BYTES * operands.getRowCount());
    return findKeys(operands, long[]::new) instanceof long[] keys
        ? Arrays.copyOf(keys, operands.getRowCount())
        : null;
  }

  private long @Nullable [] findKeys(FlatVector values, IntFunction<long[]> allocator) {
    if (values instanceof Int128Vector wide) {
      return type.kind() == TypeKind.DECIMAL && wide.fitsInLowWords() ? wide.getLowWords() : null;
    }
    long[] words = values instanceof Int64Vector longs ? longs.getValues() : null;
    if (words == null || !type.isFloatingPoint()) {
      return words;
    }
    long[] keys = allocator.apply(words.length);
    for (int row = 0, rowCount = values.getRowCount(); row < rowCount; row++) {
      keys[row] = ValueOrder.getDoubleSortKey(words[row]);
    }
    return keys;
  }

  private void searchKeys(long[] keys, long[] operands, int rowCount, int[] matches) {
    // Each segment has a filter of its own, so a few rows do not repay hashing a long list.
    searchedRowCount += rowCount;
    if (operandHashBits.length == 0 && searchedRowCount >= operands.length) {
      operandHashBits = new long[Integer.highestOneBit(operands.length)];
      for (long operand : operands) {
        int hash = hashKey(operand);
        operandHashBits[(hash >>> 6) & (operandHashBits.length - 1)] |= 1L << hash;
      }
    }
    long[] bits = operandHashBits;
    for (int row = 0; row < rowCount; row++) {
      int hash = hashKey(keys[row]);
      boolean isAbsent =
          bits.length > 0 && ((bits[(hash >>> 6) & (bits.length - 1)] >>> hash) & 1) == 0;
      matches[row] = isAbsent ? 0 : ~Arrays.binarySearch(operands, keys[row]) >>> 31;
    }
  }

  private static int hashKey(long key) {
    return (int) ((Long.hashCode(key) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
  }

  private void compareKeys(long[] keys, long[] operands, int rowCount, int[] matches) {
    if (operands.length > 1) {
      searchKeys(keys, operands, rowCount, matches);
      return;
    }
    // Each comparison is the test for an inclusive range, or its negation.
    Comparison comparison = constraint.getComparison();
    long low =
        comparison == Comparison.LESS_OR_EQUAL || comparison == Comparison.GREATER
            ? Long.MIN_VALUE
            : operands[0];
    long high =
        comparison == Comparison.GREATER_OR_EQUAL || comparison == Comparison.LESS
            ? Long.MAX_VALUE
            : operands[0];
    int insideOutcome =
        comparison == Comparison.GREATER
                || comparison == Comparison.LESS
                || comparison == Comparison.NOT_EQUAL
            ? 0
            : 1;
    for (int row = 0; row < rowCount; row++) {
      long excess = keys[row] ^ Math.max(low, Math.min(high, keys[row]));
      matches[row] = (int) ((excess | -excess) >>> 63) ^ insideOutcome;
    }
  }
}
