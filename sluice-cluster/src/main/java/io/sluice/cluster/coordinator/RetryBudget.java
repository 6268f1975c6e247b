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
  private static final int MAX_HEDGE_BALANCE = 2048 * QUERIES_PER_TOKEN;

  /** No hedge takes these: a query without a hedge only waits, but one without a retry fails. */
  private static final int RETRY_RESERVE = 1024 * QUERIES_PER_TOKEN;

  private static final int MAX_BALANCE = MAX_HEDGE_BALANCE + RETRY_RESERVE;

  private final AtomicInteger balance = new AtomicInteger(MAX_BALANCE);

  void recordQuery() {
    if (balance.get() < MAX_BALANCE) {
      balance.incrementAndGet();
    }
  }

  boolean tryChargeRetry() {
    return tryTakeTokens(1, 0);
  }

  boolean tryChargeHedge(int workerCount) {
    return tryTakeTokens(workerCount, RETRY_RESERVE);
  }

  private boolean tryTakeTokens(int tokenCount, int minBalance) {
    int cost = tokenCount * QUERIES_PER_TOKEN;
    int requiredBalance = minBalance + cost;
    return balance.getAndUpdate(value -> value >= requiredBalance ? value - cost : value)
        >= requiredBalance;
  }
}
