package io.sluice.execution.exchange;

import io.sluice.execution.operator.QueryContext;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.stream.StreamService;
import java.util.function.Consumer;

/** Opens the exchanges of the attempts on one node. Thread-safe. */
public final class ExchangeService {
  /** Larger buffers no longer fit in the L2 cache, and delay urgent frames on a link. */
  private static final int MAX_BUFFER_BYTES = 1 << 20;

  /** Streams borrow as much again, so exchanges stay near a quarter of the pool. */
  private static final int BUFFER_POOL_DIVISOR = 8;

  private final StreamService streams;
  private final BufferBudget budget;

  public ExchangeService(StreamService streams, MemoryPool pool) {
    this(streams, pool, MAX_BUFFER_BYTES);
  }

  /**
   * Creates a service with smaller buffers. With {@code maxBufferBytes} 1, each holds one batch.
   */
  public ExchangeService(StreamService streams, MemoryPool pool, int maxBufferBytes) {
    this.streams = streams;
    this.budget = new BufferBudget(pool.getCapacityBytes() / BUFFER_POOL_DIVISOR, maxBufferBytes);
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
    QueryExchanges exchanges =
        new QueryExchanges(this, attemptId, plan, placement, query, failureHandler);
    try {
      exchanges.openEnds();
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

  /** Returns the share of an output or an inbox whose other end has {@code nodeCount} nodes. */
  BufferBudget.Share createShare(int nodeCount) {
    return budget.new Share(nodeCount);
  }
}
