package io.sluice.storage.source;

import io.sluice.storage.parquet.ColumnCursor;
import java.util.BitSet;

/** Reads the row groups of opened file parts, in the table's types. Calls block. */
public interface SourceReader extends AutoCloseable {
  /**
   * Returns a cursor at the first row of a row group. It is valid until the next call with the same
   * column or with another row group.
   */
  ColumnCursor openColumn(int rowGroup, int columnIndex);

  /** Hints that these chunks will be read next, in the order of their row groups. */
  default void announceReads(BitSet rowGroups, int... columnIndexes) {}

  /** Hints that row groups will be visited repeatedly, so that no announced chunk is dropped. */
  default void retainAnnouncedReads() {}

  /** Frees the buffers of all cursors, which become invalid. An open file stays open. */
  default void releaseBuffers() {}

  @Override
  void close();
}
