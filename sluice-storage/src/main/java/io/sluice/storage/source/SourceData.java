package io.sluice.storage.source;

import io.sluice.storage.store.MemoryBudget;

/** Opened {@link FilePart file parts}. Immutable and thread-safe. */
public interface SourceData {
  RowGroupIndex getIndex();

  /** Returns whether reads have the latency of a network store. */
  boolean isRemote();

  /** Returns the memory that this object holds. */
  long estimateRetainedBytes();

  /** Creates a reader for one thread, whose buffers {@code budget} accounts for. */
  SourceReader createReader(MemoryBudget budget);
}
