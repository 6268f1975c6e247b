package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import io.sluice.function.kernel.Bounds;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the chains of a small table of periods, such as prices with their validity, once for
 * many left rows. The condition only compares one left column with right columns, so between two
 * adjacent values of those it is constant for each right row. A batch of sorted times usually lies
 * in such a gap.
 */
final class PeriodMatcher {
  private static final int MAX_TABLE_ROW_COUNT = 512;

  private final JoinFactory join;
  private final KeyIndex index;
  private final PairFilter filter;
  private final int tableRowCount;
  private final RightColumns limitColumns;

  /**
   * Within the gap: by the first row of a chain plus one, the chain's only match or {@link
   * WordIndex#NO_ROW}.
   */
  private final int[] matchesByChain;

  /** The exclusive ends of the gap, which is at first empty. */
  private long gapStart;

  private long gapEnd;
  private boolean hasSingleMatches;

  private PeriodMatcher(JoinFactory join, JoinTable table, KeyIndex index, PairFilter filter) {
    this.join = join;
    this.index = index;
    this.filter = filter;
    this.tableRowCount = table.getRowCount();
    this.limitColumns =
        new RightColumns(
            table.getColumns(
                join.periodBounds.stream()
                    .mapToInt(bound -> bound.right().columnIndexes()[0] - join.leftTypes.size())
                    .toArray()));
    this.matchesByChain = new int[tableRowCount + 1];
  }

  /**
   * Returns the conjuncts of {@code condition} if all compare one left column with right columns;
   * else none.
   */
  static List<RangeBound> findPeriodBounds(Expression condition, int leftColumnCount) {
    List<RangeBound> bounds = RangeBound.findBounds(condition, leftColumnCount);
    return bounds.size() == Expressions.splitConjuncts(condition).size()
            && bounds.stream()
                .allMatch(bound ->
                    !bound.type().isFloatingPoint()
                        && RangeBound.isColumn(bound.left())
                        && RangeBound.isColumn(bound.right())
                        && Arrays.equals(
                            bound.left().columnIndexes(), bounds.getFirst().left().columnIndexes()))
        ? bounds
        : List.of();
  }

  static @Nullable PeriodMatcher tryCreate(
      JoinFactory join, JoinTable table, JoinIndex index, PairFilter filter) {
    return !join.periodBounds.isEmpty()
            && join.outputsPairs()
            && !join.type.tracksRightMatches()
            && table.getRowCount() <= MAX_TABLE_ROW_COUNT
            && index instanceof KeyIndex keys
            && !keys.isUnique()
            && !keys.hasKeyCollisions()
        ? new PeriodMatcher(join, table, keys, filter)
        : null;
  }

  /**
   * Replaces each of {@code firstRows} with the only match in its chain, or returns false and
   * changes none.
   */
  boolean tryFindMatches(Batch left, int[] firstRows) {
    if (!(left.getColumn(join.periodBounds.getFirst().left().columnIndexes()[0])
            instanceof Int64Vector times)
        || times.mayHaveNulls()
        || left.getRowCount() < tableRowCount) {
      return false;
    }
    Bounds bounds = Bounds.findBounds(times);
    if (bounds.lower() <= gapStart || bounds.upper() >= gapEnd) {
      if (!findGap(bounds.lower(), bounds.upper())) {
        return false;
      }
      hasSingleMatches = matchChains(left);
    }
    if (hasSingleMatches) {
      RowKernels.lookUpInts(
          matchesByChain,
          matchesByChain.length,
          firstRows,
          WordIndex.NO_ROW,
          0,
          left.getRowCount(),
          firstRows);
    }
    return hasSingleMatches;
  }

  /** Moves to the gap that contains both bounds, if there is one. */
  private boolean findGap(long lowerBound, long upperBound) {
    Batch limits = limitColumns.gatherRows(VectorRows.getIdentity(), tableRowCount);
    long start = Long.MIN_VALUE;
    long end = Long.MAX_VALUE;
    for (int column = 0; column < limits.getColumnCount(); column++) {
      // The arbitrary word of a NULL can only narrow the gap.
      long[] words = ((Int64Vector) VectorRows.getValues(limits.getColumn(column))).getValues();
      int[] indexes = VectorRows.getIndexes(limits.getColumn(column));
      for (int row = 0; row < tableRowCount; row++) {
        long limit = words[indexes[row]];
        if (limit < lowerBound) {
          start = Math.max(start, limit);
        } else if (limit > upperBound) {
          end = Math.min(end, limit);
        } else {
          return false;
        }
      }
    }
    gapStart = start;
    gapEnd = end;
    return true;
  }

  /** Tests all right rows against the first left row. Returns false if a chain has two matches. */
  private boolean matchChains(Batch left) {
    int[] rightRows = Arrays.copyOf(VectorRows.getIdentity(), tableRowCount);
    int matchCount = filter.retainMatches(left, new int[tableRowCount], rightRows, tableRowCount);
    if (filter.hasDeferredPairs()) {
      filter.discardDeferredPairs();
      return false;
    }
    BitSet matchingRows = new BitSet();
    Arrays.stream(rightRows, 0, matchCount).forEach(matchingRows::set);
    Arrays.fill(matchesByChain, WordIndex.NO_ROW);
    for (int firstRow = 0; firstRow < tableRowCount; firstRow++) {
      for (int row = firstRow; row != WordIndex.NO_ROW; row = index.getNextRow(row)) {
        if (matchingRows.get(row)) {
          if (matchesByChain[firstRow + 1] != WordIndex.NO_ROW) {
            return false;
          }
          matchesByChain[firstRow + 1] = row;
        }
      }
    }
    return true;
  }
}
