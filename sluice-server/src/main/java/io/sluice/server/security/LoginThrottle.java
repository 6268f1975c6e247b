package io.sluice.server.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Limits the rate at which one client address can guess one user's password. After a few failures,
 * their logins are checked one at a time, and each failure delays the next check. A right password
 * only waits its turn, so that a client with a wrong one cannot lock out others behind the same
 * proxy. Thread-safe.
 */
final class LoginThrottle {
  static final int FREE_FAILURE_COUNT = 10;
  static final int MAX_WAITING_COUNT = 256;
  static final Duration FAILURE_DELAY = Duration.ofMillis(100);
  private static final Duration FAILURE_LIFETIME = Duration.ofMinutes(1);
  private static final int MAX_CLIENT_COUNT = 4096;

  /** A name can have kilobytes. */
  private record Client(InetAddress address, int nameHash) {}

  private static final class Failures {
    final AtomicInteger failureCount = new AtomicInteger();
    final Semaphore waitPermits = new Semaphore(MAX_WAITING_COUNT);

    /** Completes when the next check may start. */
    final AtomicReference<CompletableFuture<Boolean>> lastTurn =
        new AtomicReference<>(CompletableFuture.completedFuture(true));
  }

  private final Executor delayedExecutor;
  private final Cache<Client, Failures> failuresByClient =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_CLIENT_COUNT)
          .expireAfterWrite(FAILURE_LIFETIME)
          .build();

  /**
   * Creates a throttle whose {@code delayedExecutor} runs each task after {@link #FAILURE_DELAY}.
   */
  LoginThrottle(Executor delayedExecutor) {
    this.delayedExecutor = delayedExecutor;
  }

  /** Runs {@code check} now or in its turn. A check fails if the password is wrong. */
  <T> CompletableFuture<T> runCheck(
      InetAddress address, String userName, Supplier<CompletableFuture<T>> check) {
    Client client = new Client(address, userName.hashCode());
    Failures failures = failuresByClient.getIfPresent(client);
    if (failures == null || failures.failureCount.get() < FREE_FAILURE_COUNT) {
      return countFailure(
          client, CompletableFuture.completedFuture(true).thenCompose(_ -> check.get()));
    } else if (!failures.waitPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new QueryException(
              SqlState.INSUFFICIENT_RESOURCES,
              "more than %d logins of this user and address wait behind failed ones"
                  .formatted(MAX_WAITING_COUNT)));
    }

    CompletableFuture<Boolean> turn = new CompletableFuture<>();
    return countFailure(client, failures.lastTurn.getAndSet(turn).thenCompose(_ -> check.get()))
        .whenComplete((_, failure) -> {
          failures.waitPermits.release();
          if (failure == null) {
            turn.complete(true);
          } else {
            delayedExecutor.execute(() -> turn.complete(false));
          }
        });
  }

  private <T> CompletableFuture<T> countFailure(Client client, CompletableFuture<T> result) {
    return result.whenComplete((_, failure) -> {
      if (failure != null) {
        failuresByClient
            .asMap()
            .compute(
                client,
                (_, known) -> {
                  Failures failures = known == null ? new Failures() : known;
                  failures.failureCount.updateAndGet(
                      count -> Math.min(count + 1, FREE_FAILURE_COUNT));
                  return failures;
                });
      }
    });
  }
}
