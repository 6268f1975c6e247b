package io.sluice.cluster.coordinator;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the extra attempts of one coordinator to a share of its queries, so that a failure cannot
 * start a retry storm. Thread-safe.
 */
final class RetryBudget {
  /** Each token is paid for by this many queries. */
  private static final int QUERIES_PER_TOKEN = 5;

  /** Enough to hedge all that one worker holds at peak load. */
  private static final int MAX_BALANCE = 2048 * QUERIES_PER_TOKEN;

  private final AtomicInteger balance = new AtomicInteger(MAX_BALANCE);

  void recordQuery() {
    if (balance.get() < MAX_BALANCE) {
      balance.incrementAndGet();
    }
  }

  /** Takes {@code tokenCount} tokens if there are as many. A hedge takes one for each worker. */
  boolean tryTakeTokens(int tokenCount) {
    int cost = tokenCount * QUERIES_PER_TOKEN;
    return balance.getAndUpdate(value -> value >= cost ? value - cost : value) >= cost;
  }
}
