package io.sluice.storage.segmentstore.index;

import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.source.Int64Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A union of ranges of row ids. Immutable. */
final class RowIdSet {
  /** The bounds of ascending ranges, between any two of which there is a gap. */
  private final long[] lows;

  private final long[] highs;

  RowIdSet(Stream<Int64Range> ranges) {
    List<Int64Range> merged = new ArrayList<>();
    for (Int64Range range : ranges.sorted(Comparator.comparingLong(Int64Range::low)).toList()) {
      if (!merged.isEmpty() && merged.getLast().high() + 1 >= range.low()) {
        Int64Range last = merged.removeLast();
        merged.add(new Int64Range(last.low(), Math.max(last.high(), range.high())));
      } else {
        merged.add(range);
      }
    }
    this.lows = merged.stream().mapToLong(Int64Range::low).toArray();
    this.highs = merged.stream().mapToLong(Int64Range::high).toArray();
  }

  boolean containsRowId(long rowId) {
    int index = findRange(rowId);
    return index >= 0 && highs[index] >= rowId;
  }

  boolean containsRange(Int64Range range) {
    int index = findRange(range.low());
    return index >= 0 && highs[index] >= range.high();
  }

  boolean overlapsRange(Int64Range range) {
    int index = findRange(range.high());
    return index >= 0 && highs[index] >= range.low();
  }

  boolean overlapsSections(List<Section> sections) {
    return sections.stream().anyMatch(section -> overlapsRange(section.rowIds()));
  }

  /** Returns the last range that starts at or below {@code rowId}, or -1. */
  private int findRange(long rowId) {
    int position = Arrays.binarySearch(lows, rowId);
    return position >= 0 ? position : ~position - 1;
  }
}
