package io.sluice.runtime.memory;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Queues the requests that do not fit in a pool, and grants them in order. Thread-safe. */
final class MemoryArbitrator {
  private record Request(QueryMemory query, long bytes, CompletableFuture<MemoryGrant> result) {}

  private final Queue<Request> requests = new ConcurrentLinkedQueue<>();

  /** The calls of {@link #grantRequests} that the granting thread has yet to handle. */
  private final AtomicInteger pendingCallCount = new AtomicInteger();

  boolean hasRequests() {
    return !requests.isEmpty();
  }

  CompletableFuture<MemoryGrant> requestGrant(QueryMemory query, long bytes) {
    Request request = new Request(query, bytes, new CompletableFuture<>());
    requests.add(request);
    var _ = request.result().whenComplete((_, _) -> grantRequests());
    grantRequests();
    return request.result();
  }

  void cancelRequests(QueryMemory query) {
    for (Request request : requests) {
      if (request.query() == query) {
        request
            .result()
            .completeExceptionally(
                new QueryException(SqlState.QUERY_CANCELED, "the attempt has ended"));
      }
    }
  }

  /** Grants the first requests while they fit. */
  void grantRequests() {
    if (hasRequests() && pendingCallCount.getAndIncrement() == 0) {
      do {
        while (requests.peek() instanceof Request request && tryComplete(request)) {
          requests.remove();
        }
      } while (pendingCallCount.decrementAndGet() > 0);
    }
  }

  private static boolean tryComplete(Request request) {
    if (request.result().isDone()) {
      return true;
    }
    MemoryAccount account = request.query().createAccount();
    QueryMemory.Limit exceeded = account.tryGrow(request.bytes(), ReservationKind.REQUIRED);
    if (exceeded == null) {
      if (!request.result().complete(new MemoryGrant(account))) {
        account.releaseAll();
      }
    } else if (exceeded != QueryMemory.Limit.NODE
        || request.bytes() > request.query().getMaxBytes()) {
      request
          .result()
          .completeExceptionally(request.query().createOutOfMemoryError(exceeded, request.bytes()));
    }
    return request.result().isDone();
  }
}
