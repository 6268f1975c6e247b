package io.sluice.server.session;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.sluice.cluster.api.SessionState;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.net.TokenBucket;
import org.jspecify.annotations.Nullable;

/** Limits the queries per second of each pair of user and session tenant. Thread-safe. */
public final class QueryRateLimiter {
  private static final int MAX_CLIENT_COUNT = 20_000;

  private record Client(String user, @Nullable String tenant) {}

  private final int maxQueryRate;
  private final LoadingCache<Client, TokenBucket> buckets;

  /** Creates a limiter that admits everything if {@code maxQueryRate} is 0. */
  public QueryRateLimiter(int maxQueryRate) {
    this.maxQueryRate = maxQueryRate;
    this.buckets =
        Caffeine.newBuilder()
            .maximumSize(MAX_CLIENT_COUNT)
            .executor(Runnable::run)
            .build(_ -> new TokenBucket(maxQueryRate));
  }

  /** Counts one query, or throws a retryable error. */
  void admitQuery(SessionState session, long nowNanos) {
    if (maxQueryRate > 0
        && !buckets.get(new Client(session.user(), session.tenant())).tryAcquire(nowNanos)) {
      throw new QueryException(
          SqlState.INSUFFICIENT_RESOURCES,
          "user \"%s\" exceeds max-query-rate=%d".formatted(session.user(), maxQueryRate));
    }
  }
}
