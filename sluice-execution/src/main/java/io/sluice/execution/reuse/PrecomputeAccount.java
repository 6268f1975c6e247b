package io.sluice.execution.reuse;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.cache.StoredTenantRows;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Precomputer} knows of one recurring fragment: the rows that it may still aggregate,
 * and the manifests that need it. Thread-safe.
 */
final class PrecomputeAccount {
  private static final long EXPIRY_NANOS = Duration.ofHours(1).toNanos();
  private static final long ANNOUNCEMENT_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MIN_RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * When the states of one version of a manifest were last attempted, and the delay until the next
   * attempt.
   */
  private record Attempt(long startNanos, long delayNanos) {}

  private final RecurringFragment description;
  private final Fragment fragment;

  /** By {@link StoredTenantRows#version}. */
  @GuardedBy("this")
  private final Map<Long, Attempt> attempts = new HashMap<>();

  @GuardedBy("this")
  private long creditRowCount;

  @GuardedBy("this")
  private long unannouncedRowCount;

  @GuardedBy("this")
  private long creditNanos;

  @GuardedBy("this")
  private long announcementNanos;

  PrecomputeAccount(RecurringFragment description, Fragment fragment, long nanos) {
    this.description = description;
    this.fragment = fragment;
    this.creditNanos = nanos;
    this.announcementNanos = nanos - ANNOUNCEMENT_INTERVAL_NANOS;
  }

  RecurringFragment getDescription() {
    return description;
  }

  Fragment getFragment() {
    return fragment;
  }

  /** The other owners get the same credit, if it {@code isLocal}. */
  synchronized void addCredit(long rowCount, boolean isLocal, long nanos) {
    creditRowCount += rowCount;
    unannouncedRowCount += isLocal ? rowCount : 0;
    creditNanos = nanos;
  }

  synchronized boolean isExpired(long nanos) {
    return nanos - creditNanos > EXPIRY_NANOS;
  }

  /** Returns the credit to send to the other owners now, or 0. */
  synchronized long takeUnannouncedCredit(long nanos) {
    if (nanos - announcementNanos < ANNOUNCEMENT_INTERVAL_NANOS) {
      return 0;
    }
    long rowCount = unannouncedRowCount;
    unannouncedRowCount = 0;
    announcementNanos = nanos;
    return rowCount;
  }

  /**
   * Chooses one of the {@code current} manifests that may lack states, if the credit covers its
   * rows.
   */
  synchronized @Nullable StoredTenantRows startAttempt(List<StoredTenantRows> current, long nanos) {
    attempts
        .keySet()
        .retainAll(current.stream().map(StoredTenantRows::version).collect(Collectors.toSet()));
    for (StoredTenantRows rows : current) {
      Attempt previous = attempts.get(rows.version());
      if (rows.rowCount() <= creditRowCount
          && (previous == null || nanos - previous.startNanos() >= previous.delayNanos())) {
        attempts.put(
            rows.version(),
            new Attempt(nanos, previous == null ? MIN_RETRY_NANOS : 2 * previous.delayNanos()));
        return rows;
      }
    }
    return null;
  }

  /** An attempt that is not complete, because columns were still being loaded, is repeated. */
  synchronized void finishAttempt(
      StoredTenantRows rows, long aggregatedRowCount, boolean isComplete) {
    creditRowCount -= aggregatedRowCount;
    if (isComplete) {
      attempts.computeIfPresent(
          rows.version(), (_, attempt) -> new Attempt(attempt.startNanos(), Long.MAX_VALUE));
    }
  }
}
