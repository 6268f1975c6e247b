package io.sluice.execution.sort;

import static io.sluice.columnar.RowKernels.getLessMask;

import java.util.Arrays;
import java.util.function.IntBinaryOperator;

/**
 * Merges sorted segments of rows in pairs. Unlike in a tree of losers, no store address depends on
 * a comparison (journal/sort.md).
 */
final class SegmentMerger {
  /** An entry is a row's prefix, its suffix and its id. */
  private static final int ENTRY_LENGTH = 3;

  private final IntBinaryOperator rowComparator;
  private final int[] segmentEnds;
  private long[] entries = {};
  private long[] mergedEntries = {};
  private int segmentCount;
  private int length;

  /** {@code rowComparator} orders the ids of two rows with equal prefixes and suffixes. */
  SegmentMerger(int maxSegmentCount, IntBinaryOperator rowComparator) {
    this.rowComparator = rowComparator;
    this.segmentEnds = new int[maxSegmentCount];
  }

  /** Adds the rows {@code [startRow, endRow)}, each with the id {@code idOffset + row}. */
  void addSegment(long[] prefixes, long[] suffixes, int startRow, int endRow, int idOffset) {
    int end = length + ENTRY_LENGTH * (endRow - startRow);
    if (entries.length < end) {
      entries = Arrays.copyOf(entries, end + end / 4);
    }
    long[] target = entries;
    for (int row = startRow, index = length; row < endRow; row++, index += ENTRY_LENGTH) {
      target[index] = prefixes[row];
      target[index + 1] = suffixes[row];
      target[index + 2] = (long) idOffset + row;
    }
    length = end;
    segmentEnds[segmentCount++] = end;
  }

  /** Removes all rows, and writes their ids in order to {@code ids} from {@code offset} on. */
  void drainIds(int[] ids, int offset) {
    while (segmentCount > 1) {
      mergeAllPairs();
    }
    for (int row = 0, rowCount = getRowCount(); row < rowCount; row++) {
      ids[offset + row] = (int) entries[ENTRY_LENGTH * row + 2];
    }
    segmentCount = 0;
    length = 0;
  }

  int getRowCount() {
    return length / ENTRY_LENGTH;
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * (entries.length + mergedEntries.length);
  }

  private void mergeAllPairs() {
    long[] target = mergedEntries.length < length ? new long[entries.length] : mergedEntries;
    int start = 0;
    for (int segment = 0; segment < segmentCount; segment += 2) {
      int end = segmentEnds[Math.min(segment + 1, segmentCount - 1)];
      mergePair(entries, start, segmentEnds[segment], end, target);
      segmentEnds[segment / 2] = end;
      start = end;
    }
    segmentCount = (segmentCount + 1) / 2;
    mergedEntries = entries;
    entries = target;
  }

  private void mergePair(long[] source, int start, int middle, int end, long[] target) {
    int left = start;
    int right = middle;
    int index = start;
    for (; left < middle && right < end; index += ENTRY_LENGTH) {
      long leftPrefix = source[left];
      long rightPrefix = source[right];
      long leftSuffix = source[left + 1];
      long rightSuffix = source[right + 1];
      int rightMask =
          ((leftPrefix ^ rightPrefix) | (leftSuffix ^ rightSuffix)) == 0
              ? rowComparator.applyAsInt((int) source[right + 2], (int) source[left + 2]) >> 31
              : (int)
                  (getLessMask(rightPrefix, leftPrefix)
                      | (getLessMask(rightSuffix, leftSuffix)
                          & ~getLessMask(leftPrefix, rightPrefix)));
      int first = left ^ ((left ^ right) & rightMask);
      target[index] = source[first];
      target[index + 1] = source[first + 1];
      target[index + 2] = source[first + 2];
      left += ENTRY_LENGTH & ~rightMask;
      right += ENTRY_LENGTH & rightMask;
    }
    System.arraycopy(source, left < middle ? left : right, target, index, end - index);
  }
}
