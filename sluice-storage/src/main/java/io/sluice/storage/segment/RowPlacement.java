package io.sluice.storage.segment;

import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rows to read from a file group: row {@code sourceRows[i]} goes to {@code destinations[i]}, for
 * {@code i} below {@code rowCount}. The source rows ascend, and the destinations are a permutation:
 * the identity if {@code isInOrder}.
 */
record RowPlacement(int[] sourceRows, int[] destinations, int rowCount, boolean isInOrder) {

  /** Runs of consecutive source rows are sorted instead of rows if they average this length. */
  private static final int MIN_SORTED_RUN_LENGTH = 32;

  /** They are also sorted if the group has this many rows for each of them. */
  private static final int MIN_SORTED_RUN_DISTANCE = 4096;

  /** The destinations of all small placements in order. */
  private static final int[] IDENTITY = IntStream.range(0, 1 << 15).toArray();

  private static final int SAMPLE_SIZE = 16;

  private record Run(int sourceRow, int destination, int length) {}

  /** Places ascending {@code sourceRows} in their own order. */
  static RowPlacement placeInOrder(int[] sourceRows, int rowCount, MemoryBudget budget) {
    if (rowCount <= IDENTITY.length) {
      return new RowPlacement(sourceRows, IDENTITY, rowCount, true);
    }
    int[] destinations = budget.allocateInts(rowCount);
    fillAscending(destinations, 0, 0, rowCount);
    return new RowPlacement(sourceRows, destinations, rowCount, true);
  }

