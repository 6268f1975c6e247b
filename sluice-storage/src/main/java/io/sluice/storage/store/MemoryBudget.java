package io.sluice.storage.store;

import io.sluice.runtime.error.QueryException;

/** Accounts for the buffers of one read. Its owner releases everything when the read ends. */
public interface MemoryBudget {
  /** Reserves {@code bytes}, or throws a {@link QueryException} with SQLSTATE 53200. */
  void reserve(long bytes);

  void release(long bytes);
}
