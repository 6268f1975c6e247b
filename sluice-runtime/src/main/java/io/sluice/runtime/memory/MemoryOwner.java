package io.sluice.runtime.memory;

import io.sluice.runtime.error.QueryException;

/** An attempt as the {@link MemoryArbitrator} sees it. Thread-safe; no method blocks. */
public interface MemoryOwner {

  String getTenant();

  /**
   * Returns a number that is lower for older queries, and the same on all nodes and in all
   * attempts.
   */
  long getArrivalOrder();

  MemoryPriority getPriority();

  /** Returns whether the attempt is admitted only within its priority's share of the pool. */
  default boolean obeysPriorityShare() {
    return true;
  }

  /** Returns whether rows have left for its client, so that it cannot restart unnoticed. */
  boolean isDelivering();

  /** Returns whether it has long been waiting for its client or for a consumer on another node. */
  boolean isIdle();

  /** Asks its coordinator to queue it again, or to spool its result if it is delivering. */
  void requestRevocation();

  /** Ends it without waiting for its coordinator or its client. */
  void abortAttempt();

  /** Like {@link #abortAttempt}, but reports {@code failure} to its coordinator if it can. */
  default void failAttempt(QueryException failure) {
    abortAttempt();
  }
}
