package io.sluice.cluster.placement;

import io.sluice.cluster.balance.TenantTraffic;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The recent share of the work that each placement key causes. Thread-safe, and approximate: keys
 * may share a counter, and a decay may lose a concurrent update.
 */
final class KeyLoad {
  private static final int COUNTER_COUNT = 1 << 12;

  /** All counters are halved after this many queries. */
  private static final int DECAY_INTERVAL = 1 << 13;

  /** The total starts at the work of this many queries, so that the first keys are not hot. */
  private static final int PRIOR_QUERY_COUNT = 256;

  private final AtomicLongArray keyWork = new AtomicLongArray(COUNTER_COUNT);
  private final AtomicLong totalWork =
      new AtomicLong(PRIOR_QUERY_COUNT * TenantTraffic.ATTEMPT_COST_ROWS);
  private final AtomicInteger queryCount = new AtomicInteger();

  /**
   * Records a query, and returns the share of the recent work that {@code key} caused before it.
   */
  double recordWork(long key, long work) {
    if (queryCount.incrementAndGet() % DECAY_INTERVAL == 0) {
      for (int index = 0; index < COUNTER_COUNT; index++) {
        keyWork.set(index, keyWork.get(index) / 2);
      }
      totalWork.set(totalWork.get() / 2);
    }
    return (double) keyWork.getAndAdd((int) key & (COUNTER_COUNT - 1), work)
        / totalWork.addAndGet(work);
  }
}