  /** Places the rows of {@code segments} one segment after another. */
  static RowPlacement placeSegments(
      List<SourceRows> segments, int sourceRowCount, MemoryBudget budget) {
    int rowCount = segments.stream().mapToInt(SourceRows::getRowCount).sum();
    if (segments.stream().mapToLong(SourceRows::countRuns).sum()
        <= Math.max(rowCount / MIN_SORTED_RUN_LENGTH, sourceRowCount / MIN_SORTED_RUN_DISTANCE)) {
      return placeRuns(segments, rowCount, budget);
    }
    int[] sourceRows = budget.allocateInts(rowCount);
    int offset = 0;
    for (SourceRows segment : segments) {
      segment.expandInto(sourceRows, offset);
      offset += segment.getRowCount();
    }
    RowPlacement placement =
        new RowPlacement(sourceRows, budget.allocateInts(rowCount), rowCount, false);
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      placement.orderByRank(sourceRowCount - 1, scratch);
    }
    return placement;
  }

  private static RowPlacement placeRuns(
      List<SourceRows> segments, int rowCount, MemoryBudget budget) {
    List<Run> runs = new ArrayList<>();
    int[] nextDestination = {0};
    for (SourceRows segment : segments) {
      segment.visitRuns((firstRow, length) -> {
        runs.add(new Run(firstRow, nextDestination[0], length));
        nextDestination[0] += length;
      });
    }
    runs.sort(Comparator.comparingInt(Run::sourceRow));
    int[] sourceRows = budget.allocateInts(rowCount);
    int[] destinations = budget.allocateInts(rowCount);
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

  /** Returns whether most of a sample of neighboring source rows go to distant destinations. */
  boolean isScattered() {
    int stride = (rowCount - 1) / SAMPLE_SIZE;
    return !isInOrder
        && stride > 0
        && IntStream.range(0, SAMPLE_SIZE)
                .map(index -> index * stride)
                .filter(position -> destinations[position + 1] != destinations[position] + 1)
                .count()
            > SAMPLE_SIZE / 2;
  }

  /** Returns the row groups that hold the source rows. */
  BitSet findRowGroups(RowGroupIndex index) {
    BitSet rowGroups = new BitSet();
    for (int position = 0; position < rowCount; ) {
      int rowGroup = index.findRowGroup(sourceRows[position]);
      rowGroups.set(rowGroup);
      position = findPosition(index.getFirstRow(rowGroup + 1));
    }
    return rowGroups;
  }

  /**
   * Returns, for each destination, the position of its source row among the rows of all {@code
   * inputs}. Unlike in other methods, the source rows may have any order.
   */
  int[] locateRows(List<SourceRows> inputs, MemoryBudget budget) {
    int[] positions = new int[rowCount];
    if (rowCount == 0) {
      return positions;
    }
    Interval range = findRange();
    int wordCount = range.getLength() / Long.SIZE + 1;
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      long[] bitmap = scratch.allocateLongs(wordCount);
      Arrays.fill(bitmap, 0);
      setBits(range.start(), bitmap);
      int[] firstRanks = countFirstRanks(bitmap, wordCount, scratch);
      int[] positionsByRank = scratch.allocateInts(rowCount);
      int[] inputRows =
          scratch.allocateInts(inputs.stream().mapToInt(SourceRows::getRowCount).sum());
      int inputRowCount = 0;
      for (SourceRows input : inputs) {
        input.expandInto(inputRows, inputRowCount);
        inputRowCount += input.getRowCount();
      }
      int foundCount =
          scatterPositions(
              inputRows, inputRowCount, range.start(), bitmap, firstRanks, positionsByRank);
      if (foundCount != rowCount) {
        throw new IllegalStateException(
            "slices have row_count=%d of expected=%d".formatted(foundCount, rowCount));
      }
      gatherPositions(range.start(), bitmap, firstRanks, positionsByRank, positions);
    }
    return positions;
  }

  /** Returns the number of source rows below {@code row}. */
  int findPosition(int row) {
    int found = Arrays.binarySearch(sourceRows, 0, rowCount, row);
    return found >= 0 ? found : -found - 1;
  }

  /**
   * Orders distinct source rows without comparing them: a row's position is its rank in a bitmap of
   * all of them, which fits in the CPU's cache.
   */
  private void orderByRank(int maxRow, MemoryBudget budget) {
    int wordCount = maxRow / Long.SIZE + 1;
    long[] bitmap = budget.allocateLongs(wordCount);
    Arrays.fill(bitmap, 0);
    setBits(0, bitmap);
    scatterPositions(
        sourceRows, rowCount, 0, bitmap, countFirstRanks(bitmap, wordCount, budget), destinations);
    listBits(bitmap);
  }

  private void setBits(int firstRow, long[] bitmap) {
    for (int index = 0; index < rowCount; index++) {
      int row = sourceRows[index] - firstRow;
      bitmap[row >>> 6] |= 1L << row;
    }
  }

  private static int[] countFirstRanks(long[] bitmap, int wordCount, MemoryBudget budget) {
    int[] firstRanks = budget.allocateInts(wordCount);
    for (int word = 0, rank = 0; word < wordCount; rank += Long.bitCount(bitmap[word++])) {
      firstRanks[word] = rank;
    }
    return firstRanks;
  }

  private static int computeRank(int row, long[] bitmap, int[] firstRanks) {
    return firstRanks[row >>> 6] + Long.bitCount(bitmap[row >>> 6] & ((1L << row) - 1));
  }

  /**
   * Stores the position of each of {@code rows} that is in the bitmap at its rank, and counts them.
   */
  private static int scatterPositions(
      int[] rows, int count, int firstRow, long[] bitmap, int[] firstRanks, int[] positionsByRank) {
    int foundCount = 0;
    for (int position = 0; position < count; position++) {
      int row = rows[position] - firstRow;
      if (row >= 0 && row >>> 6 < bitmap.length && (bitmap[row >>> 6] & (1L << row)) != 0) {
        positionsByRank[computeRank(row, bitmap, firstRanks)] = position;
        foundCount++;
      }
    }
    return foundCount;
  }

  private void gatherPositions(
      int firstRow, long[] bitmap, int[] firstRanks, int[] positionsByRank, int[] positions) {
    for (int index = 0; index < rowCount; index++) {
      positions[destinations[index]] =
          positionsByRank[computeRank(sourceRows[index] - firstRow, bitmap, firstRanks)];
    }
  }

  private Interval findRange() {
    int minRow = Integer.MAX_VALUE;
    int maxRow = 0;
    for (int index = 0; index < rowCount; index++) {
      minRow = Math.min(minRow, sourceRows[index]);
      maxRow = Math.max(maxRow, sourceRows[index]);
    }
    return new Interval(minRow, maxRow + 1);
  }

  private void listBits(long[] bitmap) {
    int position = 0;
    for (int word = 0; word < bitmap.length; word++) {
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        sourceRows[position++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
  }
}
