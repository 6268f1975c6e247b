package io.sluice.execution.exchange;

import io.sluice.execution.operator.QueryContext;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.stream.StreamService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Opens the exchanges of the attempts on one node, and sizes their buffers. Thread-safe.
 *
 * <p>An exchange holds about {@code 4 + threads} buffers on a node. The buffer size shrinks as
 * exchanges open, so that together they stay near a quarter of the memory cap.
 */
public final class ExchangeService {
  /** Larger buffers no longer fit in the L2 cache, and delay urgent frames on a link. */
  private static final int MAX_BUFFER_BYTES = 1 << 20;

  private static final int MIN_BUFFER_BYTES = 8 << 10;

  /** Buffers are sized for at least this many exchanges, so that a burst of queries finds room. */
  private static final int MIN_EXCHANGE_COUNT = 64;

  /**
   * An exchange counts as one for each such number of nodes, and gets as many times the buffers. A
   * buffer is divided among the nodes, and each frame costs three messages whatever its size.
   */
  private static final int NODES_PER_WEIGHT = 32;

  private final StreamService streams;
  private final long budgetBytes;
  private final int maxBufferBytes;
  private final AtomicInteger openExchangeCount = new AtomicInteger();

  public ExchangeService(StreamService streams, MemoryPool pool, int threadCount) {
    this(streams, pool, threadCount, MAX_BUFFER_BYTES);
  }

  /**
   * Creates a service with smaller buffers. With {@code maxBufferBytes} 1, each holds one batch.
   */
  public ExchangeService(
      StreamService streams, MemoryPool pool, int threadCount, int maxBufferBytes) {
    this.streams = streams;
    this.budgetBytes = pool.getCapacityBytes() / 4 / (4 + threadCount);
    this.maxBufferBytes = maxBufferBytes;
  }

  /**
   * Opens this node's ends of an attempt's exchanges and registers them with {@code query}. The
   * caller then creates the instances that {@link QueryExchanges#getInstances} returns. When those
   * have all finished, every receiver has verified this node's streams or has closed them.
   *
   * <p>Exchanges use the channels of {@code attemptId} with non-negative indexes.
   *
   * @param failureHandler called, perhaps several times and before this method returns, if a link
   *     or a stream fails. It must cancel the instances
   */
  public QueryExchanges openExchanges(
      long attemptId,
      ExchangePlan plan,
      PartitionPlacement placement,
      QueryContext query,
      Consumer<QueryException> failureHandler) {
    int weight = Math.ceilDiv(placement.workers().size(), NODES_PER_WEIGHT);
    openExchangeCount.addAndGet(weight * plan.getDefinitions().size());
    QueryExchanges exchanges =
        new QueryExchanges(this, attemptId, plan, weight, query, failureHandler);
    try {
      exchanges.openEnds(placement);
    } catch (RuntimeException exception) {
      exchanges.close();
      throw exception;
    }
    query.registerService(QueryExchanges.class, exchanges);
    return exchanges;
  }

  StreamService getStreams() {
    return streams;
  }

  /** Returns the current buffer size. */
  int getBufferBytes() {
    long shareBytes = budgetBytes / Math.max(MIN_EXCHANGE_COUNT, openExchangeCount.get());
    return (int)
        Math.min(maxBufferBytes, Math.max(MIN_BUFFER_BYTES, Long.highestOneBit(shareBytes)));
  }

  void removeExchanges(int exchangeCount) {
    openExchangeCount.addAndGet(-exchangeCount);
  }
}
