package io.sluice.cluster.coordinator;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the extra attempts of one coordinator to a share of its queries, so that a failure cannot
 * start a retry storm. Thread-safe.
 */
final class RetryBudget {
  /** Each extra attempt is paid for by this many queries. */
  private static final int QUERIES_PER_TOKEN = 5;

  /** Enough to hedge all that one worker holds at peak load. */
  private static final int MAX_BALANCE = 2048 * QUERIES_PER_TOKEN;

  private final AtomicInteger balance = new AtomicInteger(MAX_BALANCE);

  void recordQuery() {
    if (balance.get() < MAX_BALANCE) {
      balance.incrementAndGet();
    }
  }

  boolean tryTakeToken() {
    return balance.getAndUpdate(
            value -> value >= QUERIES_PER_TOKEN ? value - QUERIES_PER_TOKEN : value)
        >= QUERIES_PER_TOKEN;
  }
}
