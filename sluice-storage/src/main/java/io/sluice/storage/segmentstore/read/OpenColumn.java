package io.sluice.storage.segmentstore.read;

import io.sluice.storage.segment.EncodedColumn;
import org.jspecify.annotations.Nullable;

/** A column of a section whose head and dictionary are pinned. Thread-safe. */
interface OpenColumn {
  /** Returns the power of two at whose multiples the pages start. */
  int getPageRowCount();

  /** Returns a column that has the bounds and the dictionary, and whose rows may be unreadable. */
  EncodedColumn createBounds();

  long countPageBytes(int row);

  /** Returns a column that reads the rows in the page of {@code row}, or null after a miss. */
  @Nullable EncodedColumn tryPinRows(PinSet pins, int row);

  /** Makes a result of {@link #tryPinRows} unreadable, before its page is unpinned. */
  void releaseRows(EncodedColumn column);

  /** A column whose rows are all in memory. */
  record Resident(EncodedColumn column) implements OpenColumn {
    @Override
    public int getPageRowCount() {
      return 1 << 30;
    }

    @Override
    public EncodedColumn createBounds() {
      return column;
    }

    @Override
    public long countPageBytes(int row) {
      return 0;
    }

    @Override
    public EncodedColumn tryPinRows(PinSet pins, int row) {
      return column;
    }

    @Override
    public void releaseRows(EncodedColumn released) {}
  }
}
