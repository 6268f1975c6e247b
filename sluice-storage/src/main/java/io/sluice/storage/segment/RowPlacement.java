package io.sluice.storage.segment;

import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;

/**
 * Rows to read from a source set: row {@code sourceRows[i]} goes to {@code destinations[i]}, for
 * {@code i} below {@code rowCount}. The source rows ascend, and the destinations are a permutation:
 * the identity if {@code isInOrder}.
 */
record RowPlacement(int[] sourceRows, int[] destinations, int rowCount, boolean isInOrder) {

  /** Source rows are ordered through a table if they fill at least one in this many entries. */
  private static final int MAX_TABLE_SPARSITY = 4;

  /** Runs of consecutive source rows are sorted instead of rows if they average this length. */
  private static final int MIN_SORTED_RUN_LENGTH = 32;

  private record Run(int sourceRow, int destination, int length) {}

  /** Places ascending {@code sourceRows} in their own order. */
  static RowPlacement placeInOrder(int[] sourceRows, int rowCount, MemoryBudget budget) {
    budget.reserve((long) Integer.BYTES * rowCount);
    int[] destinations = new int[rowCount];
    fillAscending(destinations, 0, 0, rowCount);
    return new RowPlacement(sourceRows, destinations, rowCount, true);
  }

  /** Places the rows of {@code segments} one segment after another. */
  static RowPlacement placeSegments(List<SourceRows> segments, MemoryBudget budget) {
    int rowCount = segments.stream().mapToInt(SourceRows::getRowCount).sum();
    if (segments.stream().mapToLong(SourceRows::countRuns).sum()
        <= rowCount / MIN_SORTED_RUN_LENGTH) {
      return placeRuns(segments, rowCount, budget);
    }
    budget.reserve((long) Integer.BYTES * rowCount);
    int[] sourceRows = new int[rowCount];
    int offset = 0;
    for (SourceRows segment : segments) {
      segment.expandInto(sourceRows, offset);
      offset += segment.getRowCount();
    }
    int[] destinations = placeInOrder(sourceRows, rowCount, budget).destinations;
    RowPlacement placement = new RowPlacement(sourceRows, destinations, rowCount, false);
    IntSummaryStatistics range = Arrays.stream(sourceRows).summaryStatistics();
    try (ScopedBudget sortBudget = new ScopedBudget(budget)) {
      if (range.getMax() - range.getMin() < (long) MAX_TABLE_SPARSITY * rowCount) {
        placement.orderThroughTable(
            range.getMin(), range.getMax() - range.getMin() + 1, sortBudget);
      } else {
        placement.orderBySorting(sortBudget);
      }
    }
    return placement;
  }

  private static RowPlacement placeRuns(
      List<SourceRows> segments, int rowCount, MemoryBudget budget) {
    budget.reserve(2L * Integer.BYTES * rowCount);
    List<Run> runs = new ArrayList<>();
    int[] nextDestination = {0};
    for (SourceRows segment : segments) {
      segment.visitRuns((firstRow, length) -> {
        runs.add(new Run(firstRow, nextDestination[0], length));
        nextDestination[0] += length;
      });
    }
    runs.sort(Comparator.comparingInt(Run::sourceRow));
    int[] sourceRows = new int[rowCount];
    int[] destinations = new int[rowCount];
    boolean isInOrder = true;
    int offset = 0;
    for (Run run : runs) {
      isInOrder &= run.destination() == offset;
      fillAscending(sourceRows, offset, run.sourceRow(), run.length());
      fillAscending(destinations, offset, run.destination(), run.length());
      offset += run.length();
    }
    return new RowPlacement(sourceRows, destinations, rowCount, isInOrder);
  }

  /** Writes {@code length} consecutive numbers from {@code first} to {@code target}. */
  static void fillAscending(int[] target, int offset, int first, int length) {
    for (int index = 0; index < length; index++) {
      target[offset + index] = first + index;
    }
  }

  /** Returns the row groups that hold the source rows. */
  BitSet findRowGroups(RowGroupIndex index) {
    BitSet rowGroups = new BitSet();
    for (int position = 0; position < rowCount; ) {
      int rowGroup = index.findRowGroup(sourceRows[position]);
      rowGroups.set(rowGroup);
      int found =
          Arrays.binarySearch(sourceRows, position, rowCount, index.getFirstRow(rowGroup + 1));
      position = found >= 0 ? found : -found - 1;
    }
    return rowGroups;
  }

  private void orderThroughTable(int firstRow, int tableSize, MemoryBudget budget) {
    budget.reserve((long) Integer.BYTES * tableSize);
    int[] table = new int[tableSize];
    for (int index = 0; index < rowCount; index++) {
      table[sourceRows[index] - firstRow] = index + 1;
    }
    for (int offset = 0, index = 0; offset < tableSize; offset++) {
      if (table[offset] != 0) {
        sourceRows[index] = firstRow + offset;
        destinations[index++] = table[offset] - 1;
      }
    }
  }

  private void orderBySorting(MemoryBudget budget) {
    budget.reserve((long) Long.BYTES * rowCount);
    long[] pairs = new long[rowCount];
    for (int index = 0; index < rowCount; index++) {
      pairs[index] = ((long) sourceRows[index] << Integer.SIZE) | index;
    }
    Arrays.sort(pairs);
    for (int index = 0; index < rowCount; index++) {
      sourceRows[index] = (int) (pairs[index] >>> Integer.SIZE);
      destinations[index] = (int) pairs[index];
    }
  }
}
