package io.sluice.cluster.coordinator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.api.QueryRequest;
import io.sluice.cluster.membership.Member;
import io.sluice.runtime.io.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the statements whose results could not resume after a worker's I/O error, so that a
 * client's repetition takes the place of the retry without that worker. Thread-safe.
 */
final class InterruptedResults {
  private static final Duration RETENTION_TIME = Duration.ofSeconds(60);
  private static final int MAX_ENTRY_COUNT = 1024;

  /** Hashes retain no text. A collision only changes a placement and the class of an error. */
  private record Key(int tenantHash, int sqlHash, int parameterHash) {
    Key(@Nullable String tenant, QueryRequest request) {
      this(Objects.hashCode(tenant), request.sql().hashCode(), request.parameters().hashCode());
    }
  }

  private record Entry(Member worker, long failureNanos) {}

  private final Clock clock;

  /** From the oldest to the newest. */
  @GuardedBy("this")
  private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>();

  /** Spares other queries the lock and the hashing. */
  private volatile boolean hasEntries;

  InterruptedResults(Clock clock) {
    this.clock = clock;
  }

  synchronized void recordFailure(@Nullable String tenant, QueryRequest request, Member worker) {
    entries.putLast(new Key(tenant, request), new Entry(worker, clock.getNanos()));
    removeOldEntries();
  }

  /** Returns the worker that has recently interrupted the same statement, or null. */
  @Nullable Member findFailedWorker(@Nullable String tenant, QueryRequest request) {
    if (!hasEntries) {
      return null;
    }
    Key key = new Key(tenant, request);
    synchronized (this) {
      removeOldEntries();
      return entries.get(key) instanceof Entry entry ? entry.worker() : null;
    }
  }

  @GuardedBy("this")
  private void removeOldEntries() {
    while (entries.size() > MAX_ENTRY_COUNT
        || (!entries.isEmpty()
            && clock.getNanos() - entries.firstEntry().getValue().failureNanos()
                > RETENTION_TIME.toNanos())) {
      entries.pollFirstEntry();
    }
    hasEntries = !entries.isEmpty();
  }
}
