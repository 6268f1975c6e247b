package io.sluice.server.security;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.Durations;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Bounds how long credentials are accepted while their source fails, because a failure can hide a
 * removal. Thread-safe.
 *
 * @param source names the source for clients that have not signed in
 * @param nextPollNanos returns the {@link System#nanoTime} at which the poll after the last
 *     successful one was due
 */
record CredentialExpiry(String source, LongSupplier nextPollNanos, Duration maxStaleness) {
  /** Throws the retryable 57P03 if a successful poll is overdue by {@code maxStaleness}. */
  void checkNotExpired() {
    if (System.nanoTime() - nextPollNanos.getAsLong() > maxStaleness.toNanos()) {
      throw new QueryException(
          SqlState.CANNOT_CONNECT_NOW,
          "%s has been invalid or unreadable for more than --max-credential-staleness=%s"
              .formatted(source, Durations.formatDuration(maxStaleness)));
    }
  }
}
