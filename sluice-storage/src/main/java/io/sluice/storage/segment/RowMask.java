package io.sluice.storage.segment;

import io.sluice.columnar.VectorHasher;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Removes the rows of a segment that are not in a scan's snapshot. Immutable and thread-safe. */
public final class RowMask implements RowFilter {
  private final BitSet maskedRows;
  private final long hash;

  private RowMask(BitSet maskedRows) {
    this.maskedRows = maskedRows;
    byte[] bytes = maskedRows.toByteArray();
    this.hash = VectorHasher.computeFingerprint(bytes, 0, bytes.length);
  }

  /**
   * Returns the mask of the rows that come from {@code excludedSourceRows}, or null if none does.
   */
  public static @Nullable RowMask maskRows(SourceRows rows, RoaringBitmap excludedSourceRows) {
    BitSet maskedRows = new BitSet();
    int[] nextRow = {0};
    rows.visitRuns((firstRow, length) -> {
      int offset = nextRow[0] - firstRow;
      if (length > 1) {
        excludedSourceRows.forEachInRange(firstRow, length, row -> maskedRows.set(offset + row));
      } else if (excludedSourceRows.contains(firstRow)) {
        maskedRows.set(nextRow[0]);
      }
      nextRow[0] += length;
    });
    return maskRows(maskedRows);
  }

  /** Returns the mask of {@code rows}, or null if there are none. */
  public static @Nullable RowMask maskRows(BitSet rows) {
    return rows.isEmpty() ? null : new RowMask((BitSet) rows.clone());
  }

  public int countRows() {
    return maskedRows.cardinality();
  }

  public long getRetainedBytes() {
    return maskedRows.size() / Byte.SIZE;
  }

  /** Returns a hash of the masked rows. */
  public long getHash() {
    return hash;
  }

  @Override
  public void narrowSelection(RowSelection selection) {
    int firstRow = selection.getFirstRow();
    if (maskedRows.get(firstRow, selection.getLastRow() + 1).isEmpty()) {
      return;
    }
    int[] flags = selection.getScratch();
    for (int index = 0; index < selection.getRowCount(); index++) {
      flags[index] =
          maskedRows.get(selection.isRange() ? firstRow + index : selection.getRows()[index])
              ? 1
              : 0;
    }
    selection.retainCodeRange(flags, 0, 0);
  }
}
