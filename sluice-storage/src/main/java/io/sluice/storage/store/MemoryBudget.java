package io.sluice.storage.store;

import io.sluice.runtime.error.QueryException;

/** Accounts for the buffers of one read. Its owner releases everything when the read ends. */
public interface MemoryBudget {
  /** A budget for reads whose size is bounded by other means. */
  MemoryBudget UNLIMITED =
      new MemoryBudget() {
        @Override
        public void reserve(long bytes) {}

        @Override
        public void release(long bytes) {}
      };

  /** Reserves {@code bytes}, or throws a {@link QueryException} with SQLSTATE 53200. */
  void reserve(long bytes);

  void release(long bytes);
}
