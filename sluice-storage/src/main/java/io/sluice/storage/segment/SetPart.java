package io.sluice.storage.segment;

import io.sluice.storage.source.RowGroupIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Row groups {@code [firstRowGroup, endRowGroup)} of a source set, which one worker decodes for all
 * the others.
 */
public record SetPart(int firstRowGroup, int endRowGroup) {
  /**
   * Gives each of 200 workers several hundred rows in a slice, and a set over a hundred parts. A
   * larger row group is a part by itself.
   */
  private static final int MAX_ROW_COUNT = 128 * 1024;

  /** Returns the parts that hold any of {@code rowGroups}. Their bounds depend only on the set. */
  static List<SetPart> listParts(RowGroupIndex index, BitSet rowGroups) {
    List<SetPart> parts = new ArrayList<>();
    int count = index.getRowGroupCount();
    for (int first = 0, end = 1; end <= count; end++) {
      if (end == count || index.getFirstRow(end + 1) - index.getFirstRow(first) > MAX_ROW_COUNT) {
        if (!rowGroups.get(first, end).isEmpty()) {
          parts.add(new SetPart(first, end));
        }
        first = end;
      }
    }
    return parts;
  }

  public int getRowCount(RowGroupIndex index) {
    return getEndRow(index) - getFirstRow(index);
  }

  int getFirstRow(RowGroupIndex index) {
    return index.getFirstRow(firstRowGroup);
  }

  int getEndRow(RowGroupIndex index) {
    return index.getFirstRow(endRowGroup);
  }

  /** Returns those of {@code rowGroups} that belong to the part. */
  BitSet selectRowGroups(BitSet rowGroups) {
    BitSet selected = new BitSet();
    selected.set(firstRowGroup, endRowGroup);
    selected.and(rowGroups);
    return selected;
  }
}
