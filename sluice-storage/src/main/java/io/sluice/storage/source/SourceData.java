package io.sluice.storage.source;

import io.sluice.storage.store.FetchedRanges;
import io.sluice.storage.store.MemoryBudget;
import java.util.List;

/** Opened {@link FilePart file parts}. Immutable and thread-safe. */
public interface SourceData {
  RowGroupIndex getIndex();

  /** Returns whether reads have the latency of a network store. */
  boolean isRemote();

  /** Returns the memory that this object holds. */
  long estimateRetainedBytes();

  /** Creates a reader for one thread, whose buffers {@code budget} accounts for. */
  SourceReader createReader(MemoryBudget budget);

  /** Creates such a reader, which takes from {@code fetched} whatever that has. */
  default SourceReader createReader(MemoryBudget budget, FetchedRanges fetched) {
    return createReader(budget);
  }

  /**
   * Returns where the table's columns of the row groups {@code [start, end)} lie in their files.
   */
  default List<FetchedRanges.Range> locateRowGroups(int start, int end) {
    return List.of();
  }
}
