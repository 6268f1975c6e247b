package io.sluice.cluster.api;

import io.sluice.runtime.error.QueryException;
import java.util.concurrent.CompletableFuture;

/** Controls one started query. Every method may be called at any time, after its end too. */
public interface QueryHandle {
  /** The {@link QueryListener#onChunk} calls that a query may make before any request. */
  int INITIAL_DEMAND = 2;

  /** Returns an id that is unique in the cluster, made of letters, digits, '-' and '_'. */
  String getQueryId();

  /** Permits one more {@link QueryListener#onChunk} call. No demand stops the query's stages. */
  void requestChunk();

  /**
   * Fails the query with {@code reason} and frees its resources. Of a finished query, whose last
   * chunks may not have left, it records only a failure that the client has not asked for.
   */
  void cancelQuery(QueryException reason);

  /** Returns the query's current state and usage, without its stages. */
  QuerySnapshot takeSnapshot();

  /**
   * Returns a future that completes once the query has ended, and each worker of each attempt has
   * reported its final usage or has left. Dependent actions must not block.
   */
  CompletableFuture<Void> awaitFinalUsage();
}
